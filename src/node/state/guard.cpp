#include "node/state/guard.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <string>
#include <utility>

#include "base/clock.hpp"
#include "node/state/verdicts.hpp"
#include "wire/trail.pb.h"

namespace bellows::node {
namespace {

/// What is left of one superstep, and the whole of the next.
constexpr int kStepsAfterAChange = 2;
/// After so long, the other tiles of a superstep go uncompared, so that it does not stall.
constexpr Seconds kMostInAStep = 0.5;
constexpr Seconds kToSetUp = Reference::kToSetUp;
constexpr Seconds kToSetUpForASample = 0.25;
/// A copy makes a call several times over when it traces suspects.
constexpr double kRunsInACopy = 8;
/// By then kernels have set whatever is only scratch.
constexpr std::uint64_t kCallsToClaim = 1000;
constexpr int kRoundsToTakeSides = 3;
constexpr double kShareForSamples = 0.002;
constexpr Seconds kOverdraftForSamples = 0.2;

std::uint64_t iteration_of(std::string_view trail) {
  wire::Trail parsed;
  parsed.ParseFromArray(trail.data(), static_cast<int>(trail.size()));
  return parsed.iteration();
}

wire::Setters parse(std::string_view encoded) {
  wire::Setters setters;
  if (!setters.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) setters.Clear();
  return setters;
}

}  // namespace

StateGuard::StateGuard(std::shared_ptr<const grid::Definition> definition, const void* frame)
    : changes_(frame),
      reference_(std::move(definition), changes_),
      functions_(reference_.loop() + 1) {}

void StateGuard::let_variables_change() {
  leave_statics_unchecked();
  changes_.forget_values_of_main();
}

void StateGuard::hear_of(std::string_view setters) {
  const std::lock_guard lock(mutex_);
  if (setters == last_heard_) return;
  last_heard_ = setters;
  const wire::Setters heard = parse(setters);
  setters_.hear_of(heard);
  marks_.hear_of(heard);
  landmarks_.hear_of(heard);
}

Bytes StateGuard::new_marks() {
  return marks_.news(own_marks_.tell());
}

// Until a cursor tells of a word, a process that lacks it does not compare its calls.
grid::MarkVerdict StateGuard::heed(const grid::MarkTally& tally) {
  const Marks::Heeded heeded = marks_.heed(parse(tally.marks), tally);
  if (heeded.has_any) marks_.check_again(tally.first);
  const bool is_in_doubt = heeded.has_setting && tally.differ;
  return {setters(), is_in_doubt && !are_statics_unchecked()};
}

void StateGuard::begin_decision() {
  own_marks_.begin_decision();
  const std::lock_guard lock(witness_mutex_);
  witness_.begin_decision();
  witness_with_past_.begin_decision();
}

void StateGuard::run_kernel(FunctionId kernel, grid::KernelContext& real, const grid::Kernel& run) {
  if (disparities_.has_any(real.step)) return run_in_doubt(kernel, real, run);
  run_and_look(kernel, real, run);
  own_marks_.collect(real.step);
}

void StateGuard::run_in_doubt(FunctionId kernel, grid::KernelContext& real,
                              const grid::Kernel& run) {
  Call call{kernel, real.tile, real.step, reference_.input_of(kernel, real)};
  const std::uint64_t changes = changes_.count();
  run_and_look(kernel, real, [&](grid::KernelContext& tile) {
    const Seconds began = steady_seconds();
    call.results = reference_.record(kernel, tile, run);
    call.limit = kToSetUp + kRunsInACopy * (steady_seconds() - began);
  });
  own_marks_.collect(real.step);
  call.saw_change = changes_.count() != changes;
  const Disparities::Doubts doubts = disparities_.after_call(real.step);
  free_copies_.acquire();
  const std::shared_ptr<void> release(nullptr, [this](void*) { free_copies_.release(); });
  if ((doubts.lacks_of_loop || doubts.has_too_soon) &&
      differs(call, ask_with_setters(call), true)) {
    throw doubts.lacks_of_loop ? other_results_than_with(setters_.names())
                               : other_results(changes_.changed_variables());
  }
  if (MarkTrial& trial = marks_.trial_of(kernel); doubts.lacks_of_kernels && trial.has_suspects())
    trial.compare(call.input, call.results, call.limit, [] {});
}

// A call that saw a change may have read what another thread had just written.
void StateGuard::run_and_look(FunctionId kernel, grid::KernelContext& real,
                              const grid::Kernel& run) {
  set_once_.note_call(kernel, [&] { return real.step; });
  if (setters_.comes_into_force(real.step)) compare_all_tiles_again();
  if (changes_.lacks_values_of_main()) {
    warn_of_values_of_main();
    return compare_real(kernel, real, run);
  }
  const std::uint64_t changes = changes_.count();
  if (changes != functions_[kernel].settled &&
      compare_if_due(kernel, real, [&] { compare_real(kernel, real, run); }))
    return;
  run(real);
  if (real.box.upper != real.whole.upper) return;  // One look serves all the boxes of a tile.
  changes_.look(real.step);
  if (changes_.count() != changes)
    compare_if_due(kernel, real, [&] { compare_afterwards(kernel, real); });
}

void StateGuard::warn_of_values_of_main() {
  if (++calls_without_mains_values_ != kCallsToClaim) return;
  fmt::print(stderr,
             "bellows: warning: main() has set {}, which is thread-local, so every kernel call is "
             "checked, at many times its cost: make it an ordinary variable, or if no kernel "
             "reads it, give `--unchecked {}`\n",
             list_of(changes_.changed_variables()), kUncheckedStatics);
}

void StateGuard::check_decision(const grid::LoopInput& input, const grid::Decision& decision,
                                bool has_drawn) {
  marks_.check(input, Reference::results_of(decision),
               [&] { compare_decision(input, decision, has_drawn); });
  own_marks_.end_decision(input.step);
}

// The tests of variables go first, since they can name one. With unchecked statics there is no
// witness, and the last decision stands for all.
void StateGuard::compare_decision(const grid::LoopInput& input, const grid::Decision& decision,
                                  bool has_drawn) {
  const std::lock_guard lock(witness_mutex_);
  const std::uint64_t iteration = iteration_of(input.trail);
  witness_.end_decision(input, iteration, decision);
  witness_with_past_.end_decision(input, iteration, decision);
  has_run_loop_ = true;
  const std::uint64_t changes = changes_.count();
  changes_.look(input.step);
  const bool saw_change = changes_.count() != changes;
  if (saw_change) loop_saw_change_ = true;
  set_once_.note_call(reference_.loop(), [&] { return iteration; });
  const bool may_have_set = changes_at_decision_.exchange(changes_.count()) != changes_.count();
  const bool is_suspect = (has_drawn && are_statics_unchecked()) || !decision.phase;
  const bool has_variables_to_test =
      changes_.has_shared() || setters_.has_foreign() || (loop_saw_change_ && changes_.has_any());
  if (!is_suspect && !has_variables_to_test && are_statics_unchecked()) return;
  Call call{.function = reference_.loop(),
            .round = iteration,
            .results = Reference::results_of(decision),
            .limit = kToSetUp + witness_.limit(),
            .saw_change = saw_change,
            .wants_new_copy = is_suspect,
            .has_drawn = has_drawn,
            .may_have_set = may_have_set,
            .ends_round = decision.phase && iteration_of(decision.trail) > iteration,
            .iterations_start = witness_.iterations_start(),
            .step = input.step};
  const Seconds began = steady_seconds();
  if (is_suspect || has_variables_to_test) {
    call.input = Reference::input_of(input);
    compare(call);
  }
  if (saw_change) changes_.charge(steady_seconds() - began);
  if (are_statics_unchecked()) return;
  ask_witness(witness_, input, call);
  call.past = landmarks_.foreign_before(input.step);
  if (!call.past.empty()) ask_witness(witness_with_past_, input, call);
}

void StateGuard::ask_witness(LoopWitness& witness, const grid::LoopInput& input, Call& call) {
  auto followed = witness.ask(input, call.past, call.ends_round && call.past.empty());
  if (!followed) return;
  if (followed->footprint) landmarks_.note(input, std::move(*followed->footprint));
  const Results& results = followed->results;
  const bool emits_timings = functions_[call.function].false_alarms >= kMostFalseAlarms;
  if (results == call.results || (emits_timings && results.values == call.results.values)) return;
  call.input = Reference::input_of(input);
  if (differs(call, results, false)) {
    throw call.past.empty() ? other_decision(changes_.changed_variables()) : lacks_the_past();
  }
  if (results.values != call.results.values) witness.dismiss();
}

void StateGuard::sample(FunctionId kernel, grid::KernelContext& real, bool is_spot_check) {
  if (!has_any_change() && !(is_spot_check && (has_run_loop_ || has_main_set_thread_locals())))
    return;
  Function& function = functions_[kernel];
  const Seconds began = steady_seconds();
  const Seconds advance = has_any_change() ? kOverdraftForSamples / kShareForSamples : 0;
  std::unique_lock lock(mutex_);
  if (began + advance < function.next_sample || (!is_spot_check && function.is_long)) return;
  if (std::exchange(function.sampled_step, real.step) == real.step) return;
  const Seconds due = std::exchange(function.next_sample, std::numeric_limits<Seconds>::infinity());
  lock.unlock();
  compare_rehearsal(kernel, real, kToSetUpForASample);
  lock.lock();
  function.next_sample = std::max(due, began) + (steady_seconds() - began) / kShareForSamples;
}

std::string StateGuard::explain(FunctionId kernel, grid::KernelContext& real) {
  changes_.look(real.step);
  if (changes_.has_any()) compare_rehearsal(kernel, real, kToSetUp);
  return list_of(changes_.changed_variables());
}

bool StateGuard::is_due(FunctionId kernel, const grid::KernelContext& real) {
  const std::lock_guard lock(mutex_);
  Function& function = functions_[kernel];
  const std::uint64_t changes = changes_.count();
  if (std::exchange(function.changes, changes) != changes) {
    function.steps_left = kStepsAfterAChange - (real.step <= function.step ? 1 : 0);
    function.calls = 0;
  }
  if (real.step > function.step) {
    function.step = real.step;
    function.spent_in_step = 0;
    function.is_behind = std::exchange(function.has_passed_over, false);
    if (!function.is_behind) --function.steps_left;
  }
  if (function.steps_left < 0 || !has_any_change()) {
    function.settled = changes;
    idle_for_kernels_.clear();
    with_setters_for_kernels_.clear();
    marks_.trial_of(kernel).end_idle_copies();
    set_once_.forget_kernels();
    return false;
  }
  if (steady_seconds() < function.patience.rests_until) return false;
  const bool is_owed = setters_.has_any() && function.comparisons[real.tile] < kStepsAfterAChange;
  // A tile that has had its turns must not take the time from those that have not.
  if (!is_owed && function.is_behind) return false;
  const bool has_time = function.spent_in_step < kMostInAStep;
  function.has_passed_over |= is_owed && !has_time;
  return has_time;
}

bool StateGuard::compare_if_due(FunctionId kernel, const grid::KernelContext& real,
                                const std::function<void()>& compare) {
  if (!is_due(kernel, real)) return false;
  free_copies_.acquire();
  const std::shared_ptr<void> release(nullptr, [this](void*) { free_copies_.release(); });
  if (!is_due(kernel, real)) return false;
  const Seconds began = steady_seconds();
  compare();
  const Seconds took = steady_seconds() - began;
  changes_.charge(took);
  const std::lock_guard lock(mutex_);
  Function& function = functions_[kernel];
  function.spent_in_step += took;
  function.is_long = took > kMostInAStep;
  if (setters_.has_any()) ++function.comparisons[real.tile];
  return true;
}

void StateGuard::compare_all_tiles_again() {
  const std::lock_guard lock(mutex_);
  for (Function& function : functions_) function.comparisons.clear();
  changes_.count_one();
}

void StateGuard::compare_real(FunctionId kernel, grid::KernelContext& real,
                              const grid::Kernel& run) {
  Call call{kernel, real.tile, real.step, reference_.input_of(kernel, real)};
  const std::uint64_t changes = changes_.count();
  const Seconds began = steady_seconds();
  call.results = reference_.record(kernel, real, run);
  call.limit = kToSetUp + kRunsInACopy * (steady_seconds() - began);
  changes_.look(real.step);
  call.may_have_set = call.saw_change = changes_.count() != changes;
  compare(call);
}

void StateGuard::compare_rehearsal(FunctionId kernel, grid::KernelContext& real,
                                   Seconds to_set_up) {
  Call call{kernel, real.tile, real.step, reference_.input_of(kernel, real)};
  const Seconds began = steady_seconds();
  call.results = reference_.repeat_here(kernel, call.input);
  call.limit = to_set_up + kRunsInACopy * (steady_seconds() - began);
  call.wants_new_copy = true;
  if (call.results != Results{}) compare(call);
}

// A field that is updated in place now holds the call's output, which a correct kernel need not
// survive as its input. So the copy goes first.
void StateGuard::compare_afterwards(FunctionId kernel, grid::KernelContext& real) {
  Call call{.function = kernel,
            .tile = real.tile,
            .round = real.step,
            .input = reference_.input_of(kernel, real),
            .limit = kToSetUp,
            .wants_new_copy = true,
            .may_have_set = true};
  const std::optional<Results> results = ask(call);
  if (!results || *results == Results{}) return;
  call.results = reference_.repeat_here(kernel, call.input);
  if (call.results != Results{}) compare(call, results);
}

void StateGuard::compare(const Call& call) {
  const bool is_as_main_left_it = setters_.has_foreign() && !changes_.has_any();
  compare(call, is_as_main_left_it && !call.wants_new_copy ? std::nullopt : ask(call));
}

void StateGuard::compare(const Call& call, const std::optional<Results>& results) {
  if (differs(call, results, false)) {
    const std::vector<const Variable*> changed = changes_.changed_variables();
    if (call.function == reference_.loop()) throw other_decision(changed);
    throw changes_.lacks_values_of_main() ? lacks_value_of_main(changed) : other_results(changed);
  }
  if (setters_.has_foreign() && differs(call, ask_with_setters(call), true))
    throw other_results_than_with(setters_.names());
}

// A call may throw in a copy only because its files are not real. And a kernel's line may tell of
// the process, which is no reason to stop a program whose variables are as they were.
bool StateGuard::differs(const Call& call, const std::optional<Results>& results,
                         bool with_setters) {
  if (!results || *results == call.results || *results == Results{}) return false;
  std::atomic<int>& false_alarms = functions_[call.function].false_alarms;
  const bool is_loop = call.function == reference_.loop();
  const bool heeds_lines =
      false_alarms < kMostFalseAlarms &&
      (with_setters || call.has_drawn || (is_loop && !are_statics_unchecked()) ||
       !changes_.changed_variables().empty());
  if (results->values == call.results.values && !heeds_lines) return false;
  const std::optional<Results> theirs = ask_new_copy(call, with_setters);
  if (theirs && theirs != call.results && theirs != Results{} &&
      (is_loop ? loop_differs_for_good(call, *theirs, with_setters)
               : kernel_differs_for_good(call, *theirs, with_setters)))
    return true;
  ++false_alarms;
  return false;
}

// A copy that has built a table is used again, but is replaced ever less often, since what it has
// set up may be just as stale as what this process has.
std::optional<Results> StateGuard::ask(const Call& call) {
  const bool is_loop = call.function == reference_.loop();
  std::vector<IdleCopy>& idle = is_loop ? idle_for_loop_ : idle_for_kernels_;
  Function& function = functions_[call.function];
  const std::vector<Piece> suspects = changes_.suspects();
  const std::pair purpose(call.function, changes_.count());
  const Seconds began = steady_seconds();
  std::unique_lock lock(mutex_);
  if (began < function.patience.rests_until && !call.wants_new_copy) return std::nullopt;
  IdleCopy copy;
  if (!idle.empty() && !call.wants_new_copy) {
    copy = std::move(idle.back());
    idle.pop_back();
  }
  // Calls that are always compared need be traced only once after each change.
  const bool is_always = is_loop || changes_.lacks_values_of_main();
  if (is_always && std::exchange(function.changes, purpose.second) != purpose.second)
    function.calls = 0;
  const bool traces = !suspects.empty() && (!is_always || call.saw_change || function.calls == 0);
  const bool is_turn_of_new_copy = std::has_single_bit(++function.calls);
  lock.unlock();
  SetOnce::Call judged{{call.function, call.limit}, call.tile, call.round, call.ends_round,
                       call.may_have_set,           call.input};
  if (is_turn_of_new_copy || call.wants_new_copy || call.may_have_set || set_once_.awaits(judged)) {
    judged.asked = set_once_.doubted(judged);
    std::ranges::copy(changes_.changed_pieces(is_loop), std::back_inserter(judged.asked));
  }
  const bool must_be_unwritten = is_turn_of_new_copy || traces || !judged.asked.empty();
  if (!copy.copy || (copy.bound_to && (must_be_unwritten || copy.bound_to != purpose)))
    copy = {reference_.make_copy()};
  const std::vector<Piece> traced = traces ? suspects : std::vector<Piece>();
  const auto answer = Reference::ask(copy.copy, judged.question, call.input, traced, judged.asked);
  lock.lock();
  function.patience.note(answer.has_value(), began);
  lock.unlock();
  if (!answer) return std::nullopt;
  if (const Variable* state =
          changes_.find_state(traced, answer->traces, {call.function, call.tile}))
    throw changing_variable(*state);
  if (!judged.asked.empty() && answer->results != Results{})
    judge_settings(call, judged, answer->set, copy.copy);
  if (answer->has_written || !answer->set.empty()) copy.bound_to = purpose;
  lock.lock();
  if (!call.wants_new_copy && answer->results.values == call.results.values)
    idle.push_back(std::move(copy));
  return answer->results;
}

void StateGuard::judge_settings(const Call& call, const SetOnce::Call& judged,
                                const std::vector<SetByte>& set, const Reference::Copy& copy) {
  if (call.function == reference_.loop()) {
    setters_.add(call.step, call.input, judged.asked, set);
    if (setters_.can_hold(call.input)) own_marks_.pass_over(set);
  } else {
    own_marks_.collect(call.round);
    own_marks_.confirm(set);
  }
  if (!are_statics_unchecked()) set_once_.judge(judged, set, copy);
}

std::optional<Results> StateGuard::ask_with_setters(const Call& call) {
  std::vector<CopyWithSetters>& idle =
      call.function == reference_.loop() ? with_setters_for_loop_ : with_setters_for_kernels_;
  Patience& patience = functions_[call.function].patience_with_setters;
  const Seconds began = steady_seconds();
  std::unique_lock lock(mutex_);
  if (began < patience.rests_until && !call.wants_new_copy) return std::nullopt;
  CopyWithSetters copy;
  if (!idle.empty()) {
    copy = std::move(idle.back());
    idle.pop_back();
  }
  lock.unlock();
  if (const std::size_t setters = setters_.count_before(step_of(call));
      !copy.copy || copy.setters != setters)
    copy = {setters_.make_copy(step_of(call)), setters};
  const auto answer = Reference::ask(copy.copy, {call.function, call.limit}, call.input);
  lock.lock();
  patience.note(answer.has_value(), began);
  if (!answer) return std::nullopt;
  if (!call.wants_new_copy && answer->results.values == call.results.values)
    idle.push_back(std::move(copy));
  return answer->results;
}

std::optional<Results> StateGuard::ask_new_copy(const Call& call, bool with_setters,
                                                const Sight& sight) const {
  const auto followed = follow_in_new_copy(call, with_setters, sight);
  return followed ? std::optional(followed->results) : std::nullopt;
}

std::optional<Reference::Followed> StateGuard::follow_in_new_copy(const Call& call,
                                                                  bool with_setters,
                                                                  const Sight& sight) const {
  const Reference::Copy copy =
      with_setters ? setters_.make_copy(step_of(call), sight) : reference_.make_copy();
  const Reference::Question question{call.function, call.limit, sight};
  for (const Bytes& input : call.past) Reference::recall(copy, question, input);
  if (call.function == reference_.loop()) return Reference::follow(copy, question, call.input);
  const auto answer = Reference::ask(copy, question, call.input);
  return answer ? std::optional(Reference::Followed{answer->results}) : std::nullopt;
}

// Two new copies must agree, with a run here between them. A timing in a line of output would not.
bool StateGuard::kernel_differs_for_good(const Call& call, const Results& theirs,
                                         bool with_setters) const {
  const auto recurs = [&] {
    for (int runs = 0; runs < 2; ++runs) {
      const Results again = reference_.repeat_here(call.function, call.input);
      if (again == Results{} || again == theirs) return false;
    }
    return true;
  };
  const bool is_in_values = theirs.values != call.results.values;
  const bool may_not_recur = is_in_values && call.saw_change;
  return (may_not_recur || recurs()) &&
         ask_new_copy(call, with_setters, {.may_measure = is_in_values}) == theirs;
}

// It is, if the copy has seen nothing which could have been otherwise for this process.
bool StateGuard::is_proof(const Call& call, const Results& theirs, bool with_setters) const {
  const bool is_in_values = theirs.values != call.results.values;
  const auto agrees = [&](const Results& results) {
    return is_in_values ? results.values == theirs.values : results == theirs;
  };
  const Sight narrow{.may_measure = is_in_values,
                     .may_read_clock = is_in_values,
                     .files_unchanged_since = call.iterations_start};
  const std::optional<Results> results = ask_new_copy(call, with_setters, narrow);
  return results && agrees(*results);
}

// Failing a proof, copies must take sides by whether they have what the loop has set.
bool StateGuard::loop_differs_for_good(const Call& call, const Results& theirs,
                                       bool with_setters) const {
  if (is_proof(call, theirs, with_setters)) return true;
  const bool is_in_values = theirs.values != call.results.values;
  if (setters_.count_before(call.step) == 0) return false;
  for (int rounds = 0; rounds < kRoundsToTakeSides; ++rounds) {
    const std::optional<Results> ours = ask_new_copy(call, !with_setters);
    if (!ours || (is_in_values ? ours->values != call.results.values : ours != call.results) ||
        ask_new_copy(call, with_setters, {.may_measure = is_in_values}) != theirs)
      return false;
  }
  return true;
}

}  // namespace bellows::node
