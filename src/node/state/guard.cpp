#include "node/state/guard.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <string>
#include <utility>

#include "base/clock.hpp"

namespace bellows::node {
namespace {

/// What is left of one superstep, and the whole of the next.
constexpr int kStepsAfterAChange = 2;
/// After so long, the other tiles of a superstep go uncompared, so that it does not stall.
constexpr Seconds kMostInAStep = 0.5;
/// How long a copy may take to build the tables that this process has.
constexpr Seconds kToSetUp = 5;
constexpr Seconds kToSetUpForASample = 0.25;
/// A copy makes a call several times over when it traces suspects.
constexpr double kRunsInACopy = 8;
/// After so many, a function is taken to emit timings, and its lines are compared no more.
constexpr int kMostFalseAlarms = 3;
/// By then kernels have set whatever is only scratch.
constexpr std::uint64_t kCallsBeforeWarning = 500;
constexpr double kShareForSamples = 0.002;
constexpr Seconds kOverdraftForSamples = 0.2;
constexpr double kShareForUnanswered = 0.02;

constexpr const char* kCure = "keep that in the globals or in a field";

std::string names_of(const std::vector<const Variable*>& variables) {
  constexpr std::size_t kMostNames = 4;
  std::vector<std::string> names;
  for (const Variable* const variable : variables) {
    if (names.size() < kMostNames && std::ranges::count(names, variable->name) == 0)
      names.push_back(variable->name);
  }
  return fmt::format("{}", fmt::join(names, " or "));
}

}  // namespace

StateGuard::StateGuard(std::shared_ptr<const grid::Definition> definition, const void* frame)
    : changes_(frame),
      reference_(std::move(definition), [this] { return changes_.look_in_copy(); }),
      functions_(reference_.loop() + 1) {}

// A call that saw a change may have read what another thread had just written.
void StateGuard::run_kernel(FunctionId kernel, grid::KernelContext& real, const grid::Kernel& run) {
  if (changes_.lacks_values_of_main()) {
    if (++calls_without_mains_values_ == kCallsBeforeWarning) {
      fmt::print(stderr,
                 "bellows: warning: main() has set {}, which is thread-local, so every kernel call "
                 "is checked, at many times its cost: make it an ordinary variable, or if no "
                 "kernel reads it, give `--unchecked {}`\n",
                 names_of(changes_.changed_variables()), kUncheckedWord);
    }
    return compare_real(kernel, real, run);
  }
  const std::uint64_t changes = changes_.count();
  if (changes != functions_[kernel].settled &&
      compare_if_due(kernel, real.step, [&] { compare_real(kernel, real, run); }))
    return;
  run(real);
  changes_.look(real.step);
  if (changes_.count() != changes)
    compare_if_due(kernel, real.step, [&] { compare_afterwards(kernel, real); });
}

// The last decision is always compared, which finds a count of iterations on the heap too.
void StateGuard::check_decision(const grid::LoopInput& input, const grid::Decision& decision,
                                bool has_drawn) {
  has_run_loop_ = true;
  const std::uint64_t changes = changes_.count();
  changes_.look(input.step);
  const bool saw_change = changes_.count() != changes;
  if (saw_change) loop_saw_change_ = true;
  const bool is_suspect = has_drawn || !decision.phase;
  if (!is_suspect && !changes_.has_shared() && !(loop_saw_change_ && changes_.has_any())) return;
  const Seconds began = steady_seconds();
  compare({.function = reference_.loop(),
           .input = Reference::input_of(input),
           .results = Reference::results_of(decision),
           .limit = kToSetUp,
           .saw_change = saw_change,
           .wants_new_copy = is_suspect,
           .has_drawn = has_drawn});
  if (saw_change) changes_.charge(steady_seconds() - began);
}

void StateGuard::sample(FunctionId kernel, grid::KernelContext& real, bool is_spot_check) {
  if (!changes_.has_any() && !(is_spot_check && (has_run_loop_ || has_main_set_thread_locals())))
    return;
  Function& function = functions_[kernel];
  const Seconds began = steady_seconds();
  const Seconds advance = changes_.has_any() ? kOverdraftForSamples / kShareForSamples : 0;
  std::unique_lock lock(mutex_);
  if (began + advance < function.next_sample || (!is_spot_check && function.is_long)) return;
  if (std::exchange(function.sampled_step, real.step) == real.step) return;
  const Seconds due = std::exchange(function.next_sample, std::numeric_limits<Seconds>::infinity());
  lock.unlock();
  compare_rehearsal(kernel, real, kToSetUpForASample);
  lock.lock();
  function.next_sample = std::max(due, began) + (steady_seconds() - began) / kShareForSamples;
}

void StateGuard::explain(FunctionId kernel, grid::KernelContext& real) {
  changes_.look(real.step);
  if (changes_.has_any()) compare_rehearsal(kernel, real, kToSetUp);
}

bool StateGuard::is_due(FunctionId kernel, Step step) {
  const std::lock_guard lock(mutex_);
  Function& function = functions_[kernel];
  const std::uint64_t changes = changes_.count();
  if (std::exchange(function.changes, changes) != changes) {
    function.steps_left = kStepsAfterAChange - (step <= function.step ? 1 : 0);
    function.calls = 0;
  }
  if (step > function.step) {
    function.step = step;
    function.spent_in_step = 0;
    --function.steps_left;
  }
  if (function.steps_left >= 0 && changes_.has_any())
    return function.spent_in_step < kMostInAStep && steady_seconds() >= function.rests_until;
  function.settled = changes;
  idle_for_kernels_.clear();
  return false;
}

bool StateGuard::compare_if_due(FunctionId kernel, Step step,
                                const std::function<void()>& compare) {
  if (!is_due(kernel, step)) return false;
  free_copies_.acquire();
  const std::shared_ptr<void> release(nullptr, [this](void*) { free_copies_.release(); });
  if (!is_due(kernel, step)) return false;
  const Seconds began = steady_seconds();
  compare();
  const Seconds took = steady_seconds() - began;
  changes_.charge(took);
  const std::lock_guard lock(mutex_);
  functions_[kernel].spent_in_step += took;
  functions_[kernel].is_long = took > kMostInAStep;
  return true;
}

void StateGuard::compare_real(FunctionId kernel, grid::KernelContext& real,
                              const grid::Kernel& run) {
  Call call{kernel, real.tile, reference_.input_of(kernel, real)};
  const std::uint64_t changes = changes_.count();
  const Seconds began = steady_seconds();
  call.results = reference_.record(kernel, real, run);
  call.limit = kToSetUp + kRunsInACopy * (steady_seconds() - began);
  changes_.look(real.step);
  call.saw_change = changes_.count() != changes;
  compare(call);
}

void StateGuard::compare_rehearsal(FunctionId kernel, grid::KernelContext& real,
                                   Seconds to_set_up) {
  Call call{kernel, real.tile, reference_.input_of(kernel, real)};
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
            .input = reference_.input_of(kernel, real),
            .limit = kToSetUp,
            .wants_new_copy = true};
  const std::optional<Results> results = ask(call);
  if (!results || *results == Results{}) return;
  call.results = reference_.repeat_here(kernel, call.input);
  if (call.results != Results{}) compare(call, results);
}

// A call may throw in a copy only because its files are not real. And a line may tell of the
// process, which is no reason to stop a program whose variables are as they were.
void StateGuard::compare(const Call& call, const std::optional<Results>& results) {
  if (!results || *results == call.results || *results == Results{}) return;
  std::atomic<int>& false_alarms = functions_[call.function].false_alarms;
  const bool heeds_lines =
      false_alarms < kMostFalseAlarms && (call.has_drawn || !changes_.changed_variables().empty());
  if (results->values == call.results.values && !heeds_lines) return;
  if (differs_for_good(call)) throw accusation();
  ++false_alarms;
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
  if (began < function.rests_until && !call.wants_new_copy) return std::nullopt;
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
  const bool must_be_unwritten = std::has_single_bit(++function.calls) || traces;
  lock.unlock();
  if (!copy.copy || (copy.bound_to && (must_be_unwritten || copy.bound_to != purpose)))
    copy = {reference_.make_copy()};
  const std::vector<Piece> traced = traces ? suspects : std::vector<Piece>();
  const auto answer = Reference::ask(copy.copy, {call.function, call.limit}, call.input, traced);
  lock.lock();
  if (std::exchange(function.was_unanswered, !answer) && !answer)
    function.rests_until = began + (steady_seconds() - began) / kShareForUnanswered;
  if (!answer) return std::nullopt;
  if (answer->has_written) copy.bound_to = purpose;
  if (!call.wants_new_copy && answer->results.values == call.results.values)
    idle.push_back(std::move(copy));
  lock.unlock();
  if (const Variable* state =
          changes_.find_state(traced, answer->traces, {call.function, call.tile})) {
    throw grid::slip(
        fmt::format("it is impure: it keeps changing {}, which no other node sees: {}, make it "
                    "local, or if no result depends on it, give `--unchecked {}`",
                    state->name, kCure, kUncheckedWord));
  }
  return answer->results;
}

// Two new copies must agree, with a run here between them. A timing in a line of output would not.
bool StateGuard::differs_for_good(const Call& call) const {
  const auto ask_new_copy = [&](bool may_measure) {
    const auto answer = Reference::ask(reference_.make_copy(),
                                       {call.function, call.limit, may_measure}, call.input);
    return answer ? std::optional(answer->results) : std::nullopt;
  };
  const std::optional<Results> theirs = ask_new_copy(true);
  if (!theirs || *theirs == call.results || *theirs == Results{}) return false;
  const auto recurs = [&] {
    for (int runs = 0; runs < 2; ++runs) {
      const Results again = reference_.repeat_here(call.function, call.input);
      if (again == Results{} || again == *theirs) return false;
    }
    return true;
  };
  const bool is_in_values = theirs->values != call.results.values;
  const bool may_not_recur = is_in_values && call.saw_change;
  return (may_not_recur || recurs()) && ask_new_copy(is_in_values) == theirs;
}

grid::ProgramError StateGuard::accusation() {
  constexpr const char* kSign = "it gives other results in a process that has run only main()";
  const std::vector<const Variable*> variables = changes_.changed_variables();
  if (variables.empty()) {
    return grid::impurity(
        fmt::format("{}, so it depends on what an earlier call has left: {}", kSign, kCure));
  }
  const std::string list = names_of(variables);
  if (changes_.lacks_values_of_main()) {
    return grid::slip(
        fmt::format("it depends on what main() has put in {}, which is thread-local or "
                    "threadprivate: make that "
                    "an ordinary variable, or let each kernel set it",
                    list));
  }
  return grid::slip(
      fmt::format("it is impure: {}, so it depends on what an earlier call has left in {}: {}",
                  kSign, list, kCure));
}

}  // namespace bellows::node
