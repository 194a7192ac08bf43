#include "protocol/coordinator/resize/pace.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/core/stall.hpp"

namespace bellows::protocol {
namespace {

/// Its commit may then come at any moment.
bool counts_on_the_pace(const wire::Seeding& seeding) {
  return seeding.ready() && seeding.pace_s() > seeding.load_s();
}

}  // namespace

/// It falls too, since what was asked for may have been timed in a crawl that is over. But a node
/// whose resize is committed says no more, and has counted on it until the switch.
void Pace::review() {
  std::erase_if(seeded_at_, [&](const auto& entry) {
    return office_.report_of(entry.first).seeding().resize() != entry.second.wave;
  });
  const auto& resizes = office_.context.record().resizes();
  const Seconds before = office_.order().pace_s();
  Seconds pace = office_.has_switched() ? 0 : before;
  if (const Seconds braked = brake_.pace(); !resizes.empty()) pace = std::max(pace, braked);
  for (const auto& resize : resizes) {
    if (!resize.wave()) time_the_trusted(resize);
    for (const NodeId node : resize.nodes()) {
      if (is_worth_waiting_for(resize, node)) pace = std::max(pace, pace_for(resize, node));
    }
  }
  // Every change goes down the whole tree.
  if (pace > 1.03 * before || pace < before - 0.2) office_.edit_order().set_pace_s(pace);
}

bool Pace::is_worth_waiting_for(const wire::Resize& resize, NodeId node) {
  const auto& seeding = office_.seeding_of(resize, node);
  if (seeding.pace_s() == 0 || !office_.has_just_reported(node)) return false;
  // It would not catch up anyway.
  if (is_suspect(node) && seeding.full_load_s() > 1.05 * usual_step(resize, node) + 0.3)
    return false;
  // The job may as well slow down to the pace that it will have after a drain. In a wave newcomers
  // usually have time to spare, and catch up by themselves.
  if (!resize.wave()) return true;
  if (counts_on_the_pace(seeding)) return true;
  const Seconds now = office_.context.job_time();
  if (seeding.seeded()) seeded_at_.try_emplace(node, Seeded{resize.id(), now});
  if (!seeded_at_.contains(node) || slowness(resize, node) > 0) return false;
  return seeding.behind_s() > kDeepDebt ||
         now > seeded_at_.at(node).time + 2 * seeding.load_s() + 1;
}

Seconds Pace::pace_for(const wire::Resize& resize, NodeId node) const {
  const auto& seeding = office_.seeding_of(resize, node);
  const bool is_working = office_.context.view().is_working(node);
  const Seconds believed =
      std::min(seeding.full_load_s(), is_working ? kNever : usual_step(resize, node));
  const Seconds most = 1.03 * believed < seeding.full_load_s() ? kMostHeld : kMostPaced;
  constexpr double kLessNoise = 0.98;
  return std::min(seeding.pace_s(), kLessNoise * std::max(survey_.busiest_s(), believed) + most);
}

Seconds Pace::shortfall(const wire::Resize& resize, NodeId node) const {
  constexpr Seconds kHarmless = 0.6;
  const auto& seeding = office_.seeding_of(resize, node);
  const Seconds missing = seeding.pace_s() - office_.order().pace_s();
  return counts_on_the_pace(seeding) && missing > kHarmless ? missing : 0;
}

// ---- What a newcomer may cost.

bool Pace::is_suspect(NodeId node) const {
  constexpr double kMuchSlower = 1.4;
  return !office_.context.view().is_working(node) &&
         office_.report_of(node).seeding().slowdown() > kMuchSlower;
}

bool Pace::needs_its_suspects(const wire::Resize& resize) const {
  return trusted_.drain == resize.id() && !trusted_.suffice;
}

void Pace::time_the_trusted(const wire::Resize& drain) {
  if (trusted_.drain != drain.id()) trusted_ = {.drain = drain.id()};
  std::set<NodeId> nodes(drain.target().nodes().begin(), drain.target().nodes().end());
  const auto suspects = std::erase_if(nodes, [this](NodeId node) { return is_suspect(node); });
  if (std::exchange(trusted_.suspects, suspects) != suspects) {
    const auto counts = [&](const wire::Member& it) { return nodes.contains(it.info().id()); };
    auto problem = survey_.situation(counts).problem;
    // A leaver that is queued has its part in this drain's layout.
    for (auto& node : problem.nodes) node.leaving = false;
    trusted_.suffice = plan::fits(problem);
  }
  trusted_.are_timed = true;
  trusted_.step_s =
      trusted_.suffice ? std::max(drain.step_before_s(), survey_.busiest_s()) : kNever;
  for (const NodeId node : drain.nodes()) {
    if (is_suspect(node)) continue;
    const auto& seeding = office_.seeding_of(drain, node);
    trusted_.are_timed = trusted_.are_timed && seeding.checked();
    trusted_.step_s = std::max(trusted_.step_s, seeding.full_load_s());
  }
}

/// What a superstep takes with no waiting for shadows, before or after the resize. A plan's times
/// rest on a model, so in a drain a node that is as fast as it was taken to be needs what it needs.
Seconds Pace::planned_step(const wire::Resize& resize, NodeId node) const {
  const Seconds planned =
      resize.step_s() > 0 ? std::max(resize.step_s(), survey_.busiest_s()) : office_.barrier_s;
  if (resize.wave()) return std::min(planned, office_.barrier_s);
  const auto& seeding = office_.report_of(node).seeding();
  const double surprise = seeding.slowdown() * survey_.handicap_of(node);
  return std::max(planned, surprise > 0 && surprise < 1.1 ? seeding.full_load_s() : 0);
}

/// A drain goes at a suspect's pace only if there is nobody else.
Seconds Pace::usual_step(const wire::Resize& resize, NodeId node) const {
  const bool is_bounded = trusted_.drain == resize.id() && is_suspect(node);
  return std::min(planned_step(resize, node), is_bounded ? trusted_.step_s : kNever);
}

Seconds Pace::allowance(const wire::Resize& resize, NodeId node) const {
  return 1.05 * (trusted_.are_timed ? usual_step(resize, node) : planned_step(resize, node)) + 0.2;
}

Seconds Pace::slowness(const wire::Resize& resize, NodeId node) const {
  const auto& seeding = office_.report_of(node).seeding();
  const bool can_tell = resize.wave() || resize.step_s() > 0 || seeding.slowdown() > 0;
  if (!can_tell || office_.context.view().is_working(node)) return 0;
  // A suspect is not waited for, and so may never get as far as timing all its shadows.
  const Seconds load = std::max(seeding.load_s(), is_suspect(node) ? seeding.full_load_s() : 0);
  return std::max(0.0, load - allowance(resize, node));
}

}  // namespace bellows::protocol
