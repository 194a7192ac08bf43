#include "protocol/work/save/scrubber.hpp"

#include <algorithm>
#include <utility>

#include "protocol/copies/goal.hpp"
#include "protocol/work/save/shelving.hpp"
#include "protocol/work/save/tuning.hpp"

namespace bellows::protocol {

/// Once the keepers have gone, the copies here are the only ones: see Pinning::How.
void Scrubber::stop_borrowing_if_alone() {
  if (!context_.is_stepping() || !context_.order().has_kept() ||
      next_layout(context_.record()).nodes_size() > 1)
    return;
  const Cut kept = cut_of(context_.order().kept());
  if (std::exchange(unborrowed_, kept) == kept) return;
  for (const auto* copy = copies_.find_from(kept, 0); copy != nullptr;
       copy = copies_.find_from(kept, copy->tile + 1)) {
    for (const auto& [version, blob] : copy->fields) {
      if (blob->is_borrowed())
        tasks_.run(
            Pool::kCopy, "scrub", copy->tile, [kept_blob = blob] { kept_blob->detach(); },
            [](auto) {});
    }
  }
}

void Scrubber::advance() {
  stop_borrowing_if_alone();
  if (!context_.is_stepping() || !context_.order().has_kept() || !context_.due(next_check_)) return;
  const Cut kept = cut_of(context_.order().kept());
  const auto* copy = up_to_version_ ? copies_.find_from(kept, next_tile_) : nullptr;
  const auto is_old = [&](const auto& field) { return field.version <= *up_to_version_; };
  while (copy != nullptr && std::ranges::none_of(copy->fields, is_old)) {
    copy = copies_.find_from(kept, copy->tile + 1);
  }
  if (copy != nullptr && copies_.damage(kept).empty()) return check(*copy);
  up_to_version_ = kept.step;
  next_tile_ = 0;
  next_check_ = context_.after(tuning::kScrubRest);
}

void Scrubber::check(const store::Copy& copy) {
  next_tile_ = copy.tile + 1;
  next_check_ = kNever;
  auto old = copy;
  std::erase_if(old.fields, [&](const auto& field) { return field.version > *up_to_version_; });
  const auto work = [old = std::move(old)] {
    for (const auto& field : old.fields) fetch_checked(old.tile, *field.blob);
  };
  tasks_.run(Pool::kCopy, "scrub", copy.tile, work,
             [this, cut = cut_of(context_.order().kept()), tile = copy.tile](auto checked) {
               next_check_ = context_.after(checked.took / tuning::kScrubShare);
               if (checked.is_damage) copies_.remove(cut, tile);
               if (!checked.value) copies_.distrust(checked.error);
             });
}

}  // namespace bellows::protocol
