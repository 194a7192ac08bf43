#include "protocol/coordinator/head_start.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {
namespace {

constexpr Seconds kShortest = 0.05;
/// Less than the promised stall, however wrong the forecast may be.
constexpr Seconds kLongest = 1.8;

std::uint32_t count_moves(const wire::Layout& from, const wire::Layout& to) {
  std::uint32_t moves = 0;
  for (TileId tile = 0; std::cmp_less(tile, from.owners_size()); ++tile) {
    if (owner_of(from, tile) != owner_of(to, tile)) ++moves;
  }
  return moves;
}

}  // namespace

void HeadStart::consider(const wire::StepTally& tally, Seconds usual_s) {
  const auto& context = office_.context;
  const bool is_calm = office_.order().release_by() == 0 && !context.record().suspending() &&
                       office_.draft().coordinator() == context.self();
  if (!is_calm || office_.next_cursor->finished() || office_.can_switch()) {
    return;
  }
  const double after = size_of_imminent_grow(tally);
  if (after == 0) return;
  // No longer than the tiles that stay will take, nor than the others' going will save.
  const double staying = context.layout(office_.order().cursor().layout())->nodes_size() / after;
  const Seconds wait = 0.9 * usual_s * std::min(staying, 1 - staying);
  if (wait < kShortest) return;
  until_ = context.now() + std::min(wait, kLongest);
  auto& cursor = *office_.edit_order().mutable_head_start() = *office_.next_cursor;
  cursor.set_issued_at(context.job_time());
}

/// How many nodes there will be after a grow that needs no further superstep of the old layout to
/// check its shadows; zero if there is none. A wave gets one chance.
std::uint32_t HeadStart::size_of_imminent_grow(const wire::StepTally& tally) {
  const auto& record = office_.context.record();
  if (!office_.has_switched()) {
    const auto in_force = office_.context.layout(office_.order().cursor().layout());
    const bool is_imminent =
        record.resizes().empty() && tally.followed() == count_moves(*in_force, record.layout());
    return is_imminent ? record.layout().nodes_size() : 0;
  }
  if (record.resizes_size() != 1) return 0;
  const auto& wave = record.resizes(0);
  const bool is_imminent = wave.wave() && std::cmp_equal(tally.followed(), wave.tiles_size());
  return is_imminent && std::exchange(awaited_wave_, wave.id()) != wave.id() ? wave.to_count() : 0;
}

bool HeadStart::is_waiting() {
  const auto& resizes = office_.context.record().resizes();
  const bool is_open = !resizes.empty() && resizes[0].id() == awaited_wave_;
  return (is_open || !office_.has_switched()) && !office_.can_switch() &&
         !office_.context.due(until_);
}

}  // namespace bellows::protocol
