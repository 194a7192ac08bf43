#include <algorithm>
#include <utility>

#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

class AnswerCheck : public Watcher {
 public:
  explicit AnswerCheck(Cluster& cluster) : cluster_(cluster) {}

  /// A job may stop, to be resumed, if its program is at fault or a sick node is its only one.
  void on_record(const wire::Record& before, const wire::Record& written) override {
    if (before.has_halt() || !written.has_halt()) return;
    const auto is_sick = [&](const wire::Member& member) {
      return cluster_.process(member.info().id()).has_crashed();
    };
    const bool is_poisoned = cluster_.machines().front().poison != nullptr;
    // A second node that fails as the first did is the proof of a fault in the program.
    may_fail_ =
        is_poisoned || crashes_ > 1 || (before.members_size() == 1 && is_sick(before.members(0)));
  }

  void on_fault(const Fault& fault) override {
    if (fault.kind == FaultKind::kKernelCrash) ++crashes_;
  }

  void on_event(const wire::Event& event) override {
    // A job is right to stop for a machine that errs. What it finishes with is checked all the
    // same.
    if (std::ranges::any_of(cluster_.machines(),
                            [](const Machine& it) { return it.errs != nullptr; }))
      return;
    if (event.event() == "failed" && !std::exchange(may_fail_, false))
      cluster_.fail("answer: the job failed: {}", event.why());
    // The kernels are pure, so a shadow that differs from its owner was fed wrongly.
    if (event.event() == "resize_abort" && event.why().find("impure") != std::string::npos) {
      cluster_.fail("answer: {}", event.why());
    }
  }

  void on_end(const std::vector<wire::Event>& history) override {
    const Answer expected = cluster_.scenario().workload.run_serially();
    std::vector<std::string> output;
    int endings = 0;
    for (const wire::Event& event : history) {
      if (event.event() == "output") output.push_back(event.text());
      if (event.event() != "finished") continue;
      ++endings;
      if (event.digest() != expected.digest || event.step() != expected.steps) {
        cluster_.fail("answer: digest {} at step {}, not {} at step {}", event.digest(),
                      event.step(), expected.digest, expected.steps);
      }
    }
    if (endings != 1) cluster_.fail("answer: the job finished {} times", endings);
    if (output != expected.output) {
      cluster_.fail("answer: {} lines of output that differ from a serial run's {}", output.size(),
                    expected.output.size());
    }
  }

 private:
  Cluster& cluster_;
  bool may_fail_ = false;
  int crashes_ = 0;
};

}  // namespace

std::unique_ptr<Watcher> check_answer(Cluster& cluster) {
  return std::make_unique<AnswerCheck>(cluster);
}

}  // namespace bellows::sim
