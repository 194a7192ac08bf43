#include "protocol/work/tiles/share.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "base/check.hpp"

namespace bellows::protocol {

void Share::begin(Step first, Step last, std::size_t tiles) {
  BELLOWS_CHECK(first <= last);
  step_ = last;
  sums_.assign(last - first + 1, {});
  tiles_ = tiles;
  left_ = tiles * sums_.size();
  tally_.reset();
  head_.Clear();
  earlier_busy_s_ = 0;
}

void Share::begin_open(Step from, std::size_t tiles) {
  begin(from + 1, from + 1, tiles);
  head_.set_open_from(from);
}

void Share::add(const OpenStretch::Outcome& outcome) {
  BELLOWS_CHECK(head_.has_open_from() && outcome.step() >= step_);
  step_ = outcome.step();
  add(step_, outcome.last);
  earlier_busy_s_ = outcome.busy_s;
  head_.set_has_diverged(outcome.has_diverged);
  if (!outcome.earlier.empty()) *head_.mutable_last_cursor() = *outcome.last_cursor;
  if (!outcome.earlier.empty() && outcome.chapters) {
    *head_.mutable_last_cursor()->mutable_chapters() =
        grid::enclose(outcome.chapters, context_.order().chapters().last());
  }
  const Seconds to_job_time = context_.job_time() - context_.now();
  for (const auto& superstep : outcome.earlier) {
    auto& earlier = *head_.add_earlier();
    earlier.set_phase(superstep.phase);
    earlier.set_busy_sum_s(superstep.busy_s);
    earlier.set_ended_at(superstep.ended_at + to_job_time);
  }
}

void Share::cut_short(Step last) {
  for (; step_ > last; --step_) {
    BELLOWS_CHECK(sums_.size() > 1 && sums_.back().tiles == 0);
    sums_.pop_back();
    left_ -= tiles_;
  }
  // Only a node with no tiles can have closed it.
  if (!tally_) return;
  const wire::Traffic traffic = std::exchange(tally_, std::nullopt)->traffic();
  const wire::Traffic counted = counted_;
  close();
  *tally_->mutable_traffic() = traffic;
  counted_ = counted;
}

Sums& Share::sums_of(Step step, std::size_t more_tiles) {
  BELLOWS_CHECK(step <= step_ && step_ - step < sums_.size());
  Sums& sums = sums_[sums_.size() - 1 - (step_ - step)];
  BELLOWS_CHECK(sums.tiles + more_tiles <= tiles_);
  left_ -= more_tiles;
  return sums;
}

void Share::add(Step step, const Sums& sums) {
  sums_of(step, sums.tiles).add(sums);
}

void Share::add(Step step, const grid::Partial& partial, Seconds cost) {
  Sums& sums = sums_of(step, 1);
  sums.count(cost, context_.now());
  sums.partial.merge(partial);
}

void Share::close() {
  BELLOWS_CHECK(can_close());
  const auto busy_in = [&](const Sums& sums) { return sums.busy_s(context_.threads()); };
  auto& tally = tally_.emplace(std::exchange(head_, {}));
  tally.set_step(step_);
  tally.set_tiles(static_cast<std::uint32_t>(tiles_));
  tally.set_partial(sums_.back().partial.encode());
  for (const Sums& sums : std::span(sums_).first(sums_.size() - 1)) {
    auto& earlier = *tally.add_earlier();
    earlier.set_partial(sums.partial.encode());
    earlier.set_busy_sum_s(static_cast<float>(busy_in(sums)));
    if (tiles_ > 0) earlier.set_ended_at(sums.ended_at + (context_.job_time() - context_.now()));
  }

  Seconds busy = earlier_busy_s_;
  for (const Sums& sums : sums_) busy += busy_in(sums);
  const Step steps = tally.has_open_from() ? step_ - tally.open_from() : sums_.size();
  tally.set_busy_sum_s(busy / static_cast<double>(steps));
  tally.set_busy_max_s(tally.busy_sum_s());

  const auto& sent = context_.sent();
  auto& traffic = *tally.mutable_traffic();
  traffic.set_halo_bytes(sent.halo_bytes() - counted_.halo_bytes());
  traffic.set_follow_bytes(sent.follow_bytes() - counted_.follow_bytes());
  traffic.set_seed_bytes(sent.seed_bytes() - counted_.seed_bytes());
  traffic.set_save_bytes(sent.save_bytes() - counted_.save_bytes());
  counted_ = sent;
}

}  // namespace bellows::protocol
