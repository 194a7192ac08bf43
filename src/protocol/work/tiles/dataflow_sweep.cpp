// The part of Dataflow that lends its tiles to a grid::Sweep. Faces to and from other nodes go on
// as for whole tiles: a tile that has any is at the step of its border.

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.hpp"
#include "protocol/work/tiles/dataflow.hpp"
#include "protocol/work/tiles/tuning.hpp"

namespace bellows::protocol {

using Kind = grid::Sweep::Job::Kind;

void Dataflow::begin_sweep(const SkewTuner::Choice& skew) {
  BELLOWS_CHECK(!sweep_ && stages_begin_ <= skew.from && skew.from < horizon_);
  swept_from_ = skew.from;
  std::vector<grid::Level> levels;
  for (Step step = swept_from_; step < horizon_; ++step) {
    const wire::Cursor& cursor = *stage_at(step).cursor;
    levels.push_back({.step = step + 1, .phase = cursor.phase(), .globals = cursor.globals()});
  }
  grid::Frontier::Limit limit{.clock = clock_, .longest_s = tuning::kLongestSweep};
  const grid::Tiling& tiling = skewing_->blueprint->tiling;
  for (const TileId id : ids_)
    limit.cells_per_thread += static_cast<double>(Box{tiling.lower(id), tiling.upper(id)}.cells());
  limit.cells_per_thread /= static_cast<double>(turns_.size());
  sweep_ = std::make_unique<grid::Sweep>(*skewing_, skew.schedule, cells_, std::move(levels),
                                         std::move(limit));
  for (Index index = 0; index < tiles_.size(); ++index) {
    for (grid::SideSet left = tiles_[index].local; left != 0; left &= left - 1)
      sweep_->link(index, std::countr_zero(left), neighbour(index, std::countr_zero(left)));
  }
  if (swept_from_ > stages_begin_) return;
  queues_ = ReadyTiles(turns_.size());
  waiting_ = stages_.front().borders = 0;
  for (Index index = 0; index < tiles_.size(); ++index) {
    tiles_[index].is_queued = false;
    offer_to_sweep(index);
  }
}

void Dataflow::offer_to_sweep(Index index) {
  Tile& tile = tiles_[index];
  const grid::SideSet missing = tile.sides & ~tile.present[tile.replica.step % 2];
  if (!tile.is_swept) {
    if ((missing & tile.local) != 0 || tile.users > 0 || tile.is_held) return;
    tile.is_swept = true;
    sweep_->enter(index, tile.is_border());
  }
  if (tile.is_border() && !tile.is_running && (missing & ~tile.local) == 0) sweep_->supply(index);
}

bool Dataflow::take_job(Turn& turn) {
  grid::Sweep::Job& job = turn.job;
  if (!sweep_->take(job)) return false;
  ++running_;
  turn.ids.push_back(ids_[job.tile]);
  Tile& tile = tiles_[job.tile];
  auto& faces = tile.faces[tile.replica.step % 2];
  job.remote = job.kind == Kind::kSeam ? tile.sides & ~tile.local : 0;
  if (job.kind == Kind::kOpen) {
    const auto local = std::ranges::partition(
        faces, [&](const grid::Face& face) { return (tile.local >> face.side & 1) == 0; });
    job.faces.assign(local.begin(), local.end());
    faces.erase(local.begin(), local.end());
  } else if (job.remote != 0) {
    job.faces = std::exchange(faces, {});
    tile.present[tile.replica.step % 2] = 0;
    tile.is_running = true;
  }
  return true;
}

void Dataflow::finish_job(Turn& turn, Seconds took, Seconds now) {
  grid::Sweep::Job& job = turn.job;
  sweep_->finish(job, took, now);
  --running_;
  for (const auto& [step, partial] : std::exchange(job.partials, {}))
    turn.partials[step].merge(partial);
  if (auto failure = std::exchange(job.failure, std::nullopt)) {
    news_.failures.push_back({ids_[failure->tile], failure->step, std::move(failure->error)});
    alarm_ = true;
    return;
  }
  if (job.remote != 0) {
    Tile& tile = tiles_[job.tile];
    tile.is_running = false;
    ++tile.replica.step;
    pass_on(std::exchange(job.faces, {}));
    offer_to_sweep(job.tile);
  }
  if (unreported_bytes_ >= tuning::kFewestBytesToSend || sweep_->seams_at_hand() == 0)
    hand_faces_to(turn);
  if (job.kind == Kind::kClose) leave_sweep(job.tile, now);
}

void Dataflow::leave_sweep(Index index, Seconds now) {
  Tile& tile = tiles_[index];
  const Seconds cost = sweep_->cost_of(index) / static_cast<double>(horizon_ - swept_from_);
  for (tile.replica.step = swept_from_; tile.replica.step < horizon_;) {
    const Seconds ended_at = sweep_->ended_at(tile.replica.step + 1);
    stage_at(tile.replica.step).sums.count(cost, ended_at);
    tile.replica.advance(cost, ended_at);
  }
  tile.is_swept = false;
  tile.filled = tile.local;
  for (grid::SideSet& present : tile.present) present &= ~tile.local;
  tile.present[horizon_ % 2] |= tile.local;
  arrive(index, now);
  queue_if_ready(index);
  ring_if_done();
}

}  // namespace bellows::protocol
