#include "protocol/coordinator/failure/rescue.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/core/write_request.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::protocol {
namespace {

using Writers = std::vector<std::vector<PartId>>;  ///< For each tile.

std::map<Cut, Writers> holders_at(Step step, const Rescue::Stock& stock, TileId tile_count) {
  std::map<Cut, Writers> cuts;
  for (const auto& [name, inventory] : stock) {
    for (const auto& save : inventory->saves()) {
      if (save.step() != step) continue;
      Writers& holders = cuts.try_emplace(cut_of(save), tile_count).first->second;
      for (const TileId tile : tiles_of(save, tile_count)) {
        if (std::ranges::count(save.unreadable(), tile) == 0)
          holders[tile].push_back(requested_writer(name));
      }
    }
  }
  return cuts;
}

/// Adds a part for each writer that gets any. Tiles with no writer are left out.
void share_out(const Writers& holders, wire::Writing& request) {
  std::map<PartId, std::vector<TileId>> shares;
  for (TileId tile = 0; tile < holders.size(); ++tile) {
    const auto load = [&](PartId writer) { return shares[writer].size(); };
    if (!holders[tile].empty()) shares[std::ranges::min(holders[tile], {}, load)].push_back(tile);
  }
  for (const auto& [writer, tiles] : shares) {
    if (tiles.empty()) continue;
    auto& extra = *request.add_extras();
    extra.set_node(writer);
    extra.set_part(request.extras_size());
    extra.mutable_tiles()->Assign(tiles.begin(), tiles.end());
  }
}

}  // namespace

void Rescue::review(const Stock& stock) {
  if (published_ || (attempt_ && attempt_->next_try == kNever)) return;
  if (attempt_ && attempt_->request.step() != state_.saved_step) call_off();
  if (!attempt_) begin(stock);
  if (!attempt_ || !state_.context.due(attempt_->next_try)) return;
  attempt_->next_try = kNever;
  if (std::ranges::count(written_tiles(), false) == 0) return publish();
  add_extras(stock);
  attempt_->is_posted ? collect_answers() : post();
}

void Rescue::begin(const Stock& stock) {
  auto& context = state_.context;
  for (const auto& [cut, holders] : holders_at(state_.saved_step, stock, context.tile_count())) {
    if (std::ranges::any_of(holders, std::ranges::empty)) continue;
    auto& request = attempt_.emplace(context.world()).request;
    request.set_name(
        store::checkpoint_name(cut.step, state_.draft().term(), context.unique_number()));
    request.set_cut(cut.id);
    request.set_step(cut.step);
    request.set_began_at(context.job_time());
    return share_out(holders, request);
  }
}

std::vector<bool> Rescue::written_tiles() const {
  std::vector<bool> is_written(state_.context.tile_count());
  for (const auto& extra : attempt_->request.extras()) {
    if (!attempt_->answers.contains(extra.part())) continue;
    for (const TileId tile : extra.tiles()) is_written[tile] = true;
  }
  return is_written;
}

/// A writer that is dead or has a bad mount cannot say so. So the tiles of any that is far behind
/// the others also go to holders that have nothing left to write.
void Rescue::add_extras(const Stock& stock) {
  auto& request = attempt_->request;
  const Seconds answered_at = std::max(attempt_->answered_at, request.began_at());
  const Seconds patience = answered_at - request.began_at() + 2 * state_.context.failure_timeout();
  const auto is_written = written_tiles();
  std::set<PartId> late;
  for (const auto& extra : request.extras()) {
    if (!attempt_->answers.contains(extra.part())) late.insert(extra.node());
  }
  const auto is_late = [&](const auto& entry) {
    return late.contains(requested_writer(entry.first));
  };
  const bool do_all_live = std::ranges::count_if(stock, is_late) == std::ssize(late);
  if (do_all_live && state_.context.job_time() < answered_at + patience) return;
  if (do_all_live) {
    const std::string& name = std::ranges::find_if(stock, is_late)->first;
    state_.event_log.remind("late rescue",
                            fmt::format("node {} has yet to write its part of the save to the "
                                        "job's folder; its log may say why",
                                        name));
  }
  Writers others = holders_at(request.step(), stock, is_written.size())[cut_of(request)];
  for (TileId tile = 0; tile < others.size(); ++tile)
    std::erase_if(others[tile], [&](PartId it) { return is_written[tile] || late.contains(it); });
  const int before = request.extras_size();
  share_out(others, request);
  if (request.extras_size() > before) attempt_->is_posted = false;
}

void Rescue::call_off() {
  if (!attempt_) return;
  const auto work = [disk = state_.context.config().job_disk, name = attempt_->request.name()] {
    if (read_write_request(*disk).name() == name) remove_write_request(*disk);
    store::Checkpoints(disk).abandon(name);
  };
  // What this fails to delete, the next write request or checkpoint will.
  clean_ups_.run(Pool::kCleanUp, "abandon checkpoint", {}, work, [](auto) {});
  attempt_.reset();
}

void Rescue::try_later(const std::string& error) {
  attempt_->next_try = state_.context.after(tuning::kBeaconInterval);
  if (!error.empty())
    state_.event_log.remind("rescue", "the save cannot go by way of the job's folder: " + error);
}

void Rescue::post() {
  const auto work = [disk = state_.context.config().job_disk, request = attempt_->request] {
    post_write_request(*disk, request);
  };
  attempt_->tasks.run(Pool::kCleanUp, "request writes", {}, work, [this](const auto& posted) {
    attempt_->is_posted = posted.value.has_value();
    try_later(posted.error);
  });
}

void Rescue::collect_answers() {
  std::vector<PartId> awaited;
  for (const auto& extra : attempt_->request.extras()) {
    if (!attempt_->answers.contains(extra.part())) awaited.push_back(extra.part());
  }
  const auto work = [disk = state_.context.config().job_disk, name = attempt_->request.name(),
                     awaited, may_make_room = !attempt_->answers.contains(kNoRoom),
                     checkpoints = store::Checkpoints(state_.context.config().job_disk,
                                                      state_.context.settings())] {
    std::map<PartId, wire::Holding> answers;
    for (const PartId part : awaited) {
      if (auto answer = read_answer(*disk, name, part)) answers[part] = std::move(*answer);
    }
    if (may_make_room && read_answer(*disk, name, kNoRoom)) {
      checkpoints.make_room(name);
      answers.try_emplace(kNoRoom);
    }
    // A deposed coordinator may have replaced it.
    return std::pair(std::move(answers), read_write_request(*disk).name() == name);
  };
  attempt_->tasks.run(Pool::kCleanUp, "look up", {}, work, [this](auto found) {
    if (found.value) {
      if (!found.value->first.empty()) attempt_->answered_at = state_.context.job_time();
      attempt_->answers.merge(found.value->first);
      attempt_->is_posted = found.value->second;
    }
    try_later(found.error);
    if (!attempt_->is_posted || found.is_damage) call_off();
  });
}

wire::Manifest Rescue::manifest() const {
  auto manifest = manifest_of_answers(state_.context, attempt_->request, attempt_->answers);
  *manifest.mutable_phase_times() = state_.phase_times;
  return manifest;
}

void Rescue::publish() {
  const Step step = attempt_->request.step();
  // A job that goes on from it will not emit the output up to its step again.
  if (state_.event_log.is_output_at_risk() || state_.event_log.synced_step() < step) {
    state_.event_log.after_writing(true, [] {});
    return try_later("");
  }
  const auto work = [checkpoints = store::Checkpoints(state_.context.config().job_disk,
                                                      state_.context.settings()),
                     manifest = manifest(),
                     self = state_.context.self()] { checkpoints.publish(manifest, self); };
  attempt_->tasks.run(Pool::kCheckpoint, "publish checkpoint", {}, work, [this, step](auto done) {
    if (!done.value) return try_later(done.error);
    published_ = step;
    state_.needs_review = true;
    call_off();
  });
}

}  // namespace bellows::protocol
