#include "sim/checks/drain_clock.hpp"

#include <algorithm>
#include <map>

#include "sim/checks/step_time.hpp"

namespace bellows::sim {
namespace {

/// The last seed lands within one superstep, and is checked in the next. The commit may just miss
/// the end of that, and the new owners must begin one more before the old ones may go.
constexpr double kStepsToLeave = 4;
/// For the plan, the ledger and the tree.
constexpr Seconds kOverhead = 2;

NodeId owner_in(const wire::Layout& layout, TileId tile) {
  return layout.nodes(static_cast<int>(layout.owners(static_cast<int>(tile))));
}

int count_leavers(const wire::Record& record) {
  return static_cast<int>(std::ranges::count_if(record.members(), &wire::Member::has_deadline));
}

bool has_new_leaver(const wire::Record& before, const wire::Record& written) {
  return std::ranges::any_of(written.members(), [&](const wire::Member& member) {
    const auto was = std::ranges::find(before.members(), member.info().id(),
                                       [](const auto& other) { return other.info().id(); });
    return member.has_deadline() && (was == before.members().end() || !was->has_deadline());
  });
}

}  // namespace

DrainClock::DrainClock(Cluster& cluster) : cluster_(cluster) {}

void DrainClock::on_fault(const Fault& fault) {
  starts_afresh_ = true;
  seeded_at_ = std::max(seeded_at_, cluster_.now() + fault.lasts);
}

void DrainClock::on_record(const wire::Record& before, const wire::Record& written) {
  if (has_new_leaver(before, written) || written.members_size() < before.members_size()) {
    starts_afresh_ = true;
  }
  if (count_leavers(written) == 0 || !written.has_layout()) {
    step_s_ = 0;
    return;
  }
  if (has_new_leaver(before, written)) seeded_at_ = std::max(seeded_at_, cluster_.now());
  step_s_ = std::max(step_s_, step_time(cluster_, holdings_of(written.layout())));
  for (const wire::Resize& resize : written.resizes()) {
    if (!resize.wave() && std::exchange(drain_, resize.id()) != resize.id())
      plan(written.layout(), resize);
  }
}

/// A demand or a fault may undo all that was done. If the job changes its mind for any other
/// reason, it is given only the time for the further seeds.
void DrainClock::plan(const wire::Layout& from, const wire::Resize& drain) {
  std::set<Move> moves;
  for (int i = 0; i < drain.tiles_size(); ++i) {
    moves.emplace(drain.tiles(i), drain.nodes(static_cast<int>(drain.to(i))));
  }
  missed_s2_ = time_missed(from, moves);
  const auto earlier = std::exchange(moves_, moves);
  if (std::exchange(starts_afresh_, false)) {
    seeded_at_ = std::max({seeded_at_, cluster_.now(), cluster_.network().busy_until()});
  } else {
    std::erase_if(moves, [&](const Move& move) { return earlier.contains(move); });
    if (!moves.empty()) seeded_at_ = std::max(seeded_at_, cluster_.now());
  }
  seeded_at_ += time_to_seed(from, moves);
  step_s_ = std::max(step_s_, step_time(cluster_, holdings_of(drain.target())));
}

/// A seed grows old as it crosses its owner's link, which it shares with the other receivers'
/// seeds. The first also waits for whatever is on the wire already.
double DrainClock::time_missed(const wire::Layout& from, const std::set<Move>& moves) const {
  const Seconds queued = std::max(0.0, cluster_.network().busy_until() - cluster_.now());
  std::map<NodeId, std::set<NodeId>> receivers;
  for (const auto& [tile, to] : moves) receivers[owner_in(from, tile)].insert(to);
  std::map<NodeId, double> missed;
  std::map<NodeId, Seconds> costliest;
  double most = 0;
  for (const auto& [tile, to] : moves) {
    const auto sharing = static_cast<double>(receivers[owner_in(from, tile)].size());
    const Seconds crossing =
        sharing * seed_bytes(tile) / cluster_.scenario().fabric.link_bytes_per_s;
    const Seconds kernel = step_time(cluster_, to, {tile});
    missed[to] += crossing * kernel;
    costliest[to] = std::max(costliest[to], kernel);
    most = std::max(most, missed[to] + queued * costliest[to]);
  }
  return most;
}

/// Over the busiest link.
Seconds DrainClock::time_to_seed(const wire::Layout& from, const std::set<Move>& moves) const {
  const Fabric& fabric = cluster_.scenario().fabric;
  enum class Link : std::uint8_t { kOut, kIn, kUp, kDown };
  std::map<std::pair<Link, std::uint64_t>, Seconds> busy;
  for (const auto& [tile, to] : moves) {
    const NodeId owner = owner_in(from, tile);
    const double bytes = seed_bytes(tile);
    busy[{Link::kOut, owner}] += bytes / fabric.link_bytes_per_s;
    busy[{Link::kIn, to}] += bytes / fabric.link_bytes_per_s;
    const auto owners_rack = cluster_.process(owner).machine().spec.rack;
    const auto rack = cluster_.process(to).machine().spec.rack;
    if (rack == owners_rack) continue;
    busy[{Link::kUp, owners_rack}] += bytes / fabric.uplink_bytes_per_s;
    busy[{Link::kDown, rack}] += bytes / fabric.uplink_bytes_per_s;
  }
  Seconds longest = 0;
  for (const auto& [link, seconds] : busy) longest = std::max(longest, seconds);
  return longest;
}

/// On the wire. With tiles this small, a seed's rim can be several times its cells.
double DrainClock::seed_bytes(TileId tile) const {
  const Scenario& scenario = cluster_.scenario();
  const grid::Engine& engine = scenario.workload.engine();
  double bytes = static_cast<double>(engine.packed_bytes(tile));
  // A new tile's faces hold both fields, and a rim usually one.
  for (const auto& face : engine.start(tile)->faces())
    bytes += static_cast<double>(face.cells->size()) / 2;
  return bytes * scenario.fabric.chunk_scale;
}

Seconds DrainClock::soonest() const {
  Seconds from = seeded_at_;
  for (const auto& [tile, to] : moves_) from = std::max(from, cluster_.process(to).crawl().until);
  return from + kStepsToLeave * (step_s_ + kOverhead);
}

/// While a seed crosses, the job runs `crossing / step` supersteps that its shadow must replay.
/// Each later superstep has `limit` to spare for that, so it takes `crossing * kernel / limit` in
/// all.
Seconds DrainClock::soonest_with_stalls_of(Seconds limit) const {
  return soonest() + missed_s2_ / limit;
}

}  // namespace bellows::sim
