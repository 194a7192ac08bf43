#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "grid/engine.hpp"
#include "store/checkpoint/part.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::store {

/// A folder name that no other attempt shares. Serials must rise within a term.
std::string checkpoint_name(Step step, std::uint64_t term, std::uint64_t serial);

/// Reads single tiles out of a checkpoint. Thread-safe.
class CheckpointReader {
 public:
  virtual ~CheckpointReader() = default;
  virtual const wire::Manifest& manifest() const = 0;

  /// Throws Damage, naming the file, unless every byte is as it was written.
  virtual std::vector<grid::PackedField> read(TileId tile) = 0;
};

/// The checkpoints in a job's folder. The newest is the one that has come furthest, whenever it was
/// written. Every call may block, and throws Error when the disk fails.
class Checkpoints {
 public:
  struct Listing {
    std::vector<wire::Manifest> manifests;        ///< Newest first.
    std::vector<std::string> damage;              ///< A line for each manifest that is damaged.
    std::map<std::string, std::string> failures;  ///< Why the disk would not give one, by name.
  };

  explicit Checkpoints(std::shared_ptr<Disk> job) : job_(std::move(job)) {}

  /// For one node's tiles. This call alone does not block.
  PartWriter part_writer(const std::string& name, NodeId writer,
                         const std::vector<Copy>& copies) const;

  /// Makes the checkpoint exist, atomically and durably, once all its parts are written. Then
  /// deletes all but it and the two newest, and what abandoned attempts before it left behind.
  /// Gives the steps of the others that are kept, newest first.
  std::vector<Step> publish(const wire::Manifest& manifest) const;

  /// Deletes an attempt that was never published. One that was is left alone.
  void abandon(const std::string& name) const;

  /// Takes a checkpoint that failed to verify out of the listing, so that it never counts as one of
  /// the two that are kept.
  void condemn(const std::string& name) const;

  Listing list() const;
  std::unique_ptr<CheckpointReader> open(const std::string& name) const;

 private:
  std::vector<Step> prune(const std::string& published) const;

  std::shared_ptr<Disk> job_;
};

}  // namespace bellows::store
