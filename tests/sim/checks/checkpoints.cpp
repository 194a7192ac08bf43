#include <set>
#include <string>

#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

class CheckpointCheck : public Watcher {
 public:
  explicit CheckpointCheck(Cluster& cluster) : cluster_(cluster) {}

  void on_fault(const Fault& fault) override {
    if (fault.kind != FaultKind::kCheckpointDamage) return;
    damaged_.insert(std::stoull(fault.file.substr(fault.file.find('/') + 1)));
  }

  void on_reply(const wire::Request& asked, const wire::Reply& reply, Seconds) override {
    if (asked.has_checkpoint() && reply.error().empty()) on_checkpoint(reply.step());
  }

  void on_event(const wire::Event& event) override {
    if (event.event() == "checkpoint") on_checkpoint(event.step());
  }

  /// Judged from the ledger, since a full disk can hold the history back for long.
  void on_record(const wire::Record& before, const wire::Record& written) override {
    if (!written.has_restore() || before.has_restore()) return;
    const Step step = written.restore().cursor().step();
    if (written.restore().source() == wire::Restore::MEMORY) return;
    if (step < floor()) {
      cluster_.fail("checkpoints: step {} was on disk, but it went back to {}", floor(), step);
    }
  }

 private:
  /// After a rollback to a save, the newest checkpoint can be of an earlier step than the last.
  void on_checkpoint(Step step) {
    if (step != newest_) previous_ = std::exchange(newest_, step);
  }

  /// Two are kept. If a newer one than was reported is damaged too, those may be the two.
  Step floor() const {
    if (!damaged_.contains(newest_)) return newest_;
    return *damaged_.rbegin() > newest_ || damaged_.contains(previous_) ? 0 : previous_;
  }

  Cluster& cluster_;
  Step newest_ = 0;
  Step previous_ = 0;
  std::set<Step> damaged_;
};

}  // namespace

std::unique_ptr<Watcher> check_checkpoints(Cluster& cluster) {
  return std::make_unique<CheckpointCheck>(cluster);
}

}  // namespace bellows::sim
