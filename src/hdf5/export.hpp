#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "store/checkpoint/part_set.hpp"

namespace bellows::hdf5 {

struct ExportOptions {
  std::vector<std::uint32_t> fields;      ///< None: all.
  std::optional<std::uint32_t> member{};  ///< Likewise.
  unsigned threads = 1;
  std::uint64_t share_bytes = 32 << 20;  ///< The least, where the file has several.
  /// Asks other processes to join in, by naming a store::ExportFolder. The result is kept for as
  /// long as they are of use.
  std::function<std::shared_ptr<void>(const std::filesystem::path& folder)> invite;
  std::function<bool()> is_interrupted = [] { return false; };
  std::string maker{};  ///< The job's identity, for the file's seal.
};

/// Writes a checkpoint to `path`, as skeleton.hpp describes. An index for ParaView goes beside it,
/// with the extension .xdmf. Each file is replaced atomically. Gives the fraction that others
/// wrote. Throws Error if the checkpoint is damaged or the disk fails.
double export_checkpoint(store::CheckpointReader& checkpoint, const std::filesystem::path& path,
                         const ExportOptions& options = {});

/// Writes shares of an export that another process has begun, until none is free. Throws Error.
void join_export(const std::shared_ptr<store::Disk>& job, const std::filesystem::path& folder,
                 unsigned threads);

}  // namespace bellows::hdf5
