#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/writing/disk_task.hpp"
#include "protocol/coordinator/writing/parts.hpp"
#include "protocol/coordinator/writing/second_copies.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Sees one snapshot in the order through its stages. Owners write parts, as for a checkpoint, and
/// with the manifest it is safe from any loss. Then a file is laid out, and nodes copy their shares
/// into it. How far it has come is all in the order, so a successor can go on.
class SnapshotMaking {
 public:
  SnapshotMaking(CoordinatorState& state, std::string name);

  Headway review();
  /// It rises with each part that is written, with the manifest, and with the file.
  int stage() const;
  /// Of this node's own tries at the disk.
  int failures() const { return task_.failures(); }
  /// Has the file laid out and filled again, under a new name.
  void drop_draft();
  /// The owners keep their cells until it is published, but in a later era only if it has
  /// second copies.
  bool can_rewrite_parts() const;
  /// For parts that the disk has spoilt. A new SnapshotMaking must then take this one's place.
  void rewrite_parts();

  const wire::Writing& order() const { return writing_named(state_.order(), name_); }

 private:
  wire::Writing& edit_order() { return writing_named(&state_.edit_order(), name_); }
  bool needs_second_copies() const;
  Headway follow_parts();
  Headway headway() const;
  void lay_out();
  void share_out(wire::Assembly assembly, std::uint64_t most_shares);
  std::vector<NodeId> assemblers() const;
  Headway follow_shares();
  Headway begin_check();
  const wire::PartReport& report_of_share(int index) const;
  Headway follow_share(int index);
  bool gives_up_on(int index);

  CoordinatorState& state_;
  const std::string name_;
  DiskTask task_{state_};
  std::optional<Parts> parts_;
  SecondCopies second_copies_{state_, name_};
  std::string error_;  ///< The last with a share, until all have gone well.
  Seconds shared_at_ = kNever;
  // The drafts, by number, in which a writer did that.
  std::set<std::uint32_t> stalled_in_;
  std::set<std::uint32_t> damaged_in_;
};

}  // namespace bellows::protocol
