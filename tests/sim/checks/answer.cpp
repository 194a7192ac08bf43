#include <algorithm>
#include <map>
#include <set>

#include "protocol/core/view.hpp"
#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

class AnswerCheck : public Watcher {
 public:
  explicit AnswerCheck(Cluster& cluster) : cluster_(cluster) {}

  /// A job may stop, to be resumed, if its program is at fault or a sick node is its only one.
  /// Where several fall sick, it may also stop for want of one that is well, or for what looks like
  /// a fault of the program: a second crash of the very same call, or more than two of any.
  void on_record(const wire::Record& before, const wire::Record& written) override {
    for (const wire::Event& event : written.events()) {
      if (event.event() == "fault") failed_on_[event.why()].insert(event.node());
    }
    if (before.has_halt() || !written.has_halt()) return;
    const auto is_sick = [&](const wire::Member& member) {
      return cluster_.process(member.info().id()).has_crashed() ||
             protocol::retirement_of(written, member.info().id()) != nullptr;
    };
    const auto has_failed_twice = [&](const auto& call) {
      return call.second.size() > 1 && written.halt().why().starts_with(call.first);
    };
    const bool is_poisoned = cluster_.machines().front().poison != nullptr;
    const bool is_alone =
        before.members_size() == 1 && cluster_.process(before.members(0).info().id()).has_crashed();
    const bool are_many_sick = cluster_.scenario().harshness.several_sick &&
                               (crashes_ > 2 || std::ranges::any_of(failed_on_, has_failed_twice) ||
                                std::ranges::all_of(written.members(), is_sick));
    // On a full disk, the event may be logged only after later halts.
    if (is_poisoned || is_alone || are_many_sick) may_fail_for_.insert(written.halt().why());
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
    if (event.event() == "failed" && !may_fail_for_.extract(event.why()))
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
  std::multiset<std::string> may_fail_for_;
  int crashes_ = 0;
  std::map<std::string, std::set<std::string>> failed_on_;
};

}  // namespace

std::unique_ptr<Watcher> check_answer(Cluster& cluster) {
  return std::make_unique<AnswerCheck>(cluster);
}

}  // namespace bellows::sim
