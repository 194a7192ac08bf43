#include "protocol/work/save/headroom.hpp"

#include <algorithm>
#include <utility>

#include "protocol/work/save/tuning.hpp"
#include "base/knob.hpp"

namespace bellows::protocol {

void Headroom::advance(bool awaits_copies) {
  const auto& order = context_.order();
  const auto& shelf = context_.config().shelf;
  const std::tuple now_for(context_.shared_view(), order.cursor().layout(), order.kept().cut(),
                           order.release_by() > 0, order.save_is_near());
  if (step_ != order.cursor().step()) note_phases();
  if (std::exchange(expected_for_, now_for) != now_for) expect_copies();
  const std::uint32_t threads = context_.threads();
  // A drain ends in a save, so idle cores make its room while the seeds cross. Seeds land in that
  // memory too, which spares the lanes its first touch.
  const bool drains = order.release_by() > 0 && context_.record().has_target();
  shelf->keep_room(order.save_is_near() || awaits_copies || drains);
  // What is a trifle in fresh memory may take a slow disk seconds.
  const bool must_spill = order.release_by() > 0 && shelf->bytes_to_spill() > 0;
  is_lacking_ =
      !has_failed_ && (must_spill || shelf->lacking_bytes() > threads * tuning::kRoomAtOnceBytes);

  if (std::exchange(step_, order.cursor().step()) != step_) spent_ = 0;
  if (!is_lacking_ || !(order.save_is_near() || (drains && !must_spill && !awaits_copies))) return;
  const double share = order.release_by() > 0 ? tuning::kMakingRoomInDrain : tuning::kMakingRoom;
  const bool may_delay = !(KNOB("ROOMIDLE", 0) > 0 && drains && (KNOB("ROOMIDLE", 0) > 1 || horizon_of(order) > order.cursor().step() + 1)) &&
      order.save_is_near() && spent_ < threads * share * stall_budget(context_.settings());
  for (; running_ < threads; ++running_) {
    tasks_.run(
        may_delay ? Pool::kPin : Pool::kIdle, "headroom", {}, [shelf] { shelf->make_some_room(); },
        [this, may_delay](auto result) {
          --running_;
          if (may_delay) spent_ += result.took;
          has_failed_ = has_failed_ || !result.value;
        });
  }
}

bool Headroom::lacks_room_for_drain() const {
  const auto gives_tiles = [&](const auto& resize) {
    return gives_tiles_to(resize, context_.self());
  };
  return std::ranges::any_of(resizes_in_target(context_.record()), gives_tiles) &&
         !context_.config().shelf->has_room_for(pin_bytes_);
}

void Headroom::note_phases() {
  for_each_cursor(context_.order(), [&](const wire::Cursor& cursor) {
    if (!cursor.finished()) last_runs_[cursor.phase()] = cursor.step();
  });
}

std::vector<Step> Headroom::last_fillings() const {
  std::vector<Step> steps;
  for (std::uint32_t field = 0; !context_.engine().is_frame(field); ++field) {
    Step& last = steps.emplace_back();
    for (const auto& [phase, step] : last_runs_) {
      if (context_.engine().fills(phase, field)) last = std::max(last, step + 1);
    }
  }
  return steps;
}

/// In a drain the next save is of the layout to come. A field that has not changed is not saved
/// again, and one that has gone quiet is borrowed from its tile.
/// Leavers do not wait for the room of what a keeper pulls: it is touched as that crosses.
void Headroom::expect_copies() {
  const auto& record = context_.record();
  if (!record.has_restore()) return;
  const auto in_force = context_.layout_in_force();
  const auto& next = next_layout(record);
  const NodeId self = context_.self();
  const auto& settings = context_.settings();
  const bool are_saves_on = !settings.has_save_every() || settings.save_every() > 0;
  const bool counts_kept = are_saves_on && context_.order().release_by() == 0;
  const std::vector<Step> filled = last_fillings();
  BlockCounts copies;
  std::uint64_t pin_bytes = 0;
  for (TileId tile = 0; tile < context_.tile_count(); ++tile) {
    const bool is_pinned_here =
        owner_of(next, tile) == self || (in_force && owner_of(*in_force, tile) == self);
    if (!is_pinned_here && !(counts_kept && keeper_of(next, tile) == self)) continue;
    if (is_pinned_here) pin_bytes += context_.engine().packed_bytes(tile);
    const store::Copy earlier = copies_.newest(tile);
    for (std::uint32_t field = 0; field < filled.size(); ++field) {
      const bool is_quiet = filled[field] + tuning::kQuietSteps <= context_.order().cursor().step();
      if (earlier.fields.empty() || (filled[field] > earlier.step && !(is_pinned_here && is_quiet)))
        ++copies[context_.engine().field_bytes(tile, field)];
    }
  }
  context_.config().shelf->expect(std::move(copies), pin_bytes);
  pin_bytes_ = pin_bytes;
  has_failed_ = false;
}

}  // namespace bellows::protocol
