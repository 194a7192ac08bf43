#include "plan/owners/draft.hpp"

#include <algorithm>
#include <limits>
#include <numeric>

namespace bellows::plan {
namespace {

std::vector<double> positive(std::vector<double> work) {
  const double costliest = std::ranges::max(work);
  const double least = costliest > 0 ? costliest * 1e-6 : 1;
  for (double& one : work) one = std::max(one, least);
  return work;
}

}  // namespace

Draft::Draft(const Problem& problem)
    : problem_(problem),
      geometry_(problem.tiling, problem.cost_of_cutting_rows),
      work_(positive(problem.work)),
      owners_(work_.size(), kNobody),
      pinned_(work_.size()),
      place_(work_.size()),
      loads_(problem.nodes.size()) {
  double speed = 0;
  double thread_speed = 0;
  for (const Node& node : problem.nodes) {
    has_racks_ = has_racks_ || node.rack != problem.nodes[0].rack;
    if (node.leaving) continue;
    speed += node.speed;
    thread_speed = std::max(thread_speed, node.speed / node.threads);
  }
  fair_time_ = std::accumulate(work_.begin(), work_.end(), 0.0) / speed;
  least_time_ = std::max(fair_time_, std::ranges::max(work_) / thread_speed);

  for (TileId tile = 0; tile < owners_.size(); ++tile) {
    const NodeIndex owner = old_owner(tile);
    if (owner == kNobody || problem.nodes[owner].leaving) continue;
    owners_[tile] = owner;
    pinned_[tile] = problem.is_frozen(tile);
  }
  if (!problem.shadows.empty()) keep_shadows();
  for (TileId tile = 0; tile < owners_.size(); ++tile) {
    if (owners_[tile] != old_owner(tile)) moved_bytes_ += problem.bytes[tile];
    if (pinned_[tile]) add(tile);
  }
}

// Assumes first that every shadow is kept, because a node may have room for its own only once
// others have taken theirs. Then drops those of the nodes which that overloads.
void Draft::keep_shadows() {
  const Assignment before = owners_;
  std::vector<Load> loads(loads_.size());
  for (TileId tile = 0; tile < owners_.size(); ++tile) {
    const NodeIndex shadow = problem_.shadows[tile];
    if (shadow != kNobody && !pinned_[tile] && receives(shadow)) owners_[tile] = shadow;
    if (owners_[tile] == kNobody) continue;
    loads[owners_[tile]].work += work_[tile];
    loads[owners_[tile]].live_bytes += problem_.live_bytes[tile];
  }
  // Seeds are pulled in order, so the last are the least likely to have crossed.
  for (auto tile = static_cast<TileId>(owners_.size()); tile-- > 0;) {
    if (owners_[tile] == before[tile]) continue;
    const Node& node = problem_.nodes[owners_[tile]];
    Load& load = loads[owners_[tile]];
    const bool is_too_long = node.time_on_one_thread(work_[tile]) > 1.05 * least_time_;
    pinned_[tile] = !is_too_long &&
                    load.work - work_[tile] < fair_time_ * node.speed * (1 - 1e-9) &&
                    load.live_bytes <= node.capacity_bytes;
    if (pinned_[tile]) continue;
    load.work -= work_[tile];
    load.live_bytes -= problem_.live_bytes[tile];
    owners_[tile] = before[tile];
  }
}

Seconds Draft::time(NodeIndex node, double work, double costliest) const {
  const Node& it = problem_.nodes[node];
  const Seconds one_tile = it.time_on_one_thread(costliest);
  return std::max(work / it.speed, one_tile > least_time_ * 1.03 ? one_tile : 0);
}

bool Draft::receives(NodeIndex node) const {
  return problem_.nodes[node].receives();
}

bool Draft::accepts(NodeIndex node, TileId tile) const {
  return receives(node) || (node == old_owner(tile) && !problem_.nodes[node].leaving);
}

bool Draft::has_room(NodeIndex node, std::uint64_t more_bytes, std::uint64_t freed_bytes) const {
  return live_bytes(node) + more_bytes - freed_bytes <= problem_.nodes[node].capacity_bytes;
}

float Draft::extra_rack_surface(TileId tile, NodeIndex node) const {
  constexpr auto kNoRack = std::numeric_limits<std::uint32_t>::max();
  const auto rack = [&](NodeIndex of) { return of == kNobody ? kNoRack : problem_.nodes[of].rack; };
  const auto from = rack(owners_[tile]);
  const auto to = rack(node);
  if (from == to) return 0;
  float area = 0;
  for (const auto& face : geometry_.faces(tile)) {
    const auto beside = rack(owners_[face.other]);
    area += face.area * static_cast<float>((beside == from) - (beside == to));
  }
  return area;
}

double Draft::extra_bytes(TileId tile, NodeIndex node) const {
  const NodeIndex home = old_owner(tile);
  return static_cast<double>(problem_.bytes[tile]) * ((node != home) - (owners_[tile] != home));
}

void Draft::admit(std::span<const TileId> tiles) {
  for (const TileId tile : tiles) add(tile);
}

void Draft::assign(TileId tile, NodeIndex node) {
  moved_bytes_ += extra_bytes(tile, node);
  remove(tile);
  owners_[tile] = node;
  add(tile);
}

void Draft::add(TileId tile) {
  if (owners_[tile] == kNobody) return;
  Load& load = loads_[owners_[tile]];
  load.work += work_[tile];
  load.live_bytes += problem_.live_bytes[tile];
  if (pinned_[tile]) return;
  place_[tile] = load.movable.size();
  load.movable.push_back(tile);
}

void Draft::remove(TileId tile) {
  if (owners_[tile] == kNobody) return;
  Load& load = loads_[owners_[tile]];
  load.work -= work_[tile];
  load.live_bytes -= problem_.live_bytes[tile];
  place_[load.movable.back()] = place_[tile];
  load.movable[place_[tile]] = load.movable.back();
  load.movable.pop_back();
}

}  // namespace bellows::plan
