#include "protocol/work/save/part_writing.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/work/save/shelving.hpp"
#include "protocol/work/save/tuning.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/snapshot/snapshots.hpp"

namespace bellows::protocol {
namespace {

using Extra = wire::Writing::Extra;
using Report = wire::PartReport;

}  // namespace

// ---- Which parts are in hand.

void PartWriting::new_era(Tasks& tasks) {
  clearing_up_ = &tasks;
  report();
}

void PartWriting::order_changed() {
  const auto& order = this->order();
  // The disk has spoilt the snapshot's parts.
  if (order.rewrites() > rewrites_) {
    rewrites_ = order.rewrites();
    for (auto part = parts_.begin(); part != parts_.end();) part = drop(part);
  }
  std::set<PartId> wanted;
  if (!order.name().empty() && !order.has_manifest()) {
    if (!own_tiles_) own_tiles_ = tiles_of_owner(context_, order, context_.self());
    take_up(context_.self(), *own_tiles_, 0, wanted);
  }
  for (int index = 0; index < order.extras_size(); ++index) {
    const Extra& extra = order.extras(index);
    if (extra.node() != context_.self()) continue;
    if (!order.has_manifest()) {
      take_up(extra.part(), tiles_of(extra), index + 1, wanted);
    } else if (extra.stage() == Extra::FETCHES) {  // A second copy, which is only held.
      wanted.insert(extra.part());
      const auto [part, is_new] = parts_.try_emplace(extra.part(), context_.world(), extra.part());
      if (is_new) part->second.tiles.assign(extra.tiles().begin(), extra.tiles().end());
      part->second.is_taken_over = true;
    }
  }
  const auto& assembly = order.assembly();
  for (int share = 0; share < assembly.shares_size(); ++share) {
    if (assembly.shares(share).node() != context_.self()) continue;
    wanted.insert(share_id(order, share));
    if (!parts_.contains(share_id(order, share))) start_assembling(share);
  }
  for (auto part = parts_.begin(); part != parts_.end();)
    part = wanted.contains(part->first) ? std::next(part) : drop(part);
}

/// A part is wanted until its tiles are in extras that have been written. Its node goes on trying
/// meanwhile, since it may yet be the first.
void PartWriting::take_up(PartId id, std::span<const TileId> tiles, int first_later_extra,
                          std::set<PartId>& wanted) {
  std::set<TileId> unwritten(tiles.begin(), tiles.end());
  std::set<TileId> only_here = unwritten;
  for (int index = 0; index < order().extras_size(); ++index) {
    const Extra& extra = order().extras(index);
    const bool is_written = extra.stage() == Extra::WRITTEN;
    if (!is_written && (extra.stage() != Extra::HOLDS || index < first_later_extra)) continue;
    for (const TileId tile : extra.tiles()) {
      only_here.erase(tile);
      if (is_written) unwritten.erase(tile);
    }
  }
  if (unwritten.empty()) return;
  wanted.insert(id);
  const auto [part, is_new] = parts_.try_emplace(id, context_.world(), id);
  if (is_new) part->second.tiles.assign(tiles.begin(), tiles.end());
  part->second.is_taken_over = only_here.empty();
}

PartWriting::Parts::iterator PartWriting::drop(Parts::iterator part) {
  const auto writer = part->second.writer;
  // One that has failed has cleared up already, and tries in quick succession must not pile up.
  const auto state = part->second.report.state();
  const bool is_over = part->second.has_ended && state != Report::SPOILT;
  if (writer && !is_over) {
    clearing_up_->run(
        Pool::kCheckpoint, "discard part", {}, [writer] { writer->discard(); }, [](auto) {});
  }
  const auto next = parts_.erase(part);
  report();
  return next;
}

bool PartWriting::is_needed() const {
  return std::ranges::any_of(parts_, [](const auto& entry) {
    const Part& part = entry.second;
    return !part.tiles.empty() && part.report.state() != Report::WRITTEN && !part.is_taken_over;
  });
}

/// An owner that lacks a tile has lost it. Any other node has only failed to get it.
void PartWriting::collect(Part& part, const CopyTask& task) {
  const bool is_own = part.report.part() == context_.self();
  while (part.copies.size() < part.tiles.size()) {
    const TileId tile = part.tiles[part.copies.size()];
    if (const auto* copy = copies_.find(cut_, tile)) {
      part.copies.push_back(*copy);
    } else if (task.awaits(tile)) {
      return;
    } else {
      const std::string trouble = task.trouble_with(tile);
      return set_state(
          part, is_own ? Report::SPOILT : Report::FAILED,
          trouble.empty() ? fmt::format("its copy of tile {} is gone", tile) : trouble);
    }
  }
  if (order().has_manifest()) {
    part.has_ended = true;
    part.report.set_holds(true);
    return report();
  }
  // Until its step has ended, a tile may be a shadow that has yet to be checked.
  if (!order().has_cursor() && !copies_.has_cursor(cut_)) return;
  start_writing(part);
  // Until an owner has something to say, the coordinator takes it to be busy.
  if (!is_own) report();
}

void PartWriting::spoil(TileId tile, const std::string& error) {
  for (auto& [id, part] : parts_) {
    if (part.report.state() == Report::WRITTEN || std::ranges::count(part.tiles, tile) == 0)
      continue;
    part.retry_at = kNever;
    set_state(part, Report::SPOILT, error);
  }
}

// ---- To the disk.

void PartWriting::start_writing(Part& part) {
  part.retry_at = kNever;
  part.writer = std::make_shared<store::PartWriter>(
      parts_of(context_, order()).part_writer(part.report.part(), context_.self(), part.copies));
  part.write = [writer = part.writer, sign = context_.shared_disk().sign_of_life()](auto most) {
    writer->write(most, [&] { *sign = true; });
    return writer->is_done();
  };
  part.piece_size.emplace(part.writer->size(), order().within_s());
  part.report.set_holds(true);
}

void PartWriting::start_assembling(int share) {
  const auto& assembly = order().assembly();
  const auto id = share_id(order(), share);
  const auto assembler = std::make_shared<store::Assembler>(
      context_.config().job_disk, assembly.file(),
      grid::Selection(context_.settings().schema(), order().snapshot()),
      std::vector<std::uint64_t>(assembly.offsets().begin(), assembly.offsets().end()),
      store::Assembler::Share{static_cast<std::uint64_t>(share),
                              static_cast<std::uint64_t>(assembly.shares_size()),
                              assembly.is_written()});
  const auto check_the_rest = [snapshots = store::Snapshots(context_.config().job_disk),
                               name = name_, format = context_.config().snapshot_format,
                               file = assembly.file(),
                               is_due = assembly.is_written() && share == 0] {
    if (is_due) snapshots.check_lay_out(name, format, file);
  };
  auto& part = parts_.try_emplace(id, context_.world(), id).first->second;
  part.assembler = assembler;
  part.write = [assembler, check_the_rest, parts = parts_of(context_, order()),
                cells = std::make_shared<store::Cells>(), self = context_.self(),
                disk = context_.config().job_disk](auto) {
    try {
      if (!*cells) *cells = store::cells_in(parts.open());
      assembler->write(*cells);
    } catch (const Damage&) {
      store::Checkpoints(disk).prove_own_reading(self);
      throw;
    }
    if (assembler->is_done()) check_the_rest();
    return assembler->is_done();
  };
}

void PartWriting::advance(const LinkUse& link, const CopyTask* task) {
  for (auto& [id, part] : parts_) {
    if (task != nullptr && !part.write && !part.has_ended) collect(part, *task);
    if (context_.due(part.retry_at)) start_writing(part);
    if (part.write && part.retry_at == kNever && !part.has_ended) advance(part, link);
  }
}

/// One piece at a time is with the disk, so the parts end one after another.
void PartWriting::advance(Part& part, const LinkUse& link) {
  const bool is_any_busy = std::ranges::any_of(parts_, [](auto& it) { return it.second.is_busy; });
  const auto layout = context_.layout_in_force();
  const bool is_drained = context_.view().member(context_.self())->has_deadline() && layout &&
                          !takes_part(*layout, context_.self());
  if (is_drained && part.writer) part.hurried_since = std::min(part.hurried_since, context_.now());
  if (part.report.state() == Report::FAILED) {
    // It stays so until another try has succeeded.
  } else if (is_any_busy && context_.shared_disk().hangs()) {
    set_state(part, Report::SLOW, context_.shared_disk().trouble());
  } else {
    set_state(part,
              context_.due(part.hurried_since + tuning::kLeaversTry) ? Report::SLOW : Report::BUSY);
  }
  if (is_any_busy) return;
  // A job that has stopped for this has no halos to protect, and nor has a leaver.
  const bool has_stopped = context_.order().cursor().finished() || context_.record().suspending() ||
                           context_.record().state() != wire::RUNNING;
  // The job may soon be waiting for a snapshot, and leavers for a checkpoint. Those give way only
  // to a resize.
  const bool is_urgent =
      (order().has_snapshot() || context_.order().hurry()) && context_.record().resizes().empty();
  const bool is_paced =
      part.writer && !has_stopped && !is_urgent && (!is_drained || link.is_sending_tiles);
  if (is_paced && link.is_sending_tiles && !context_.due(part.yields_until)) return;
  const double hint = context_.config().info.link_bytes_per_s();
  const double rate = link.bytes_per_s > 0 ? link.bytes_per_s : hint;
  write_piece(part, part.writer ? part.piece_size->next(rate) : 0, is_paced);
}

void PartWriting::write_piece(Part& part, std::uint64_t bytes, bool is_paced) {
  const auto done = [this, &part, bytes, asked_at = context_.now()](Result<bool> is_done) {
    part.is_busy = false;
    context_.again();
    if (!is_done.value) return failed(part, is_done);
    if (*is_done.value) {
      if (!order().has_snapshot()) {
        const auto units = list_units_of(context_.engine(), part.copies);
        part.report.mutable_list_units()->Assign(units.begin(), units.end());
      }
      part.copies.clear();
      if (part.assembler) part.report.set_crc(part.assembler->crc());
      context_.shared_disk().wrote_part();
      return set_state(part, Report::WRITTEN);
    }
    if (!part.writer || !part.writer->is_remote()) return;
    part.piece_size->arrived(bytes, is_done.took, !context_.record().resizes().empty());
    part.piece_size->waited(context_.now() - asked_at - is_done.took, is_done.took);
    part.yields_until = context_.now() - is_done.took + part.piece_size->longest_gap(bytes);
  };
  BELLOWS_CHECK(!part.is_busy && !part.has_ended);
  part.is_busy = true;
  const auto most = is_paced ? std::optional(bytes) : std::nullopt;
  context_.shared_disk().use(
      part.tasks, part.writer ? "checkpoint" : "assemble",
      [write = part.write, most] { return write(most); }, done);
}

void PartWriting::failed(Part& part, const Result<bool>& result) {
  if (part.writer && result.is_damage) forget_damaged_copy(part, result.error);
  if (result.is_unreadable) copies_.distrust(result.error);
  const bool is_spoilt = result.is_damage || result.is_unreadable;
  // A snapshot's superstep does not recur, and the disk may mend before another node has the tiles.
  if (part.writer && !is_spoilt) part.retry_at = context_.after(tuning::kRetry);
  part.report.set_is_out_of_room(result.is_out_of_room);
  set_state(part, is_spoilt ? Report::SPOILT : Report::FAILED, result.error);
  if (!order().has_snapshot()) return;
  part.report.set_failures(part.report.failures() + 1);
  report();
}

/// Or else every recovery would count on it again.
void PartWriting::forget_damaged_copy(const Part& part, const std::string& damage) {
  for (const auto& copy : part.copies) {
    const auto* saved = copies_.find(cut_, copy.tile);
    if (saved == nullptr || !part.writer->has_stopped_in(*saved)) continue;
    copies_.remove(cut_, copy.tile);
    return copies_.distrust(damage);
  }
  copies_.distrust();
}

/// No tile is live to be saved afresh, so the next try must be given to their other holders.
void PartWriting::find_unreadable_copies(const Part& part) {
  for (const auto& copy : part.copies) {
    const auto read = [copy] {
      for (const auto& field : copy.fields) fetch_checked(copy.tile, *field.blob);
    };
    clearing_up_->run(Pool::kCopy, "scrub", copy.tile, read,
                      [&copies = copies_, cut = cut_, tile = copy.tile](const auto& result) {
                        copies.set_unreadable(cut, tile, result.is_unreadable);
                        if (result.is_damage) copies.remove(cut, tile);
                      });
  }
}

void PartWriting::set_state(Part& part, Report::State state, const std::string& trouble) {
  part.has_ended = state != Report::BUSY && state != Report::SLOW && part.retry_at == kNever;
  if (part.report.state() == state && part.report.trouble() == trouble) return;
  if (state == Report::SPOILT && context_.record().restore().write_only())
    find_unreadable_copies(part);
  part.report.set_state(state);
  part.report.set_trouble(trouble);
  report();
}

void PartWriting::report() {
  auto& reports = *context_.edit_report().mutable_parts();
  erase_if(reports, [&](const Report& other) { return other.checkpoint() == name_; });
  for (const auto& [id, part] : parts_) {
    auto& added = *reports.Add() = part.report;
    added.set_checkpoint(name_);
    added.set_rewrites(rewrites_);
  }
}

}  // namespace bellows::protocol
