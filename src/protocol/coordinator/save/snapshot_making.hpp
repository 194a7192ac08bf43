#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/save/disk_task.hpp"
#include "protocol/coordinator/save/parts.hpp"
#include "protocol/coordinator/sickness/triage.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Sees one snapshot in the order through its stages. Owners write parts, as for a checkpoint, and
/// with the manifest it is safe from any loss. Then a file is laid out, and nodes copy their shares
/// into it. How far it has come is all in the order, so a successor can go on.
class SnapshotMaking {
 public:
  struct Progress {
    enum Kind : std::uint8_t {
      kUnderWay,
      kFailing,  ///< But it is tried again.
      kUntaken,  ///< Some tile's cells are gone, and only a replay can bring them back.
      kDamaged,  ///< On the disk.
      kAssembled,
    };
    Kind kind = kUnderWay;
    std::string trouble;
  };

  SnapshotMaking(Office& office, Triage& triage, std::string name);

  Progress review();

  const wire::CheckpointOrder& order() const { return writing_named(office_.order(), name_); }
  bool depends_on(NodeId node) const { return parts_ && parts_->depend_on(node); }

 private:
  wire::CheckpointOrder& edit_order() { return writing_named(&office_.edit_order(), name_); }
  Progress follow_parts();
  Progress progress() const;
  void share_out(std::vector<std::uint64_t> offsets);
  std::vector<NodeId> assemblers() const;
  Progress follow_shares();
  Progress follow_share(int index);
  void pass_on(int index);

  Office& office_;
  const std::string name_;
  DiskTask task_{office_};
  std::optional<Parts> parts_;
  std::string error_;  ///< The last with a share, until one has gone well.
  std::vector<Seconds> shared_at_;
  int found_damaged_ = 0;
};

}  // namespace bellows::protocol
