#include "protocol/coordinator/writing/second_copies.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.hpp"

namespace bellows::protocol {

void SecondCopies::review() {
  BELLOWS_CHECK(order().has_manifest());
  if (layout_of(state_.context, order()) == nullptr) return;  // It was found on the disk.
  if (!has_second_copies(order())) enclose_layout(state_.context, edit_order());
  follow_fetches();
  add_copies();
}

void SecondCopies::follow_fetches() {
  const auto is_member = [&](NodeId node) { return state_.member(node) != nullptr; };
  for (int index = order().extras_size() - 1; index >= 0; --index) {
    const Extra& extra = order().extras(index);
    if (extra.stage() == Extra::WRITTEN) continue;
    const auto& report =
        report_of_part(state_.report_under_order(extra.node()), order(), extra.part());
    const bool is_fetching = extra.stage() == Extra::FETCHES;
    if (is_fetching && report.holds()) {
      edit_order().mutable_extras(index)->set_stage(Extra::HOLDS);
      continue;
    }
    const bool has_lost_source = is_fetching && !std::ranges::all_of(extra.from(), is_member);
    const bool has_failed = is_fetching && report.state() != wire::PartReport::BUSY;
    if (has_failed && !has_lost_source) unfit_.insert(extra.node());
    if (has_failed || has_lost_source || !is_member(extra.node()))
      edit_order().mutable_extras()->DeleteSubrange(index, 1);
  }
}

std::map<TileId, SecondCopies::Holders> SecondCopies::find_holders() const {
  std::map<TileId, Holders> all;
  const auto note = [&](NodeId node, std::span<const TileId> tiles, bool has_them) {
    const auto* member = state_.member(node);
    if (member == nullptr) return;
    for (const TileId tile : tiles) {
      Holders& holders = all[tile];
      if (has_them && (holders.source == 0 || !member->has_deadline())) holders.source = node;
      if (!member->has_deadline() && std::ranges::count(holders.staying, member) == 0)
        holders.staying.push_back(member);
    }
  };
  for (const auto& [owner, tiles] : tiles_of_owners(state_.context, order()))
    note(owner, tiles, true);
  for (const Extra& extra : order().extras())
    note(extra.node(), tiles_of(extra), extra.stage() != Extra::FETCHES);
  return all;
}

/// As far from the other holder as can be, and then the one with the fewest. Zero if there is none.
NodeId SecondCopies::choose_node(const Holders& holders, const std::map<NodeId, int>& loads) const {
  const auto rank = [&](const wire::Member& member) {
    const auto load = loads.find(member.info().id());
    return std::tuple(holders.staying.empty()
                          ? plan::Apartness{}
                          : apartness_between(member.info(), holders.staying.front()->info()),
                      load == loads.end() ? 0 : -load->second);
  };
  const wire::Member* best = nullptr;
  for (const auto& member : state_.draft().members()) {
    const NodeId node = member.info().id();
    const bool is_fit = member.working() && !member.has_deadline() && !unfit_.contains(node) &&
                        !state_.silent.contains(node);
    if (is_fit && std::ranges::count(holders.staying, &member) == 0 &&
        (best == nullptr || rank(member) > rank(*best)))
      best = &member;
  }
  return best == nullptr ? 0 : best->info().id();
}

/// Tiles with the same holders go together, so there are about as many extras as owners.
void SecondCopies::add_copies() {
  std::map<std::pair<NodeId, NodeId>, std::pair<Holders, std::vector<TileId>>> groups;
  for (auto& [tile, holders] : find_holders()) {
    if (holders.source == 0 || holders.staying.size() >= 2) continue;
    auto& group =
        groups[{holders.source, holders.staying.empty() ? 0 : holders.staying[0]->info().id()}];
    group.first = std::move(holders);
    group.second.push_back(tile);
  }
  std::map<NodeId, int> loads;
  for (const Extra& extra : order().extras()) loads[extra.node()] += extra.tiles_size();
  for (const auto& [key, group] : groups) {
    const auto& [holders, tiles] = group;
    const NodeId node = choose_node(holders, loads);
    if (node == 0) continue;
    loads[node] += static_cast<int>(tiles.size());
    Extra& extra = *edit_order().add_extras();
    extra.set_part(state_.next_id());
    extra.set_node(node);
    extra.add_from(holders.source);
    extra.mutable_tiles()->Assign(tiles.begin(), tiles.end());
    extra.set_since(state_.context.job_time());
  }
}

}  // namespace bellows::protocol
