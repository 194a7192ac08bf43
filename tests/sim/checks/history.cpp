#include <string>
#include <vector>

#include "base/check.hpp"
#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

constexpr NodeId kFollowerId = 8;
constexpr Seconds kPollGap = 0.3;

class HistoryCheck : public Watcher {
 public:
  explicit HistoryCheck(Cluster& cluster)
      : cluster_(cluster), disk_(cluster.job_volume(), kFollowerId), follower_(disk_) {
    if (cluster.scenario().followed) follow();
  }

  void on_fault(const Fault& fault) override {
    if (fault.kind == FaultKind::kBlackout) compare(cluster_.whole_history());
  }

  void on_end(const std::vector<wire::Event>& history) override { compare(history); }

 private:
  void follow() {
    try {
      follower_.read_new([&](std::string_view line) { told_.emplace_back(line); });
    } catch (const Error& error) {
      if (!cluster_.scenario().failing_disk) throw;
      cluster_.note("the follower: {}", error.what());
    }
    cluster_.timeline().after(kPollGap, [this] { follow(); });
  }

  void compare(const std::vector<wire::Event>& history) {
    for (std::size_t i = 0; i < told_.size(); ++i) {
      if (i < history.size() && store::event_json(history[i]) == told_[i]) continue;
      return cluster_.fail("history: a follower was told {}, which is gone", told_[i]);
    }
  }

  Cluster& cluster_;
  Volume::Mount disk_;
  store::HistoryReader follower_;
  std::vector<std::string> told_;
};

}  // namespace

std::unique_ptr<Watcher> check_history(Cluster& cluster) {
  return std::make_unique<HistoryCheck>(cluster);
}

}  // namespace bellows::sim
