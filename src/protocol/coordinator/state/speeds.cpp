#include "protocol/coordinator/state/speeds.hpp"

#include <algorithm>
#include <utility>

#include "wire/speeds.hpp"

namespace bellows::protocol {
namespace {

wire::Speed mean_of(std::uint32_t nodes, const Speeds::Times& times) {
  wire::Speed speed;
  speed.set_nodes(nodes);
  speed.set_step_s(times.seconds / times.steps);
  speed.set_computing_s(times.computing_s / times.steps);
  speed.set_busiest_s(times.busiest_s / times.steps);
  return speed;
}

}  // namespace

void Speeds::Times::add(const Times& more, double weight) {
  steps += weight * more.steps;
  seconds += weight * more.seconds;
  computing_s += weight * more.computing_s;
  busiest_s += weight * more.busiest_s;
}

void Speeds::Blocks::add(const Times& superstep) {
  blocks_.back().add(superstep, 1);
  if (blocks_.back().seconds < block_s_) return;
  if (blocks_.size() == tuning::kMostBlocks && total().seconds >= tuning::kSpeedMemory) {
    blocks_.erase(blocks_.begin());
  } else if (blocks_.size() == tuning::kMostBlocks) {
    for (std::size_t pair = 0; pair < blocks_.size() / 2; ++pair) {
      blocks_[pair] = blocks_[2 * pair];
      blocks_[pair].add(blocks_[2 * pair + 1], 1);
    }
    blocks_.resize(blocks_.size() / 2);
    block_s_ = total().seconds / static_cast<double>(blocks_.size());
  }
  blocks_.emplace_back();
}

Speeds::Times Speeds::Blocks::total() const {
  Times sum;
  for (const Times& block : blocks_) sum.add(block, 1);
  return sum;
}

Speeds::Times Speeds::Blocks::typical() const {
  if (blocks_.size() == 1) return total();
  std::vector<Times> full(blocks_.begin(), blocks_.end() - 1);
  const auto median = full.begin() + (std::ssize(full) - 1) / 2;
  std::ranges::nth_element(full, median, {},
                           [](const Times& one) { return one.seconds / one.steps; });
  Times times;
  times.add(*median, total().steps / median->steps);
  return times;
}

Speeds::Times Speeds::Stay::recent() const {
  if (phases.empty()) return warm_up;  // Short of anything better.
  Times sum;
  for (const auto& [number, blocks] : phases) sum.add(blocks.total(), 1);
  return sum;
}

void Speeds::count(std::uint32_t nodes, std::uint32_t phase, const Times& superstep) {
  if (nodes != present_.nodes) begin_stay(nodes);
  Times& warm_up = present_.warm_up;
  if (warm_up.steps < tuning::kStepsToWarmUp || warm_up.seconds < tuning::kTimeToWarmUp)
    return warm_up.add(superstep, 1);
  present_.phases[phase].add(superstep);
  present_.all.add(superstep, 1);
}

void Speeds::begin_stay(std::uint32_t nodes) {
  earlier_grow_ = last_grow();
  Stay ended = std::exchange(present_, {.nodes = nodes});
  if (!ended.is_settled()) return;
  std::erase_if(earlier_, [&](const Stay& stay) { return stay.nodes == ended.nodes; });
  if (earlier_.size() == tuning::kMostSizes) {
    // The smallest stays, since it shows best whether more nodes help at all.
    const bool is_smallest =
        std::ranges::min_element(earlier_, {}, &Stay::nodes) == earlier_.begin();
    earlier_.erase(earlier_.begin() + (is_smallest ? 1 : 0));
  }
  earlier_.push_back(std::move(ended));
}

/// Nothing unless most of the present time goes into phases that ran then too.
std::optional<wire::Grow> Speeds::compare_with(const Stay& earlier) const {
  if (!present_.is_settled()) return std::nullopt;
  Times before;
  Times after;
  Seconds left_out = 0;
  for (const auto& [phase, blocks] : present_.phases) {
    const Times now = blocks.typical();
    if (!earlier.phases.contains(phase)) {
      left_out += now.seconds;
      continue;
    }
    const Times then = earlier.phases.at(phase).typical();
    before.add(then, now.steps / then.steps);
    after.add(now, 1);
  }
  if (after.seconds <= left_out) return std::nullopt;
  wire::Grow grow;
  *grow.mutable_before() = mean_of(earlier.nodes, before);
  *grow.mutable_after() = mean_of(present_.nodes, after);
  return grow;
}

std::optional<wire::Grow> Speeds::last_grow() const {
  if (earlier_.empty() || earlier_.back().nodes >= present_.nodes) return earlier_grow_;
  const auto grow = compare_with(earlier_.back());
  return grow ? grow : earlier_grow_;
}

wire::Speeds Speeds::describe() const {
  wire::Speeds speeds;
  const Times times = present_.recent();
  if (times.steps > 0) *speeds.mutable_now() = mean_of(present_.nodes, times);
  speeds.set_is_settled(present_.is_settled());
  if (const auto grow = last_grow()) *speeds.mutable_last_grow() = *grow;
  if (present_.all.seconds < tuning::kTimeToJudge) return speeds;
  std::vector<wire::Grow> vain;
  for (const Stay& stay : earlier_) {
    const auto grow = compare_with(stay);
    if (grow && wire::gained_nothing(*grow)) vain.push_back(*grow);
  }
  std::ranges::sort(vain, {}, [](const wire::Grow& grow) { return grow.before().nodes(); });
  // The smallest, unless one in between gained on it.
  for (const wire::Grow& grow : vain) {
    wire::Grow between;
    *between.mutable_before() = speeds.vain_grow().before();
    *between.mutable_after() = grow.before();
    if (!speeds.has_vain_grow() || !wire::gained_nothing(between))
      *speeds.mutable_vain_grow() = grow;
  }
  return speeds;
}

std::optional<Seconds> Speeds::step_s_on(std::uint32_t nodes) const {
  const auto stay = std::ranges::find(earlier_, nodes, &Stay::nodes);
  const auto both = stay == earlier_.end() ? std::nullopt : compare_with(*stay);
  if (!both) return std::nullopt;
  return mean_of(present_.nodes, present_.recent()).step_s() * wire::speedup_of(*both);
}

}  // namespace bellows::protocol
