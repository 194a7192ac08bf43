#include "protocol/coordinator/failure/rescue.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "protocol/core/summons.hpp"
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
          holders[tile].push_back(summoned_part(name));
      }
    }
  }
  return cuts;
}

void share_out(const Writers& holders, wire::Writing& summons) {
  std::map<PartId, std::vector<TileId>> shares;
  for (TileId tile = 0; tile < holders.size(); ++tile) {
    const auto load = [&](PartId part) { return shares[part].size(); };
    shares[std::ranges::min(holders[tile], {}, load)].push_back(tile);
  }
  for (const auto& [part, tiles] : shares) {
    if (tiles.empty()) continue;
    auto& extra = *summons.add_extras();
    extra.set_part(part);
    extra.mutable_tiles()->Assign(tiles.begin(), tiles.end());
  }
}

}  // namespace

void Rescue::review(const Stock& stock) {
  if (attempt_ && attempt_->next_try == kNever) return;
  if (attempt_ && (attempt_->summons.step() != office_.saved_step || has_lost_a_writer(stock)))
    call_off();
  if (!attempt_) begin(stock);
  if (!attempt_ || !office_.context.due(attempt_->next_try)) return;
  attempt_->next_try = kNever;
  if (!attempt_->is_posted) {
    post();
  } else if (std::cmp_less(attempt_->answers.size(), attempt_->summons.extras_size())) {
    collect_answers();
  } else {
    publish();
  }
}

void Rescue::begin(const Stock& stock) {
  auto& context = office_.context;
  for (const auto& [cut, holders] : holders_at(office_.saved_step, stock, context.tile_count())) {
    if (std::ranges::any_of(holders, std::ranges::empty)) continue;
    auto& summons = attempt_.emplace(context.world()).summons;
    summons.set_name(
        store::checkpoint_name(cut.step, office_.draft().term(), context.unique_number()));
    summons.set_cut(cut.id);
    summons.set_step(cut.step);
    summons.set_began_at(context.job_time());
    return share_out(holders, summons);
  }
}

bool Rescue::has_lost_a_writer(const Stock& stock) const {
  std::set<PartId> living;
  for (const auto& name : stock | std::views::keys) living.insert(summoned_part(name));
  return std::ranges::any_of(attempt_->summons.extras(), [&](const auto& extra) {
    return !living.contains(extra.part()) && !attempt_->answers.contains(extra.part());
  });
}

void Rescue::call_off() {
  if (!attempt_) return;
  const auto work = [disk = office_.context.config().job_disk, name = attempt_->summons.name()] {
    if (read_summons(*disk).name() == name) remove_summons(*disk);
    store::Checkpoints(disk).abandon(name);
  };
  // What this fails to delete, the next summons or checkpoint will.
  clean_ups_.run(Pool::kCleanUp, "abandon checkpoint", {}, work, [](auto) {});
  attempt_.reset();
}

void Rescue::try_later(const std::string& error) {
  attempt_->next_try = office_.context.after(tuning::kBeaconInterval);
  if (!error.empty())
    office_.chronicle.remind("rescue", "the save cannot go by way of the job's folder: " + error);
}

void Rescue::post() {
  const auto work = [disk = office_.context.config().job_disk, summons = attempt_->summons] {
    write_summons(*disk, summons);
  };
  attempt_->tasks.run(Pool::kCleanUp, "summon", {}, work, [this](const auto& posted) {
    attempt_->is_posted = posted.value.has_value();
    try_later(posted.error);
  });
}

void Rescue::collect_answers() {
  std::vector<PartId> awaited;
  for (const auto& extra : attempt_->summons.extras()) {
    if (!attempt_->answers.contains(extra.part())) awaited.push_back(extra.part());
  }
  const auto work = [disk = office_.context.config().job_disk, name = attempt_->summons.name(),
                     awaited] {
    std::map<PartId, wire::Holding> answers;
    for (const PartId part : awaited) {
      if (auto answer = read_answer(*disk, name, part)) answers[part] = std::move(*answer);
    }
    // A deposed coordinator may have replaced it.
    return std::pair(std::move(answers), read_summons(*disk).name() == name);
  };
  attempt_->tasks.run(Pool::kCleanUp, "look up", {}, work, [this](auto found) {
    if (found.value) {
      attempt_->answers.merge(found.value->first);
      attempt_->is_posted = found.value->second;
    }
    try_later(found.error);
    if (!attempt_->is_posted || found.is_damage) call_off();
  });
}

wire::Manifest Rescue::manifest() const {
  wire::Manifest manifest = manifest_of(office_.context, attempt_->summons);
  const auto tile_count = static_cast<int>(office_.context.tile_count());
  manifest.mutable_writer_of_tile()->Resize(tile_count, 0);
  for (const auto& extra : attempt_->summons.extras()) {
    const wire::Holding& answer = attempt_->answers.at(extra.part());
    if (answer.has_cursor()) *manifest.mutable_cursor() = answer.cursor();
    if (!answer.list_units().empty()) manifest.mutable_list_units()->Resize(tile_count, 0);
    for (int nth = 0; nth < extra.tiles_size(); ++nth) {
      const auto tile = static_cast<int>(extra.tiles(nth));
      manifest.set_writer_of_tile(tile, manifest.writers_size());
      if (nth < answer.list_units_size()) manifest.set_list_units(tile, answer.list_units(nth));
    }
    manifest.add_writers(extra.part());
  }
  BELLOWS_CHECK(manifest.cursor().step() == attempt_->summons.step());
  manifest.set_told_step(manifest.cursor().step());
  *manifest.mutable_phase_times() = office_.phase_times;
  return manifest;
}

void Rescue::publish() {
  const Step step = attempt_->summons.step();
  // A job that goes on from it will not emit the output up to its step again.
  if (office_.chronicle.is_output_at_risk() || office_.chronicle.synced_step() < step) {
    office_.chronicle.after_writing(true, [] {});
    return try_later("");
  }
  const auto work = [checkpoints = store::Checkpoints(office_.context.config().job_disk,
                                                      office_.context.settings()),
                     manifest = manifest(),
                     self = office_.context.self()] { checkpoints.publish(manifest, self); };
  attempt_->tasks.run(Pool::kCheckpoint, "publish checkpoint", {}, work, [this, step](auto done) {
    if (!done.value) return try_later(done.error);
    auto event = office_.chronicle.event("checkpoint");
    event.set_step(step);
    event.set_took_s(office_.context.job_time() - attempt_->summons.began_at());
    office_.chronicle.log(std::move(event));
    office_.edit_order().set_checkpoint_step(std::max(step, office_.order().checkpoint_step()));
    office_.needs_review = true;
    call_off();
  });
}

}  // namespace bellows::protocol
