#include "protocol/coordinator/save/checkpointer.hpp"

#include <algorithm>
#include <utility>

#include "store/checkpoint/checkpoints.hpp"

namespace bellows::protocol {

void Checkpointer::request(Done done) {
  waiting_.push_back(std::move(done));
  office_.needs_review = true;
  office_.context.again();
}

bool Checkpointer::is_wanted() const {
  if (attempt_) return false;
  const Seconds due = office_.order().checkpoint_due();
  return !waiting_.empty() || (due > 0 && office_.context.job_time() >= due);
}

void Checkpointer::schedule_next() {
  const Seconds every = office_.context.settings().checkpoint_every_s();
  if (every > 0) office_.edit_order().set_checkpoint_due(office_.context.job_time() + every);
}

void Checkpointer::ride_on(wire::SaveOrder& save) {
  auto& context = office_.context;
  const auto layout = context.layout(save.layout());
  auto& attempt = attempt_.emplace(Attempt{});
  attempt.waiting = std::exchange(waiting_, {});
  auto& manifest = attempt.manifest;
  manifest.set_job_id(context.settings().job_id());
  manifest.set_name(
      store::checkpoint_name(save.step(), office_.order().term(), context.unique_number()));
  *manifest.mutable_schema() = context.settings().schema();
  *manifest.mutable_writers() = layout->nodes();
  *manifest.mutable_writer_of_tile() = layout->owners();
  save.set_checkpoint(manifest.name());
  office_.edit_order().set_checkpoint(manifest.name());
}

void Checkpointer::save_pinned(const wire::SaveOrder& save) {
  if (!attempt_ || save.checkpoint() != attempt_->manifest.name()) return;
  *attempt_->manifest.mutable_cursor() = save.cursor();
}

void Checkpointer::save_dropped(const wire::SaveOrder& save) {
  if (!attempt_ || save.checkpoint() != attempt_->manifest.name()) return;
  if (!attempt_->manifest.has_cursor()) abandon();
}

bool Checkpointer::is_written_by(NodeId node) const {
  if (!attempt_ || attempt_->publishing) return false;
  const auto& writers = attempt_->manifest.writers();
  return std::ranges::find(writers, node) != writers.end();
}

void Checkpointer::abandon() {
  if (!attempt_ || attempt_->publishing) return;
  for (auto& done : std::exchange(attempt_->waiting, {})) waiting_.push_back(std::move(done));
  const auto work = [disk = office_.context.config().job_disk, name = attempt_->manifest.name()] {
    store::Checkpoints(disk).abandon(name);
  };
  // What this fails to delete, the next checkpoint to be published will.
  tasks_.run(Pool::kCleanUp, "abandon checkpoint", {}, work, [](auto) {});
  attempt_.reset();
  office_.edit_order().clear_checkpoint();
}

void Checkpointer::fail(const std::string& error) {
  if (!attempt_ || attempt_->publishing) return;
  const auto waiting = std::exchange(attempt_->waiting, {});
  abandon();
  office_.chronicle.warn("a checkpoint failed: " + error);
  schedule_next();
  for (const auto& done : waiting) done(0, error);
}

void Checkpointer::advance() {
  if (office_.order().checkpoint_due() == 0) schedule_next();
  if (!attempt_ || attempt_->publishing || !attempt_->manifest.has_cursor()) return;
  if (office_.total == nullptr) return;
  const auto& tally = office_.total->checkpoint();
  if (tally.name() != attempt_->manifest.name()) return;
  if (!tally.error().empty()) return fail(tally.error());
  attempt_->publishing = true;
  office_.edit_order().clear_checkpoint();
  // A job that resumes from it will not emit the output up to its step again. The ledger will not
  // do for that, as a checkpoint is to outlast it.
  office_.chronicle.after_writing(true, [this] {
    if (!office_.chronicle.is_output_at_risk()) return publish();
    finish({.error = "the program's output up to it cannot be written to the history"});
  });
}

/// Publishing deletes a checkpoint that is damaged, and no recovery would then ever name it.
void Checkpointer::name_damage() {
  const auto work = [disk = office_.context.config().job_disk] {
    return store::Checkpoints(disk).list().damage;
  };
  tasks_.run(Pool::kCheckpoint, "list checkpoints", {}, work, [this](auto damage) {
    for (const auto& what : damage.value.value_or(std::vector<std::string>{}))
      office_.chronicle.warn(what);
  });
}

void Checkpointer::publish() {
  name_damage();
  const auto work = [disk = office_.context.config().job_disk, manifest = attempt_->manifest] {
    return store::Checkpoints(disk).publish(manifest);
  };
  tasks_.run(Pool::kCheckpoint, "publish checkpoint", {}, work,
             [this](auto published) { finish(published); });
}

void Checkpointer::report(Step step) {
  auto event = office_.chronicle.event("checkpoint");
  event.set_step(step);
  office_.chronicle.log(std::move(event));
  office_.edit_order().set_checkpoint_step(step);
  reported_ = step;
}

void Checkpointer::finish(const Result<std::vector<Step>>& others_kept) {
  attempt_->publishing = false;
  if (!others_kept.value) return fail(others_kept.error);
  office_.needs_review = true;
  const auto attempt = *std::exchange(attempt_, std::nullopt);
  const Step step = attempt.manifest.cursor().step();
  const Step last_reported = reported_.value_or(office_.chronicle.inherited().checkpoint);
  // One whose coordinator did not live to report it has now displaced one that was reported.
  for (const Step other : *others_kept.value) {
    if (other > last_reported && other < step) report(other);
  }
  report(step);
  schedule_next();
  office_.chronicle.after_writing(false, [step, waiting = attempt.waiting] {
    for (const auto& done : waiting) done(step, "");
  });
}

}  // namespace bellows::protocol
