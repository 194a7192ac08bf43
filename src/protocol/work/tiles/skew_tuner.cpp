#include "protocol/work/tiles/skew_tuner.hpp"

#include <algorithm>
#include <array>
#include <random>
#include <ranges>
#include <utility>

#include "protocol/work/tiles/tuning.hpp"

namespace bellows::protocol {
namespace {

/// In place of a band.
constexpr int kPlain{};
constexpr std::array kBands{2, 3, 4, 6, 8, 12, 16, 24};

/// The next taller or lower one; itself if there is none.
int beside(int band, int direction) {
  const auto at = std::ranges::find(kBands, band) - kBands.begin() + direction;
  return kBands[std::clamp<std::ptrdiff_t>(at, 0, kBands.size() - 1)];
}

}  // namespace

void SkewTuner::set_tiles(std::vector<TileId> tiles) {
  if (std::exchange(tiles_, std::move(tiles)) == tiles_) return;
  under_way_ = nullptr;
  records_.clear();
  schedules_.clear();
}

SkewTuner::Choice SkewTuner::choose(std::span<const SharedCursor> cursors, Step plain_until) {
  under_way_ = nullptr;
  const grid::Skewing* skewing = context_.engine().skewing();
  const Skew skew = context_.config().skew;
  if (skewing == nullptr || skew == Skew::kNever) return {};
  std::set<std::uint32_t> phases;
  swept_from_ = std::max<Step>(plain_until, cursors.front()->step());
  for (const SharedCursor& cursor : cursors) {
    if (!skewing->allows(cursor->phase())) return {};
    if (cursor->is_debut()) swept_from_ = std::max<Step>(swept_from_, cursor->step() + 1);
    phases.insert(cursor->phase());
  }
  const Step horizon = cursors.back()->step() + 1;
  if (skew == Skew::kAlways && swept_from_ < horizon)
    return {plan(drawn_pattern(horizon)).schedule, swept_from_};

  Record& record = *(under_way_ = &records_[phases]);
  const std::size_t trial_steps = tuning::kStepsInTrial * phases.size();
  if (swept_from_ + tuning::kFewestStepsToSkew > horizon) return {};
  // A short stretch shows skewing at its worst, so it counts only while all are so short.
  if (cursors.size() >= 2 * record.longest) {
    std::erase_if(record.step_s, [](const auto& entry) { return entry.first != kPlain; });
    record.sweeps = 0;
  }
  record.longest = std::max(record.longest, cursors.size());
  const bool is_typical = 2 * cursors.size() > record.longest;
  if (!is_typical) {
    under_way_ = nullptr;
    --record.longest;  // In case they stay short.
  }
  const bool is_trial = is_typical && record.stretches++ >= record.next_trial;
  if (is_trial) {
    record.next_trial =
        record.stretches + std::min(2 * record.stretches, tuning::kLongestGapInTrials);
    ++record.trials;
  }
  if ((is_trial || !record.step_s.contains(kPlain)) &&
      cursors.size() >= trial_steps + tuning::kFewestStepsToSkew)
    swept_from_ = std::max<Step>(swept_from_, cursors.front()->step() + trial_steps);
  const Seconds band_s = tuning::kLongestBand * stall_budget(context_.settings());
  const double tallest = std::min<double>(band_s / context_.order().step_s(), cursors.size() / 2.0);
  band_ = choose_band(record, first_band(phases), static_cast<int>(tallest), is_trial);
  if (band_ == kPlain) return {nullptr, swept_from_};
  const Planned& planned = plan(pattern_of(band_));
  if (planned.is_too_large) record.step_s[band_] = kNever;
  if (planned.schedule) return {planned.schedule, swept_from_};
  band_ = best_band(record, static_cast<int>(tallest));  // While the other is being planned.
  if (band_ == kPlain) return {nullptr, swept_from_};
  return {plan(pattern_of(band_)).schedule, swept_from_};
}

int SkewTuner::best_band(const Record& record, int tallest) {
  int best = kPlain;
  for (const auto& [band, step_s] : record.step_s) {
    if (band <= tallest && (best == kPlain || step_s < record.step_s.at(best))) best = band;
  }
  return best;
}

/// It climbs from the first guess for as long as that gains. After that, a trial goes to either
/// side in turn.
int SkewTuner::choose_band(Record& record, int first, int tallest, bool is_trial) const {
  const int best = best_band(record, tallest);
  if (tallest < kBands.front()) return kPlain;
  while (first > tallest) first = beside(first, -1);
  if (best == kPlain) return first;
  const auto plain = record.step_s.find(kPlain);
  const bool is_judged = plain != record.step_s.end() && record.sweeps >= tuning::kSweepsToJudge;
  if (is_judged && plain->second < record.step_s.at(best) && !is_trial) return kPlain;
  const int turn = record.trials % 2 == 0 ? 1 : -1;
  for (const int other : {beside(best, 1), beside(best, -1)}) {
    if (other <= tallest && !record.step_s.contains(other)) return other;
  }
  return is_trial && beside(best, turn) <= tallest ? beside(best, turn) : best;
}

/// The tallest whose cells, between a wavefront's first level and its last, fit in the cache.
int SkewTuner::first_band(const std::set<std::uint32_t>& phases) const {
  const grid::Skewing& skewing = *context_.engine().skewing();
  const grid::Blueprint& blueprint = *skewing.blueprint;
  double row_bytes = 0;
  for (std::uint32_t field = 0; field < blueprint.fields.size(); ++field) {
    const grid::FieldSpec& spec = blueprint.definition->fields[field];
    const bool is_used = std::ranges::any_of(phases, [&](std::uint32_t phase) {
      return blueprint.phases[phase].access[field] != grid::Access::kNone;
    });
    if (is_used && !spec.per_tile)
      row_bytes += static_cast<double>(spec.element_bytes * blueprint.tiling.thickest(0));
  }
  const auto fits = [&](int band) {
    const grid::Pattern pattern = pattern_of(band);
    const Index rows = pattern.waist + 2 * skewing.reach[1] * band;
    const Index planes =
        std::min(band * (skewing.reach[2] + pattern.planes), blueprint.tiling.extent()[2]);
    return static_cast<double>(rows * planes) * row_bytes <= tuning::kCacheBytes;
  };
  return *std::prev(std::find_if_not(kBands.begin() + 1, kBands.end(), fits));
}

/// As many lanes as leave few threads over.
grid::Pattern SkewTuner::pattern_of(int band) const {
  std::set<Index> columns;
  for (const TileId tile : tiles_) columns.insert(context_.engine().tiling().position(tile)[0]);
  const std::uint32_t threads = context_.threads();
  std::uint32_t lanes = std::min<std::uint32_t>(threads, columns.size());
  const auto is_even = [&](std::uint32_t count) {
    const std::size_t most = (columns.size() + count - 1) / count;
    return 4 * (threads % count) <= threads && 4 * most * count <= 5 * columns.size();
  };
  while (!is_even(lanes)) --lanes;
  return {.band = band, .waist = 4, .planes = 2, .fronts = 32, .lanes = lanes};
}

grid::Pattern SkewTuner::drawn_pattern(Step step) const {
  std::minstd_rand random(step * tiles_.size() + tiles_.front());
  random.discard(2);
  const auto up_to = [&](int most) { return static_cast<int>(1 + random() % most); };
  return {up_to(4), up_to(3), up_to(3), up_to(6), static_cast<std::uint32_t>(up_to(4))};
}

/// The protocol's thread plans only what takes it a moment.
const SkewTuner::Planned& SkewTuner::plan(const grid::Pattern& pattern) {
  if (schedules_.size() > kBands.size()) schedules_.clear();
  const auto [known, is_new] = schedules_.try_emplace(pattern);
  Planned& planned = known->second;
  if (is_new) {
    planned.schedule = grid::Schedule::plan(*context_.engine().skewing(), tiles_, pattern,
                                            tuning::kMostSkewPlanningAtOnce);
  }
  if (!planned.schedule && !planned.is_too_large && !is_planning_) plan_aside(pattern);
  return planned;
}

void SkewTuner::plan_aside(const grid::Pattern& pattern) {
  is_planning_ = true;
  const auto work = [engine = context_.config().engine, tiles = tiles_, pattern] {
    return grid::Schedule::plan(*engine->skewing(), tiles, pattern, tuning::kMostSkewPlanning);
  };
  tasks_.run(Pool::kPlan, "plan skewing", {}, work, [this, tiles = tiles_, pattern](auto result) {
    is_planning_ = false;
    const auto schedule = result.value.value_or(nullptr);
    if (tiles == tiles_) schedules_[pattern] = {schedule, schedule == nullptr};
  });
}

/// Whatever disturbs a stretch makes it longer, so a shorter time is believed at once.
void SkewTuner::timed(const Timing& timing) {
  Record* record = std::exchange(under_way_, nullptr);
  const auto note = [&](int band, Seconds took, std::size_t steps) {
    const Seconds step_s = took / static_cast<double>(steps);
    Seconds& known = record->step_s.try_emplace(band, step_s).first->second;
    known = std::min(step_s, (known + step_s) / 2);
  };
  if (record == nullptr) return;
  if (timing.plain_steps > 0) note(kPlain, timing.swept_at - timing.began_at, timing.plain_steps);
  if (timing.swept_steps < tuning::kFewestStepsToSkew) return;
  ++record->sweeps;
  note(band_, timing.ended_at - timing.swept_at, timing.swept_steps);
}

}  // namespace bellows::protocol
