#include "protocol/coordinator/resize/last_chance.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/coordinator/resize/premise.hpp"
#include "protocol/core/stall.hpp"

namespace bellows::protocol {

std::optional<Seconds> LastChance::stall_at_switch(const wire::Resize& resize) const {
  Seconds stall = stopped_in_ ? kMostPaced : 0;
  for (const NodeId node : resize.nodes()) {
    const auto& seeding = office_.seeding_of(resize, node);
    // A node that wakes from a pause repeats what it said before, until it has caught up on news.
    const bool is_informed = seeding.as_of() > office_.order().cursor().issued_at() - 1;
    if (!is_informed || !office_.has_just_reported(node) ||
        (resize.wave() && laggards_.is_on_trial(node))) {
      return std::nullopt;
    }
    // A seed that is taken while the job stands has nothing to replay, and so nothing to check.
    const bool is_checked = seeding.checked() || (stopped_in_ && office_.next_cursor);
    if (!seeding.ready() && (!seeding.seeded() || !is_checked)) return std::nullopt;
    const Seconds slowness = resize.wave() ? 0 : pace_.slowness(resize, node);
    const Seconds behind =
        seeding.ready() ? pace_.shortfall(resize, node) : std::max(seeding.behind_s(), 0.1);
    stall = std::max(stall, slowness + behind);
  }
  return stall;
}

/// If this boundary is let pass, there must be time left to reach the next and to replay what was
/// missed.
bool LastChance::has_come(const wire::Resize& resize, Seconds stall) const {
  constexpr Seconds kMargin = 2;
  const auto& order = office_.order();
  if (resize.wave() || !has_tiles_on_leavers(office_.context.view(), office_.draft().layout()) ||
      order.release_by() == 0)
    return false;
  if (stopped_in_) return true;
  // A node that crawls may yet recover, and would then be done much sooner.
  constexpr Seconds kMostForSuspect = 10;
  const auto is_suspect = [this](NodeId node) { return pace_.is_suspect(node); };
  if (std::ranges::any_of(resize.nodes(), is_suspect)) {
    // Seeding the others in its place should take no longer than this drain has so far.
    const Seconds to_start_again = office_.context.job_time() - resize.began_at();
    if (!pace_.needs_its_suspects(resize) && stall > to_start_again) return false;
    stall = std::min(stall, kMostForSuspect);
  }
  // The last superstep's pace may have been for a crawl that is over.
  const Seconds step_s = std::max(office_.barrier_s, order.pace_s());
  const Seconds boundary =
      std::max(office_.context.job_time(), order.cursor().issued_at() + step_s);
  return boundary + step_s + stall + kMargin > order.release_by();
}

void LastChance::review() {
  const auto in_force = office_.order().cursor().layout();
  if (stopped_in_ != in_force) stopped_in_.reset();
  const auto& resizes = office_.context.record().resizes();
  if (stopped_in_ || resizes.empty() || !is_worth_stopping_for(resizes[0])) return;
  stopped_in_ = in_force;
  // Seeds that never come must not end the job.
  constexpr Seconds kLongestStop = 120;
  stopped_until_ = office_.context.now() + kLongestStop;
  office_.chronicle.warn(
      "a deadline is near, so the job stands still until the last tiles have crossed");
}

bool LastChance::is_worth_stopping_for(const wire::Resize& resize) const {
  // Before this its rate says too little of how long the stop would be.
  constexpr Seconds kLongDrain = 45;
  if (office_.context.job_time() < resize.began_at() + kLongDrain) return false;
  Seconds debt = 0;
  for (const NodeId node : resize.nodes()) {
    if (pace_.is_suspect(node) || !office_.has_just_reported(node)) return false;
    debt = std::max(debt, office_.seeding_of(resize, node).debt_s());
  }
  constexpr double kUntilTheBoundary = 1.25;  // The debt grows on until then.
  // The stop is to be about as long as the stall that it replaces.
  return debt > 2 * kMostPaced && has_come(resize, kUntilTheBoundary * debt) &&
         office_.seeded_at(resize).value_or(kNever) < office_.context.job_time() + debt;
}

bool LastChance::holds_the_job() const {
  if (stopped_in_ != office_.order().cursor().layout() || office_.scribe.is_ledger_away())
    return false;
  if (office_.context.due(stopped_until_)) return false;
  // The plan may be replaced meanwhile, but a drain that has come to nothing must not hold it.
  const bool is_on_its_way =
      !office_.draft().resizes().empty() || office_.draft().layout().number() != *stopped_in_;
  return office_.has_switched() ? is_on_its_way : !office_.do_all_know_the_layouts();
}

void LastChance::warn_of_stall(const wire::Resize& resize, Seconds stall) {
  auto event = office_.chronicle.event("warning");
  stalls_in_ = resize.target().number();
  event.set_layout(stalls_in_);
  event.set_why(fmt::format(
      "a deadline cannot be met gently, so the next superstep may stall for {:.1f} s", stall));
  office_.scribe.announce(std::move(event));
}

}  // namespace bellows::protocol
