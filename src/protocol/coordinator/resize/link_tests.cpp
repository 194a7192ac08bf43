#include "protocol/coordinator/resize/link_tests.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "protocol/coordinator/resize/tuning.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/memory.hpp"

namespace bellows::protocol {

Seconds LinkTests::time_for_sample() const {
  const auto bytes = static_cast<double>(sample_bytes(state_.context.engine()));
  return tuning::kProbeInterval + tuning::kSlowestKeeper * bytes / survey_.pulse().link_bytes_per_s;
}

void LinkTests::call(NodeId spare) {
  if (has_passed(spare) || due_at_.contains(spare)) return;
  // The first ones pay for new connections, so there is time for a second try.
  due_at_[spare] = state_.context.now() + tuning::kLinkTrial + 4 * time_for_sample();
  state_.needs_review = true;
}

bool LinkTests::is_failing(NodeId node) const {
  return due_at_.contains(node) && state_.context.has_passed(due_at_.at(node));
}

void LinkTests::review() {
  const View& view = state_.context.view();
  for (const auto& resize : state_.draft().resizes()) {
    for (const NodeId node : resize.nodes()) {
      if (state_.seeding_of(resize, node).seeded()) passed_.insert(node);
    }
  }
  // However slowly it comes, a copy on a second host is better than none.
  const bool any_will_do = state_.draft().layout().separation() <= wire::SAME_HOST;
  for (const auto& [node, due_at] : due_at_) {
    const auto& report = state_.report_of(node);
    if (report.has_sample_s() && (any_will_do || report.sample_s() <= time_for_sample()))
      passed_.insert(node);
  }
  std::erase_if(passed_, [&](NodeId node) { return view.member(node) == nullptr; });
  std::erase_if(due_at_, [&](const auto& entry) {
    const auto* member = view.member(entry.first);
    return member == nullptr || member->working() || member->has_deadline() ||
           has_passed(entry.first);
  });
  std::vector<NodeId> called;
  for (const auto& [node, due_at] : due_at_) {
    called.push_back(node);
    if (!state_.context.has_passed(due_at + state_.context.failure_timeout())) continue;
    state_.event_log.remind(
        "link test",
        fmt::format("spare node {} is given no saved copies to keep, as tiles reach it "
                    "too slowly or not at all; check its link and its --bulk-listen",
                    view.member(node)->info().name()));
  }
  if (!std::ranges::equal(called, state_.order().link_tests()))
    state_.edit_order().mutable_link_tests()->Assign(called.begin(), called.end());
}

}  // namespace bellows::protocol
