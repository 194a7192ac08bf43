#include "protocol/work/tiles/dataflow.hpp"

#include <algorithm>
#include <bit>
#include <iterator>
#include <utility>

#include "base/check.hpp"
#include "protocol/work/tiles/tuning.hpp"

namespace bellows::protocol {
namespace {

constexpr grid::SideSet bit(grid::Side side) {
  return grid::SideSet{1} << side;
}

}  // namespace

Dataflow::Dataflow(const grid::Engine& engine, std::vector<Member> members, std::uint32_t threads,
                   std::function<Seconds()> clock)
    : skewing_(engine.skewing()),
      side_count_(engine.side_count()),
      first_step_(members.empty() ? 0 : members.front().replica.step),
      clock_(std::move(clock)),
      tiles_(members.size()),
      turns_(threads),
      queues_(threads),
      stages_begin_(first_step_),
      horizon_(first_step_),
      limit_(first_step_),
      at_horizon_(members.size()),
      is_stopped_(members.empty()) {
  for (Index index = 0; index < members.size(); ++index) {
    const Replica& replica = tiles_[index].replica = members[index].replica;
    BELLOWS_CHECK(replica.step == first_step_ && (ids_.empty() || ids_.back() < replica.id));
    tiles_[index].home =
        static_cast<std::uint32_t>(std::uint64_t{index} * threads / members.size());
    tiles_[index].place_at = first_step_ + index % tuning::kStepsToPlaceAll;
    mean_cost_ += replica.cost / static_cast<double>(members.size());
    ids_.push_back(replica.id);
    cells_.push_back(std::move(members[index].tile));
  }
  for (Index index = 0; index < tiles_.size(); ++index) {
    connect(engine, index);
    queue_if_ready(index);
  }
}

void Dataflow::connect(const grid::Engine& engine, Index index) {
  for (grid::Side side = 0; side < side_count_; ++side) {
    neighbours_.push_back(kElsewhere);
    const auto id = engine.neighbour(ids_[index], side);
    if (!id) continue;
    tiles_[index].sides |= bit(side);
    const auto found = std::ranges::lower_bound(ids_, *id);
    if (found == ids_.end() || *found != *id) continue;
    tiles_[index].local |= bit(side);
    neighbours_.back() = static_cast<Index>(found - ids_.begin());
  }
}

// ---- For the protocol.

void Dataflow::allow(std::span<const SharedCursor> cursors, std::vector<Probe> probes,
                     const SkewTuner::Choice& skew, Seconds now) {
  BELLOWS_CHECK(at_horizon_ == tiles_.size() && ready_ == 0 && !is_stopped_);
  BELLOWS_CHECK(!cursors.empty() && cursors.front()->step() == horizon_);
  const std::size_t borders = stage_at(horizon_).borders;
  stages_.assign(cursors.size() + 1, {});
  stages_.front().borders = borders;
  for (std::size_t i = 0; i < cursors.size(); ++i) stages_[i].cursor = cursors[i];
  stages_begin_ = horizon_;
  horizon_ += cursors.size();
  at_horizon_ = 0;
  for (Probe& probe : probes) stage_at(probe.step).probes.push_back(std::move(probe));
  timing_ = {.began_at = now, .swept_at = now};
  if (skew.schedule) begin_sweep(skew);
  set_limit(horizon_);
}

void Dataflow::set_limit(Step limit) {
  limit = std::min(limit, swept_from_);
  if (limit > limit_) {
    ready_ += std::exchange(waiting_, 0);
  } else if (limit < limit_) {
    const std::size_t queued = ready_ + waiting_;
    waiting_ = std::ranges::count_if(
        tiles_, [=](const Tile& tile) { return tile.is_queued && tile.replica.step == limit; });
    ready_ = queued - waiting_;
  }
  limit_ = limit;
}

Step Dataflow::brake() {
  Step reach = stages_begin_ + 1;
  for (const Tile& tile : tiles_)
    reach = std::max(reach, tile.replica.step + (tile.is_running ? 1 : 0));
  set_limit(reach);
  if (reach >= swept_from_) reach = sweep_->brake();
  return reach;
}

void Dataflow::go_on_to(Step horizon) {
  BELLOWS_CHECK(limit_ <= horizon && horizon <= horizon_);
  if (horizon > swept_from_) {
    sweep_->go_on_to(horizon);
  } else {
    sweep_.reset();
    swept_from_ = kNoStep;
  }
  set_limit(horizon);
  if (std::exchange(horizon_, horizon) == horizon) return;
  stages_.resize(horizon - stages_begin_ + 1);
  for (Index index = 0; index < tiles_.size() && !sweep_; ++index) {
    if (tiles_[index].replica.step < horizon) continue;
    ++at_horizon_;
    news_.arrived.emplace_back(index, tiles_[index].replica);
  }
}

void Dataflow::add(Index index, grid::Face face) {
  Tile& tile = tiles_.at(index);
  const Step next = tile.replica.step + (tile.is_running ? 1 : 0);
  const grid::SideSet wanted = face.step == first_step_ ? tile.sides : tile.sides & ~tile.local;
  grid::SideSet& present = tile.present[face.step % 2];
  if (face.step < next || (wanted & ~present & bit(face.side)) == 0) return;
  BELLOWS_CHECK(face.step <= tile.replica.step + 1 && !is_stopped_);
  present |= bit(face.side);
  tile.faces[face.step % 2].push_back(std::move(face));
  queue_if_ready(index);
}

void Dataflow::set_held(Index index, bool is_held) {
  Tile& tile = tiles_.at(index);
  BELLOWS_CHECK(!is_held || (tile.replica.step == horizon_ && !tile.is_running));
  tile.is_held = is_held;
  queue_if_ready(index);
}

std::vector<Replica> Dataflow::stop(Seconds now) {
  BELLOWS_CHECK(!std::exchange(is_stopped_, true) && !sweep_ && !open_);
  routes_.reset();  // A shadow on this node may need the faces too.
  std::vector<Replica> replicas;
  replicas.reserve(tiles_.size());
  for (Index index = 0; index < tiles_.size(); ++index) {
    replicas.push_back(tiles_[index].replica);
    if (tiles_[index].is_running) replicas.back().running_since = now;
    if (tiles_[index].users == 0) give_back(index);
  }
  return replicas;
}

Dataflow::News Dataflow::take_news() {
  if (running_ + sending_ == 0 && !open_ && (is_stopped_ || at_horizon_ == tiles_.size()))
    collect_sums();
  unreported_s_ = 0;
  unreported_bytes_ = 0;
  News news = std::exchange(news_, {});
  if (sending_ == 0) return news;
  news.returned.swap(news_.returned);
  if (!news.outcome) return news;
  news.arrived.swap(news_.arrived);
  news.outcome.swap(news_.outcome);
  return news;
}

void Dataflow::ring_if_done() {
  alarm_ |= sending_ == 0 && !open_ && (is_stopped_ || at_horizon_ == tiles_.size());
}

void Dataflow::collect_sums() {
  for (Stage& stage : stages_) {
    if (stage.sums.tiles == 0) continue;
    mean_cost_ = stage.sums.cost / static_cast<double>(stage.sums.tiles);
    news_.sums[stage.cursor->step() + 1] = std::exchange(stage.sums, {});
  }
  for (Turn& turn : turns_) {
    for (const auto& [step, partial] : std::exchange(turn.partials, {}))
      news_.sums.at(step).partial.merge(partial);
  }
}

void Dataflow::give_back(Index index) {
  Tile& tile = tiles_[index];
  Returned& returned =
      news_.returned.emplace_back(index, tile.replica, tile.filled, tile.local & ~tile.filled);
  for (auto& faces : tile.faces)
    std::ranges::move(std::exchange(faces, {}), std::back_inserter(returned.faces));
  cells_[index].reset();
}

// ---- For the threads.

/// Tiles with faces for other nodes go first, so that those cross while the rest are computed.
void Dataflow::queue_if_ready(Index index) {
  Tile& tile = tiles_[index];
  const Replica& replica = tile.replica;
  if (replica.step >= swept_from_ && (tile.is_swept || replica.step < horizon_))
    return offer_to_sweep(index);
  if (tile.present[replica.step % 2] != tile.sides || tile.is_running || tile.is_queued ||
      tile.is_held || is_stopped_) {
    return;
  }
  tile.is_queued = true;
  ++(replica.step < limit_ ? ready_ : waiting_);
  if (tile.is_border()) ++stage_at(replica.step).borders;
  if (turns_.size() > 1 &&
      replica.cost > std::max(tuning::kCostlyTile * mean_cost_, tuning::kTurn)) {
    queues_.push_for_any({replica.step, static_cast<float>(-replica.cost), index});
  } else {
    queues_.push({replica.step, tile.is_border() ? 0.0F : 1.0F, index}, tile.home);
  }
}

std::span<const TileId> Dataflow::take(std::uint32_t thread) {
  Turn& turn = turns_.at(thread);
  BELLOWS_CHECK(turn.items.empty() && turn.pairs.empty());
  turn.ids.clear();
  if (!assigned_.empty()) begin_assignment(turn);
  while (turn.ids.empty() && ready_ > 0 && !is_stopped_) {
    ReadyTiles::Queue& queue = *queues_.next_for(thread, limit_);
    const ReadyTiles::Entry first = queue.top();
    turn.cursor = stage_at(first.step).cursor;
    for (Seconds length = 0; length < tuning::kTurn && !queue.empty();) {
      const ReadyTiles::Entry next = queue.top();
      if (next.step != first.step || next.rank != first.rank) break;
      queue.pop();
      const Replica& replica = tiles_[next.tile].replica;
      length += replica.samples > 0 ? replica.cost : tuning::kTurn;
      begin(next.tile, turn);
    }
  }
  if (turn.ids.empty() && sweep_) turn.has_job = take_job(turn);
  return turn.ids;
}

void Dataflow::begin(Index index, Turn& turn) {
  Tile& tile = tiles_[index];
  const Step step = tile.replica.step;
  tile.is_queued = false;
  --ready_;
  if (tile.is_held) {
    if (tile.is_border()) --stage_at(step).borders;
    alarm_ |= !news_.faces.empty();
    return;
  }
  BELLOWS_CHECK(tile.users == 0 && step < limit_);
  tile.is_running = true;
  tile.users = 1;
  ++running_;
  tile.present[step % 2] = 0;
  turn.ids.push_back(ids_[index]);
  turn.items.push_back({cells_[index].get(), index, std::exchange(tile.filled, 0),
                        tile.sides & ~tile.local, std::exchange(tile.faces[step % 2], {})});
  std::erase_if(stage_at(step).probes, [&, &item = turn.items.back()](const Probe& probe) {
    if (probe.tile.value_or(ids_[index]) != ids_[index]) return false;
    item.is_hashed = true;
    if (probe.look) item.look = probe.look;
    return true;
  });
  if (step < tile.place_at || &turn != &turns_[tile.home]) return;
  turn.items.back().is_to_be_placed = true;
  tile.place_at = step + tuning::kStepsBetweenPlacings;
}

void Dataflow::computed(std::uint32_t thread, std::span<const Seconds> took, Seconds now) {
  Turn& turn = turns_[thread];
  if (std::exchange(turn.has_job, false)) return finish_job(turn, took.front(), now);
  BELLOWS_CHECK(took.size() == turn.items.size());
  if (turn.assignment) return finish_assignment(turn, took.front());
  for (std::size_t nth = 0; nth < took.size(); ++nth) finish(turn.items[nth], turn, took[nth], now);
  turn.items.clear();

  if (open_ && at_horizon_ == tiles_.size()) return confer(turn);
  const bool has_arrivals = is_watched_ && !news_.arrived.empty();
  if (has_arrivals || !news_.faces.empty()) {
    for (const Seconds seconds : took) unreported_s_ += seconds;
    // In an open stretch, nobody can use them before the vote.
    const bool are_faces_complete =
        !news_.faces.empty() && stage_at(turn.cursor->step()).borders == 0;
    const bool is_due =
        (!open_ && (are_faces_complete || ready_ == 0)) || unreported_s_ >= tuning::kFaceGathering;
    alarm_ |= has_arrivals && is_due;
    if (is_due || unreported_bytes_ >= tuning::kFewestBytesToSend) hand_faces_to(turn);
  }
  ring_if_done();
}

void Dataflow::finish(Turn::Item& item, Turn& turn, Seconds took, Seconds now) {
  Tile& tile = tiles_[item.index];
  Stage& stage = stage_at(tile.replica.step);
  --running_;
  if (tile.is_border()) --stage.borders;
  if (item.error) {
    news_.failures.push_back({tile.replica.id, tile.replica.step + 1, std::move(*item.error)});
    alarm_ = true;
    return;
  }
  if (item.is_hashed) {
    news_.hashed.push_back({tile.replica.id, turn.cursor, item.hash, took, item.was_looked_at});
    alarm_ = true;
  }
  tile.is_running = false;
  tile.replica.advance(took, now);
  stage.sums.count(took, now);
  pass_on(std::move(item.faces));
  if (tile.replica.step == swept_from_) timing_.swept_at = now;
  if (tile.replica.step == horizon_ && !is_stopped_) arrive(item.index, now);
  if (!is_stopped_) pair_with_neighbours(item.index, turn);
  let_go(item.index);
}

void Dataflow::pass_on(std::vector<grid::Face> faces) {
  for (const grid::Face& face : faces) unreported_bytes_ += face.cells->size();
  std::ranges::move(faces, std::back_inserter(news_.faces));
}

void Dataflow::arrive(Index index, Seconds now) {
  if (!open_) news_.arrived.emplace_back(index, tiles_[index].replica);
  if (++at_horizon_ < tiles_.size() || open_) return;
  timing_.plain_steps = std::min(swept_from_, horizon_) - stages_begin_;
  timing_.swept_steps = horizon_ - stages_begin_ - timing_.plain_steps;
  timing_.ended_at = now;
  if (!sweep_) timing_.swept_at = now;
  news_.timing = timing_;
  limit_ = horizon_;
  sweep_.reset();
  swept_from_ = kNoStep;
}

/// A neighbour that is at this step already is waiting for this tile, and cannot have begun the
/// next.
void Dataflow::pair_with_neighbours(Index index, Turn& turn) {
  Tile& tile = tiles_[index];
  for (grid::SideSet left = tile.local; left != 0; left &= left - 1) {
    const auto side = static_cast<grid::Side>(std::countr_zero(left));
    Tile& other = tiles_[neighbour(index, side)];
    if (other.replica.step != tile.replica.step) continue;
    // Across a periodic edge a tile can be its own neighbour, and then one pair has both sides.
    if (&other == &tile && side > opposite(side)) continue;
    BELLOWS_CHECK(!other.is_running);
    ++tile.users;
    ++other.users;
    turn.pairs.push_back({index, side});
  }
}

void Dataflow::exchange(std::uint32_t thread) {
  run_errands(turns_[thread]);
  for (const auto& [index, side] : turns_[thread].pairs) {
    grid::Tile& tile = *cells_[index];
    grid::Tile& other = *cells_[neighbour(index, side)];
    other.fill_halo(opposite(side), tile);
    tile.fill_halo(side, other);
  }
}

void Dataflow::exchanged(std::uint32_t thread) {
  const auto fill = [&](Index index, grid::Side side) {
    Tile& tile = tiles_[index];
    tile.filled |= bit(side);
    tile.present[tile.replica.step % 2] |= bit(side);
    let_go(index);
  };
  std::vector<Turn::Pair>& pairs = turns_[thread].pairs;
  for (const auto& [index, side] : pairs) {
    fill(index, side);
    fill(neighbour(index, side), opposite(side));
  }
  pairs.clear();
  end_errands(turns_[thread]);
}

void Dataflow::let_go(Index index) {
  BELLOWS_CHECK(tiles_[index].users > 0);
  if (--tiles_[index].users > 0) return;
  if (!is_stopped_) return queue_if_ready(index);
  give_back(index);
  alarm_ = true;
}

}  // namespace bellows::protocol
