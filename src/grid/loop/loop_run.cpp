#include "grid/loop/loop_run.hpp"

#include <algorithm>
#include <cctype>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "grid/float_mode.hpp"
#include "grid/loop/cell_reading.hpp"

extern "C" [[gnu::weak]] int omp_get_level();

namespace bellows::grid {
namespace {

int parallel_regions() {
  return omp_get_level != nullptr ? omp_get_level() : 0;
}

// The trail goes down the tree with every superstep.
constexpr std::size_t kMaxTrailBytes = std::size_t{4} << 20;
constexpr std::uint64_t kMaxIdleIterations = 1'000'000;

/// By its name, since an amended program may number its phases otherwise.
std::uint64_t hash_of(const PhaseSpec& phase, std::uint64_t seed) {
  return hash_bytes(phase.name, seed) + phase.reductions.size();
}

std::uint32_t short_hash_of(const PhaseSpec& phase) {
  return static_cast<std::uint32_t>(hash_bytes(phase.name));
}

bool changes_a_field(const PhaseSpec& phase) {
  const auto changes = [](const FieldUse& use) { return use.access > Access::kRead; };
  return !phase.swaps.empty() || std::ranges::any_of(phase.uses, changes);
}

/// Whether, in some piece, `before` has become `one` and `other` in a way that `pick` picks. The
/// globals' members are not known, so they are compared in pieces that hold a whole number.
template <class Pick>
bool has_piece(std::string_view before, std::string_view one, std::string_view other, Pick pick,
               std::size_t piece = sizeof(double)) {
  for (std::size_t at = 0; at < std::min(one.size(), other.size()); at += piece) {
    if (pick(before.substr(at, piece), one.substr(at, piece), other.substr(at, piece))) return true;
  }
  return false;
}

/// Without its numbers, since an amendment makes "5 of 8" of "5 of 5".
std::uint64_t hash_of_words(std::string_view line) {
  std::string words;
  unsigned char before = ' ';
  for (const unsigned char letter : line) {
    if ((std::isalpha(letter) != 0 || letter > 127) && std::isdigit(before) == 0)
      words += static_cast<char>(letter);
    before = letter;
  }
  return hash_bytes(words);
}

std::uint32_t kind_of(const ReductionSpec& reduction) {
  return 2 * static_cast<std::uint32_t>(reduction.combine) + (reduction.integer ? 1 : 0);
}

/// An amended program may have given the number to another reduction.
bool is_result_of(const wire::Trail::Result& result, const std::vector<ReductionSpec>& declared) {
  if (result.reduction() >= declared.size()) return false;
  const ReductionSpec& reduction = declared[result.reduction()];
  return result.values().size() == reduction.size * sizeof(double) &&
         (!result.has_kind() || result.kind() == kind_of(reduction));
}

}  // namespace

void record_results(const Definition& definition, std::span<const std::uint32_t> reductions,
                    Step step, const Partial& total, wire::Trail& trail) {
  const auto is_of = [&](const Column& column, std::uint32_t reduction) {
    return column.is_of(definition.reductions[reduction]);
  };
  if (total.mismatched() || !std::ranges::equal(total.columns(), reductions, is_of)) {
    throw Error("the tiles' partials are not those of the phase");
  }
  for (std::size_t i = 0; i < reductions.size(); ++i) {
    const ReductionValues values = total.columns()[i].result(definition.reductions[reductions[i]]);
    wire::Trail::Result& result = *trail.add_results();
    result.set_step(step);
    result.set_reduction(reductions[i]);
    result.set_kind(kind_of(definition.reductions[reductions[i]]));
    result.set_values(values.data(), values.size());
  }
}

LoopRun::LoopRun(const Definition& definition, std::string_view cursors_globals, wire::Trail trail)
    : definition_(definition),
      declared_phases_(definition.phases.size() - 1),
      trail_(std::move(trail)) {
  if (!trail_.has_globals()) trail_.set_globals(std::string(cursors_globals));
  if (trail_.globals().size() != definition.first_globals.size())
    throw Error("the globals are not this program's");
  step = trail_.first_step();
  iteration = trail_.iteration();
  globals = globals_seen_ = trail_.globals();
}

// ---- Outside the fiber.

bool LoopRun::replay(Step last, bool exactly) {
  if (last < step) return false;
  replay_until_ = last;
  must_be_exact_ = exactly;
  fiber_.resume();
  if (has_strayed_) return false;
  conclude();
  return true;
}

bool LoopRun::has_no_more_to_do(Step last, std::string_view final_globals) {
  const wire::Trail its = trail_;
  is_last_iteration_ = true;
  replay_until_ = last;
  fiber_.resume();
  // If it ends the job here too, nothing tells whether another iteration is wanted.
  if (goes_on_ != true) return false;
  const auto is_ours_alone = [](auto seen, auto theirs, auto ours) {
    return ours != seen && theirs == seen;
  };
  if (!is_replaying()) {
    // Of its last lines, only those that the history lacks have been kept.
    return closing_.hashes().empty() &&
           (closing_snapshots_ == 0 || closing_snapshots_ == its.closing_snapshots()) &&
           !has_piece(globals_seen_, final_globals, globals, is_ours_alone, sizeof(std::int32_t));
  }
  // The earlier body went on to a report, so it may never have come to this one's last lines.
  return its.has_changes_hash() && changes_hash_ == its.changes_hash() &&
         (told_since_change_ == 0 || told_since_change_ == its.told_since_change()) &&
         !has_piece(globals_seen_, final_globals, globals, is_ours_alone, 1);
}

void LoopRun::advance(const Partial& total, AtReturn at_return) {
  BELLOWS_CHECK(decision_.phase.has_value());
  record_results(definition_, definition_.phases[*decision_.phase].reductions, step + 1, total,
                 trail_);
  std::vector<std::string> output(trail_.opening().begin(), trail_.opening().end());
  trail_.clear_opening();
  std::ranges::move(total.lines(), std::back_inserter(output));
  at_return_ = std::move(at_return);
  fiber_.resume();
  at_return_ = nullptr;
  conclude();
  decision_.output.insert(decision_.output.begin(), std::make_move_iterator(output.begin()),
                          std::make_move_iterator(output.end()));
}

std::optional<std::uint64_t> LoopRun::end_iteration(const Partial& total) {
  std::optional<std::uint64_t> course;
  is_last_iteration_ = true;
  advance(total, [&](std::uint64_t its_course) { course = its_course; });
  return course;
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
  if (step >= definition_.most_steps) decision_.phase.reset();
  if (!decision_.phase) decision_.globals = globals;
  decision_.is_inside_iteration = decision_.phase && !may_export_;
  omit_cursors_globals();
  trail_.set_phases_hash(phases_hash_);
  trail_.set_globals_hash(globals_hash_);
  Bytes top = std::move(*trail_.mutable_globals());
  top == decision_.globals ? trail_.clear_globals() : trail_.set_globals(top);
  decision_.trail = trail_.SerializeAsString();
  trail_.set_globals(std::move(top));
  std::size_t allowed = kMaxTrailBytes;  // Output has a limit of its own.
  allowed += trail_.closing().ByteSizeLong() + trail_.said().ByteSizeLong();
  for (const std::string& line : trail_.opening()) allowed += line.size() + kLineOverheadBytes;
  if (decision_.trail.size() > allowed) {
    throw Error("one iteration took over {} MiB of reductions; let the body return more often",
                kMaxTrailBytes >> 20);
  }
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
  for (std::uint64_t idle = 0; definition_.loop && run_body();) {
    if (is_replaying()) break;
    idle = step == trail_.first_step() ? idle + 1 : 0;
    if (idle > kMaxIdleIterations) throw Error("it goes on and on without running a phase");
    begin_iteration();
  }
  has_strayed_ = is_replaying();
  trail_.set_has_returned(true);
  trail_.set_changes_hash(changes_hash_);
  trail_.set_told_since_change(told_before_step_);
  trail_.set_closing_snapshots(closing_snapshots_);
  trail_.clear_pending();
  trail_.clear_said();
  trail_.mutable_closing()->MergeFrom(closing_);
  decision_.phase.reset();
}

bool LoopRun::run_body() {
  const bool goes_on = call_body();
  goes_on_ = goes_on;
  compare_final_globals();
  compare_with_pending(nullptr);
  if (const AtReturn at_return = std::exchange(at_return_, nullptr)) {
    const std::uint64_t next = goes_on ? 1 : 0;
    at_return(hash_bytes(globals, phases_hash_ + 31 * globals_hash_ + next));
  }
  return goes_on && !is_last_iteration_;
}

bool LoopRun::call_body() {
  const FloatModeGuard float_mode;
  regions_around_ = parallel_regions();
  const bool goes_on = definition_.loop(*this);
  release_lines();
  // An older Bellows did not note what the body said last. If it returns again, that was all.
  if (trail_.has_returned() && !trail_.has_closing()) output_ = {};
  return goes_on;
}

void LoopRun::emit(std::string_view line) {
  told_since_change_ += hash_of_words(line);
  if (trail_.has_closing() && !is_replaying()) return void(recited_.emplace_back(line));
  say(line);
}

void LoopRun::snapshot(const Snapshot& options, std::span<const std::uint32_t> fields) {
  add_snapshot(definition_, options, fields, globals, decision_.snapshots);
  const std::uint64_t hash = hash_bytes("/" + options.series);  // Unlike that of any words.
  told_since_change_ += hash;
  closing_snapshots_ += hash;
}

void LoopRun::say(std::string_view line) {
  closing_.add_hashes(hash_bytes(line));
  closing_.add_words(hash_of_words(line));
  output_.emit(line);
}

/// The history has what the body said at this point before the job was amended. A line
/// with other numbers is one of those, unless there are now more with its words.
void LoopRun::release_lines() {
  if (recited_.empty()) return;
  const wire::Trail::Lines& told = trail_.closing();
  std::multiset<std::uint64_t> hashes(told.hashes().begin(), told.hashes().end());
  std::map<std::uint64_t, int> more;
  for (const std::uint64_t words : told.words()) --more[words];
  for (const std::string& line : recited_) ++more[hash_of_words(line)];
  for (const std::string& line : std::exchange(recited_, {})) {
    const auto same = hashes.find(hash_bytes(line));
    if (same != hashes.end()) {
      hashes.erase(same);
    } else if (more[hash_of_words(line)] > 0) {
      say(line);
    }
  }
}

void LoopRun::begin_iteration() {
  wire::Trail next;
  next.set_iteration(++iteration);
  next.set_first_step(step);
  next.set_globals(globals);
  next.mutable_opening()->Swap(trail_.mutable_opening());
  next.mutable_phases_run()->Swap(trail_.mutable_phases_run());
  trail_ = std::move(next);
  phases_hash_ = changes_hash_ = globals_hash_ = 0;
  told_since_change_ = told_before_step_ = closing_snapshots_ = 0;
  results_taken_ = 0;
  results_.clear();
  closing_.Clear();
  last_phase_ = nullptr;
  may_export_ = true;
}

void LoopRun::run(Phase phase) {
  if (phase.id >= declared_phases_) throw Error("it ran a phase that this program did not declare");
  run_superstep(phase.id, "");
}

const std::byte* LoopRun::cell(std::uint32_t field, const Triple& index, Index component) {
  run_superstep(declared_phases_, name_cell(definition_, field, index, component));
  return result(definition_.reductions.size() - 1);
}

void LoopRun::run_superstep(std::uint32_t phase, std::string_view after_globals) {
  // A waiting body may go on in another thread, or be ended by an exception. A region allows
  // neither.
  if (parallel_regions() > regions_around_) {
    fiber_.quit(std::make_exception_ptr(
        Error("it ran a superstep inside an OpenMP parallel region: remove that directive")));
  }
  if (!is_replaying()) compare_with_pending(&definition_.phases[phase]);
  for (const wire::Trail::Amendment& amendment : trail_.amendments()) {
    if (amendment.step() == step && amendment.globals().size() == globals.size())
      globals = amendment.globals();
  }
  const bool is_done_already = is_replaying();
  if (is_done_already) globals_seen_ = globals;
  if (!is_done_already) await(phase, after_globals);
  ++step;
  decision_ = {};
  output_ = {};
  closing_.Clear();
  closing_snapshots_ = 0;
  may_export_ = false;
  trail_.clear_globals_at_export();
  last_phase_ = &definition_.phases[phase];
  phases_hash_ = hash_of(*last_phase_, phases_hash_);
  if (changes_a_field(*last_phase_)) {
    changes_hash_ = hash_of(*last_phase_, changes_hash_);
    told_since_change_ = 0;
  }
  told_before_step_ = told_since_change_;
  globals_hash_ = hash_bytes(globals, globals_hash_);
  if (is_done_already && !is_replaying()) {
    has_strayed_ = phases_hash_ != trail_.phases_hash() ||
                   (must_be_exact_ && globals_hash_ != trail_.globals_hash());
  }
  take_results();
  if (has_strayed_) fiber_.pause();  // For good.
}

void LoopRun::await(std::uint32_t phase, std::string_view after_globals) {
  compare_final_globals();
  release_lines();
  decision_.phase = phase;
  decision_.globals = globals;
  decision_.globals += after_globals;
  const bool is_debut =
      definition_.marks_debuts && std::ranges::count(trail_.phases_run(), phase) == 0;
  decision_.is_debut = is_debut;
  trail_.set_has_returned(false);
  trail_.clear_changes_hash();
  trail_.clear_told_since_change();
  trail_.clear_closing_snapshots();
  trail_.set_pending(short_hash_of(definition_.phases[phase]));
  trail_.clear_said();
  if (!trail_.closing().hashes().empty()) *trail_.mutable_said() = trail_.closing();
  if (!closing_.hashes().empty()) trail_.mutable_said()->MergeFrom(closing_);
  trail_.clear_closing();
  fiber_.pause();
  if (is_debut) trail_.add_phases_run(phase);
}

void LoopRun::compare_final_globals() {
  const auto are_at_odds = [](auto seen, auto earlier, auto ours) {
    return earlier != seen && ours != seen && earlier != ours;
  };
  if (has_piece(globals_seen_, std::exchange(final_globals_, {}), globals, are_at_odds))
    disagrees_ = true;
}

/// The earlier program's globals take the place of ours at the `next` superstep. So what it has
/// done to them on its way there must not still lie ahead of us, nor ours be lost. If the body
/// returns instead, ours stand, and must be those that the tiles have seen.
void LoopRun::compare_with_pending(const PhaseSpec* next) {
  const Bytes earlier = std::exchange(pending_globals_, {});
  if (earlier.empty() || earlier == globals) return;
  const bool is_exact = globals_hash_ == trail_.globals_hash();
  const auto lies_ahead = [](auto seen, auto its, auto ours) {
    return its != seen && ours == seen;
  };
  has_turned_off_ = next == nullptr
                        ? !is_exact
                        : (trail_.has_pending() && trail_.pending() != short_hash_of(*next)) ||
                              (is_exact && has_piece(globals_seen_, earlier, globals, lies_ahead));
}

/// Those of a phase must be the ones that it declares, in that order. Nothing else tells two of a
/// kind apart.
void LoopRun::take_results() {
  for (std::size_t place = 0; results_taken_ < trail_.results_size(); ++results_taken_, ++place) {
    const wire::Trail::Result& result = trail_.results(results_taken_);
    if (result.step() > step) return;
    const bool fits = is_result_of(result, definition_.reductions);
    if (last_phase_ != nullptr) {
      const std::vector<std::uint32_t>& declared = last_phase_->reductions;
      if (!fits || place >= declared.size() || declared[place] != result.reduction())
        has_strayed_ = true;
    }
    const auto* values = reinterpret_cast<const std::byte*>(result.values().data());
    if (fits) results_[result.reduction()].assign(values, values + result.values().size());
  }
}

const std::byte* LoopRun::result(std::uint32_t reduction) {
  const auto found = results_.find(reduction);
  if (found != results_.end()) return found->second.data();
  throw Error(
      "it asked for a reduction that no phase has made in this iteration; keep one that is needed "
      "later in the globals");
}

}  // namespace bellows::grid
