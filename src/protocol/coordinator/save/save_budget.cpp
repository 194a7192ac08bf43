#include "protocol/coordinator/save/save_budget.hpp"

#include <algorithm>
#include <utility>

#include "protocol/coordinator/save/tuning.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {

void SaveBudget::watch() {
  const auto& order = state_.order();
  const auto& cursor = order.cursor();
  if (cursor.issued_at() != cursor_.issued_at()) {
    // Supersteps on other nodes, or before a rollback, say nothing of these.
    if (cursor.layout() != cursor_.layout() || cursor.step() <= cursor_.step()) {
      undisturbed_.clear();
    } else if (!is_moving_) {
      superstep_ended(cursor_.phase(), cursor.issued_at() - cursor_.issued_at(),
                      static_cast<double>(cursor.step() - cursor_.step()));
    }
    if (state_.total != nullptr) sent_bytes_ += state_.total->step().traffic().save_bytes();
    cursor_.set_step(cursor.step());
    cursor_.set_phase(cursor.phase());
    cursor_.set_layout(cursor.layout());
    cursor_.set_issued_at(cursor.issued_at());
    is_saving_ = is_moving_ = false;
  }
  is_saving_ = is_saving_ || has_open_goal(order) || order.save_is_near();
  is_moving_ = is_moving_ || !state_.context.record().resizes().empty();
}

void SaveBudget::superstep_ended(std::uint32_t phase, Seconds took, double supersteps) {
  // Every long stretch may have a part of some save in it, and they get quicker as nodes tune their
  // schedules. But no save speeds one up, so each sets a bound to what is usual.
  if (supersteps > tuning::kStepsInStretch) {
    Seconds& bound = undisturbed_.try_emplace(phase, kNever).first->second;
    bound = std::min(bound, took / supersteps);
  }
  const auto usual = undisturbed_.find(phase);
  if (usual == undisturbed_.end()) {
    if (!is_saving_) undisturbed_[phase] = took / supersteps;
  } else if (is_saving_) {
    (state_.order().save_is_near() ? lost_ahead_ : lost_[0]) += took - supersteps * usual->second;
  } else {
    usual->second += (took / supersteps - usual->second) / tuning::kUndisturbedSteps;
  }
}

void SaveBudget::began(Seconds waited) {
  began_at_ = state_.context.now() - waited;
  sent_bytes_ = 0;
  lost_ = {std::exchange(lost_ahead_, 0), lost_[0], lost_[1]};
}

void SaveBudget::succeeded() {
  if (began_at_ == -kNever) {
    // A predecessor ordered it.
    const auto& order = state_.order();
    const auto& goal = order.has_next() ? order.next() : order.kept();
    began_at_ = state_.context.now() - std::max(0.0, state_.context.job_time() - goal.ordered_at());
  }
  took_ = since_last();
  at_risk_since_ = began_at_;
}

/// The middle one of three, since a single hiccup may have nothing to do with saving. Noise can
/// also hide a cost, so it is never taken for less than the processor time that the bytes needed.
Seconds SaveBudget::cost() const {
  double threads = 0;
  for (const auto& member : state_.context.record().members()) {
    if (member.working()) threads += member.info().threads();
  }
  auto lost = lost_;
  std::ranges::sort(lost);
  return std::max(lost[1], tuning::kCoreSecondsPerByte * static_cast<double>(sent_bytes_) /
                               std::max(threads, 1.0));
}

/// Even saves that cost this job nothing leave the network to others for half of the time.
Seconds SaveBudget::interval(bool is_at_risk) const {
  const auto& settings = state_.context.settings();
  const double percent = settings.save_budget_percent() > 0 ? settings.save_budget_percent()
                                                            : tuning::kSaveBudgetPercent;
  const Seconds wanted = std::max({cost() * 100 / percent, is_at_risk ? 0 : 2 * took_,
                                   tuning::kLeastStepsBetweenSaves * state_.order().step_s(),
                                   tuning::kLeastSaveInterval});
  // What a save cost is not known until the superstep that it ended in is over.
  return std::min(is_saving_ && !is_at_risk ? kNever : wanted, longest_interval());
}

/// The last save counts until the next is whole, and a drain may displace that at the last moment.
/// So there is room for one, or for the wait for a snapshot's file, which a drain would end, unless
/// saves would then take more than half of the time.
Seconds SaveBudget::longest_interval() const {
  const Seconds at_rest = tuning::kMostAtRisk - took_;
  const Seconds drain = tuning::kSavesInADrain * std::max(0.0, took_ - cost());
  const Seconds file = state_.order().cursor().follows_snapshot() ? tuning::kSavesWaitForFile : 0;
  return std::min(at_rest, std::max(at_rest - std::max(drain, file), 2 * took_));
}

void SaveBudget::bequeath(wire::Timers& timers) const {
  timers.set_at_risk_for(state_.context.now() - at_risk_since_);
  timers.set_save_took(took_);
}

void SaveBudget::inherit(const wire::Timers& timers) {
  at_risk_since_ = state_.context.now() - timers.at_risk_for();
  took_ = timers.save_took();
}

}  // namespace bellows::protocol
