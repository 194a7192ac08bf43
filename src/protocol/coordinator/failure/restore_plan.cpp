#include "protocol/coordinator/failure/restore_plan.hpp"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "plan/planner.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {
namespace {

/// At a pinch, small lists fit in what the process has set aside for itself, as a few faces do.
std::uint64_t few_list_bytes(const Situation& situation) {
  const auto& units = situation.list_units;
  return std::min(
      tuning::kFewFacesBytes / 4,
      std::reduce(units.begin(), units.end(), std::uint64_t{0}) * tuning::kListUnitBytes);
}

bool fits(const Situation& situation, const plan::Assignment& owners,
          std::vector<std::uint64_t> room) {
  BELLOWS_CHECK(room.size() == situation.ids.size());
  const std::uint64_t for_lists = few_list_bytes(situation);
  for (auto& bytes : room) bytes += std::min(UINT64_MAX - bytes, for_lists);
  for (std::size_t tile = 0; tile < owners.size(); ++tile) {
    if (room[owners[tile]] < situation.problem.live_bytes[tile]) return false;
    room[owners[tile]] -= situation.problem.live_bytes[tile];
  }
  return true;
}

/// A second copy that survives stays where it is, also on a leaver that owns tiles: the links of
/// those who stay are needed for its drain, which makes a save of its own.
wire::Layout layout_around_copies(Situation situation, const plan::Holders& holders,
                                  const plan::Assignment& owners) {
  auto& problem = situation.problem;
  for (auto& node : problem.nodes) node.leaving = false;
  const std::set in_layout(owners.begin(), owners.end());
  problem.keepers.assign(owners.size(), plan::kNobody);
  for (std::size_t tile = 0; tile < owners.size(); ++tile) {
    for (const auto holder : holders[tile]) {
      if (holder != owners[tile] && in_layout.contains(holder)) problem.keepers[tile] = holder;
    }
  }
  return make_layout(situation, owners);
}

std::vector<wire::Restore::Holder> copies_on_leavers(const Situation& situation,
                                                     const plan::Holders& holders) {
  std::vector<wire::Restore::Holder> sources(situation.ids.size());
  for (TileId tile = 0; tile < holders.size(); ++tile) {
    for (const auto holder : holders[tile]) {
      if (!situation.problem.nodes[holder].leaving) continue;
      sources[holder].set_node(situation.ids[holder]);
      sources[holder].add_tiles(tile);
    }
  }
  std::erase_if(sources, [](const auto& source) { return source.tiles().empty(); });
  return sources;
}

/// If even this is too slow, the leavers are better used to write the save to disk.
std::optional<RestorePlan> plan_without_leavers(Situation situation, const plan::Holders& holders,
                                                const plan::Assignment& in_place,
                                                const Notice& notice) {
  auto& problem = situation.problem;
  const auto is_leaving = [&](plan::NodeIndex node) { return problem.nodes[node].leaving; };
  if (std::ranges::none_of(in_place, is_leaving)) return std::nullopt;
  problem.owners = in_place;
  if (!plan::fits(problem) ||
      plan::estimate_release(problem, notice.pulse).released <= notice.to_drain_s)
    return std::nullopt;
  plan::forbid_trades(problem);
  const auto owners = plan::choose_owners(problem);
  if (!owners) return std::nullopt;
  // With no earlier owners, no surviving copy is moved for the sake of balance.
  std::ranges::fill(problem.owners, plan::kNobody);
  auto layout = layout_around_copies(situation, holders, *owners);
  plan::Assignment keepers;
  for (TileId tile = 0; tile < owners->size(); ++tile)
    keepers.push_back(situation.index_of(keeper_of(layout, tile)));
  const auto time_to_fill = [&](const plan::Assignment& nodes) {
    return plan::most_bytes_lacking(problem, holders, nodes) / notice.pulse.link_bytes_per_s;
  };
  const Seconds fetching_s = time_to_fill(*owners);
  if (layout.nodes_size() < 2 ||
      tuning::kHope * (fetching_s + time_to_fill(keepers)) > notice.at_most_s)
    return std::nullopt;
  return RestorePlan{std::move(layout), true, copies_on_leavers(situation, holders), fetching_s};
}

}  // namespace

RestorePlan plan_from_memory(Situation situation, const plan::Holders& holders,
                             std::vector<std::uint64_t> room, const std::optional<Notice>& notice) {
  auto& problem = situation.problem;
  problem.owners.resize(holders.size(), plan::kNobody);
  const auto owners =
      plan::spread_among(problem, holders, plan::choose_owners_among(problem, holders));
  if (notice) {
    if (auto plan = plan_without_leavers(situation, holders, owners, *notice)) return *plan;
  }
  return {layout_around_copies(situation, holders, owners),
          fits(situation, owners, std::move(room))};
}

RestorePlan plan_afresh(Situation situation) {
  situation.problem.owners.clear();
  situation.problem.keepers.clear();
  const auto owners = plan::choose_owners(situation.problem);
  return owners ? RestorePlan{make_layout(situation, *owners)} : RestorePlan{};
}

}  // namespace bellows::protocol
