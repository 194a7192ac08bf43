#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "store/checkpoint/part_set.hpp"

namespace bellows::hdf5 {

/// Writes those fields of a checkpoint to `path`, or all of them if none is given, as skeleton.hpp
/// describes. An index for ParaView goes beside it, with the extension .xdmf. Each file is replaced
/// atomically. Throws Error if the checkpoint is damaged or the disk fails.
void export_checkpoint(store::CheckpointReader& checkpoint, const std::filesystem::path& path,
                       const std::vector<std::uint32_t>& fields = {}, unsigned threads = 1);

}  // namespace bellows::hdf5
