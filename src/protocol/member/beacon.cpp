#include "protocol/member/beacon.hpp"

#include <algorithm>
#include <utility>

#include "protocol/core/beacons.hpp"

namespace bellows::protocol {

std::optional<wire::Beacon> Beacon::next_for(Place& place, bool is_wanted, Seconds interval) {
  place.next = is_wanted ? std::min(place.next, context_.now() + tuning::kBeaconInterval) : kNever;
  if (place.busy_since != kNever || !(is_wanted ? context_.due(place.next) : place.is_lit))
    return std::nullopt;
  wire::Beacon beacon;
  beacon.set_name(context_.config().info.name());
  if (is_wanted) {
    place.next = context_.after(interval);
    auto& inventory = *beacon.mutable_inventory() = list_copies_();
    inventory.set_node(context_.self());
    // Those that are on disk are listed too, since the checkpoint may prove damaged.
    erase_if(*inventory.mutable_saves(),
             [](const wire::Holding& save) { return save.runs().empty(); });
    for (auto& save : *inventory.mutable_saves()) save.clear_cursor();
  }
  // A working member shows that it lives even if it has no copies that count.
  const bool burns =
      !beacon.inventory().saves().empty() ||
      (is_wanted && context_.has_view() && context_.view().is_working(context_.self()));
  if (!std::exchange(place.is_lit, burns) && !burns) return std::nullopt;
  if (burns) beacon.set_beat(context_.unique_number() + 1);
  place.busy_since = context_.now();
  return beacon;
}

void Beacon::advance(bool is_out_of_touch) {
  const Seconds slow = std::max(tuning::kBeaconInterval, context_.failure_timeout() / 3);
  if (const auto beacon = next_for(folder_, is_out_of_touch, tuning::kBeaconInterval)) {
    const auto show = [disk = context_.config().job_disk, beacon = *beacon] {
      beacon.beat() != 0 ? write_beacon(*disk, beacon) : remove_beacon(*disk, beacon.name());
    };
    tasks_.run(Pool::kCleanUp, "beacon", {}, show, [this, slow](const auto& shown) {
      const Seconds began = std::exchange(folder_.busy_since, kNever);
      has_folder_failed_ = !shown.value || context_.has_passed(began + slow);
    });
  }
  const bool needs_ledger = has_folder_failed_ || context_.has_passed(folder_.busy_since + slow);
  if (const auto beacon = next_for(ledger_, is_out_of_touch && needs_ledger, slow)) {
    auto done = tasks_.guard([this](bool /*has_ended*/) { ledger_.busy_since = kNever; });
    context_.world().put_beacon(beacon->name(),
                                beacon->beat() != 0 ? beacon->SerializeAsString() : "",
                                [done]() mutable { done(true); });
  }
}

}  // namespace bellows::protocol
