#include "grid/loop/loop_run.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "bellows/detail/bytes.hpp"
#include "grid/float_mode.hpp"
#include "grid/frames.hpp"
#include "grid/labels.hpp"
#include "grid/loop/repeated_lines.hpp"
#include "grid/loop/results.hpp"
#include "grid/members.hpp"
#include "grid/slip.hpp"
#include "grid/tile/cell_reading.hpp"
#include "grid/tile/gathering.hpp"
#include "grid/tile/member_sums.hpp"
#include "wire/output.hpp"

extern "C" [[gnu::weak]] int omp_get_level();

namespace bellows::grid {
namespace {

int parallel_regions() {
  return omp_get_level != nullptr ? omp_get_level() : 0;
}

constexpr std::uint64_t kMaxIdleIterations = 1'000'000;

/// By its name, since an amended program may number its phases otherwise.
std::uint64_t hash_of(const PhaseSpec& phase, std::uint64_t seed) {
  return hash_bytes(phase.name, seed) + phase.reductions.size();
}

bool changes_a_field(const PhaseSpec& phase) {
  const auto changes = [](const FieldUse& use) { return use.access > Access::kRead; };
  return !phase.swaps.empty() || !phase.discards.empty() ||
         std::ranges::any_of(phase.uses, changes);
}

}  // namespace

std::uint32_t short_hash_of(const PhaseSpec& phase) {
  return static_cast<std::uint32_t>(hash_bytes(phase.name));
}

std::uint64_t hash_globals(std::string_view globals, std::uint64_t so_far) {
  return hash_bytes(globals, so_far);
}

LoopRun::LoopRun(const Definition& definition, std::string_view cursors_globals, wire::Trail trail,
                 Chapters chapters)
    : definition_(definition), chapters_(std::move(chapters)) {
  const int own_results = trail.results_size();
  trail_ = unsealed(std::move(trail), chapters_);
  trail_.set_last_chapter(id_of(chapters_));
  sealed_results_ = trail_.results_size() - own_results;
  if (!trail_.has_globals()) trail_.set_globals(std::string(cursors_globals));
  if (trail_.globals().size() != definition.first_globals.size())
    throw Error("the globals are not this program's");
  step = trail_.first_step();
  iteration = trail_.iteration();
  globals = trail_.globals();
  if (trail_.has_drafts()) earlier_drafts_ = trail_.drafts();
  owed_ = {trail_.drafts().waiting().begin(), trail_.drafts().waiting().end()};
}

// ---- Outside the fiber.

bool LoopRun::replay(Step last) {
  replay_until_ = last;
  differences_.in_phases = last < step;
  if (!has_strayed()) fiber_.resume();
  if (has_strayed()) return false;
  conclude();
  return true;
}

void LoopRun::take_over(const wire::Trail::Place& place, Step jobs_step) {
  predecessor_ = Predecessor{.jobs_step = jobs_step,
                             .said = place.said(),
                             .series = {place.series().begin(), place.series().end()}};
  // Before an iteration's first superstep, nothing that the earlier body did has reached a cell.
  if (place.step() > step) predecessor_->last_globals_hash = place.last_globals_hash();
  trail_.clear_planned();
  trail_.clear_changes_hash();
  trail_.set_phases_hash(place.phases_hash());
  trail_.set_globals_hash(place.globals_hash());
  replay(place.step());
  predecessor_.reset();
}

void LoopRun::advance(const Partial& total) {
  BELLOWS_CHECK(decision_.phase.has_value());
  record_results(definition_, definition_.phases[*decision_.phase].reductions, step + 1, total,
                 trail_);
  if (decision_.phase == runtime_phases_.gathering()) {
    const AlignedBytes values = assemble(definition_, decision_.globals, total);
    wire::Trail::Result& result = *trail_.add_results();
    result.set_step(step + 1);
    result.set_is_gathered(true);
    result.set_values(values.data(), values.size());
  }
  std::vector<std::string> output(trail_.opening().begin(), trail_.opening().end());
  trail_.clear_opening();
  std::ranges::move(total.lines(), std::back_inserter(output));
  fiber_.resume();
  conclude();
  decision_.output.insert(decision_.output.begin(), std::make_move_iterator(output.begin()),
                          std::make_move_iterator(output.end()));
}

void LoopRun::follow(const Partial& total) {
  is_following_ = true;
  advance(total);
  is_following_ = false;
}

Decision LoopRun::take_decision() {
  std::vector<std::string> output = std::exchange(decision_.output, {});
  Decision decision = decision_;
  decision.output = std::move(output);
  return decision;
}

void LoopRun::hold_opening(std::vector<std::string> lines) {
  std::ranges::move(decision_.output, std::back_inserter(lines));
  trail_.clear_opening();
  if (decision_.phase) trail_.mutable_opening()->Assign(lines.begin(), lines.end());
  conclude();
  if (!decision_.phase) decision_.output = std::move(lines);
}

/// The body has paused or returned, so the decision can be completed.
void LoopRun::conclude() {
  decision_.output = std::exchange(output_, {}).take();
  trail_.set_awaits_delivery(are_things_in_transit());
  if (step >= definition_.most_steps && !trail_.awaits_delivery()) decision_.phase.reset();
  if (!decision_.phase) decision_.globals = globals;
  decision_.is_inside_iteration = decision_.phase && !may_export_;
  decision_.awaits_drafts = !trail_.drafts().waiting().empty();
  omit_cursors_globals();
  seal();
  trail_.set_phases_hash(phases_hash_);
  trail_.set_globals_hash(globals_hash_);
  Bytes top = std::move(*trail_.mutable_globals());
  top == decision_.globals ? trail_.clear_globals() : trail_.set_globals(top);
  decision_.trail = trail_.SerializeAsString();
  trail_.set_globals(std::move(top));
}

bool LoopRun::are_things_in_transit() const {
  if (!decision_.phase) return false;
  return runtime_phases_.is_delivery(*decision_.phase) ||
         (definition_.phases[*decision_.phase].summed != kNoId &&
          round_in(definition_, decision_.globals) > 0);
}

/// The chapters depend only on the results, and not on whether they have been replayed.
void LoopRun::seal() {
  trail_.mutable_results()->DeleteSubrange(0, std::exchange(sealed_results_, 0));
  seal_if_long(trail_, chapters_);
  results_taken_ = trail_.results_size();
  decision_.chapters = chapters_;
}

void LoopRun::omit_cursors_globals() {
  if (trail_.globals_at_export() == decision_.globals) trail_.clear_globals_at_export();
  for (wire::Snapshot& snapshot : decision_.snapshots) {
    if (snapshot.globals() == decision_.globals) snapshot.clear_globals();
  }
}

// ---- Inside it.

void LoopRun::iterate() {
  take_results();
  if (has_strayed()) return;
  for (std::uint64_t idle = 0; run_body() && !is_replaying() && !is_following_;) {
    idle = step == trail_.first_step() ? idle + 1 : 0;
    if (idle > kMaxIdleIterations) throw beyond_limit("it goes on and on without running a phase");
    begin_iteration();
  }
  if (is_replaying()) differences_.in_phases = true;
  trail_.set_has_returned(true);
  trail_.clear_before_report();
  if (before_report_) *trail_.mutable_before_report() = *before_report_;
  trail_.clear_pending();
  trail_.clear_said();
  *trail_.mutable_closing() = release_lines();
  decision_.phase.reset();
}

bool LoopRun::run_body() {
  const FloatModeGuard float_mode;
  if (CallWatch* const watch = call_watch.load(std::memory_order_acquire))
    watch->begin_iteration(trail_.first_step());
  if (CallWatch* const watch = memory_watch) watch->begin_iteration(trail_.first_step());
  regions_around_ = parallel_regions();
  const bool goes_on = definition_.loop(*this);
  collect_drafts(Drafts::Occasion::kEnd);
  drafts_.finish();
  compare_last_globals(std::nullopt);
  release_lines();
  // Before format 2 a body's last lines were not noted. If it returns again, the history has all.
  if (trail_.has_returned() && !trail_.has_closing()) output_ = {};
  return goes_on;
}

void LoopRun::emit(std::string_view line) {
  note_line(line, said_);
  if (predecessor_ && !is_replaying()) {
    predecessor_->held.emplace_back(line);
  } else {
    output_.emit(line);
  }
}

void LoopRun::record(std::string_view name, double value) {
  check_series_name(name);
  add_record(wire::line_of_value(name, value));
}

void LoopRun::add_record(std::string record) {
  note_record(record, said_);
  if (predecessor_ && !is_replaying()) {
    predecessor_->held_records.push_back(std::move(record));
  } else {
    output_.add(std::move(record));
  }
}

const std::string& LoopRun::draft(FileKind kind, std::string_view name) {
  return drafts_.open(kind, name, Drafts::Asking{iteration, step});
}

void LoopRun::collect_drafts(Drafts::Occasion occasion) {
  const auto add = [this](std::vector<std::string> records) {
    for (std::string& record : records) add_record(std::move(record));
  };
  const auto earlier = is_replaying() ? std::nullopt : std::exchange(earlier_drafts_, {});
  // The output of the decision that a replay comes to has been logged, unless it is an amendment's.
  const bool is_logged = is_replaying() || (earlier && !predecessor_);
  if (earlier && !predecessor_) drafts_.catch_up(*earlier);
  if (predecessor_ && !is_logged) add(drafts_.take_over(earlier.value_or(wire::Trail::Drafts())));
  add(is_logged       ? drafts_.discard(occasion, owed_)
      : is_following_ ? drafts_.discard(occasion)
                      : drafts_.collect(step, kMaxCarriedBytes, occasion));
  if (!is_replaying()) drafts_.describe(trail_);
  if (occasion != Drafts::Occasion::kStop || is_following_) return;
  for (std::string& warning : drafts_.warn_of_open()) output_.add(std::move(warning));
}

/// Emits those of the held lines that are new. Gives all that the history then has since the last
/// superstep, whichever program emitted them.
const wire::Trail::Lines& LoopRun::release_lines() {
  if (!predecessor_) return said_;
  for (const std::string& line :
       new_lines(std::exchange(predecessor_->held, {}), predecessor_->said)) {
    note_line(line, predecessor_->said);
    output_.emit(line);
  }
  for (std::string& record :
       new_records(std::exchange(predecessor_->held_records, {}), predecessor_->said, owed_)) {
    note_record(record, predecessor_->said);
    output_.add(std::move(record));
  }
  return predecessor_->said;
}

void LoopRun::snapshot(const Snapshot& options, std::span<const std::uint32_t> fields,
                       WhichMember member) {
  series_.insert(options.series);
  if (predecessor_ && !is_replaying() && predecessor_->series.contains(options.series)) return;
  add_snapshot(definition_, options, fields, member, globals, decision_.snapshots);
}

void LoopRun::begin_iteration() {
  if (predecessor_) step = predecessor_->jobs_step;
  predecessor_.reset();
  wire::Trail next;
  next.set_iteration(++iteration);
  next.set_first_step(step);
  next.set_globals(globals);
  next.mutable_opening()->Swap(trail_.mutable_opening());
  next.mutable_phases_run()->Swap(trail_.mutable_phases_run());
  trail_ = std::move(next);
  phases_hash_ = globals_hash_ = 0;
  before_report_.reset();
  chapters_ = nullptr;
  results_taken_ = sealed_results_ = 0;
  results_.clear();
  said_.Clear();
  series_.clear();
  last_phase_ = nullptr;
  may_export_ = true;
}

void LoopRun::run(Phase phase, std::optional<Index> frame) {
  if (phase.id >= runtime_phases_.cell_reading())
    throw Error("it ran a phase that this program did not declare");
  const PhaseSpec& spec = definition_.phases[phase.id];
  const std::string named_frame = name_frame(definition_, spec, frame);
  if (spec.summed != kNoId) {
    for (Index round = 0; round < rounds_of_sum(definition_); ++round)
      run_superstep(phase.id, detail::to_bytes(round));
    return;
  }
  run_superstep(phase.id, named_frame);
  if (!spec.handovers.empty()) run_superstep(runtime_phases_.delivery(phase.id), "");
}

const std::byte* LoopRun::cell(std::uint32_t field, const Triple& index, Index component,
                               WhichMember member) {
  run_superstep(runtime_phases_.cell_reading(),
                name_cell(definition_, field, index, component, member));
  return result(definition_.reductions.size() - 1, std::nullopt);
}

std::span<const std::byte> LoopRun::gather(std::uint32_t field, WhichMember member) {
  run_superstep(runtime_phases_.gathering(), name_gathered(definition_, field, member));
  return gathered_;
}

void LoopRun::scatter(std::uint32_t field, std::span<const std::byte> values, WhichMember member) {
  for (const std::string& part : scattered_parts(definition_, field, values, member))
    run_superstep(runtime_phases_.scattering(field), part);
}

void LoopRun::run_superstep(std::uint32_t phase, std::string_view after_globals) {
  // A waiting body may go on in another thread, or be ended by an exception. A region allows
  // neither.
  if (parallel_regions() > regions_around_) {
    fiber_.quit(std::make_exception_ptr(
        Error("it ran a superstep inside an OpenMP parallel region: remove that directive")));
  }
  for (const wire::Trail::Amendment& amendment : trail_.amendments()) {
    if (amendment.step() == step && amendment.globals().size() == globals.size())
      globals = amendment.globals();
  }
  const bool is_stop = step >= definition_.most_steps && !is_replaying();
  collect_drafts(is_stop ? Drafts::Occasion::kStop : Drafts::Occasion::kSuperstep);
  const bool is_done_already = is_replaying();
  if (!is_done_already) await(phase, after_globals);
  count_superstep(definition_.phases[phase],
                  phase == runtime_phases_.cell_reading() ? "" : after_globals);
  if (is_done_already && !is_replaying()) {
    differences_.in_phases = phases_hash_ != trail_.phases_hash();
    differences_.in_globals = globals_hash_ != trail_.globals_hash();
  }
  if (!has_strayed()) take_results();
  if (has_strayed()) fiber_.pause();  // For good.
}

/// Moves on from before a superstep to after it.
void LoopRun::count_superstep(const PhaseSpec& phase, std::string_view attached) {
  const std::uint64_t globals_hash = hash_globals(globals, globals_hash_);
  if (changes_a_field(phase)) {
    before_report_.reset();
  } else if (!before_report_) {
    wire::Trail::Place& place = before_report_.emplace();
    place.set_step(step);
    place.set_phases_hash(phases_hash_);
    place.set_globals_hash(globals_hash_);
    place.set_last_globals_hash(globals_hash);
    *place.mutable_said() = said_;
    for (const std::string& series : series_) place.add_series(series);
  }
  ++step;
  phases_hash_ = hash_of(phase, phases_hash_);
  if (!attached.empty()) phases_hash_ = hash_bytes(attached, phases_hash_);
  globals_hash_ = globals_hash;
  last_phase_ = &phase;
  decision_ = {};
  output_ = {};
  said_.Clear();
  series_.clear();
  may_export_ = false;
  trail_.clear_globals_at_export();
}

void LoopRun::await(std::uint32_t phase, std::string_view after_globals) {
  compare_last_globals(phase);
  decision_.phase = phase;
  decision_.globals = globals;
  decision_.globals += after_globals;
  const bool is_debut =
      definition_.marks_debuts && std::ranges::count(trail_.phases_run(), phase) == 0;
  decision_.is_debut = is_debut;
  trail_.set_has_returned(false);
  trail_.clear_before_report();
  trail_.set_pending(short_hash_of(definition_.phases[phase]));
  *trail_.mutable_said() = release_lines();
  if (trail_.said().hashes().empty()) trail_.clear_said();
  trail_.clear_closing();
  fiber_.pause();
  if (is_debut) trail_.add_phases_run(phase);
}

void LoopRun::compare_last_globals(std::optional<std::uint32_t> next_phase) {
  if (!predecessor_ || !predecessor_->last_globals_hash) return;
  differences_.in_last_globals =
      predecessor_->last_globals_hash != hash_globals(globals, globals_hash_);
  differences_.next_phase = next_phase;
}

/// Those of the last superstep, or at the top of the first iteration, those of the start.
void LoopRun::take_results() {
  const int first = results_taken_;
  while (results_taken_ < trail_.results_size() && trail_.results(results_taken_).step() <= step)
    ++results_taken_;
  std::vector results(trail_.mutable_results()->pointer_begin() + first,
                      trail_.mutable_results()->pointer_begin() + results_taken_);
  const bool has_gathered = !results.empty() && results.back()->is_gathered();
  if (has_gathered != (last_phase_ == &definition_.phases[runtime_phases_.gathering()])) {
    differences_ = {.in_phases = true};
    return;
  }
  if (has_gathered) {
    const auto values = std::as_bytes(std::span(results.back()->values()));
    gathered_.assign(values.begin(), values.end());
    results.pop_back();
  }
  if (predecessor_) renumber(results);
  for (const wire::Trail::Result* const result : results) {
    if (last_phase_ != nullptr && !has_strayed() &&
        std::ranges::find(last_phase_->reductions, result->reduction()) ==
            last_phase_->reductions.end())
      differences_.in_phases = true;
    const auto* values = reinterpret_cast<const std::byte*>(result->values().data());
    results_[result->reduction()].assign(values, values + result->values().size());
  }
  if (last_phase_ != nullptr && results.size() != last_phase_->reductions.size())
    differences_ = {.in_phases = true};
}

void LoopRun::renumber(std::span<wire::Trail::Result* const> results) {
  // The start may make any that the program declared. The last one is for reading cells.
  std::vector<std::uint32_t> declared(definition_.reductions.size() - 1);
  std::iota(declared.begin(), declared.end(), 0);
  if (last_phase_ != nullptr) {
    declared = last_phase_->reductions;
  } else if (!results.empty()) {
    results.back()->set_reduction(kNoId);
    results = results.first(results.size() - 1);
  }
  if (renumber_results(definition_, declared, results)) return;
  differences_.ambiguous_kernel =
      last_phase_ != nullptr ? fmt::format("phase '{}'", last_phase_->name) : "the start";
}

const std::byte* LoopRun::result(std::uint32_t reduction, WhichMember member) {
  check_member(definition_, member);
  const auto found = results_.find(reduction);
  if (found == results_.end()) {
    throw Error(
        "it asked for a reduction that no phase has made in this iteration; keep one that is "
        "needed "
        "later in the globals");
  }
  if (!member) return found->second.data();
  const ReductionSpec& spec = definition_.reductions[reduction];
  if (spec.members == 0)
    throw breach(
        "it asked for one member's result of a reduction that is only of all: declare it with "
        "per_member()");
  return found->second.data() + (1 + *member) * spec.size * sizeof(double);
}

}  // namespace bellows::grid
