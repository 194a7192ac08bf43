#include "protocol/coordinator/failure/fallback.hpp"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <utility>

#include "protocol/coordinator/failure/tuning.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/core/differences.hpp"
#include "store/history/waiting_drafts.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

wire::Stop objection(std::string why, wire::Cause cause = wire::FAULT) {
  return make_stop(wire::SUSPENDED, cause, std::move(why));
}

using google::protobuf::util::MessageDifferencer;
using Finding = DiskTrial::Finding;

bool is_retiring_anyone(const wire::Record& record) {
  return std::ranges::any_of(record.members(), [&](const wire::Member& member) {
    const auto* retirement = retirement_of(record, member.info().id());
    return retirement != nullptr && retirement->how() == wire::Retirement::LOSE;
  });
}

}  // namespace

// ---- Choosing.

std::optional<Fallback::Choice> Fallback::choose() {
  expected_step_ = std::max(expected_step_, state_.order().checkpoint_step());
  if (!state_.context.due(next_try_) || is_retiring_anyone(state_.draft())) return std::nullopt;
  if (!look_ || look_->era != state_.draft().era()) look();
  if (!look_->is_confirmed) confirm_look();
  if (!look_ || !look_->is_confirmed) return std::nullopt;
  if (!look_->listing) {
    look_->is_confirmed = false;
    try_later("the shared disk does not answer");
    return std::nullopt;
  }
  const auto listing = std::move(*look_->listing);
  look_.reset();
  if (listing.value) return choose_among(*listing.value);
  // Nothing tells how much a start from the beginning would lose, so this has no time limit.
  try_later(listing.error);
  return std::nullopt;
}

void Fallback::look() {
  auto& look = look_.emplace(state_.context.world(), state_.draft().era());
  look.hangs_at = state_.context.after(state_.context.shared_disk().hang_time());
  const auto work = [disk = state_.context.config().job_disk, self = state_.context.self(),
                     has_doubts = !doubted_.empty()] {
    auto listing = store::Checkpoints(disk).list_warily(self, has_doubts);
    store::list_waiting_drafts_as_logged(*disk, listing.manifests);
    return listing;
  };
  look.tasks.run(Pool::kCheckpoint, "list checkpoints", {}, work, [this](auto listing) {
    look_->listing = std::move(listing);
    state_.needs_review = true;
  });
}

/// Why this node may not be seeing all that there is. Empty if there is no sign of that.
std::string Fallback::doubt_about_look() {
  if (!look_->listing) return "its listing of the checkpoints does not return";
  if (!look_->listing->value) return look_->listing->error;
  const auto& listing = *look_->listing->value;
  if (!listing.damage.empty()) return listing.damage.front();
  if (!listing.failures.empty()) return listing.failures.begin()->second;
  const Step newest = listing.manifests.empty() ? 0 : listing.manifests.front().cursor().step();
  const Step reported = state_.order().checkpoint_step();
  return newest < reported ? fmt::format("it does not see the checkpoint of step {}", reported)
                           : "";
}

void Fallback::confirm_look() {
  if (const auto verdict = trial_.review()) {
    if (verdict->finding == Finding::kFailsEverywhere) return void(look_->is_confirmed = true);
    if (verdict->finding == Finding::kNodeIsSick)
      retire_reader(verdict->accused, verdict->evidence);
    return look_.reset();
  }
  if (state_.order().has_trial() || (!look_->listing && !state_.context.due(look_->hangs_at)))
    return;
  const std::string doubt = doubt_about_look();
  if (doubt.empty() || state_.draft().members_size() == 1) return void(look_->is_confirmed = true);
  wire::DiskTrial task;
  task.set_task(wire::DiskTrial::LIST);
  if (look_->listing && look_->listing->value) {
    task.set_task(wire::DiskTrial::FIND);
    for (const auto& manifest : look_->listing->value->manifests) task.add_known(manifest.name());
  }
  trial_.open(std::move(task), state_.context.self(), doubt);
}

/// A checkpoint that was written in a replay may be of an earlier step, and know of a later one.
wire::FirstRun Fallback::furthest_first_run(const Listing& listing) const {
  wire::FirstRun run;
  for (const auto& manifest : listing.manifests) {
    if (manifest.cursor().amendments() == state_.context.settings().amendments() &&
        manifest.cursor().step() < first_step_to_repeat(state_.draft()) &&
        !is_passed_over(manifest.name()) && manifest.first_run().step() > run.step())
      run = manifest.first_run();
  }
  return run;
}

std::optional<Fallback::Choice> Fallback::choose_among(const Listing& listing) {
  for (const auto& [name, why] : listing.failures) {
    const bool is_older = !listing.manifests.empty() && name < listing.manifests.front().name() &&
                          !is_passed_over(listing.manifests.front().name());
    if (is_older || is_passed_over(name)) continue;
    could_not_read(name, why);
    return std::nullopt;
  }
  for (const auto& damage : listing.damage) state_.event_log.warn(damage);
  // An amended program that took over anywhere else would give another answer.
  const auto& settings = state_.context.settings();
  for (const auto& manifest : listing.manifests) {
    const bool is_earlier_programs = manifest.cursor().amendments() != settings.amendments();
    if (is_earlier_programs && manifest.cursor().step() != settings.amended_step()) continue;
    if (is_passed_over(manifest.name())) continue;
    if (manifest.cursor().step() >= first_step_to_repeat(state_.draft())) continue;
    if (!MessageDifferencer::Equals(manifest.schema(), settings.schema())) {
      return Choice{.objection = objection(
                        fmt::format("its checkpoint of step {} has another grid, tiling or "
                                    "fields than settings.json; undo the change to that file",
                                    manifest.cursor().step()))};
    }
    wire::Restore restore;
    restore.set_source(wire::Restore::CHECKPOINT);
    restore.set_checkpoint(manifest.name());
    *restore.mutable_cursor() = manifest.cursor();
    state_.chapters.take_from(*restore.mutable_cursor());
    *restore.mutable_phase_times() = manifest.phase_times();
    *restore.mutable_first_run() = furthest_first_run(listing);
    const auto& lists = manifest.list_units();
    return Choice{.restore = std::move(restore), .list_units = {lists.begin(), lists.end()}};
  }
  return Choice{.objection = objection_to_start(listing)};
}

/// The disk may be mended, or a checkpoint come back from a backup. To start again would in time
/// delete what is left of them.
std::optional<wire::Stop> Fallback::objection_to_start(const Listing& listing) const {
  if (!given_up_.empty() && !listing.may_start_again)
    return objection("no node can read its checkpoints, so mend the disk: " +
                     given_up_.rbegin()->second);
  if (listing.may_misread && !listing.may_start_again)
    return objection(
        "its checkpoints look damaged, but its coordinator cannot write a file to test its own "
        "reading; make room or mend the disk, and resume it, on another machine if you can");
  if (state_.context.settings().amended_step() > 0)
    return objection(
        "the checkpoint that it was amended at is lost; amend it again, with `--unchecked "
        "checkpoint`, to go on from an earlier one");
  const bool has_had_one = expected_step_ > 0 || listing.has_condemned || !listing.damage.empty() ||
                           !condemned_.empty() || !doubted_.empty();
  if (!has_had_one || listing.may_start_again) return std::nullopt;
  if (const Step step = first_step_to_repeat(state_.draft()); step != kNoStep) {
    return objection(fmt::format(
        "two nodes differed in superstep {}, and no checkpoint is from before that; to settle it, "
        "let the job start again from step 0 by making an empty file named `{}` in its folder",
        step, store::kStartAgain));
  }
  return objection(
      fmt::format("its checkpoints are all damaged or missing, and none has been deleted; put one "
                  "back from a backup, or let the job "
                  "start again from step 0 by making an empty file named `{}` in its folder",
                  store::kStartAgain),
      wire::NO_CHECKPOINT_LEFT);
}

bool Fallback::is_passed_over(const std::string& name) const {
  return condemned_.contains(name) || doubted_.contains(name) || given_up_.contains(name);
}

// ---- Reading.

std::optional<std::string> Fallback::review_reading() {
  if (const auto verdict = trial_.review()) return judge_reading(*verdict);
  const auto& record = state_.draft();
  if (state_.order().has_trial() || is_retiring_anyone(record) || !state_.context.due(next_try_))
    return {};
  NodeId accused = 0;
  for (const NodeId node : record.layout().nodes()) {
    const auto& report = state_.report_of(node);
    if (!report.cannot_restore().empty() && (accused == 0 || !report.read_hangs())) accused = node;
  }
  if (accused == 0) return {};
  const auto& report = state_.report_of(accused);
  wire::DiskTrial task;
  task.set_task(wire::DiskTrial::READ);
  task.set_checkpoint(record.restore().checkpoint());
  if (report.has_unread_tile()) task.set_tile(report.unread_tile());
  trial_.open(std::move(task), accused, report.cannot_restore());
  return {};
}

std::optional<std::string> Fallback::judge_reading(const DiskTrial::Verdict& verdict) {
  const auto& report = state_.report_of(verdict.accused);
  const auto& checkpoint = state_.draft().restore().checkpoint();
  const std::string why = report.cannot_restore();
  if (why.empty()) return {};  // The read has returned after all.
  if (verdict.finding == Finding::kNodeIsSick) {
    retire_reader(verdict.accused, verdict.evidence);
    return {};
  }
  if (verdict.finding == Finding::kWorksNow && has_often_failed_alone(verdict.accused)) {
    retire_reader(verdict.accused, why + "; it alone has failed at three tries");
    return {};
  }
  if (report.read_hangs()) {
    try_later(why);
    return {};
  }
  if (verdict.finding == Finding::kFailsEverywhere && verdict.found_damage > 0) {
    state_.event_log.warn("cannot restore from a damaged copy: " + why);
    found_damaged(checkpoint, verdict.found_damage > 1);
  } else {
    could_not_read(checkpoint, why);
  }
  return why;
}

/// A fault that comes and goes may spare the trial each time.
bool Fallback::has_often_failed_alone(NodeId node) {
  const auto has_failed = [&](NodeId other) {
    return !state_.report_of(other).cannot_restore().empty();
  };
  // A read may only be waiting for a thread, behind a long kernel of the last era.
  if (state_.report_of(node).read_hangs()) {
    if (state_.context.now() < next_hang_counts_) return false;
    next_hang_counts_ =
        state_.context.now() + std::max(tuning::kDiskPatience, 5 * state_.order().step_s());
  }
  const auto& nodes = state_.draft().layout().nodes();
  return nodes.size() > 1 && std::ranges::count_if(nodes, has_failed) == 1 &&
         ++times_failed_alone_[node] >= tuning::kReadsThatFailAlone;
}

void Fallback::retire_reader(NodeId node, const std::string& evidence) {
  if (retire(state_, node, evidence, wire::Retirement::LOSE)) return;
  stop_(fmt::format("too many nodes cannot read its checkpoints; node {} is the latest: {}",
                    state_.name_of(node), evidence));
}

void Fallback::found_damaged(const std::string& checkpoint, bool by_two) {
  (by_two ? condemned_ : doubted_).insert(checkpoint);
  const auto work = [checkpoint, by_two, disk = state_.context.config().job_disk] {
    const store::Checkpoints checkpoints(disk);
    by_two ? checkpoints.condemn(checkpoint) : checkpoints.doubt(checkpoint);
  };
  tasks_.run(Pool::kCheckpoint, "condemn checkpoint", {}, work, [](auto) {});
}

void Fallback::could_not_read(const std::string& checkpoint, const std::string& why) {
  const Seconds now = state_.context.now();
  if (now > failing_since_.try_emplace(checkpoint, now).first->second + tuning::kDiskPatience) {
    given_up_.emplace(checkpoint, why);
    return state_.event_log.warn("passing over a checkpoint: " + why);
  }
  try_later(why);
}

void Fallback::try_later(const std::string& why) {
  next_try_ = state_.context.after(tuning::kRetry);
  state_.event_log.remind(why, "waiting for a checkpoint: " + why);
}

void Fallback::reset() {
  expected_step_ = 0;
  doubted_.clear();
  failing_since_.clear();
  given_up_.clear();
  times_failed_alone_.clear();
  if (trial_.is_open()) state_.edit_order().clear_trial();
}

}  // namespace bellows::protocol
