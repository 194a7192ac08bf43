#include "protocol/work/save/disk_witness.hpp"

#include <algorithm>
#include <utility>

#include "store/checkpoint/checkpoints.hpp"

namespace bellows::protocol {
namespace {

void read(const wire::DiskTrial& trial, const store::Checkpoints& checkpoints, NodeId self) try {
  const auto reader = checkpoints.open(trial.checkpoint());
  if (trial.has_tile()) reader->read(trial.tile());
} catch (const Damage&) {
  checkpoints.check_own_reading(self);
  throw;
}

void attempt(const wire::DiskTrial& trial, const store::Checkpoints& checkpoints, NodeId self) {
  if (trial.task() == wire::DiskTrial::WRITE) return checkpoints.try_writing(self);
  if (trial.task() == wire::DiskTrial::READ) return read(trial, checkpoints, self);
  if (trial.task() == wire::DiskTrial::LIST) return void(checkpoints.list_warily(self));
  const auto is_known = [&](const wire::Manifest& manifest) {
    return std::ranges::count(trial.known(), manifest.name()) > 0;
  };
  if (std::ranges::all_of(checkpoints.list().manifests, is_known))
    throw Error("it cannot find or read a checkpoint's manifest");
}

}  // namespace

void DiskWitness::advance() {
  auto& disk = context_.shared_disk();
  if (auto trouble = disk.trouble(); trouble != context_.report().disk_trouble())
    context_.edit_report().set_disk_trouble(std::move(trouble));
  // The try is then waiting behind a part, which says nothing against this node's mount.
  const bool crawls = disk.makes_headway() && disk.silent_for() <= tuning::kLongestWriting;
  if (context_.order().era() != context_.record().era()) return;
  const auto& trial = context_.order().trial();
  if (std::exchange(id_, trial.id()) != trial.id()) {
    if (context_.report().has_trial()) context_.edit_report().clear_trial();
    // If the last round's try has still not returned, there is no need to wait as long again.
    const Seconds patience = disk.hang_time() / (is_busy_ && has_hung_ ? 8 : 1);
    hangs_at_ = id_ == 0 ? kNever : context_.after(patience);
    has_begun_ = id_ == 0;
  }
  if (!has_begun_ && !is_busy_) begin(trial);
  if (!context_.due(hangs_at_) || !disk.hangs() || crawls) return;
  wire::TrialReport report;
  report.set_error(disk.trouble());
  report.set_hangs(has_hung_ = true);
  report.set_took_s(disk.silent_for());
  answer(std::move(report));
}

void DiskWitness::begin(const wire::DiskTrial& trial) {
  has_begun_ = is_busy_ = true;
  const auto work = [trial, disk = context_.config().job_disk, self = context_.self()] {
    attempt(trial, store::Checkpoints(disk), self);
  };
  context_.shared_disk().use(tasks_, "try the disk", work, [this, id = id_](auto result) {
    is_busy_ = has_hung_ = false;
    if (id != id_) return;
    wire::TrialReport report;
    report.set_error(result.error);
    report.set_found_damage(result.is_damage);
    report.set_is_out_of_room(result.is_out_of_room);
    report.set_took_s(result.took);
    report.set_slowest_call_s(context_.shared_disk().slowest_call());
    report.set_since_part_s(context_.shared_disk().since_part());
    answer(std::move(report));
  });
}

void DiskWitness::answer(wire::TrialReport report) {
  hangs_at_ = kNever;
  report.set_id(id_);
  *context_.edit_report().mutable_trial() = std::move(report);
}

}  // namespace bellows::protocol
