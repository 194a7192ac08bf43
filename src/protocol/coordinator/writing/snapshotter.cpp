#include "protocol/coordinator/writing/snapshotter.hpp"

#include <algorithm>
#include <utility>

#include "base/file_crc.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/coordinator/writing/tuning.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/snapshot/snapshots.hpp"

namespace bellows::protocol {
namespace {

std::optional<store::SnapshotMark> mark_of(const wire::Order& order) {
  if (!order.has_snapshot_step()) return std::nullopt;
  return store::SnapshotMark{order.snapshot_amendments(), order.snapshot_step()};
}

}  // namespace

void Snapshotter::inherit() {
  for (const auto& snapshot : state_.order().snapshots())
    makings_.emplace_back(state_, snapshot.name());
  update_shared_state();
}

void Snapshotter::new_era() {
  makings_.clear();
  spares_.clear();
  task_.emplace(state_);
  has_looked_ = false;
  trouble_.clear();
  state_.first_unsafe_snapshot = state_.first_unpublished_snapshot = kNoStep;
  state_.has_snapshots_to_finish = false;
}

// ---- Beginning.

std::optional<store::SnapshotMark> Snapshotter::last_done() const {
  return std::max({mark_of(state_.order()), published_, state_.event_log.inherited().snapshot});
}

bool Snapshotter::is_done_already(const wire::Snapshot& snapshot, Step step) const {
  return store::SnapshotMark{snapshot.amendments(), step} <= last_done();
}

std::vector<wire::Snapshot> Snapshotter::owed_at(const wire::Cursor& cursor) const {
  std::vector<wire::Snapshot> owed;
  for (const auto& snapshot : cursor.snapshots()) {
    if (!is_done_already(snapshot, cursor.step())) owed.push_back(snapshot);
  }
  return owed;
}

bool Snapshotter::has_room_for(const wire::Cursor& cursor) const {
  const auto& context = state_.context;
  const auto bytes_of = [&](const wire::Snapshot& snapshot) {
    const grid::Selection selection(context.settings().schema(), snapshot);
    // Lists are counted only all together.
    const std::uint64_t lists = selection.lists().empty() ? 0 : survey_.list_bytes();
    return static_cast<double>(selection.bytes() + lists);
  };
  double held = 0;
  for (const auto& making : makings_) {
    if (making.order().layout() != 0) held += bytes_of(making.order().snapshot());
  }
  // A coordinator that leaves, perhaps as what holds them up, hands over only within a superstep.
  const bool is_leaving = retirement_of(state_.draft(), context.self()) != nullptr ||
                          state_.draft().members(0).has_deadline();
  const int times = is_leaving ? 2 : 1;
  if (std::ssize(makings_) >= times * tuning::kMostSnapshots) return false;
  if (held == 0 || std::ssize(makings_) < times) return true;
  for (const auto& snapshot : cursor.snapshots()) held += bytes_of(snapshot);
  const auto state = static_cast<double>(context.engine().packed_bytes(0) * context.tile_count() +
                                         survey_.list_bytes());
  return held <= times * std::max(tuning::kTrifleBytes, tuning::kSnapshotMemory * state);
}

/// Half a leaver's time has gone.
bool Snapshotter::is_pressed() const {
  const Seconds soon = state_.context.job_time() + release_within(state_.context.settings()) / 2 +
                       3 * state_.order().step_s();
  return std::ranges::any_of(state_.draft().members(), [&](const wire::Member& member) {
    return member.working() && member.has_deadline() && member.deadline() < soon;
  });
}

bool Snapshotter::holds_the_job() const {
  return !owed_at(*state_.next_cursor).empty() && !has_room_for(*state_.next_cursor);
}

void Snapshotter::begin() {
  auto& context = state_.context;
  if (state_.order().cursor().snapshots().empty() || context.record().restore().write_only())
    return;
  const wire::Cursor cursor = state_.order().cursor();
  for (const auto& snapshot : owed_at(cursor)) {
    auto& order = *state_.edit_order().add_snapshots();
    order.set_name(
        store::checkpoint_name(cursor.step(), state_.order().term(), context.unique_number()));
    order.set_cut(state_.next_id());
    order.set_step(cursor.step());
    order.set_layout(cursor.layout());
    order.mutable_cursor()->set_step(cursor.step());
    order.mutable_cursor()->set_globals(cursor.globals());
    order.mutable_cursor()->set_amendments(cursor.amendments());
    order.set_began_at(context.job_time());
    order.set_within_s(tuning::kGivesWay);
    *order.mutable_snapshot() = snapshot;
    makings_.emplace_back(state_, order.name());
  }
  update_shared_state();
}

// ---- Following.

Snapshotter::Needs Snapshotter::review() {
  if (!may_have_leftovers() && state_.order().cursor().snapshots().empty()) return {};
  if (!has_looked_) look_for_unfinished();
  Needs needs;
  std::string failure = trouble_ = task_->error();
  Step first_unassembled = kNoStep;
  for (auto next = makings_.begin(); next != makings_.end();) {
    const auto place = next++;
    auto& making = *place;
    const Headway headway = making.review();
    const auto& [kind, trouble] = headway;
    const auto& order = making.order();
    const bool is_gone = headway.is_gone() || kind == Headway::kDamaged;
    if (is_gone && making.can_rewrite_parts()) {
      state_.event_log.warn("a snapshot's parts are being written again: " + trouble);
      making.rewrite_parts();
      next = makings_.emplace(next, state_, order.name());
      makings_.erase(place);
      continue;
    }
    if (is_gone && !can_replay(order.step())) {
      give_up(order.snapshot(), order.step(), trouble);
      remove(std::string(order.name()));
      continue;
    }
    if (kind != Headway::kWritten) first_unassembled = std::min(first_unassembled, order.step());
    if (is_gone) needs.replay = "a snapshot must be taken again: " + trouble;
    if (is_gone || headway.is_refused()) failure = trouble;
    if (trouble_.empty()) trouble_ = trouble;
  }
  if (has_looked_ && !makings_.empty() && makings_.front().order().step() < first_unassembled)
    publish(makings_.front().order().step());
  note_headway();
  needs.suspension = judge_failure(failure);
  update_shared_state();
  return needs;
}

/// Always, until the snapshot has its manifest.
bool Snapshotter::can_replay(Step step) const {
  const auto& order = state_.order();
  return std::max({order.kept().step(), state_.saved_step, order.checkpoint_step()}) <= step;
}

/// A disk that has taken what it refused has mended, and its next failure is a new one. To get
/// back to where it had been is no headway, or the job could go round for ever.
void Snapshotter::note_headway() {
  if (makings_.empty()) return;
  const std::pair<Step, int> reached{makings_.front().order().step(), makings_.front().stage()};
  if (reached <= furthest_) return;
  furthest_ = reached;
  failing_since_ = kNever;
}

/// It rises when a try fails. If some found no room, only that counts: one node's bad mount does
/// not show that the disk is still full.
int Snapshotter::count_failures() const {
  int for_room = 0;
  int failures = task_->failures();
  for (const auto& making : makings_) failures += making.failures();
  for (const auto& member : state_.draft().members()) {
    for (const auto& part : state_.report_of(member.info().id()).parts()) {
      const bool lacks_room = part.state() == wire::PartReport::FAILED && part.is_out_of_room();
      (lacks_room ? for_room : failures) += static_cast<int>(part.failures());
    }
  }
  return for_room > 0 ? for_room : failures;
}

std::string Snapshotter::judge_failure(const std::string& failure) {
  const auto earlier = std::exchange(failures_, std::nullopt);
  if (failure.empty()) return "";
  const Seconds now = state_.context.now();
  if (failing_since_ == kNever) state_.event_log.warn("a snapshot cannot be written: " + failure);
  failing_since_ = std::min(failing_since_, now);
  // A job that has run for long has more to lose by going back to the queue.
  const Seconds ran = static_cast<double>(state_.order().cursor().step()) * state_.order().step_s();
  const Seconds patience =
      std::clamp(ran / 10, tuning::kLeastSnapshotPatience, tuning::kMostSnapshotPatience);
  if (now < failing_since_ + patience) return "";
  // A failure stands until a try has succeeded, so only the next to fail shows that it still holds.
  // That try may hang.
  failures_ = count_failures();
  const bool has_just_failed = earlier && failures_ > earlier;
  if (!has_just_failed && now < failing_since_ + patience + tuning::kDiskPatience) return "";
  failing_since_ = kNever;  // The job may go on after all.
  return "its snapshots cannot be written, so make room in its folder or mend the disk: " + failure;
}

/// So that a loss replays it, should the disk spoil its parts too. But it has been promised to
/// nobody yet, unlike the time between saves and a leaver's deadline.
bool Snapshotter::holds_up_saves(const wire::Writing& snapshot) const {
  return snapshot.step() >= state_.order().kept().step() && !state_.is_ending() &&
         state_.context.job_time() < snapshot.began_at() + tuning::kSavesWaitForFile &&
         std::ranges::none_of(state_.draft().members(), &wire::Member::has_deadline);
}

void Snapshotter::update_shared_state() {
  const auto awaited = std::ranges::find_if(
      makings_, [this](const auto& making) { return holds_up_saves(making.order()); });
  state_.first_unpublished_snapshot = awaited == makings_.end() ? kNoStep : awaited->order().step();
  const auto unsafe = std::ranges::find_if(
      makings_, [](const auto& making) { return !making.order().has_manifest(); });
  state_.first_unsafe_snapshot = unsafe == makings_.end() ? kNoStep : unsafe->order().step();
  const bool may_have_some =
      !makings_.empty() || clearing_up_ > 0 || (!has_looked_ && may_have_leftovers());
  // A job that is only stopping for now can leave them to its resumption.
  const bool can_wait = state_.order().cursor().finished() || (trouble_.empty() && !is_pressed());
  state_.has_snapshots_to_finish = may_have_some && can_wait;
}

// ---- Those of an earlier era.

/// An earlier program may have left some from beyond the step at which it was amended.
bool Snapshotter::may_have_leftovers() const {
  return state_.order().cursor().follows_snapshot() || state_.context.settings().amendments() > 0;
}

/// One with a manifest that this era will not come by is finished from its parts. One that it
/// will come by is made afresh, but its parts stay meanwhile if the job could fall back to a
/// checkpoint beyond it.
void Snapshotter::look_for_unfinished() {
  std::set<std::string> own;
  for (const auto& making : makings_) own.insert(making.order().name());
  const Step until = state_.order().cursor().step();
  const auto next =
      store::checkpoint_name(0, state_.order().term(), state_.context.unique_number());
  const bool believes_damage = task_->times_damaged() >= tuning::kTriesAtSnapshot;
  const auto work = [disk = state_.context.config().job_disk, own, until, next, believes_damage,
                     amendments = state_.context.settings().amendments(),
                     owed = state_.order().owed_snapshots()] {
    const store::Snapshots snapshots(disk);
    snapshots.set_aside_superseded(amendments);
    const auto checkpoints = store::Checkpoints(disk).list();
    Step furthest = checkpoints.failures.empty() && checkpoints.damage.empty() ? until : kNoStep;
    for (const auto& manifest : checkpoints.manifests)
      furthest = std::max(furthest, manifest.cursor().step());
    std::vector<wire::Manifest> found;
    for (const std::string& name : snapshots.begun_before(next)) {
      if (own.contains(name)) continue;
      try {
        auto manifest =
            std::stoull(name) > furthest ? std::nullopt : snapshots.parts(name).read_manifest();
        manifest ? found.push_back(std::move(*manifest)) : snapshots.clean_up(name);
      } catch (const Damage&) {
        if (!believes_damage) throw;
        found.emplace_back().set_name(name);
        found.back().mutable_cursor()->set_step(std::stoull(name));
      }
    }
    auto vanished = owed;
    erase_if(vanished, [&](const wire::Writing& one) {
      return one.step() >= until || std::ranges::count(found, one.name(), &wire::Manifest::name) ||
             disk->size(snapshots.path(one.snapshot(), one.step()));
    });
    return std::pair(found, vanished);
  };
  task_->run("find snapshots", work, [this, until](const auto& left) {
    for (const auto& owed : state_.order().owed_snapshots()) carry_over(owed, until);
    take_up(left.first, until);
    for (const auto& vanished : left.second) give_up_unless_made(vanished);
    state_.edit_order().clear_owed_snapshots();
  });
}

/// Nodes still hold the cells of one with second copies, so it goes on whatever the disk has left.
void Snapshotter::carry_over(const wire::Writing& owed, Step until) {
  if (!has_second_copies(owed) || owed.step() >= until ||
      is_done_already(owed.snapshot(), owed.step()) || is_under_way(owed.snapshot(), owed.step()))
    return;
  auto& order = *state_.edit_order().add_snapshots() = owed;
  order.set_is_carried_over(true);
  order.clear_assembly();
  order.set_drafts_dropped(owed.drafts_dropped() + 1);
  if (!order.has_manifest()) Parts::begin_again(state_, order.name());
  makings_.emplace_back(state_, order.name());
}

bool Snapshotter::is_under_way(const wire::Snapshot& snapshot, Step step) const {
  return std::ranges::any_of(state_.order().snapshots(), [&](const wire::Writing& other) {
    return other.step() == step && other.snapshot().series() == snapshot.series();
  });
}

void Snapshotter::give_up_unless_made(const wire::Writing& owed) {
  if (!is_done_already(owed.snapshot(), owed.step()) && !is_under_way(owed.snapshot(), owed.step()))
    give_up(owed.snapshot(), owed.step(), "its parts have vanished");
}

/// An earlier program's, from a superstep that the present one computes or decides on again. This
/// goes by who took it, not by who asked for it: the present program takes what is still owed at
/// the step of its amendment.
bool Snapshotter::is_superseded(const wire::Manifest& manifest) const {
  const auto& settings = state_.context.settings();
  return manifest.snapshot().has_amendments() &&
         manifest.cursor().amendments() < settings.amendments() &&
         manifest.cursor().step() >= settings.amended_step();
}

void Snapshotter::take_up(const std::vector<wire::Manifest>& manifests, Step until) {
  has_looked_ = true;
  auto& orders = *state_.edit_order().mutable_snapshots();
  for (const auto& manifest : manifests) {
    const Step step = manifest.cursor().step();
    if (!writing_named(state_.order(), manifest.name()).name().empty()) continue;  // Carried over.
    // Only its manifest said which fields and cells it has, so it cannot be finished.
    const bool is_damaged = !manifest.has_schema();
    const auto done = last_done();
    if (is_damaged && step < until && !(done && step <= done->step))
      give_up({}, step, "its manifest is damaged");
    if (is_damaged || is_superseded(manifest) || is_done_already(manifest.snapshot(), step)) {
      remove(manifest.name());
      continue;
    }
    // Even at this very superstep: another series of it may have no manifest, and they go together.
    if (step >= until || is_under_way(manifest.snapshot(), step)) {
      spares_.emplace(step, manifest.name());
      continue;
    }
    auto& order = *orders.Add();
    order.set_name(manifest.name());
    order.set_step(step);
    order.mutable_cursor()->set_step(step);
    order.set_began_at(state_.context.job_time());
    *order.mutable_snapshot() = manifest.snapshot();
    order.set_has_manifest(true);
    makings_.emplace_back(state_, order.name());
  }
  std::stable_sort(orders.pointer_begin(), orders.pointer_end(),
                   [](auto* a, auto* b) { return a->step() < b->step(); });
  makings_.sort([](const auto& a, const auto& b) { return a.order().step() < b.order().step(); });
}

// ---- Ending.

/// All those of one superstep go together, so that one number says how far the job has come.
void Snapshotter::publish(Step step) {
  std::vector<std::pair<wire::Manifest, std::string>> files;
  for (const auto& making : makings_) {
    const auto& order = making.order();
    if (order.step() == step)
      files.emplace_back(manifest_of(state_.context, order), order.assembly().file());
  }
  const auto work = [snapshots = store::Snapshots(state_.context.config().job_disk), files,
                     self = state_.context.self()] {
    std::set<std::string> vanished;
    for (const auto& [manifest, draft] : files) {
      if (!snapshots.publish(manifest, draft, self)) vanished.insert(manifest.name());
    }
    return vanished;
  };
  task_->run("publish snapshot", work, [this, step](const auto& vanished) {
    if (vanished.empty()) return published(step);
    for (auto& making : makings_) {
      if (vanished.contains(making.order().name())) making.drop_draft();
    }
  });
}

void Snapshotter::published(Step step) {
  const store::Snapshots snapshots(state_.context.config().job_disk);
  auto done = last_done();
  std::vector<std::string> names;
  for (const auto& making : makings_) {
    const auto& order = making.order();
    if (order.step() != step) break;
    auto event = state_.event_log.event("snapshot");
    event.set_step(step);
    event.set_file(snapshots.path(order.snapshot(), step));
    event.set_bytes(order.assembly().bytes());
    event.set_crc32(fmt::format("{:08x}", FileCrc::finish(order.assembly().crc(), event.bytes())));
    event.set_took_s(event.t() - order.began_at());
    if (order.snapshot().amendments() > 0) event.set_amendments(order.snapshot().amendments());
    done = store::snapshot_after(done, event);
    // The history may have been unreadable when this one was begun.
    if (!is_done_already(order.snapshot(), step)) state_.event_log.log(std::move(event));
    names.push_back(order.name());
  }
  published_ = done;
  for (const auto& name : names) remove(name);
  while (!spares_.empty() && spares_.begin()->first <= step)
    remove(spares_.extract(spares_.begin()).mapped());
  lost_in_a_row_ = 0;
  failing_since_ = kNever;
}

void Snapshotter::give_up(const wire::Snapshot& snapshot, Step step, const std::string& why) {
  auto event = state_.event_log.event("snapshot_lost");
  event.set_step(step);
  event.set_file(store::Snapshots(state_.context.config().job_disk).path(snapshot, step));
  event.set_why(why);
  state_.event_log.warn(fmt::format("{} will be missing: {}", event.file(), why));
  if (lost_in_a_row_++ < tuning::kMaxLostSnapshotsInLedger)
    return void(state_.changes.announce("snapshot_lost") = event);
  state_.event_log.log(std::move(event));
}

/// Until its event is safe, its folder stays and the nodes do not hear that it is done. So a
/// successor that lacks the event makes the snapshot again, and reports it.
void Snapshotter::remove(const std::string& name) {
  makings_.remove_if([&](const auto& making) { return making.order().name() == name; });
  auto& orders = *state_.edit_order().mutable_snapshots();
  const auto found = std::ranges::find(std::as_const(orders), name, &wire::Writing::name);
  if (found != orders.cend()) orders.erase(found);
  ++clearing_up_;
  state_.safekeeping.when_safe([this, name, done = last_done()] {
    if (done > mark_of(state_.order())) {
      state_.edit_order().set_snapshot_step(done->step);
      state_.edit_order().set_snapshot_amendments(done->amendments);
    }
    const auto work = [snapshots = store::Snapshots(state_.context.config().job_disk), name] {
      snapshots.clean_up(name);
    };
    clean_ups_.run(Pool::kCleanUp, "clean up snapshot", {}, work, [this](auto) {
      --clearing_up_;
      state_.needs_review = true;
    });
  });
}

}  // namespace bellows::protocol
