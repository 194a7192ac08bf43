#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "protocol/core/contacts.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Whether a leaver can go with nobody's leave: each saved copy that it holds must be on disk, or
/// on a second node that stays. The last order says where they are. The second nodes are asked too,
/// since without a ledger the record tells of neither their deaths nor their deadlines. If
/// they do not answer, only the history can show that the job does without this node.
class Farewell {
 public:
  Farewell(Context& context, const Contacts& contacts)
      : context_(context), contacts_(contacts), tasks_(context.world()) {}

  /// It asks each time, so it is to be called again and again. The node must have a view.
  std::optional<std::string> reason_to_stay(const wire::Inventory& held);
  void hear(NodeId node, const wire::Farewell& answer);

 private:
  class Story;

  /// Has a zero if some copy has no second holder that is known.
  std::set<NodeId> second_holders(const wire::Inventory& held) const;
  NodeId second_holder(const wire::SaveOrder& save, TileId tile) const;
  /// It asks them too.
  std::optional<std::string> doubt_about(const std::set<NodeId>& holders);
  std::optional<std::string> doubt_about(NodeId holder) const;
  void read_history();
  void forget_earlier_eras();

  Context& context_;
  const Contacts& contacts_;
  std::map<NodeId, wire::Farewell> answers_;
  std::shared_ptr<Story> story_;  ///< Read by one task at a time.
  std::uint64_t era_ = 0;         ///< In which the story began.
  Seconds next_read_ = 0;
  bool has_job_let_go_ = false;
  Tasks tasks_;
};

}  // namespace bellows::protocol
