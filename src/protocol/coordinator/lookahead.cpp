#include "protocol/coordinator/lookahead.hpp"

#include <algorithm>
#include <exception>
#include <utility>

#include "base/check.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {

void Lookahead::timed(std::uint32_t phase, Seconds took, std::optional<LongStretch> long_stretch) {
  phase_s_[phase] = took;
  long_stretches_.erase(phase);
  if (long_stretch) long_stretches_[phase] = *long_stretch;
}

Lookahead::Limits Lookahead::limits_from(std::uint32_t phase) const {
  const auto found = long_stretches_.find(phase);
  if (found == long_stretches_.end()) return {};
  return {tuning::steps_in_long_stretch(members_), found->second.length, true,
          members_ > 1 ? tuning::kMembersStretchBytes : tuning::kStretchBytes};
}

/// Whether the superstep that it chooses may follow others in a stretch.
bool Lookahead::fits(const grid::Decision& decision, const Limits& limits) const {
  return decision.is_routine() &&
         (!limits.is_long || (long_stretches_.contains(*decision.phase) && !decision.is_debut));
}

Seconds Lookahead::time_of(std::uint32_t phase) const {
  const auto found = phase_s_.find(phase);
  return found == phase_s_.end() ? tuning::kLongestStretch : found->second + deciding_s_;
}

grid::Decision Lookahead::decide(const grid::Engine& engine, Step step,
                                 const grid::Decision& before, const grid::Partial& total,
                                 bool looks_ahead) {
  made_ = early_.empty() ? 1 : 0;
  grid::Decision next;
  if (early_.empty()) {
    next = engine.decide(step, before.phase.value_or(0), before.globals, before.trail, total,
                         before.chapters);
  } else {
    next = take();
    const std::vector<std::string> lines = total.lines();
    next.output.insert(next.output.begin(), lines.begin(), lines.end());
  }
  if (looks_ahead) look_ahead(engine, step, next);
  return next;
}

void Lookahead::look_ahead(const grid::Engine& engine, Step step, const grid::Decision& next) {
  const grid::Decision* last = &next;
  const Limits limits = next.phase ? limits_from(*next.phase) : Limits{};
  Seconds length = 0;
  for (std::size_t ahead = 0; ahead < limits.steps && last->phase; last = &early_[ahead++]) {
    const std::uint32_t phase = *last->phase;
    length += time_of(phase);
    if (length >= limits.length || engine.has_reductions(phase)) return;
    if (ahead > 0 && !fits(*last, limits)) return;
    if (ahead < early_.size()) continue;
    try {
      ++made_;
      early_.push_back(
          engine.decide(step + ahead + 1, phase, last->globals, last->trail, {}, last->chapters));
    } catch (const std::exception&) {
      return;  // It will throw again in its turn, when the supersteps before it are done.
    }
  }
}

std::size_t Lookahead::stretch(std::uint32_t phase, std::size_t most) const {
  const Limits limits = limits_from(phase);
  std::size_t steps = 1;
  std::size_t bytes = 0;
  Seconds length = time_of(phase);
  for (const grid::Decision& decision : early_) {
    length += time_of(decision.phase.value_or(0));
    bytes += decision.globals.size() + decision.trail.size();
    if (!fits(decision, limits) || steps >= std::min(most, limits.steps) ||
        length > limits.length || bytes > limits.bytes)
      break;
    ++steps;
  }
  return steps;
}

bool Lookahead::does_better(std::uint32_t phase) const {
  const auto skews = [](const auto& entry) { return entry.second.is_for_skewing; };
  return std::ranges::any_of(long_stretches_, skews) ||
         stretch(phase, early_.size()) > tuning::kFirstOpenSteps ||
         (time_of(phase) > tuning::kLongBesideABarrier &&
          stretch(phase, tuning::kStepsInStretch) > 1);
}

grid::Decision Lookahead::take() {
  BELLOWS_CHECK(!early_.empty());
  taken_.push_back(std::move(early_.front()));
  early_.pop_front();
  return taken_.back();
}

void Lookahead::give_back(std::size_t decisions) {
  if (decisions > taken_.size()) return forget();  // Another coordinator has begun the stretch.
  for (; decisions > 0; --decisions) {
    early_.push_front(std::move(taken_.back()));
    taken_.pop_back();
  }
}

}  // namespace bellows::protocol
