#pragma once

#include <filesystem>

#include "store/checkpoint/checkpoints.hpp"

namespace bellows::hdf5 {

/// Writes a checkpoint to `path`, holding one tile in memory at a time:
///
///     /FIELD                     indexed [z][y][x]; an opaque type adds a last index for its bytes
///     /per_tile/LIST/values      all tiles' lists, end to end
///     /per_tile/LIST/offsets     tile i has values[offsets[i]] up to values[offsets[i + 1]]
///     attributes of /            step, globals (bytes), and tiles (counts, as [z, y, x])
///
/// An index for ParaView goes beside it, with the extension .xdmf. Each file is replaced
/// atomically. Throws Error if the checkpoint is damaged or the disk fails.
void export_checkpoint(store::CheckpointReader& checkpoint, const std::filesystem::path& path);

}  // namespace bellows::hdf5
