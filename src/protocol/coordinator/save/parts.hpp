#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/office/office.hpp"

namespace bellows::protocol {

/// Follows the parts of the order's checkpoint to the disk. A part that its node cannot write, or
/// has no time left for, goes to a *deputy*, which fetches the tiles and writes the same file.
class Parts {
 public:
  struct Progress {
    enum Kind : std::uint8_t { kUnderWay, kWritten, kLost, kFailed, kOutOfRoom };
    Kind kind = kUnderWay;
    std::string trouble;  ///< Also while under way, if a write hangs.
  };

  /// `layout` is the checkpoint's.
  Parts(Office& office, std::shared_ptr<const wire::Layout> layout);

  Progress review();

  /// Whether some part would be lost with that node.
  bool depend_on(NodeId node) const;

  /// The nodes that failed at a part which a deputy then wrote, each with its trouble.
  const std::map<NodeId, std::string>& outdone() const { return outdone_; }

 private:
  using Deputy = wire::CheckpointOrder::Deputy;

  const wire::PartReport& report_of(NodeId node, NodeId part) const;
  std::vector<NodeId> carriers(NodeId part) const;
  int fetching(NodeId part) const;
  void note_if_written(NodeId part);
  void follow_fetch(NodeId part);
  Progress review(NodeId part);
  bool is_far_behind() const;
  bool appoint_deputy(NodeId part, NodeId from);
  bool is_fit(const wire::Member& member) const;

  Office& office_;
  std::shared_ptr<const wire::Layout> layout_;
  std::set<NodeId> unwritten_;
  std::set<NodeId> unfit_;  ///< To be deputies.
  std::map<NodeId, std::string> outdone_;
  Seconds half_written_at_ = kNever;  ///< Job time.
};

}  // namespace bellows::protocol
