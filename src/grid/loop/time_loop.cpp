#include "grid/loop/time_loop.hpp"

#include <bit>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "grid/loop/loop_run.hpp"
#include "grid/slip.hpp"

namespace bellows::grid {
namespace {

std::atomic<Apart> try_apart = nullptr;
std::atomic<Host> loops_host = nullptr;

template <class Code>
Decision run_loop_code(const Call& call, const Code& code) {
  const Host host = loops_host;
  if (host == nullptr) return run_user_code(call, code);
  Decision decision;
  host([&] { decision = run_user_code(call, code); });
  return decision;
}

wire::Trail next_iteration(Step step, const wire::Trail& last) {
  wire::Trail next;
  next.set_iteration(last.iteration() + 1);
  next.set_first_step(step);
  return next;
}

/// From its top once more. The first iteration has the results of the start.
wire::Trail same_iteration(Step step, const wire::Trail& last) {
  wire::Trail again;
  again.set_iteration(last.iteration());
  again.set_first_step(step);
  if (last.has_globals()) again.set_globals(last.globals());
  for (const wire::Trail::Result& result : last.results()) {
    if (result.step() <= last.first_step()) *again.add_results() = result;
  }
  return again;
}

wire::Trail parse(std::string_view bytes) {
  wire::Trail trail;
  if (!trail.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw Error("the record of its iteration is damaged");
  return trail;
}

bool is_at(const LoopRun& run, Step step, std::uint32_t phase, std::string_view globals) {
  return run.last_step() == step && run.decision().phase == phase &&
         run.decision().globals == globals;
}

}  // namespace

void let_loops_try_apart(Apart apart) {
  try_apart = apart;
}

void let_loops_run_by(Host host) {
  loops_host = host;
}

bool is_same_course(const Decision& one, const Decision& other) {
  return std::tie(one.phase, one.globals, one.trail) ==
         std::tie(other.phase, other.globals, other.trail);
}

struct TimeLoop::Question {
  Step step = 0;
  std::uint32_t phase = 0;
  std::string_view globals;
  std::string_view trail;
  const Partial& total;
};

struct TimeLoop::Precedent {
  Step step = 0;
  std::uint32_t phase = 0;
  Bytes globals;
  Bytes trail;
  Partial total;
  std::uint64_t course = 0;
};

TimeLoop::~TimeLoop() {
  delete precedent_.load();
  delete kept_.load();
}

Call TimeLoop::call(Step step) const {
  return {.function = "the loop", .step = step};
}

Decision TimeLoop::keep(std::unique_ptr<LoopRun> run) const {
  Decision decision = run->take_decision();
  if (decision.phase) delete kept_.exchange(run.release());
  return decision;
}

Decision TimeLoop::begin(const Partial& start) const {
  if (has_begun_.exchange(true)) is_interrupted_ = true;
  return run_loop_code(call(0), [&] {
    wire::Trail trail;
    std::vector<std::uint32_t> reductions(start.columns().size());
    std::iota(reductions.begin(), reductions.end(), 0);
    if (reductions.size() > definition_.reductions.size()) reductions.clear();
    record_results(definition_, reductions, 0, start, trail);
    auto run = std::make_unique<LoopRun>(definition_, definition_.first_globals, std::move(trail));
    run->replay(0, true);
    run->hold_opening(start.lines());
    return keep(std::move(run));
  });
}

Decision TimeLoop::decide(Step step, std::uint32_t phase, std::string_view globals,
                          std::string_view trail, const Partial& total) const {
  return run_loop_code(call(step), [&] {
    if (has_contradicted_itself_) give_up();
    const Question question{step, phase, globals, trail, total};
    std::unique_ptr<LoopRun> run(kept_.exchange(nullptr));
    if (!run || !is_at(*run, step - 1, phase, globals) || run->decision().trail != trail) {
      is_interrupted_ = true;
      run.reset();
      run = replay(question);
    }
    run->advance(total, [&](std::uint64_t course) { check_iteration(question, course); });
    Decision decision = keep(std::move(run));
    if (!decision.phase && is_interrupted_) {
      check_precedent();
      make_up_for_missed_iterations();
    }
    return decision;
  });
}

std::unique_ptr<LoopRun> TimeLoop::replay(const Question& question) const {
  const auto& [step, phase, globals, trail, total] = question;
  auto run = std::make_unique<LoopRun>(definition_, globals, parse(trail));
  if (!run->replay(step - 1, false) || !is_at(*run, step - 1, phase, globals)) give_up();
  return run;
}

void TimeLoop::check_iteration(const Question& question, std::uint64_t course) const {
  remember(question, course);
  if (!is_interrupted_) return;
  expect(question, course);
  if (std::has_single_bit(++iterations_checked_)) check_precedent();
}

void TimeLoop::remember(const Question& question, std::uint64_t course) const {
  if (precedent_ != nullptr) return;
  const auto& [step, phase, globals, trail, total] = question;
  auto first = std::make_unique<const Precedent>(
      Precedent{step, phase, Bytes(globals), Bytes(trail), total, course});
  const Precedent* none = nullptr;
  if (precedent_.compare_exchange_strong(none, first.get())) std::ignore = first.release();
}

void TimeLoop::check_precedent() const {
  if (const Precedent* const first = precedent_)
    expect({first->step, first->phase, first->globals, first->trail, first->total}, first->course);
}

/// A private counter is behind by the iterations that other processes ran. So many more take it
/// through every value that it should have had, and if one of those matters, that shows.
void TimeLoop::make_up_for_missed_iterations() const {
  const Precedent* const first = precedent_;
  const Apart apart = try_apart;
  const std::uint64_t missed = first != nullptr ? parse(first->trail).iteration() : 0;
  if (apart == nullptr || missed == 0) return;
  const auto contradicts_itself = [&] {
    try {
      for (std::uint64_t made_up = 0; made_up < missed; ++made_up) check_precedent();
      return false;
    } catch (const Error&) {
      return has_contradicted_itself_.load();
    }
  };
  if (apart(contradicts_itself)) give_up();
}

void TimeLoop::expect(const Question& question, std::uint64_t course) const {
  if (replay(question)->end_iteration(question.total) != course) give_up();
}

void TimeLoop::give_up() const {
  has_contradicted_itself_ = true;
  throw impurity(
      "it decided otherwise when an iteration was run again, so it looks at a clock or a file, or "
      "keeps a variable of its own between iterations: keep that in the globals");
}

/// The earlier program was waiting for a superstep, with these globals.
Decision TimeLoop::go_on_inside(Step step, std::string_view globals, wire::Trail trail) const {
  const Step done = step - trail.first_step();
  if (done > 0) {
    wire::Trail::Amendment& amendment = *trail.add_amendments();
    amendment.set_step(step);
    amendment.set_globals(std::string(globals));
  }
  *trail.mutable_closing() = trail.said();
  auto run = std::make_unique<LoopRun>(definition_, globals, trail);
  if (done > 0) run->expect_pending(globals);
  if (!run->replay(step, false)) {
    throw Error(
        "the job stopped {} supersteps into an iteration, which this program begins with other "
        "phases or reductions; resume the job and stop it elsewhere, or change only the later "
        "part",
        done);
  }
  if (run->has_turned_off()) {
    throw Error(
        "the job stopped {} supersteps into an iteration, with its globals made ready for a phase "
        "that this program does not come to next; resume the job and stop it elsewhere",
        done);
  }
  // An older Bellows did not note what the body had said, and the history may have all of it.
  if (trail.has_pending()) run->hold_opening({trail.opening().begin(), trail.opening().end()});
  Decision decision = keep(std::move(run));
  if (!trail.has_pending()) decision.output.clear();
  return decision;
}

/// For a last iteration that this body runs otherwise. If it has changed no field, it can simply be
/// run anew. If not, it stays as it was, and nothing that the body does in it may be lost.
wire::Trail TimeLoop::sequel_of(Step step, std::string_view globals,
                                const wire::Trail& last) const {
  if (definition_.final_globals == FinalGlobals::kAsBefore) return next_iteration(step, last);
  if (last.has_changes_hash() && last.changes_hash() == 0) return same_iteration(step, last);
  try {
    if (LoopRun(definition_, globals, last).has_no_more_to_do(step, globals))
      return next_iteration(step, last);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): those results do not suit it.
  }
  throw Error(
      "it runs the job's last iteration otherwise, with other phases, reductions or globals, and "
      "part of what it does there might be left out, or an iteration added; have it run that "
      "iteration as before, or to go on with the next one all the same, pass "
      "`--unchecked old-globals`");
}

Decision TimeLoop::take_over(Step step, std::string_view globals, std::string_view bytes) const {
  is_interrupted_ = true;
  return run_loop_code(call(step), [&] {
    globals = globals.substr(0, definition_.first_globals.size());
    wire::Trail trail = parse(bytes);
    trail.clear_phases_run();  // They were the other program's.
    if (!trail.has_returned()) return go_on_inside(step, globals, std::move(trail));
    // The last iteration is run again, to hear whether it is still the last. But it may have been
    // special, with a shorter time step say. Then it is left as it was, and the next one begins.
    auto run = std::make_unique<LoopRun>(definition_, globals, trail);
    if (definition_.final_globals != FinalGlobals::kAsNow) run->compare_with(globals);
    const bool is_same_iteration = run->replay(step, true);
    const bool disagrees = is_same_iteration && run->disagrees();
    const bool runs_more = disagrees && run->decision().phase &&
                           parse(run->decision().trail).iteration() == trail.iteration();
    if (runs_more && definition_.final_globals == FinalGlobals::kAsBefore) {
      throw Error(
          "it comes to other globals in the job's last iteration, and then runs more phases in it, "
          "so the old ones cannot be kept; have it work them out as before in that iteration");
    }
    if (disagrees && definition_.final_globals == FinalGlobals::kMustAgree) {
      throw Error(
          "it leaves other globals after the job's last iteration than the job has, and its "
          "kernels "
          "may be new; pass `--unchecked old-globals` to go on from the job's, as for a clock that "
          "a new "
          "time step would rewrite, or `--unchecked new-globals`, as for a time step that the old "
          "end had cut short");
    }
    if (!is_same_iteration || disagrees) {
      wire::Trail next = disagrees ? next_iteration(step, trail) : sequel_of(step, globals, trail);
      run = std::make_unique<LoopRun>(definition_, globals, std::move(next));
      run->replay(step, true);
    }
    run->hold_opening({});
    return keep(std::move(run));
  });
}

}  // namespace bellows::grid
