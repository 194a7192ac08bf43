#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "store/snapshot/snapshots.hpp"

namespace bellows::protocol {

/// This node's shares in putting one snapshot's parts together as a file. They go from the disk to
/// the disk, so any node can do any share, and nothing is lost with one that leaves.
class ShareWriting {
 public:
  explicit ShareWriting(Context& context) : context_(context) {}

  /// With an empty order, it lets go of all.
  void follow(const wire::CheckpointOrder& order);
  void advance();

 private:
  /// Used by one task at a time.
  struct Tools {
    store::PartSet parts;
    store::Assembler assembler;
    store::Cells cells;
  };
  struct Share {
    explicit Share(World& world) : tasks(world) {}
    Tasks tasks;
    std::shared_ptr<Tools> tools;
    wire::PartReport report;
    Seconds busy_since = kNever;
  };

  void write_piece(Share& share);
  void set_state(Share& share, wire::PartReport::State state, const std::string& trouble);
  void report();

  Context& context_;
  std::string file_;
  std::map<std::uint64_t, Share> shares_;  ///< By share_id().
};

}  // namespace bellows::protocol
