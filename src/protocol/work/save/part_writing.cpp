#include "protocol/work/save/part_writing.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/work/save/shelving.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/snapshot/snapshots.hpp"

namespace bellows::protocol {
namespace {

using Deputy = wire::Writing::Deputy;
using Report = wire::PartReport;

}  // namespace

// ---- Which parts are in hand.

void PartWriting::begin(Result<std::vector<store::Copy>> copies) {
  has_begun_ = true;
  if (copies.value && copies.value->empty()) return;
  auto& part = parts_.try_emplace(context_.self(), context_.world(), context_.self()).first->second;
  if (!copies.value) return set_state(part, Report::SPOILT, copies.error);
  part.copies = std::move(*copies.value);
  if (order().has_snapshot()) taken_ = part.copies;
  start_writing(part);
}

/// The disk has spoilt the snapshot's parts.
void PartWriting::begin_again() {
  rewrites_ = order().rewrites();
  for (auto part = parts_.begin(); part != parts_.end();) part = drop(part);
  if (!taken_.empty()) begin({taken_});
}

void PartWriting::new_era(Receiver& receiver, Tasks& tasks) {
  receiver_ = &receiver;
  clearing_up_ = &tasks;
  std::erase_if(parts_, [](const auto& entry) { return !entry.second.awaited.empty(); });
  report();
}

void PartWriting::order_changed() {
  const auto& order = this->order();
  if (order.rewrites() > rewrites_) begin_again();
  std::set<NodeId> wanted;
  if (!order.name().empty() && !order.has_manifest()) wanted.insert(context_.self());
  std::map<NodeId, const Deputy*> to_fetch;
  for (const auto* list : {&order.standbys(), &order.deputies()}) {
    for (const auto& deputy : *list) {
      if (deputy.stage() == Deputy::DONE) wanted.erase(deputy.part());
      if (deputy.stage() == Deputy::DONE || deputy.to() != context_.self()) continue;
      wanted.insert(deputy.part());
      if (deputy.stage() == Deputy::FETCHES) to_fetch[deputy.part()] = &deputy;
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
  for (const auto& [owner, deputy] : to_fetch) {
    const auto part = parts_.find(owner);
    if (part != parts_.end() && !part->second.awaited.empty() &&
        part->second.source != deputy->from())
      drop(part);
    if (wanted.contains(owner) && !parts_.contains(owner)) fetch(*deputy);
  }
  for (auto& [owner, part] : parts_) write_if_due(part);
}

PartWriting::Parts::iterator PartWriting::drop(Parts::iterator part) {
  if (const auto& awaited = part->second.awaited; !awaited.empty()) {
    receiver_->cancel_if([&](const wire::Pull& pull) {
      return pull.part_of() == name_ && awaited.contains(pull.tile());
    });
  }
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
  if (order().has_manifest()) return false;
  const auto& deputies = order().deputies();
  return std::ranges::any_of(parts_, [&](const auto& entry) {
    const auto has_it = [&](const Deputy& deputy) {
      return deputy.part() == entry.first && deputy.from() == context_.self() &&
             deputy.stage() != Deputy::FETCHES;
    };
    return entry.second.report.state() != Report::WRITTEN && is_to_write(entry.first) &&
           std::ranges::none_of(deputies, has_it);
  });
}

/// Otherwise this node only stands by.
bool PartWriting::is_to_write(NodeId part) const {
  return part == context_.self() ||
         std::ranges::any_of(order().deputies(), [&](const Deputy& deputy) {
           return deputy.part() == part && deputy.to() == context_.self();
         });
}

bool PartWriting::has_lost_a_writer(NodeId part) const {
  return std::ranges::any_of(order().deputies(), [&](const Deputy& deputy) {
    return deputy.part() == part && context_.view().member(deputy.from()) == nullptr;
  });
}

// ---- From one node to its deputy.

void PartWriting::fetch(const Deputy& deputy) {
  const NodeId owner = deputy.part();
  auto& part = parts_.try_emplace(owner, context_.world(), owner).first->second;
  part.awaited.insert(deputy.tiles().begin(), deputy.tiles().end());
  part.source = deputy.from();
  for (const TileId tile : deputy.tiles()) {
    Errand errand;
    errand.pull.set_tile(tile);
    errand.pull.set_step(order().step());
    errand.pull.set_purpose(wire::SAVE);
    errand.pull.set_part_of(name_);
    errand.sources = {deputy.from()};
    errand.prepare = [](wire::Pull&) {};
    errand.deliver = [this, tile, owner](Cargo cargo, auto done) {
      auto work = [tile, cargo = std::move(cargo), shelf = context_.config().shelf] {
        return shelve(tile, cargo, {}, *shelf);
      };
      // The receiver must hear that the cargo has been let go of, even if this part is gone.
      auto shelved = tasks_.guard([this, owner](auto copy) { fetched(owner, std::move(copy)); });
      clearing_up_->run(Pool::kCopy, "shelve", tile, std::move(work),
                        [shelved, done](auto copy) mutable {
                          done();
                          shelved(std::move(copy));
                        });
    };
    receiver_->add(std::move(errand));
  }
}

void PartWriting::fetched(NodeId owner, Result<store::Copy> copy) {
  const auto found = parts_.find(owner);
  if (found == parts_.end() || found->second.awaited.empty()) return;
  auto& part = found->second;
  if (!copy.value) return set_state(part, Report::FAILED, copy.error);
  if (part.awaited.erase(copy.value->tile) == 0) return;
  part.copies.push_back(std::move(*copy.value));
  if (!part.awaited.empty()) return;
  part.report.set_holds(true);
  report();
  write_if_due(part);
}

void PartWriting::write_if_due(Part& part) {
  if (!part.report.holds() || part.write || part.has_ended) return;
  if (is_to_write(part.report.part()) || has_lost_a_writer(part.report.part())) start_writing(part);
}

const store::Copy* PartWriting::find(TileId tile) const {
  for (const auto& [owner, part] : parts_) {
    const auto copy = std::ranges::find(part.copies, tile, &store::Copy::tile);
    if (copy != part.copies.end()) return &*copy;
  }
  return nullptr;
}

Supply::Stock PartWriting::stock(NodeId /*receiver*/, const wire::Pull& pull) const {
  const auto* copy = find(pull.tile());
  return copy != nullptr && copy->step == pull.step() ? Stock::kHere : Stock::kMissing;
}

void PartWriting::load(NodeId /*receiver*/, const wire::Pull& pull, Loaded loaded) {
  const auto work = [pull, copy = *find(pull.tile())] { return protocol::fetch(copy, pull); };
  auto spoil = tasks_.guard([this](const std::string& error) {
    for (auto& [owner, part] : parts_) set_state(part, Report::SPOILT, error);
  });
  // This may be the only way out for the last copy, on a node that is going because a thread hangs.
  const Pool pool = context_.has_hung(Pool::kCopy) ? Pool::kPin : Pool::kCopy;
  clearing_up_->run(pool, "fetch", pull.tile(), work, [spoil, loaded](Result<Cargo> cargo) mutable {
    if (!cargo.value) spoil(cargo.error);
    loaded(std::move(cargo.value));
  });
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
  // Until an owner has something to say, the coordinator takes it to be busy.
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

void PartWriting::advance(const LinkUse& link) {
  for (auto& [owner, part] : parts_) {
    write_if_due(part);  // The news of a loss and the order travel apart.
    if (context_.due(part.retry_at)) start_writing(part);
    if (part.write && part.retry_at == kNever && !part.has_ended) advance(part, link);
  }
}

void PartWriting::advance(Part& part, const LinkUse& link) {
  const auto layout = context_.layout_in_force();
  const bool is_drained = context_.view().member(context_.self())->has_deadline() && layout &&
                          !takes_part(*layout, context_.self());
  if (is_drained && part.writer) part.hurried_since = std::min(part.hurried_since, context_.now());
  if (part.report.state() == Report::FAILED) {
    // It stays so until another try has succeeded.
  } else if (part.is_busy && context_.shared_disk().hangs()) {
    set_state(part, Report::SLOW, context_.shared_disk().trouble());
  } else {
    set_state(part,
              context_.due(part.hurried_since + tuning::kLeaversTry) ? Report::SLOW : Report::BUSY);
  }
  if (part.is_busy) return;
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
    if (!is_done.value) return failed(part, is_done);
    if (*is_done.value) {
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
  // A snapshot's superstep does not recur, and the disk may mend before a deputy has the tiles.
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
    const auto* saved = copies_.find(copy.step, copy.tile);
    if (saved == nullptr || !part.writer->has_stopped_in(*saved)) continue;
    copies_.remove(copy.step, copy.tile);
    return copies_.distrust(damage);
  }
  copies_.distrust();
}

/// No tile is live to be saved afresh, so the next try must be given to their other holders.
void PartWriting::find_unreadable_copies(const Part& part) {
  for (const auto& copy : part.copies) {
    const auto read = [copy] {
      for (const auto& field : copy.fields) field.blob->fetch();
    };
    clearing_up_->run(Pool::kCopy, "scrub", copy.tile, read,
                      [&copies = copies_, step = copy.step, tile = copy.tile](const auto& result) {
                        copies.set_unreadable(step, tile, result.is_unreadable);
                      });
  }
}

void PartWriting::set_state(Part& part, Report::State state, const std::string& trouble) {
  part.has_ended = state != Report::BUSY && state != Report::SLOW && part.retry_at == kNever;
  if (part.report.state() == state && part.report.trouble() == trouble) return;
  if (state == Report::SPOILT && context_.record().restore().packed()) find_unreadable_copies(part);
  part.report.set_state(state);
  part.report.set_trouble(trouble);
  report();
}

void PartWriting::report() {
  auto& reports = *context_.edit_report().mutable_parts();
  erase_if(reports, [&](const Report& other) { return other.checkpoint() == name_; });
  for (const auto& [owner, part] : parts_) {
    auto& added = *reports.Add() = part.report;
    added.set_checkpoint(name_);
    added.set_rewrites(rewrites_);
  }
}

}  // namespace bellows::protocol
