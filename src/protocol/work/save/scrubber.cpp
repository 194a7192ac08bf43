#include "protocol/work/save/scrubber.hpp"

#include <algorithm>
#include <utility>

#include "protocol/work/save/shelving.hpp"

namespace bellows::protocol {

void Scrubber::advance() {
  if (!context_.is_stepping() || !context_.order().has_kept() || !context_.due(next_check_)) return;
  const Step kept = context_.order().kept().step();
  const auto* copy = up_to_version_ ? copies_.find_from(kept, next_tile_) : nullptr;
  const auto is_old = [&](const auto& field) { return field.version <= *up_to_version_; };
  while (copy != nullptr && std::ranges::none_of(copy->fields, is_old)) {
    copy = copies_.find_from(kept, copy->tile + 1);
  }
  if (copy != nullptr && copies_.damage(kept).empty()) return check(*copy);
  up_to_version_ = kept;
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
             [this, step = copy.step, tile = copy.tile](auto checked) {
               next_check_ = context_.after(checked.took / tuning::kScrubShare);
               if (checked.is_damage) copies_.remove(step, tile);
               if (!checked.value) copies_.distrust(checked.error);
             });
}

}  // namespace bellows::protocol
