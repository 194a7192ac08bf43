#include "protocol/coordinator/failure/beacon_watch.hpp"

#include <algorithm>
#include <utility>

#include "protocol/coordinator/failure/stock.hpp"
#include "protocol/core/beacons.hpp"

namespace bellows::protocol {

void BeaconWatch::watch() {
  auto& context = state_.context;
  const Seconds now = context.now();
  if (std::exchange(watched_at_, now) < now - 2 * tuning::kBeaconInterval) watching_since_ = now;
  if (context.due(folder_.next_read)) {
    folder_.next_read = kNever;
    const auto read = [disk = context.config().job_disk] { return read_beacons(*disk); };
    tasks_.run(Pool::kHistory, "look up", {}, read,
               [this, now](auto found) { note(folder_, now, std::move(found.value)); });
  }
  if (!context.due(ledger_.next_read)) return;
  ledger_.next_read = kNever;
  context.world().get_beacons(
      tasks_.guard([this, now](const std::optional<std::vector<Bytes>>& found) {
        if (!found) return note(ledger_, now, std::nullopt);
        std::vector<wire::Beacon> beacons;
        for (const Bytes& bytes : *found) {
          if (!beacons.emplace_back().ParseFromString(bytes)) beacons.pop_back();
        }
        note(ledger_, now, std::move(beacons));
      }));
}

void BeaconWatch::note(Place& place, Seconds asked_at,
                       std::optional<std::vector<wire::Beacon>> found) {
  place.next_read = state_.context.now() + tuning::kBeaconInterval;
  state_.needs_review = true;
  if (!found) return;
  // While this node could not read the place, the holders may not have been able to write to it.
  const Seconds gap = asked_at - std::exchange(place.read_at, asked_at);
  const Seconds unwatched = std::max(
      0.0, gap - std::max(2 * tuning::kBeaconInterval, state_.context.failure_timeout() / 2));
  // One that has moved to the other place, or gone out, is still given its time.
  for (auto& beacon : *found) {
    Seen& seen = place.seen[beacon.name()];
    seen.changed_at = std::min(seen.changed_at + unwatched, state_.context.now());
    if (seen.beacon.beat() != beacon.beat() ||
        seen.beacon.inventory().node() != beacon.inventory().node())
      seen = {std::move(beacon), state_.context.now()};
  }
}

bool BeaconWatch::has_looked() const {
  return std::min(folder_.read_at, ledger_.read_at) >= watching_since_ ||
         state_.context.has_passed(watching_since_ + tuning::kDiskPatience);
}

std::optional<std::vector<NodeId>> BeaconWatch::lit_since(Seconds since) const {
  std::vector<NodeId> lit;
  for (const Place* place : {&folder_, &ledger_}) {
    if (place->read_at < since) return std::nullopt;
    const Seconds longest_gap =
        std::max(3 * tuning::kBeaconInterval, state_.context.failure_timeout() / 2);
    for (const auto& [name, seen] : place->seen) {
      if (place->read_at < seen.changed_at + longest_gap)
        lit.push_back(seen.beacon.inventory().node());
    }
  }
  return lit;
}

std::vector<BeaconWatch::Holder> BeaconWatch::needed() const {
  std::vector<const wire::Inventory*> stock;
  for (const auto& member : state_.draft().members()) {
    if (member.working()) stock.push_back(&state_.report_of(member.info().id()).inventory());
  }
  // They may have saved on, while the history could not be told.
  const auto will_do = [&](Step step) { return step >= state_.saved_step; };
  std::vector<Holder> holders;
  for (const Place* place : {&folder_, &ledger_}) {
    for (const auto& [name, seen] : place->seen) {
      const auto& inventory = seen.beacon.inventory();
      // Clocks may differ, so one that is seen for the first time is given the time to change.
      const bool lives = place->read_at < seen.changed_at + 2 * state_.context.failure_timeout();
      const auto* member = state_.member(inventory.node());
      if (!lives || (member != nullptr && !may_enlist(state_.draft(), *member)) ||
          std::ranges::none_of(inventory.saves(), will_do, &wire::Holding::step))
        continue;
      holders.push_back({inventory.node(), name, &inventory});
      stock.push_back(&inventory);
    }
  }
  const auto whole = whole_cuts(stock, state_.context.tile_count());
  if (std::ranges::none_of(whole, will_do, &Cut::step)) holders.clear();
  return holders;
}

}  // namespace bellows::protocol
