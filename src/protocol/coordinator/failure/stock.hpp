#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/coordinator/costs/survey.hpp"

// What a recovery makes of the copies that the working members have listed.
namespace bellows::protocol {

struct Save {
  Cut cut;
  wire::Cursor cursor;
  plan::Holders holders;
  std::vector<std::uint32_t> list_units;
};

/// Nothing checks the tiles that a recovery gives out, so they go to no node that is in doubt.
bool may_enlist(const wire::Record& record, const wire::Member& member);

/// Every working member has listed its copies.
bool has_stock(const CoordinatorState& state);

/// The last save, if every tile still has a copy of it. A newer one will do if leavers were freed
/// for it, though the history could not be told that it was kept. Failing those, any that a node
/// keeps is better than an older checkpoint: a history that lacks a rollback names a save long
/// gone.
std::optional<Save> find_save(const CoordinatorState& state, const Situation& situation);

/// A drain's early cut, if the nodes that were `lost` have left it whole, and about as safe as the
/// save. The nodes that stay then have every seed that has crossed. Otherwise the save itself.
Save early_cut_or(Save save, const CoordinatorState& state, const Situation& situation,
                  const std::vector<wire::NodeInfo>& lost);

/// Whether these have between them listed every tile of the last save.
bool is_save_listed_by(const CoordinatorState& state, const Survey& survey,
                       const std::function<bool(NodeId)>& counts);

}  // namespace bellows::protocol
