#include "protocol/work/save/restore.hpp"

#include <fmt/core.h>

#include <utility>

#include "base/check.hpp"
#include "protocol/work/save/copy_errand.hpp"
#include "protocol/work/save/frames.hpp"
#include "protocol/work/save/shelving.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::protocol {

void Restore::begin(const std::vector<TileId>& tiles, std::function<void(Restored)> each) {
  BELLOWS_CHECK(!each_);
  each_ = std::move(each);
  awaited_.insert(tiles.begin(), tiles.end());
  gives_up_at_ = context_.now() + tuning::kDiskPatience;
  const auto source = context_.record().restore().source();
  if (source == wire::Restore::CHECKPOINT && !tiles.empty()) return from_checkpoint();
  const Cut cut = cut_of(context_.record().restore());
  const auto holders = holders_in(context_.record().restore());
  for (const TileId tile : tiles) {
    if (holders.contains(tile) &&
        (copies_.find(cut, tile) == nullptr || copies_.is_unreadable(cut, tile))) {
      from_holders(tile, holders.at(tile));
      continue;
    }
    const Make start = [engine = context_.config().engine, tile] { return engine->start(tile); };
    run(tile, source == wire::Restore::MEMORY ? from_memory(tile) : start);
  }
}

Restore::Make Restore::from_memory(TileId tile) const {
  const Step step = context_.record().restore().cursor().step();
  const auto* held = copies_.find(cut_of(context_.record().restore()), tile);
  return [engine = context_.config().engine, tile, step, copy = held ? *held : store::Copy{}] {
    if (copy.fields.empty()) throw Damage("the saved copy of tile {} is gone", tile);
    // The tile gets memory of its own, so that the save stays good whatever befalls that.
    // Frames are shared, since they may be many times the memory. Each is checked as it is loaded.
    std::vector<grid::FieldBuffer> fields;
    for (const auto& [version, blob] : copy.fields) {
      if (blob->is_blank() || (engine->is_frame(fields.size()) && !blob->is_known_damaged())) {
        fields.push_back({.version = version, .blob = blob});
      } else {
        fields.push_back({version, Buffer::copy_of(fetch_checked(tile, *blob).text())});
      }
    }
    return engine->adopt(tile, step, fields, {});
  };
}

/// The copy stays, as the owner's copy of the save.
void Restore::from_holders(TileId tile, std::vector<NodeId> holders) {
  const Cut cut = cut_of(context_.record().restore());
  copies_.list(cut, context_.record().restore().cursor());
  const auto hold = [this, cut, tile](Result<store::Copy> copy) {
    if (!copy.value) return fail(copy.error, false, tile);
    copies_.add(cut, std::move(*copy.value));
    run(tile, from_memory(tile));
  };
  Errand errand = errand_for_copy(context_, tasks_, cut, tile, {}, hold);
  errand.pull.set_purpose(wire::REPAIR);
  errand.sources = std::move(holders);
  receiver_.add(std::move(errand));
}

/// Leavers wait for these, and this node's link would be idle until the slowest has its tiles.
void Restore::fetch_second_copies() {
  const auto& record = context_.record();
  const Cut cut = cut_of(record.restore());
  for (auto& [tile, holders] : holders_in(record.restore())) {
    if (keeper_of(record.layout(), tile) != context_.self() || copies_.find(cut, tile) != nullptr)
      continue;
    const auto hold = [this, cut, tile = tile](Result<store::Copy> copy) {
      if (second_copies_.erase(tile) > 0 && copy.value) copies_.add(cut, std::move(*copy.value));
    };
    copies_.list(cut, record.restore().cursor());
    Errand errand = errand_for_copy(context_, tasks_, cut, tile, {}, hold);
    errand.pull.set_purpose(wire::RECLAIM);
    errand.sources = std::move(holders);
    second_copies_.insert(tile);
    receiver_.add(std::move(errand));
  }
}

void Restore::end() {
  if (second_copies_.empty()) return;
  receiver_.cancel_if([&](const wire::Pull& pull) { return second_copies_.contains(pull.tile()); });
  second_copies_.clear();
}

void Restore::from_checkpoint() {
  using Reader = std::shared_ptr<store::CheckpointReader>;
  hangs_at_ = context_.after(context_.shared_disk().hang_time());
  const auto open = [disk = context_.config().job_disk,
                     name = context_.record().restore().checkpoint()]() -> Reader {
    return store::Checkpoints(disk).open(name);
  };
  tasks_.run(Pool::kCheckpoint, "open checkpoint", {}, open, [this](Result<Reader> reader) {
    if (!reader.value) return fail(reader.error, reader.is_damage, {});
    for (const TileId tile : awaited_) {
      run(tile,
          [engine = context_.config().engine, shelver = frames_on(context_.config().shelf),
           reader = *reader.value, tile] { return read_tile(*engine, *reader, tile, shelver); });
    }
  });
}

void Restore::run(TileId tile, Make make) {
  const auto work = [tile, make = std::move(make), shelf = context_.config().shelf] {
    const std::shared_ptr<grid::Tile> made = make();
    made->shelve_frames_by(frames_on(shelf));
    return Restored{tile, made, made->faces()};
  };
  const bool is_revived = context_.record().restore().source() == wire::Restore::MEMORY;
  const char* name = is_revived ? kRevive : "restore";
  tasks_.run(Pool::kCompute, name, tile, work, [this, tile](Result<Restored> result) {
    const auto& restore = context_.record().restore();
    const bool is_read = restore.source() == wire::Restore::CHECKPOINT;
    if (!result.value) return not_made(tile, result);
    awaited_.erase(tile);
    if (awaited_.empty()) fetch_second_copies();
    if (restore.source() == wire::Restore::MEMORY)
      copies_.set_unreadable(cut_of(restore), tile, false);
    if (is_read) hangs_at_ = context_.after(context_.shared_disk().hang_time());
    if (context_.report().read_hangs()) {
      context_.edit_report().clear_read_hangs();
      context_.edit_report().clear_cannot_restore();
    }
    each_(std::move(*result.value));
  });
}

/// A copy that cannot be read is never held against its node, which may have the only
/// copies of other tiles. A second holder is tried first. If this one is asked again there is none,
/// and it is worth a wait.
void Restore::not_made(TileId tile, const Result<Restored>& result) {
  const auto& restore = context_.record().restore();
  const Step step = restore.cursor().step();
  const bool is_from_memory = restore.source() == wire::Restore::MEMORY;
  // A failed allocation, say, is this node's fault and not the copy's.
  if (restore.source() == wire::Restore::START || result.kind == wire::Fault::LIMIT ||
      result.kind == wire::Fault::NO_ROOM ||
      (is_from_memory && !result.is_damage && !result.is_unreadable))
    return context_.report_fault(result.thrown(), step);
  if (is_from_memory) {
    if (result.is_damage || context_.has_passed(gives_up_at_)) {
      copies_.remove(cut_of(restore), tile);
    } else if (copies_.is_unreadable(cut_of(restore), tile)) {
      if (to_retry_.empty()) retry_at_ = context_.after(tuning::kRetry);
      return void(to_retry_.insert(tile));
    } else {
      copies_.set_unreadable(cut_of(restore), tile, true);
    }
  }
  fail(result.error, result.is_damage, tile);
}

void Restore::advance() {
  if (!to_retry_.empty() && context_.due(retry_at_)) {
    for (const TileId tile : std::exchange(to_retry_, {})) run(tile, from_memory(tile));
  }
  if (awaited_.empty() || !context_.report().cannot_restore().empty() || !context_.due(hangs_at_))
    return;
  fail(fmt::format("a read of checkpoint {} has not returned for {:.0f} s",
                   context_.record().restore().checkpoint(), context_.shared_disk().hang_time()),
       false, *awaited_.begin());
  context_.edit_report().set_read_hangs(true);
}

/// Damage says more than any other failure, since trying again will not help.
void Restore::fail(const std::string& error, bool is_damage, std::optional<TileId> tile) {
  if (has_found_damage_) return;
  has_found_damage_ = is_damage;
  auto& report = context_.edit_report();
  report.clear_read_hangs();
  tile ? report.set_unread_tile(*tile) : report.clear_unread_tile();
  report.set_cannot_restore(error);
}

}  // namespace bellows::protocol
