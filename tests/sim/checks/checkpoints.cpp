#include <algorithm>
#include <set>
#include <string>
#include <tuple>

#include "sim/checks/checks.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "wire/record_codec.hpp"

namespace bellows::sim {
namespace {

class CheckpointCheck : public Watcher {
 public:
  explicit CheckpointCheck(Cluster& cluster)
      : cluster_(cluster), disk_(std::make_shared<Volume::Mount>(cluster.job_volume(), 0)) {}

  void on_fault(const Fault& fault) override {
    was_disk_full_ = was_disk_full_ || fault.kind == FaultKind::kDiskFull;
    if (fault.kind != FaultKind::kCheckpointDamage ||
        fault.file.find(".trial") != std::string::npos)
      return;
    const Step step = std::stoull(fault.file.substr(fault.file.find('/') + 1));
    damaged_.insert(step);
  }

  /// On a disk that has been full, only the newest is kept while the next is written, if it is
  /// sound.
  void on_task_done(const protocol::Task& task) override {
    if (std::string_view(task.name) != "make room") return;
    if (!was_disk_full_) cluster_.fail("checkpoints: one went for want of room, on an empty disk");
    if (!damaged_.contains(last_.first)) last_.second = 0;
    if (!damaged_.contains(furthest_.first)) furthest_.second = 0;
  }

  void on_message(const wire::Message& sent) override {
    const Seconds began_at = sent.order().checkpoint().began_at();
    if (began_at <= last_began_at_) return;
    last_began_at_ = began_at;
    count_attempt();
  }

  void on_reply(const wire::Request& asked, const wire::Reply& reply, Seconds) override {
    if (asked.has_checkpoint() && reply.error().empty()) on_checkpoint(reply.step());
  }

  void on_event(const wire::Event& event) override {
    if (event.event() == "checkpoint") on_checkpoint(event.step());
  }

  /// Judged from the ledger, since a full disk can hold the history back for long.
  void on_record(const wire::Record& before, const wire::Record& written) override {
    if (written.cause() == wire::NO_CHECKPOINT_LEFT && (floor() > 0 || damaged_.empty()))
      cluster_.fail("checkpoints: it stopped for want of a sound one, with step {} on disk",
                    floor());
    // Each choice is judged once. It shows again if a rival's claim is undone by a restore.
    if (!written.has_restore()) return;
    const Step step = written.restore().cursor().step();
    const bool is_first = judged_.emplace(written.term(), written.era(), step).second;
    if (!is_first || before.has_restore()) return;
    if (written.restore().source() == wire::Restore::MEMORY) return;
    if (step < floor()) {
      cluster_.fail("checkpoints: step {} was on disk, but it went back to {}", floor(), step);
    }
    const bool starts_again = written.restore().source() == wire::Restore::START && last_.first > 0;
    if (starts_again && !disk_->size(store::kStartAgain))
      cluster_.fail("checkpoints: step {} was reported, and it started again unasked", last_.first);
  }

 private:
  using Two = std::pair<Step, Step>;

  void count_attempt() {
    if (cluster_.now() > counting_since_ + 1) {
      counting_since_ = cluster_.now();
      attempts_ = 0;
    }
    if (++attempts_ > 30) cluster_.fail("checkpoints: over 30 were begun in a second");
  }

  /// After a rollback, the last checkpoint can be of an earlier step than the furthest.
  void on_checkpoint(Step step) {
    if (step != last_.first) last_ = {step, last_.first};
    if (step > furthest_.first) furthest_ = {step, furthest_.first};
    if (step < furthest_.first) furthest_.second = std::max(furthest_.second, step);

    // Few runs go on to need it, so the folder is looked at as well.
    const auto manifests = store::Checkpoints(disk_).list().manifests;
    const auto is_enough = [&](const auto& listed) { return listed.cursor().step() >= floor(); };
    if (floor() > 0 && std::ranges::none_of(manifests, is_enough)) {
      cluster_.fail("checkpoints: step {} was on disk, and is gone", floor());
    }
  }

  Step floor() const { return std::max(floor(last_), floor(furthest_)); }

  /// Two are kept. If a newer one than was reported is damaged too, those may be the two.
  Step floor(const Two& two) const {
    if (!damaged_.contains(two.first)) return two.first;
    return *damaged_.rbegin() > two.first || damaged_.contains(two.second) ? 0 : two.second;
  }

  Cluster& cluster_;
  std::shared_ptr<store::Disk> disk_;
  Two last_;
  Two furthest_;
  std::set<Step> damaged_;
  bool was_disk_full_ = false;
  Seconds counting_since_ = 0;
  Seconds last_began_at_ = 0;
  int attempts_ = 0;
  std::set<std::tuple<std::uint64_t, std::uint64_t, Step>> judged_;  ///< Term, era and choice.
};

}  // namespace

std::unique_ptr<Watcher> check_checkpoints(Cluster& cluster) {
  return std::make_unique<CheckpointCheck>(cluster);
}

}  // namespace bellows::sim
