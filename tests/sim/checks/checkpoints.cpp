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
    // After a rollback to a save, the newest checkpoint can be of an earlier step than the last.
    if (event.event() == "checkpoint" && event.step() != newest_) {
      previous_ = std::exchange(newest_, event.step());
    }
    if (event.event() != "rollback" && event.event() != "started") return;
    if (event.source() != "memory" && event.step() < floor()) {
      cluster_.fail("checkpoints: step {} was on disk, but it went back to {} from {}", floor(),
                    event.step(), event.source());
    }
    if (event.step() < newest_) newest_ = previous_ = std::min(previous_, event.step());
  }

 private:
  void on_checkpoint(Step step) {
    if (step > newest_) previous_ = std::exchange(newest_, step);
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
