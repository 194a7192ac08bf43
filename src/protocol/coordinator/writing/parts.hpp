#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/core/writings.hpp"

namespace bellows::protocol {

/// How far one stage of a checkpoint or a snapshot has come.
struct Headway {
  enum Kind : std::uint8_t {
    kUnderWay,
    kWritten,
    kLost,       ///< With a node, so the tiles must be taken again.
    kSpoilt,     ///< The same, for damage in a node's memory.
    kFailed,     ///< The disk refuses it, but may yet take it.
    kOutOfRoom,  ///< The same.
    kDamaged,    ///< On the disk.
  };
  bool is_gone() const { return kind == kLost || kind == kSpoilt; }
  bool is_refused() const { return kind == kFailed || kind == kOutOfRoom; }

  Kind kind = kUnderWay;
  std::string trouble;  ///< Also while under way, if a write hangs.
};

/// Follows the parts of a checkpoint or a snapshot to the disk. A part that its node cannot write,
/// or has no time left for, goes to a *deputy*, which fetches the tiles and writes the same file.
///
/// If the order wants them, each part also has a *standby*, which fetches the tiles and only holds
/// them. It becomes the deputy if the part's node is lost. From then on, the part's standby writes
/// as well, so that the next loss does not set it back to its beginning.
class Parts {
 public:
  /// The order must have one of that name.
  Parts(Office& office, std::string name);

  /// Only once the manifest is on disk: until then a successor must know who wrote each part.
  static void dismiss_deputies(wire::Writing& order) { order.clear_deputies(); }

  Headway review();
  int count_unwritten() const { return static_cast<int>(unwritten_.size()); }

  /// Whether some part would be lost with that node.
  bool depend_on(NodeId node) const;

 private:
  using Deputy = wire::Writing::Deputy;

  const wire::Writing& order() const { return writing_named(office_.order(), name_); }
  wire::Writing& edit_order() { return writing_named(&office_.edit_order(), name_); }
  const wire::PartReport& report_of(NodeId node, NodeId part) const;
  std::vector<NodeId> carriers(NodeId part) const;
  int fetching(NodeId part) const;
  void note_if_written(NodeId part);
  void note_outcome(NodeId node, const wire::PartReport& report);
  void follow_fetch(NodeId part);
  void take_back_if_dropped(NodeId part);
  Headway review(NodeId part);
  bool is_far_behind() const;
  bool have_all_stopped() const;
  bool appoint_deputy(NodeId part, NodeId from);
  Deputy errand(NodeId part, NodeId from, NodeId to) const;
  bool holds(NodeId node, NodeId part) const;
  int standby(NodeId part) const;
  void review_standby(NodeId part);
  void appoint_standby(NodeId part);
  bool promote_standby(NodeId part);
  bool is_fit(const wire::Member& member) const;

  Office& office_;
  std::string name_;
  /// A carrier's name and what it last said, by part and carrier. It may go before the part is
  /// done.
  std::map<std::pair<NodeId, NodeId>, std::pair<std::string, std::string>> troubles_;
  std::size_t count_ = 0;
  std::set<NodeId> unwritten_;
  std::set<NodeId> refused_;          ///< The parts that their own nodes have failed to write.
  std::set<NodeId> unfit_;            ///< To be deputies.
  Seconds half_written_at_ = kNever;  ///< Job time.
  Seconds last_written_at_ = kNever;
};

}  // namespace bellows::protocol
