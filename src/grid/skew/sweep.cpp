#include "grid/skew/sweep.hpp"

#include <algorithm>
#include <exception>
#include <numeric>
#include <utility>

#include "base/check.hpp"

namespace bellows::grid {
namespace {

/// Whether `work` has returned.
template <class Work>
bool attempt(Sweep::Job& job, std::uint32_t tile, Step step, const Work& work) {
  try {
    work();
    return true;
  } catch (const std::exception& error) {
    job.failure = {tile, step, {error.what(), kind_of(error)}};
    return false;
  }
}

}  // namespace

Sweep::Shared::Shared(std::size_t number, const Schedule& schedule)
    : task(number),
      crew(schedule.pattern().lanes, schedule.pattern().fronts, schedule.lead(),
           schedule.are_lanes_a_ring()),
      held_at(schedule.pattern().lanes) {}

Sweep::Sweep(const Skewing& skewing, std::shared_ptr<const Schedule> schedule,
             std::span<const std::shared_ptr<Tile>> tiles, std::vector<Level> levels,
             Frontier::Limit limit)
    : schedule_(std::move(schedule)),
      levels_(std::move(levels)),
      end_(levels_.size()),
      frontier_(levels_.size(), std::move(limit)),
      telling_width_(skewing.blueprint->tiling.thinnest(0) / 2),
      states_(tiles.size()),
      ended_at_(levels_.size()),
      unopened_(tiles.size()) {
  for (const auto& tile : tiles) tiles_.emplace_back(skewing, *tile);
  const Definition& definition = *skewing.blueprint->definition;
  std::vector<std::uint32_t> arrays(definition.fields.size());
  std::iota(arrays.begin(), arrays.end(), 0);
  for (Level& level : levels_) {
    BELLOWS_CHECK(skewing.allows(level.phase) &&
                  level.globals.size() >= definition.first_globals.size());
    level.before = arrays;
    for (const auto& [first, second] : definition.phases[level.phase].swaps)
      std::swap(arrays[first], arrays[second]);
    level.after = arrays;
  }
}

void Sweep::link(std::uint32_t tile, Side side, std::uint32_t neighbour) {
  tiles_[tile].link(side, tiles_[neighbour]);
}

void Sweep::enter(std::uint32_t tile, bool has_remote_sides) {
  states_[tile].awaits_faces = states_[tile].has_remote_sides = has_remote_sides;
  to_open_.push_back(tile);
}

void Sweep::supply(std::uint32_t tile) {
  states_[tile].awaits_faces = false;
  if (const auto seam = std::exchange(states_[tile].held_seam, std::nullopt)) seams_.insert(*seam);
}

Step Sweep::brake() {
  // A thread that slept through an earlier cut may have entered a level that it then left out.
  reach_ = std::max(reach_, std::min(frontier_.hold(), end_.load()));
  return levels_[reach_ - 1].step;
}

void Sweep::go_on_to(Step last) {
  const std::size_t end = last - levels_.front().step + 1;
  BELLOWS_CHECK(reach_ <= end && end <= end_);
  const bool is_cut = end_.exchange(end) != end;
  frontier_.let_go();  // Only now, or a thread could pass the end.
  if (!is_cut) return;
  for (auto* ready : {&seams_, &waves_})
    std::ranges::copy(std::exchange(*ready, {}), std::back_inserter(released_));
  for (TileState& state : states_) {
    if (const auto seam = std::exchange(state.held_seam, std::nullopt)) released_.push_back(*seam);
  }
  settle();
}

// ---- Tasks.

const Schedule::Task& Sweep::task_of(std::size_t task) const {
  return schedule_->tasks()[task % schedule_->tasks().size()];
}

std::ptrdiff_t Sweep::first_level_of(std::size_t task) const {
  const auto period = static_cast<std::ptrdiff_t>(task / schedule_->tasks().size()) - 1;
  return period * schedule_->period() + task_of(task).level;
}

std::pair<std::size_t, std::size_t> Sweep::levels_of(std::size_t task) const {
  const auto within = [end = static_cast<std::ptrdiff_t>(end_.load())](std::ptrdiff_t level) {
    return static_cast<std::size_t>(std::clamp<std::ptrdiff_t>(level, 0, end));
  };
  return {within(first_level_of(task)), within(first_level_of(task) + task_of(task).levels)};
}

void Sweep::begin_tasks() {
  const std::size_t each = schedule_->tasks().size();
  undone_ = each * (2 + (end_ - 1) / schedule_->period());
  needs_.assign(undone_ + each, 0);
  for (std::size_t task = 0; task < undone_; ++task) {
    for (const auto& next : task_of(task).successors)
      ++needs_[(task / each + next.periods_later) * each + next.task];
  }
  needs_.resize(undone_);
  for (std::size_t task = 0; task < undone_; ++task) {
    if (needs_[task] == 0) released_.push_back(task);
  }
}

void Sweep::complete(std::size_t task) {
  const std::size_t each = schedule_->tasks().size();
  for (const auto& next : task_of(task).successors) {
    const std::size_t later = (task / each + next.periods_later) * each + next.task;
    if (later < needs_.size() && --needs_[later] == 0) released_.push_back(later);
  }
  --undone_;
}

void Sweep::release(std::size_t task) {
  const auto [first, end] = levels_of(task);
  const auto& seam_of = task_of(task).seam_of;
  if (first == end) return complete(task);
  if (!seam_of) {
    waves_.insert(task);
  } else if (states_[*seam_of].awaits_faces) {
    states_[*seam_of].held_seam = task;
  } else {
    seams_.insert(task);
  }
}

void Sweep::settle() {
  while (!released_.empty()) {
    const std::size_t task = released_.back();
    released_.pop_back();
    release(task);
  }
  if (needs_.empty() || undone_ > 0 || !shared_.empty()) return;
  needs_.clear();
  reach_ = end_;
  to_close_.resize(tiles_.size());
  std::iota(to_close_.begin(), to_close_.end(), 0);
}

// ---- Giving out jobs.

std::size_t Sweep::ready() const {
  if (has_failed_) return 0;
  std::size_t ready = to_open_.size() + to_close_.size();
  if (frontier_.holds()) return ready;
  for (const Shared& shared : shared_) ready += shared.crew.vacancies();
  return ready + seams_.size() + waves_.size() * schedule_->pattern().lanes;
}

bool Sweep::take(Job& job) {
  if (has_failed_) return false;
  for (auto* tiles : {&to_open_, &to_close_}) {
    if (tiles->empty()) continue;
    job.kind = tiles == &to_open_ ? Job::Kind::kOpen : Job::Kind::kClose;
    job.tile = tiles->back();
    tiles->pop_back();
    return true;
  }
  if (frontier_.holds()) return false;
  if (!take_lane(job)) {
    if (seams_.empty() || !frontier_.enter(levels_of(*seams_.begin()).first)) return false;
    job.kind = Job::Kind::kSeam;
    job.task = seams_.extract(seams_.begin()).value();
    job.tile = *task_of(job.task).seam_of;
    states_[job.tile].awaits_faces = states_[job.tile].has_remote_sides;
    ++running_seams_;
  }
  reach_ = std::max(reach_, levels_of(job.task).first + 1);
  return true;
}

/// A thread stays with its wavefront if it can, since that is in its cache. But other nodes wait
/// for seams, so no other wavefront is begun while there is one.
bool Sweep::take_lane(Job& job) {
  const std::size_t next = job.task + 1;
  const bool may_go_on = job.kind == Job::Kind::kLane && task_of(next).continues;
  const auto has_vacancy = [](const Shared& shared) { return shared.crew.vacancies() > 0; };
  auto shared = may_go_on ? std::ranges::find(shared_, next, &Shared::task) : shared_.end();
  if (shared == shared_.end() || !has_vacancy(*shared)) {
    auto chosen = may_go_on ? waves_.find(next) : waves_.end();
    shared = chosen == waves_.end() ? std::ranges::find_if(shared_, has_vacancy) : shared_.end();
    if (shared == shared_.end()) {
      if (chosen == waves_.end() && seams_.empty()) chosen = waves_.begin();
      if (chosen == waves_.end()) return false;
      shared = shared_.emplace(shared_.end(), waves_.extract(chosen).value(), *schedule_);
    }
  }
  job.kind = Job::Kind::kLane;
  job.task = shared->task;
  job.shared = &*shared;
  job.lane = shared->crew.join(job.lane);
  const auto& lanes = task_of(job.task).lanes;
  job.tile = std::ranges::find_if_not(lanes, &std::vector<Schedule::Piece>::empty)->front().tile;
  return true;
}

// ---- Running them.

bool Sweep::copy_pinned(const Job& job) {
  return job.kind == Job::Kind::kOpen && tiles_[job.tile].copy_pinned(levels_);
}

bool Sweep::compute(Job& job, const Schedule::Piece& piece, const Box& box) {
  const auto nth = static_cast<std::size_t>(first_level_of(job.task) + piece.level);
  if (nth >= end_.load(std::memory_order_relaxed)) return true;
  const Level& level = levels_[nth];
  return attempt(job, piece.tile, level.step, [&] {
    BoxResults results;
    Partial seams;
    const bool is_timed =
        frontier_.wants_time_of(nth) && box.upper[0] - box.lower[0] >= telling_width_;
    const Seconds began_at = is_timed ? frontier_.now() : 0;
    tiles_[piece.tile].compute(level, box, results, seams);
    if (is_timed)
      frontier_.timed(nth, static_cast<double>(box.cells()), frontier_.now() - began_at);
    if (!results.empty()) job.results[{piece.tile, nth}].merge(std::move(results));
    if (!seams.is_identity()) job.partials[level.step].merge(seams);
  });
}

void Sweep::run_seam(Job& job, std::span<const Face> faces) {
  const Level& level = levels_[first_level_of(job.task)];
  SweptTile& tile = tiles_[job.tile];
  attempt(job, job.tile, level.step, [&] {
    tile.absorb(faces);
    for (const auto& piece : task_of(job.task).lanes.front()) {
      if (!compute(job, piece, piece.box)) return;
    }
    if (job.remote != 0) job.faces = tile.give_faces(level, job.remote);
  });
}

void Sweep::run_lane(Job& job) {
  job.shared->crew.work(
      job.lane, [&](std::uint32_t lane, Index front) { return run_front(job, lane, front); });
}

Crew::Outcome Sweep::run_front(Job& job, std::uint32_t lane, Index front) {
  const Schedule::Task& task = task_of(job.task);
  const std::ptrdiff_t first_level = first_level_of(job.task);
  std::size_t& held_at = job.shared->held_at[lane];
  for (std::size_t nth = held_at; nth < task.lanes[lane].size(); ++nth) {
    const Schedule::Piece& piece = task.lanes[lane][nth];
    const Box box = schedule_->part_of(task, piece, front);
    const auto level = static_cast<std::size_t>(first_level + piece.level);
    if (is_empty(box) || level >= end_) continue;
    if (!frontier_.enter(level)) {
      held_at = nth;
      return Crew::Outcome::kHeldUp;
    }
    if (!compute(job, piece, box)) return Crew::Outcome::kFailed;
  }
  if (held_at != 0) held_at = 0;  // Other lanes share its cache line.
  return Crew::Outcome::kDone;
}

void Sweep::run(Job& job) {
  SweptTile& tile = tiles_[job.tile];
  const auto faces = std::exchange(job.faces, {});
  const std::span levels(levels_.data(), end_);
  if (job.kind == Job::Kind::kOpen) {
    attempt(job, job.tile, levels.front().step, [&] { tile.open(levels, faces); });
  } else if (job.kind == Job::Kind::kClose) {
    attempt(job, job.tile, levels.back().step, [&] {
      const auto partials = tile.close(levels, states_[job.tile].results);
      for (std::size_t nth = 0; nth < partials.size(); ++nth) {
        if (!partials[nth].is_identity()) job.partials[levels[nth].step].merge(partials[nth]);
      }
    });
  } else {
    const Level& level = levels[levels_of(job.task).first];
    attempt(job, job.tile, level.step, [&] {
      run_batch(tile.call_of(level),
                [&] { job.kind == Job::Kind::kSeam ? run_seam(job, faces) : run_lane(job); });
    });
  }
}

// ---- Taking them back.

void Sweep::finish(Job& job, Seconds took, Seconds now) {
  for (auto& [place, more] : std::exchange(job.results, {})) {
    auto& results = states_[place.first].results;
    results.resize(levels_.size());
    attempt(job, place.first, levels_[place.second].step,
            [&, nth = place.second, &own = more] { results[nth].merge(std::move(own)); });
  }
  has_failed_ = has_failed_ || job.failure;
  if (has_failed_) return;
  if (job.kind != Job::Kind::kLane) states_[job.tile].cost += took;
  if (job.kind == Job::Kind::kOpen && --unopened_ == 0) begin_tasks();
  if (job.kind == Job::Kind::kLane) leave_lane(job, took);
  if (job.kind == Job::Kind::kSeam) {
    --running_seams_;
    complete(job.task);
  }
  if (job.kind == Job::Kind::kLane || job.kind == Job::Kind::kSeam) {
    const auto [first, end] = levels_of(job.task);
    for (std::size_t nth = first; nth < end; ++nth) ended_at_[nth] = now;
  }
  settle();
}

void Sweep::leave_lane(Job& job, Seconds took) {
  Shared& shared = *std::exchange(job.shared, nullptr);
  shared.crew.leave(job.lane);
  shared.cost += took;
  if (!shared.crew.is_done()) return;
  if (!std::exchange(shared.is_counted, true)) complete(shared.task);
  if (!shared.crew.is_deserted()) return;
  charge(shared.task, shared.cost);
  shared_.remove_if([&](const Shared& other) { return &other == &shared; });
}

/// Calls are too short to time, so a task's cost is shared out by cells.
void Sweep::charge(std::size_t task, Seconds cost) {
  double cells = 0;
  for (const auto& lane : task_of(task).lanes) {
    for (const auto& piece : lane) cells += static_cast<double>(piece.box.cells());
  }
  for (const auto& lane : task_of(task).lanes) {
    for (const auto& piece : lane)
      states_[piece.tile].cost += cost * static_cast<double>(piece.box.cells()) / cells;
  }
}

}  // namespace bellows::grid
