#include "protocol/member/gather.hpp"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "protocol/core/tally.hpp"

namespace bellows::protocol {

void Gather::view_changed() {
  const auto& places = context_.places().all();
  std::erase_if(counts_, [&](const auto& entry) {
    return entry.first < context_.record().shape() &&
           std::ranges::find(places, entry.first, &Place::shape) == places.end();
  });
  if (own_.era() != context_.record().era()) own_.Clear();
  set_own(own_);
}

void Gather::set_own(wire::Tally own) {
  own_ = std::move(own);
  own_.set_era(context_.record().era());
  own_.set_layout_known(context_.record().last_number());
  own_.set_arrears(context_.arrears().edition());
  for (auto& [shape, count] : counts_) count.is_stale = true;
}

void Gather::receive(NodeId from, wire::Tally tally) {
  if (tally.shape() == 0) return;  // Only a heartbeat.
  // Kept even if it is not from a child yet: the sender may have heard of a newer shape.
  auto& count = counts_[tally.shape()];
  auto& heard = count.heard[from];
  count.is_stale = count.is_stale || differs(tally, heard);
  heard = std::move(tally);
}

std::optional<wire::Tally> Gather::combine(const Place& place, const Count& count) const {
  std::vector<const wire::Tally*> parts{&own_};
  for (const auto& child : place.children) {
    if (!child.is_working) continue;
    const auto heard = count.heard.find(child.id);
    if (heard == count.heard.end() || heard->second.era() != own_.era()) return std::nullopt;
    parts.push_back(&heard->second);
  }
  auto total = combine_tallies(parts);
  total.set_shape(place.shape);
  return total;
}

void Gather::advance() {
  if (own_.arrears() != context_.arrears().edition()) set_own(own_);
  for (const Place& place : context_.places().all()) advance(place, counts_[place.shape]);
}

void Gather::advance(const Place& place, Count& count) {
  bool has_news = false;
  if (std::exchange(count.is_stale, false)) {
    const auto before = std::exchange(count.total, combine(place, count));
    has_news = count.total && (!before || differs(*count.total, *before));
  }
  if (place.parent == 0) {
    if (has_news) context_.again();
    return;
  }
  const bool is_new_parent = std::exchange(count.told, place.parent) != place.parent;
  if (!is_new_parent && !(has_news && place.is_working) && !context_.due(count.next_heartbeat))
    return;
  wire::Message message;
  auto& tally = *message.mutable_tally();
  if (count.total && place.is_working &&
      (is_new_parent || has_news || context_.has_passed(count.next_repeat))) {
    tally = *count.total;
    count.next_repeat = context_.now() + context_.repeat_interval(tally.ByteSizeLong());
  }
  context_.send(place.parent, wire::Lane::kControl, std::move(message));
  count.next_heartbeat = context_.after(context_.heartbeat_interval());
}

const wire::Tally* Gather::total() const {
  for (const Place& place : context_.places().all() | std::views::reverse) {
    const auto found = counts_.find(place.shape);
    if (found == counts_.end() || !found->second.total) continue;
    if (found->second.total->era() == context_.record().era()) return &*found->second.total;
  }
  return nullptr;
}

}  // namespace bellows::protocol
