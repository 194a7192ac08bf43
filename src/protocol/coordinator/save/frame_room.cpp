#include "protocol/coordinator/save/frame_room.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "protocol/coordinator/save/tuning.hpp"
#include "protocol/core/memory.hpp"

namespace bellows::protocol {

void FrameRoom::watch() {
  const auto& order = state_.order();
  const grid::Engine& engine = state_.context.engine();
  if (!order.has_cursor() || !state_.are_saves_on() || order.cursor().finished()) return;
  if (const auto layout = state_.context.layout_in_force();
      layout && std::exchange(measured_layout_, layout->number()) != layout->number())
    measure(*layout);
  if (!spare_) return stored_.clear();
  const Step step = order.cursor().step();
  if (stored_.empty() || step < stored_.begin()->first) {
    stored_ = {{step, 0}};
    counted_until_ = step;
    has_seen_start_ = step == 0;
  }
  counted_until_ = std::min(counted_until_, horizon_of(order));
  stored_.erase(stored_.upper_bound(counted_until_), stored_.end());
  BELLOWS_CHECK(!stored_.empty());
  for_each_cursor(order, [&](const wire::Cursor& cursor) {
    if (cursor.step() < counted_until_) return;
    counted_until_ = cursor.step() + 1;
    if (const double share = engine.share_stored(cursor.phase()); share > 0)
      stored_.emplace(counted_until_, stored_.rbegin()->second + share);
  });
  const auto is_needless = [&](const auto& second) {
    return second.first <= order.kept().step() ||
           stored_.rbegin()->second - second.second > tuning::kPlentyOfRoomForFrames;
  };
  while (stored_.size() > 1 && is_needless(*std::next(stored_.begin())))
    stored_.erase(stored_.begin());
}

void FrameRoom::measure(const wire::Layout& layout) {
  spare_.reset();
  const grid::Engine& engine = state_.context.engine();
  if (engine.frame_bytes(0) == 0) return;
  struct Load {
    std::uint64_t live = 0;
    std::uint64_t copies = 0;
    std::uint64_t frames = 0;
  };
  std::vector<Load> loads(layout.nodes_size());
  for (int tile = 0; tile < layout.owners_size(); ++tile) {
    const auto hold = [&](Load& load) {
      load.copies += 2 * engine.packed_bytes(tile);
      load.frames += engine.frame_bytes(tile);
    };
    loads[layout.owners(tile)].live += engine.live_bytes(tile);
    hold(loads[layout.owners(tile)]);
    if (layout.keepers(tile) != layout.owners(tile)) hold(loads[layout.keepers(tile)]);
  }
  double least = tuning::kPlentyOfRoomForFrames;
  std::string tightest;
  for (int nth = 0; nth < layout.nodes_size(); ++nth) {
    const auto* member = state_.member(layout.nodes(nth));
    const auto& [live, copies, frames] = loads[nth];
    if (member == nullptr || frames == 0) continue;
    const wire::NodeInfo& node = member->info();
    if (node.memory_bytes() == 0 || !node.has_scratch_bytes()) continue;
    const std::uint64_t reserved =
        memory_for(live) + memory_to_pass_frames(node.memory_bytes(), engine);
    const std::uint64_t room =
        node.scratch_bytes() + node.memory_bytes() - std::min(node.memory_bytes(), reserved);
    const double spare =
        static_cast<double>(room - std::min(room, copies + frames)) / static_cast<double>(frames);
    if (spare < least) tightest = node.name();
    least = std::min(least, spare);
  }
  if (least >= tuning::kPlentyOfRoomForFrames) return;
  if (least >= tuning::kLeastRoomForFrames) {
    spare_ = least;
  } else if (!std::exchange(has_warned_, true)) {
    state_.event_log.warn(fmt::format(
        "{} has no room to spare beside its frames, so saves will fail if the program stores them "
        "again: give the job more nodes, --memory or --scratch",
        tightest));
  }
}

// Until all have been stored once, the room of those that are yet to come is free.
double FrameRoom::stored_since_save() const {
  if (stored_.empty()) return 0;
  const double in_all = stored_.rbegin()->second;
  return in_all - std::max(stored_.begin()->second, has_seen_start_ ? 1.0 : 0.0);
}

// A new coordinator cannot tell what was stored before its time.
bool FrameRoom::wants_a_save() const {
  if (!spare_ || stored_.empty()) return false;
  return stored_.begin()->first > state_.order().kept().step() ||
         stored_since_save() >= tuning::kFrameRoomThatWantsASave * *spare_;
}

bool FrameRoom::is_used_up() const {
  return spare_ && stored_since_save() >= tuning::kFrameRoomThatHoldsTheJob * *spare_;
}

}  // namespace bellows::protocol
