#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/writing/disk_task.hpp"
#include "protocol/coordinator/writing/parts.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Sees one snapshot in the order through its stages. Owners write parts, as for a checkpoint, and
/// with the manifest it is safe from any loss. Then a file is laid out, and nodes copy their shares
/// into it. How far it has come is all in the order, so a successor can go on.
class SnapshotMaking {
 public:
  SnapshotMaking(Office& office, std::string name);

  Headway review();

  const wire::Writing& order() const { return writing_named(office_.order(), name_); }
  bool depends_on(NodeId node) const { return parts_ && parts_->depend_on(node); }

 private:
  wire::Writing& edit_order() { return writing_named(&office_.edit_order(), name_); }
  Headway follow_parts();
  Headway headway() const;
  void share_out(std::vector<std::uint64_t> offsets);
  std::vector<NodeId> assemblers() const;
  Headway follow_shares();
  Headway follow_share(int index);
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
