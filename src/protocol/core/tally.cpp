#include "protocol/core/tally.hpp"

#include <algorithm>
#include <optional>
#include <span>
#include <tuple>

#include "base/check.hpp"
#include "grid/reduce/partial.hpp"

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {
namespace {

void add(wire::Traffic& sum, const wire::Traffic& more) {
  sum.set_halo_bytes(sum.halo_bytes() + more.halo_bytes());
  sum.set_follow_bytes(sum.follow_bytes() + more.follow_bytes());
  sum.set_seed_bytes(sum.seed_bytes() + more.seed_bytes());
  sum.set_save_bytes(sum.save_bytes() + more.save_bytes());
}

template <class PartialOf>
Bytes merged(const std::vector<const wire::Tally*>& parts, PartialOf partial_of) {
  grid::Partial sum;
  for (const auto* part : parts) {
    const Bytes& encoded = partial_of(part->step());
    if (encoded.empty()) continue;
    const auto more = grid::Partial::decode(encoded);
    BELLOWS_CHECK(more.has_value());
    sum.merge(*more);
  }
  return sum.encode();
}

bool are_of_one_order(const wire::StepTally& one, const wire::StepTally& other) {
  if (one.has_open_from() || other.has_open_from())
    return one.has_open_from() == other.has_open_from() && one.open_from() == other.open_from();
  return one.step() == other.step() && one.earlier_size() == other.earlier_size();
}

/// A node without tiles cannot know where an open stretch ends, and gives the least step.
void combine_open_stretch(wire::StepTally& sum, const std::vector<const wire::Tally*>& parts) {
  for (const auto* part : parts) {
    const auto& step = part->step();
    sum.set_open_from(step.open_from());
    sum.set_step(std::max(sum.step(), step.step()));
    sum.set_has_diverged(sum.has_diverged() || step.has_diverged());
    if (!step.has_last_cursor()) continue;
    *sum.mutable_last_cursor() = step.last_cursor();
    *sum.mutable_earlier() = step.earlier();
  }
  const auto is_with_the_rest = [&](const wire::Tally* part) {
    return part->step().tiles() == 0 || part->step().step() == sum.step();
  };
  BELLOWS_CHECK(sum.has_diverged() || std::ranges::all_of(parts, is_with_the_rest));
}

/// A superstep is passed up only when the whole subtree has done it.
std::optional<wire::StepTally> combine_steps(const std::vector<const wire::Tally*>& parts) {
  const auto& first = parts.front()->step();
  const bool all_done = std::ranges::all_of(
      parts, [&](auto* part) { return part->has_step() && are_of_one_order(part->step(), first); });
  if (!all_done) return std::nullopt;
  if (parts.size() == 1) return first;
  wire::StepTally sum;
  sum.set_step(first.step());
  if (first.has_open_from()) combine_open_stretch(sum, parts);
  for (int nth = 0; nth < first.earlier_size() && !first.has_open_from(); ++nth) {
    auto& earlier = *sum.add_earlier();
    earlier.set_partial(merged(
        parts, [=](const auto& step) -> const Bytes& { return step.earlier(nth).partial(); }));
    for (const auto* part : parts) {
      earlier.set_ended_at(std::max(earlier.ended_at(), part->step().earlier(nth).ended_at()));
      earlier.set_busy_sum_s(earlier.busy_sum_s() + part->step().earlier(nth).busy_sum_s());
    }
  }
  for (const auto* part : parts) {
    const auto& step = part->step();
    sum.set_tiles(sum.tiles() + step.tiles());
    sum.set_busy_sum_s(sum.busy_sum_s() + step.busy_sum_s());
    sum.set_busy_max_s(std::max(sum.busy_max_s(), step.busy_max_s()));
    add(*sum.mutable_traffic(), step.traffic());
  }
  sum.set_partial(merged(parts, [](const auto& step) -> const Bytes& { return step.partial(); }));
  return sum;
}

/// A goal is spoken of only if all have heard of its revision.
void combine_goals(wire::Tally& sum, const wire::Tally& more) {
  for (auto& goal : std::exchange(*sum.mutable_goals(), {})) {
    const auto same = std::ranges::find(more.goals(), goal.cut(), &wire::GoalTally::cut);
    if (same == more.goals().end() || same->revision() != goal.revision()) continue;
    goal.set_owners_hold(goal.owners_hold() && same->owners_hold());
    goal.set_all_hold(goal.all_hold() && same->all_hold());
    goal.set_digest(goal.digest() + same->digest());
    if (goal.error().empty()) goal.set_error(same->error());
    *sum.add_goals() = std::move(goal);
  }
}

auto news_in(const wire::GoalTally& goal) {
  return std::tuple(goal.cut(), goal.revision(), goal.owners_hold(), goal.all_hold(),
                    goal.error().empty());
}

}  // namespace

wire::Tally combine_tallies(const std::vector<const wire::Tally*>& parts) {
  wire::Tally sum = *parts.front();
  for (const auto* part : std::span(parts).subspan(1)) {
    sum.set_layout_known(std::min(sum.layout_known(), part->layout_known()));
    sum.set_arrears(std::min(sum.arrears(), part->arrears()));
    combine_goals(sum, *part);
    sum.set_lists_have_changed(sum.lists_have_changed() || part->lists_have_changed());
    sum.set_lacks_room(sum.lacks_room() || part->lacks_room());
    if (part->flaw().cut() > sum.flaw().cut()) *sum.mutable_flaw() = part->flaw();
    sum.set_bulk_bytes_per_s(sum.bulk_bytes_per_s() + part->bulk_bytes_per_s());
    auto& best = *sum.mutable_best_bulk_bytes_per_s();
    best.MergeFrom(part->best_bulk_bytes_per_s());
    std::sort(best.rbegin(), best.rend());
    best.Truncate(std::min(best.size(), tuning::kBestLinks));
    sum.set_bulk_samples(sum.bulk_samples() + part->bulk_samples());
  }
  sum.clear_step();
  if (auto step = combine_steps(parts)) *sum.mutable_step() = std::move(*step);
  return sum;
}

bool differs(const wire::Tally& a, const wire::Tally& b) {
  const auto key = [](const wire::Tally& t) {
    return std::tuple(t.era(), t.shape(), t.layout_known(), t.flaw().cut(), t.lacks_room(),
                      t.arrears());
  };
  const bool new_step = a.has_step() && (!b.has_step() || a.step().step() != b.step().step());
  return new_step || key(a) != key(b) ||
         !std::ranges::equal(a.goals(), b.goals(), {}, news_in, news_in);
}

}  // namespace bellows::protocol
