#include "node/state/guard.hpp"

#include <algorithm>
#include <utility>

#include "node/state/verdicts.hpp"
#include "node/state/vouching.hpp"

namespace bellows::node {
namespace {

/// How long a copy may take to set up what this process's libraries have.
constexpr Seconds kToSetUp = 5;
/// After so many, the loop is taken to emit timings, and its lines are compared no more.
constexpr int kMostFalseAlarms = 3;

}  // namespace

StateGuard::StateGuard(std::shared_ptr<const grid::Definition> definition)
    : reference_(std::move(definition)) {}

void StateGuard::start(const std::vector<std::string>& unchecked) {
  has_witness_ = std::ranges::count(unchecked, kUncheckedLoop) == 0;
  freeze_.emplace(unchecked);
}

void StateGuard::begin_decision(Seconds took_s) {
  const std::lock_guard lock(mutex_);
  witness_.begin_decision(took_s);
}

// The witness may have been resting, or be turned off, so a new copy always makes the last
// decision.
void StateGuard::check_decision(const grid::LoopInput& input, const grid::Decision& decision,
                                bool has_drawn, bool has_drawn_unseeded) {
  const std::lock_guard lock(mutex_);
  witness_.end_decision(input, decision);
  const Call call{input, Reference::results_of(decision), kToSetUp + witness_.limit(),
                  witness_.iterations_start()};
  if (!decision.phase || (has_drawn && !has_witness_)) return judge(call);
  const auto followed = has_witness_ ? witness_.ask(input) : std::nullopt;
  if (has_drawn_unseeded && has_witness_ && followed.value_or(Results{}) == Results{})
    return judge(call, true);
  if (!followed || are_alike(*followed, call.results)) return;
  if (*followed != Results{}) judge(call);
  if (followed->values != call.results.values) witness_.dismiss();
}

std::size_t StateGuard::confirm(std::span<const grid::Foreseen> decisions) {
  const std::lock_guard lock(mutex_);
  return has_witness_ ? witness_.confirm(decisions) : 0;
}

bool StateGuard::are_alike(const Results& theirs, const Results& ours) const {
  return theirs == ours || (false_alarms_ >= kMostFalseAlarms && theirs.values == ours.values);
}

// A copy may throw only because its files are not real.
void StateGuard::judge(const Call& call, bool needs_answer) {
  const auto theirs = ask_new_copy(call, {});
  if (needs_answer && theirs.value_or(Results{}) == Results{}) throw unconfirmed_draw();
  if (theirs && *theirs != Results{} && !are_alike(*theirs, call.results) &&
      is_proof(call, *theirs))
    throw other_decision();
  ++false_alarms_;
}

std::optional<Results> StateGuard::ask_new_copy(const Call& call, const Sight& sight) const {
  return Reference::follow(reference_.make_copy(), {call.limit, sight}, call.input);
}

// It is, if the copy has seen nothing which could have been otherwise for this process.
bool StateGuard::is_proof(const Call& call, const Results& theirs) const {
  const bool is_in_values = theirs.values != call.results.values;
  const auto again = ask_new_copy(call, {.may_measure = is_in_values,
                                         .may_read_clock = is_in_values,
                                         .files_unchanged_since = call.iterations_start});
  return again && (is_in_values ? again->values == theirs.values : again == theirs);
}

}  // namespace bellows::node
