#include "protocol/coordinator/proposal.hpp"

#include <map>
#include <set>

#include "plan/planner.hpp"

namespace bellows::protocol {
namespace {

std::uint32_t owner_count(const plan::Assignment& owners) {
  return static_cast<std::uint32_t>(std::set(owners.begin(), owners.end()).size());
}

/// Until the switch a node computes what it gives away as well as what it gets. Leaves out the
/// moves that would stall the job that way; a later round can make them.
void limit_overlap(const plan::Problem& problem, plan::Assignment& owners) {
  constexpr Seconds kLongestStall = 0.7;
  const Seconds limit = plan::step_time(problem, problem.owners) + kLongestStall;
  std::vector<double> work(problem.nodes.size());
  for (TileId tile = 0; tile < owners.size(); ++tile)
    work[problem.owners[tile]] += problem.work[tile];
  for (TileId tile = 0; tile < owners.size(); ++tile) {
    const auto to = owners[tile];
    if (to == problem.owners[tile]) continue;
    if ((work[to] + problem.work[tile]) / problem.nodes[to].speed > limit) {
      owners[tile] = problem.owners[tile];
    } else {
      work[to] += problem.work[tile];
    }
  }
}

}  // namespace

void replace_resizes(Situation& situation,
                     const google::protobuf::RepeatedPtrField<wire::Resize>& resizes) {
  auto& shadows = situation.problem.shadows;
  shadows.assign(situation.problem.owners.size(), plan::kNobody);
  for (const auto& resize : resizes) {
    for_each_move(resize, [&](TileId tile, NodeId to) { shadows[tile] = situation.index_of(to); });
  }
}

void add_to_waves(Situation& situation,
                  const google::protobuf::RepeatedPtrField<wire::Resize>& waves) {
  auto& problem = situation.problem;
  problem.frozen.resize(problem.owners.size());
  for (const auto& wave : waves) {
    for_each_move(wave, [&](TileId tile, NodeId to) {
      problem.owners[tile] = situation.index_of(to);
      problem.frozen[tile] = true;
      problem.nodes[problem.owners[tile]].may_receive = false;
    });
  }
}

std::optional<Proposal> propose(const Situation& situation, Aim aim) {
  const auto& problem = situation.problem;
  auto owners = plan::choose_owners(problem);
  if (!owners) return std::nullopt;
  if (aim == Aim::kBalance) limit_overlap(problem, *owners);
  Proposal proposal{
      {}, plan::step_time(problem, problem.owners), plan::step_time(problem, *owners)};
  auto& resize = proposal.resize;
  std::map<plan::NodeIndex, std::uint32_t> receivers;
  for (TileId tile = 0; tile < owners->size(); ++tile) {
    const auto to = (*owners)[tile];
    if (to == problem.owners[tile]) continue;
    const auto [receiver, is_new] = receivers.try_emplace(to, resize.nodes_size());
    if (is_new) resize.add_nodes(situation.ids[to]);
    resize.add_tiles(tile);
    resize.add_to(receiver->second);
    resize.set_bytes(resize.bytes() + problem.bytes[tile]);
  }
  resize.set_from_count(owner_count(problem.owners));
  resize.set_to_count(owner_count(*owners));
  resize.set_wave(aim == Aim::kWave);
  if (!resize.wave()) *resize.mutable_target() = make_layout(situation, *owners);
  return proposal;
}

wire::Layout layout_after(const Situation& situation, const wire::Resize& wave) {
  auto owners = situation.problem.owners;
  for_each_move(wave, [&](TileId tile, NodeId to) { owners[tile] = situation.index_of(to); });
  return make_layout(situation, owners);
}

}  // namespace bellows::protocol
