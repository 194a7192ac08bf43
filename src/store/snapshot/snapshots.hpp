#pragma once

#include <memory>
#include <string>
#include <vector>

#include "store/checkpoint/part_set.hpp"
#include "store/snapshot/assembler.hpp"

namespace bellows::store {

/// A folder of snapshots. One in the making has a hidden folder of its own there, named as a
/// checkpoint is, with its parts and the draft of its file. Calls that use the disk may block, and
/// throw Error when it fails.
class Snapshots {
 public:
  explicit Snapshots(std::shared_ptr<Disk> disk, std::string folder = "snapshots")
      : disk_(std::move(disk)), folder_(std::move(folder)) {}

  PartSet parts(const std::string& name) const;
  std::string draft(const std::string& name, NodeId creator) const;
  /// Where it will be in the end.
  std::string path(const wire::Snapshot& snapshot, Step step) const;

  /// Gives the finished draft its name, durably, and adds it to its series' movie. It can be called
  /// again after a failure.
  void publish(const wire::Manifest& manifest, const std::string& draft, NodeId publisher) const;
  void clean_up(const std::string& name) const { disk_->remove(parts(name).folder()); }

  /// The names of those in the making that were begun before one named `next`.
  std::vector<std::string> begun_before(const std::string& next) const;

  /// All in one go, on one thread.
  void write(const wire::Manifest& manifest, const Format& format, const Cells& cells) const;

 private:
  std::string folder_of(const wire::Snapshot& snapshot) const;

  std::shared_ptr<Disk> disk_;
  std::string folder_;
};

/// What the parts of a snapshot hold.
Cells cells_in(const std::shared_ptr<CheckpointReader>& parts);

}  // namespace bellows::store
