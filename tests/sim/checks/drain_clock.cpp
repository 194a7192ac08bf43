#include "sim/checks/drain_clock.hpp"

#include <algorithm>

#include "protocol/core/view.hpp"
#include "sim/checks/step_time.hpp"

namespace bellows::sim {
namespace {

/// The last seed lands within one superstep, and is checked in the next. The commit may just miss
/// the end of that, and the new owners must begin one more before the old ones may go.
constexpr double kStepsToLeave = 4;
/// For each of them: the plan, the ledger, the tree, and what a superstep may stall.
constexpr Seconds kOverhead = 2;

bool has_new_leaver(const wire::Record& before, const wire::Record& written) {
  return std::ranges::any_of(written.members(), [&](const wire::Member& member) {
    const auto was = std::ranges::find(before.members(), member.info().id(),
                                       [](const auto& other) { return other.info().id(); });
    return member.has_deadline() && (was == before.members().end() || !was->has_deadline());
  });
}

}  // namespace

void DrainClock::on_delivery(NodeId from, const Process& to, const wire::Message& message) {
  if (message.has_pull() && !message.pull().has_step())
    pulls_[{from, message.pull().transfer()}] = message.pull().tile();
  if (!message.has_offer()) return;
  const auto pull = pulls_.extract({to.id(), message.offer().transfer()});
  if (!pull || message.offer().missing()) return;
  std::uint64_t bytes = 0;
  for (const auto& piece : message.offer().pieces()) bytes += piece.size();
  seed_bytes_[pull.mapped()] = std::max(seed_bytes_[pull.mapped()], bytes);
}

void DrainClock::on_fault(const Fault& fault) {
  starts_afresh_ = true;
  disturbed_until_ = std::max(disturbed_until_, cluster_.now() + fault.lasts);
}

void DrainClock::on_record(const wire::Record& before, const wire::Record& written) {
  const bool is_demand = has_new_leaver(before, written);
  if (is_demand) disturbed_until_ = std::max(disturbed_until_, cluster_.now());
  if (is_demand || written.members_size() < before.members_size()) starts_afresh_ = true;
  if (std::ranges::none_of(written.members(), &wire::Member::has_deadline)) {
    step_s_ = 0;
    return;
  }
  step_s_ = std::max(step_s_, step_time(cluster_, holdings_of(written.layout())));
  const auto is_new_drain = [&](const wire::Resize& resize) {
    return resize.drain() &&
           std::ranges::count(before.resizes(), resize.id(), &wire::Resize::id) == 0;
  };
  if (std::ranges::any_of(written.resizes(), is_new_drain)) plan(written);
}

/// A demand or a fault may undo all that was done. If the job changes its mind for any other
/// reason, it is given only the time for the further seeds. Drains side by side count as one, and
/// balancing beside them earns no time.
void DrainClock::plan(const wire::Record& record) {
  const wire::Layout& from = record.layout();
  std::set<Move> moves;
  for (const wire::Resize& drain : record.resizes()) {
    if (!drain.drain()) continue;
    protocol::for_each_move(drain, [&](TileId tile, NodeId to) {
      moves.insert({tile, protocol::owner_of(from, tile), to});
    });
  }
  const auto earlier = std::exchange(moves_, moves);
  queued_s_ = std::max(0.0, cluster_.network().busy_until() - cluster_.now());
  if (std::exchange(starts_afresh_, false)) {
    legs_ = {{std::max(disturbed_until_, cluster_.now() + queued_s_), moves}};
  } else {
    std::erase_if(moves, [&](const Move& move) { return earlier.contains(move); });
    if (!moves.empty()) legs_.push_back({cluster_.now(), moves});
  }
  step_before_s_ = step_time(cluster_, holdings_of(from));
  step_s_ = std::max(step_s_, step_time(cluster_, holdings_of(record.target())));
}

Seconds DrainClock::seeded_at() const {
  Seconds time = 0;
  for (const Leg& leg : legs_) time = std::max(time, leg.not_before) + time_to_seed(leg.moves);
  for (const Move& move : moves_) time = std::max(time, cluster_.process(move.to).crawl().until);
  return std::max(time, disturbed_until_);
}

/// Over the busiest link.
Seconds DrainClock::time_to_seed(const std::set<Move>& moves) const {
  const Fabric& fabric = cluster_.scenario().fabric;
  enum class Link : std::uint8_t { kOut, kIn, kUp, kDown };
  std::map<std::pair<Link, std::uint64_t>, Seconds> busy;
  for (const auto& [tile, from, to] : moves) {
    const double bytes = seed_bytes(tile);
    busy[{Link::kOut, from}] += bytes / fabric.link_bytes_per_s;
    busy[{Link::kIn, to}] += bytes / fabric.link_bytes_per_s;
    const auto owners_rack = cluster_.process(from).machine().spec.rack;
    const auto rack = cluster_.process(to).machine().spec.rack;
    if (rack == owners_rack) continue;
    busy[{Link::kUp, owners_rack}] += bytes / fabric.uplink_bytes_per_s;
    busy[{Link::kDown, rack}] += bytes / fabric.uplink_bytes_per_s;
  }
  Seconds longest = 0;
  for (const auto& [link, seconds] : busy) longest = std::max(longest, seconds);
  return longest;
}

/// Seconds of crossing times seconds of kernel, at the receiver that has the most. A seed shares
/// its owner's link with those of the other receivers. The first also waits for what is on the
/// wire.
double DrainClock::missed() const {
  const double rate = cluster_.scenario().fabric.link_bytes_per_s;
  std::map<NodeId, std::set<NodeId>> receivers;
  for (const Move& move : moves_) receivers[move.from].insert(move.to);
  std::map<NodeId, double> sums;
  std::map<NodeId, Seconds> costliest;
  double most = 0;
  for (const auto& [tile, from, to] : moves_) {
    const Seconds kernel = step_time(cluster_, to, {tile});
    sums[to] += static_cast<double>(receivers[from].size()) * seed_bytes(tile) / rate * kernel;
    costliest[to] = std::max(costliest[to], kernel);
    most = std::max(most, sums[to] + queued_s_ * costliest[to]);
  }
  return most;
}

/// On the wire. With tiles this small, a seed's rim can be several times its cells.
double DrainClock::seed_bytes(TileId tile) const {
  const Scenario& scenario = cluster_.scenario();
  const auto seen = seed_bytes_.find(tile);
  const auto bytes =
      seen != seed_bytes_.end() ? seen->second : scenario.workload.engine().whole_bytes(tile);
  return static_cast<double>(bytes) * scenario.fabric.chunk_scale;
}

Seconds DrainClock::soonest() const {
  return seeded_at() + kStepsToLeave * (step_s_ + kOverhead);
}

/// While a seed crosses, the job runs `crossing / step` supersteps that its shadow must replay.
/// Each `spare` of that takes a whole superstep.
Seconds DrainClock::soonest_with(Seconds spare) const {
  const Seconds replay = step_before_s_ > 0 ? missed() / step_before_s_ : 0;
  return soonest() + replay + missed() / spare;
}

}  // namespace bellows::sim
