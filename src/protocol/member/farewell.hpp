#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/core/contacts.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Whether a leaver can go with nobody's leave: each saved copy that it holds must be on disk, or
/// on a second node that stays. The last order says where they are. The second nodes are asked too,
/// since without a ledger the record tells of neither their deaths nor their deadlines.
class Farewell {
 public:
  Farewell(Context& context, const Contacts& contacts)
      : context_(context), contacts_(contacts), tasks_(context.world()) {}

  /// It asks each time, so it is to be called again and again. The node must have a view.
  std::optional<std::string> reason_to_stay(const wire::Inventory& held);
  void hear(NodeId node, const wire::Farewell& answer);

 private:
  /// Has a zero if some copy has no second holder that is known.
  std::set<NodeId> second_holders(const wire::Inventory& held) const;
  NodeId second_holder(const wire::SaveOrder& save, TileId tile) const;
  std::optional<std::string> doubt_about(NodeId holder, bool is_cut_off) const;
  void ask(std::set<NodeId> nodes);
  void ask_ledger();
  bool has_heard_nobody(Seconds since) const;
  bool could_all_others_fail_as_one() const;
  bool is_cut_off() const;

  Context& context_;
  const Contacts& contacts_;
  Seconds asking_since_ = kNever;
  std::map<NodeId, wire::Farewell> answers_;
  Seconds ledger_answered_at_ = -kNever;
  bool is_asking_ledger_ = false;
  Tasks tasks_;
};

}  // namespace bellows::protocol
