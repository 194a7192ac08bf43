#include "protocol/work/audit/audit_samples.hpp"

#include <algorithm>
#include <new>
#include <utility>

#include "base/check.hpp"
#include "protocol/core/deposits.hpp"
#include "protocol/core/differences.hpp"
#include "protocol/work/audit/audit_sample.hpp"
#include "protocol/work/audit/tuning.hpp"

namespace bellows::protocol {

/// Beside its tiles and their faces: its own audit sample, and another's as it comes, as it runs,
/// and as a spot check copies it. Small ones fit in what the process has set aside for itself.
std::uint64_t AuditSamples::claim_memory(std::uint64_t live_bytes) {
  const auto& engine = context_.engine();
  const std::uint64_t audit_samples = 2 * (engine.packed_bytes(0) + engine.live_bytes(0));
  if (audit_samples <= tuning::kFewFacesBytes) return 0;
  const std::uint64_t tiles = live_bytes + live_bytes / 10;
  const std::uint64_t memory = context_.config().info.memory_bytes();
  has_room_ = memory == 0 || tiles + audit_samples <= memory;
  const std::uint64_t to_take = live_bytes + engine.packed_bytes(0);
  // A save sends and receives whole tiles, room or no room, and an audit sample takes its turn with
  // them.
  const bool saves = !context_.settings().has_save_every() || context_.settings().save_every() > 0;
  const bool could_take = std::exchange(
      has_room_to_take_, has_room_ || saves || to_take <= memory + tuning::kFewFacesBytes);
  if (could_take && !has_room_to_take_)
    context_.world().log("no memory is left for audits; smaller tiles would leave some");
  return has_room_ ? tiles + audit_samples : has_room_to_take_ ? std::min(to_take, memory) : 0;
}

// ---- Choosing.

void AuditSamples::choose() {
  const auto& order = context_.order();
  const auto layout = context_.layout_in_force();
  if (layout && owns_tiles(*layout, context_.self())) owned_in_ = layout->number();
  if (!layout || order.cursor().finished()) return;
  for_each_cursor(order, [&](const auto& cursor) {
    if (context_.engine().is_programs_own(cursor.phase()))
      taken_of_phase_.try_emplace(cursor.phase());
  });
  if (choose_disputed(*layout) || !is_fresh_one_wanted()) return;
  if (!order.has_audit() && !owns_tiles(*layout, context_.self())) return;
  const auto cursor = choose_superstep();
  if (!cursor) return;
  taken_for_ = occasion();
  if (const auto tile = choose_tile(*layout, cursor->phase()))
    taking_ = std::make_shared<Taking>(Taking{*tile, cursor->step()});
}

void AuditSamples::cut_short() {
  if (!taking_ || taking_->step < horizon_of(context_.order())) return;
  taking_.reset();
  taken_for_.reset();
}

/// The job has gone back to settle a dispute, and has come to its superstep again.
bool AuditSamples::choose_disputed(const wire::Layout& layout) {
  const Step step = first_step_to_repeat(context_.record());
  if (step <= context_.order().cursor().step() || step > horizon_of(context_.order())) return false;
  const TileId tile = first_dispute(context_.record())->comparison().tile();
  if (tile >= context_.tile_count() || owner_of(layout, tile) != context_.self()) return false;
  taking_ = std::make_shared<Taking>(Taking{tile, step - 1});
  return true;
}

bool AuditSamples::keeps_disputed() const {
  const auto* dispute = first_dispute(context_.record());
  return dispute != nullptr &&
         last_ == std::pair(dispute->comparison().tile(), Step{dispute->comparison().step()});
}

/// The tiles are as the program's start has made them, so an audit sample needs no copy of one.
bool AuditSamples::is_at_the_start() const {
  return context_.order().cursor().step() == 0 &&
         context_.record().restore().source() == wire::Restore::START;
}

bool AuditSamples::is_fresh_one_wanted() const {
  const auto& audit = context_.order().audit();
  if (keeps_disputed()) return false;
  if (!has_room_ && !audit.has_disputed())
    return (has_room_to_take_ || is_at_the_start()) && kept_.number == 0 && !taken_for_;
  if (!taken_for_) return true;
  // A far longer kernel than the present ones, such as that of a set-up, would hold up the end.
  const Seconds step_s = context_.order().step_s();
  const bool is_untypical = is_too_long_for_routine() && step_s > 0 && kept_.took > 2 * step_s;
  if (is_alone() && is_untypical && !taking_ && packing_ == 0) return true;
  const bool is_felt = context_.engine().packed_bytes(0) > tuning::kLargestUnfeltAuditSampleBytes;
  return occasion() != 0 && occasion() != taken_for_ && (!is_felt || audit.has_disputed());
}

/// A node that was left alone has no audits, but those who resume the job may judge it.
std::uint64_t AuditSamples::occasion() const {
  const auto& order = context_.order();
  const bool was_left_alone = is_alone() && context_.record().workers_size() > 1;
  return was_left_alone && !order.has_audit() ? order.kept().cut() : order.audit().id();
}

/// A fault may show in one phase only, so they take turns. None, if that is worth waiting for.
std::optional<wire::Cursor> AuditSamples::choose_superstep() {
  const auto& audit = context_.order().audit();
  if (taken_of_phase_.empty()) return std::nullopt;
  const auto count = [](const auto& entry) { return entry.second; };
  const int fewest = std::ranges::min_element(taken_of_phase_, {}, count)->second;
  std::optional<wire::Cursor> chosen;
  for_each_cursor(context_.order(), [&](const wire::Cursor& cursor) {
    const bool is_disputed = audit.has_disputed() && cursor.phase() == audit.disputed().phase();
    if (!is_disputed && !context_.engine().is_programs_own(cursor.phase())) return;
    const bool is_wanted =
        audit.has_disputed() ? is_disputed : taken_of_phase_.at(cursor.phase()) == fewest;
    if (!chosen && (is_wanted || ++passed_over_ > tuning::kStepsToAwaitPhase)) chosen = cursor;
  });
  if (!chosen) return chosen;
  // Those that were awaited in vain may never run again, and must not keep the others waiting.
  if (std::exchange(passed_over_, 0) > tuning::kStepsToAwaitPhase) taken_of_phase_.clear();
  if (context_.engine().is_programs_own(chosen->phase())) ++taken_of_phase_[chosen->phase()];
  return chosen;
}

std::optional<TileId> AuditSamples::choose_tile(const wire::Layout& layout, std::uint32_t phase) {
  std::vector<TileId> owned;
  for (TileId tile = 0; tile < context_.tile_count(); ++tile) {
    if (owner_of(layout, tile) == context_.self()) owned.push_back(tile);
  }
  if (owned.empty()) return std::nullopt;
  const auto& audit = context_.order().audit();
  if (audit.has_disputed() && std::ranges::binary_search(owned, audit.disputed().tile()))
    return audit.disputed().tile();
  return rota_.next(owned, phase, context_.record().restore().cursor().step());
}

// ---- Taking.

std::optional<Probe> AuditSamples::probe() const {
  if (!taking_) return std::nullopt;
  const bool needs_seed = has_room_to_take_ || taking_->step > 0 || !is_at_the_start();
  const auto look = [taking = taking_, needs_seed, fields = context_.engine().field_count()](
                        const grid::Tile& tile, std::span<const grid::Face> faces) {
    try {
      taking->faces.assign(faces.begin(), faces.end());
      taking->seed = needs_seed ? pin_seed(tile, fields) : PinnedSeed();
    } catch (const std::bad_alloc&) {
      taking->faces.clear();  // The kernel may still fit.
    }
  };
  return Probe{taking_->step, taking_->tile, look};
}

void AuditSamples::computed(const wire::Cursor& cursor, std::uint64_t hash, Seconds took) {
  const auto taking = std::exchange(taking_, nullptr);
  if (!taking->seed) return;
  last_ = {taking->tile, taking->step + 1};
  packing_ = ++taken_;
  wire::AuditSample audit_sample;
  audit_sample.set_tile(taking->tile);
  audit_sample.set_owner(context_.self());
  audit_sample.set_owner_name(context_.config().info.name());
  audit_sample.set_hash(hash);
  audit_sample.set_took_s(took);
  *audit_sample.mutable_cursor() = cursor;
  audit_sample.mutable_cursor()->clear_trail();
  omit_idle_frames(context_.engine(), audit_sample.cursor(), *taking->seed);
  const auto work = [taking, audit_sample] {
    return pack_audit_sample(std::move(*taking->seed), std::move(taking->faces), audit_sample);
  };
  const auto done = [this, nth = taken_, took, phase = cursor.phase()](Result<Cargo> cargo) {
    if (nth != packing_) return;
    packing_ = 0;
    if (!cargo.value) return;
    kept_.cargo = std::move(cargo.value);
    kept_.took = took;
    kept_.phase = phase;
    ++kept_.number;
  };
  tasks_.run(Pool::kCopy, "audit sample", taking->tile, work, done);
}

// ---- Giving.

Supply::Stock AuditSamples::stock(NodeId /*receiver*/, const wire::Pull& pull) const {
  const auto& order = context_.order();
  if (!context_.is_stepping() || pull.audit() != order.audit().id()) return Stock::kMissing;
  const bool goes_on = !order.cursor().finished() && !context_.record().suspending();
  const bool is_busy = taking_ || packing_ != 0 || !context_.has_passed(judges_wait_until_);
  return is_busy || (goes_on && is_fresh_one_wanted()) ? Stock::kComing : Stock::kHere;
}

bool AuditSamples::is_too_long_for_routine() const {
  return kept_.took > tuning::kLongestUnfeltAudit * stall_budget(context_.settings());
}

bool AuditSamples::is_quick_to_recheck() const {
  return kept_.cargo && has_room_ && !is_too_long_for_routine() &&
         context_.engine().packed_bytes(0) <= tuning::kLargestUnfeltAuditSampleBytes;
}

void AuditSamples::load(NodeId /*receiver*/, const wire::Pull& /*pull*/, Loaded loaded) {
  const bool is_judged = context_.order().audit().is_thorough() || !is_too_long_for_routine();
  loaded(is_judged ? kept_.cargo.value_or(Cargo{}) : Cargo{});
}

// ---- Depositing.

void AuditSamples::advance(bool is_checking_itself) {
  if (!context_.is_stepping()) return;
  deposit_for_host();
  const auto& audit = context_.order().audit();
  const bool has_answer = audit.wants_deposits() && is_deposited() && !is_checking_itself;
  if (const auto answered = has_answer ? audit.id() : 0;
      context_.report().deposited_for() != answered)
    context_.edit_report().set_deposited_for(answered);

  if (audit.wants_deposits() || owns_tiles(context_.record().layout(), context_.self())) {
    const bool is_first_alone =
        is_alone() && (kept_.deposited == 0 || context_.record().workers_size() <= 1);
    if (audit.wants_deposits() || !has_room_ || is_too_long_for_routine() || is_first_alone)
      deposit();
  } else if (owned_in_ != 0 && kept_.deposited != 0 && !leaves_unchecked()) {
    takes_back_since_ = std::min(takes_back_since_, context_.now());
    call_disk(true);  // Its tiles have been compared in a move.
  }
}

/// The first of several nodes that own all tiles, and are on one host.
bool AuditSamples::stands_for_host() const {
  const auto nodes = owners_in(context_.record().layout());
  const auto is_here = [&](NodeId node) {
    const auto* member = context_.view().member(node);
    return member != nullptr && member->info().host() == context_.config().info.host();
  };
  return nodes.size() > 1 && nodes[0] == context_.self() && std::ranges::all_of(nodes, is_here);
}

/// Nodes of one host may all err alike, and others may go on from their checkpoint. It is written
/// once there is one, and afresh for a suspension, whose audit waits a moment for it.
void AuditSamples::deposit_for_host() {
  const auto& order = context_.order();
  const auto layout = context_.record().layout().number();
  if (std::exchange(hosts_counted_in_, layout) != layout) stands_for_host_ = stands_for_host();
  const bool is_suspending = context_.record().suspending() && order.audit().is_thorough();
  const bool is_due = is_suspending ? deposited_for_host_ != kept_.number
                                    : deposited_for_host_ == 0 && order.checkpoint_s() > 0;
  if (!context_.due(judges_wait_until_) || !stands_for_host_ || !is_due || !kept_.cargo ||
      order.cursor().finished() || context_.record().restore().write_only() || is_short_of_time())
    return;
  deposited_for_host_ = kept_.number;
  judges_wait_until_ = context_.after(tuning::kSelfCheckSlack);
  const auto work = [disk = context_.config().job_disk, cargo = *kept_.cargo,
                     path = audit_sample_path(context_.config(), kept_.phase,
                                              Deposits::AuditSample::Kind::kOfHost)] {
    write_audit_sample(*disk, path, cargo);
  };
  tasks_.run(Pool::kCheckpoint, "deposit audit sample", {}, work,
             [this](auto) { judges_wait_until_ = 0; });
}

/// A checkpoint that leavers wait for would be queued behind an audit sample.
bool AuditSamples::is_short_of_time() const {
  const Seconds soon =
      context_.job_time() + tuning::kTimeInHand * release_within(context_.settings());
  return std::ranges::any_of(context_.record().members(), [&](const wire::Member& member) {
    return member.working() && member.has_deadline() && member.deadline() < soon;
  });
}

bool AuditSamples::is_alone() const {
  const auto& layout = context_.record().layout();
  return owner_count(layout) == 1 && owns_tiles(layout, context_.self());
}

bool AuditSamples::leaves_unchecked() const {
  return owned_in_ != 0 && owned_in_ <= context_.order().unchecked_layout() &&
         context_.is_stepping() && is_draining(*context_.view().member(context_.self()));
}

void AuditSamples::deposit() {
  if (is_only_here()) call_disk(false);
}

/// If the disk is slow, the deposit stays, and is judged later.
bool AuditSamples::wait_for_removal() const {
  return kept_.deposited != 0 && takes_back_since_ != kNever &&
         !context_.due(takes_back_since_ + tuning::kExitMargin);
}

bool AuditSamples::shed() {
  if (has_room_ || kept_.deposited != kept_.number || has_open_dispute(context_.record()))
    return false;
  return std::exchange(kept_.cargo, std::nullopt).has_value();
}

void AuditSamples::call_disk(bool takes_back) {
  if (!context_.due(next_disk_call_)) return;
  next_disk_call_ = kNever;
  using enum Deposits::AuditSample::Kind;
  const bool is_latest = is_alone() && kept_.deposited != 0 && context_.record().workers_size() > 1;
  const auto path =
      audit_sample_path(context_.config(), kept_.phase, is_latest ? kLatest : kOrdinary);
  if (!takes_back) kept_.paths.insert(path);
  const auto work = [disk = context_.config().job_disk, path, paths = kept_.paths,
                     cargo = takes_back ? std::nullopt : kept_.cargo] {
    if (cargo) return write_audit_sample(*disk, path, *cargo);
    for (const auto& each : paths) disk->remove(each);
  };
  const auto done = [this, number = takes_back ? 0 : kept_.number](auto result) {
    if (result.value) kept_.deposited = number;
    const bool is_awaited = context_.order().audit().wants_deposits();
    next_disk_call_ = context_.after(result.value ? 0
                                     : is_awaited ? tuning::kRetry
                                                  : tuning::kLongestRetry);
  };
  tasks_.run(Pool::kCheckpoint, "deposit audit sample", {}, work, done);
}

}  // namespace bellows::protocol
