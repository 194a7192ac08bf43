#include "protocol/coordinator/resize/laggards.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace bellows::protocol {

std::optional<std::string> Laggards::review(const wire::Resize& resize) {
  const auto& view = office_.context.view();
  const Seconds now = office_.context.job_time();
  const Seconds step_s = office_.order().step_s();
  auto& progress = progress_[resize.id()];
  std::vector<NodeId> unready;
  std::optional<std::string> why;
  for (const NodeId node : resize.nodes()) {
    const auto& seeding = office_.report_of(node).seeding();
    const bool is_current = seeding.resize() == resize.id();
    if (!is_current || !seeding.ready()) unready.push_back(node);
    if (!is_current || !seeding.seeded()) continue;
    auto& follower = progress.followers.try_emplace(node, Follower{now, now}).first->second;
    // How far behind it is becomes clear only once its shadows have been timed.
    const bool is_early = now < follower.seeded_at + 2 * office_.order().step_s();
    if (is_early || seeding.ready() || seeding.behind_s() < follower.behind_s - 0.5) {
      follower.gained_at = now;
    }
    if (follower.gained_at == now)
      follower.behind_s = seeding.ready() ? kNever : seeding.behind_s();
    if (auto slow = seeding.ready() ? std::nullopt : review_seeded(resize, node, follower))
      why = slow;
  }
  if (why) return why;

  // Links differ, so the rest are given twice as long again as the first half took.
  if (2 * std::ssize(unready) > resize.nodes_size()) return std::nullopt;
  // Those that have their seeds have been judged above.
  std::erase_if(unready, [&](NodeId node) { return progress.followers.contains(node); });
  if (!progress.most_ready_at) progress.most_ready_at = now;
  const Seconds took = *progress.most_ready_at - resize.began_at();
  if (now < *progress.most_ready_at + 2 * took + step_s + 2) return std::nullopt;
  for (const NodeId node : unready) {
    if (view.is_working(node)) continue;
    set_aside(node, 5);
    why = fmt::format("node {} is far behind the others", view.member(node)->info().name());
  }
  return why;
}

/// What a superstep takes with no waiting for shadows, before or after the resize.
Seconds Laggards::usual_step(const wire::Resize& resize) const {
  if (resize.step_s() == 0) return office_.barrier_s;
  const Seconds planned = std::max(resize.step_s(), survey_.busiest_s());
  return resize.wave() ? std::min(planned, office_.barrier_s) : planned;
}

/// The longest superstep that a newcomer may have, and not be slower than the plan took it to be.
Seconds Laggards::allowance(const wire::Resize& resize) const {
  return 1.05 * usual_step(resize) + 0.2;
}

Seconds Laggards::pace_for(const wire::Resize& resize) {
  const auto& followers = progress_[resize.id()].followers;
  if (resize.step_s() == 0 && !resize.wave()) return 0;
  const Seconds allowed = allowance(resize);
  Seconds pace = 0;
  for (const NodeId node : resize.nodes()) {
    const auto& seeding = office_.report_of(node).seeding();
    if (office_.context.view().is_working(node) || seeding.resize() != resize.id()) continue;
    // In a wave they usually have time to spare, and catch up by themselves.
    const bool is_overdue =
        followers.contains(node) &&
        office_.context.job_time() > followers.at(node).seeded_at + 2 * seeding.load_s() + 1;
    if (resize.wave() && (!is_overdue || seeding.load_s() > allowed)) continue;
    const bool may_hurry = !resize.wave() && seeding.load_s() <= allowed;
    const Seconds catch_up = may_hurry ? seeding.catch_up_s() : std::min(seeding.catch_up_s(), 1.0);
    // The job may as well slow down to the pace that it will have afterwards, as let them fall
    // behind.
    const Seconds behind = resize.wave() ? 0 : seeding.behind_s();
    const Seconds load =
        std::max(seeding.load_s(), std::min(seeding.load_s() + behind, seeding.full_load_s()));
    pace = std::max(pace, std::min(load, usual_step(resize) + 0.3) + catch_up);
  }
  return pace;
}

std::optional<std::string> Laggards::review_seeded(const wire::Resize& resize, NodeId node,
                                                   const Follower& follower) {
  const Seconds step_s = office_.order().step_s();
  const Seconds load_s = office_.report_of(node).seeding().load_s();
  const bool is_newcomer = !office_.context.view().is_working(node);
  const bool is_too_slow = is_newcomer && load_s > allowance(resize);
  const bool can_tell = resize.wave() ? office_.barrier_s > 0 : resize.step_s() > 0;
  const Seconds due =
      is_too_slow ? follower.seeded_at + step_s : follower.gained_at + 8 * step_s + 16;
  if (!can_tell || office_.context.job_time() < due) return std::nullopt;
  const double factor = is_too_slow ? 1.15 * load_s / allowance(resize) : 1.5;
  slow_at_[node] = office_.context.now();
  constexpr double kUseless = 0.3;
  if (is_newcomer && survey_.handicap(node, factor) < kUseless) try_again_later(node);
  return fmt::format("node {} cannot keep up with its share",
                     office_.context.view().member(node)->info().name());
}

bool Laggards::try_again_later(NodeId node) {
  if (!survey_.lift_handicap(node)) return false;
  set_aside(node, 30);
  return true;
}

void Laggards::set_aside(NodeId node, Seconds first_time) {
  constexpr int kMaxDoublings = 6;
  auto& aside = aside_[node];
  aside.until = office_.context.now() + std::ldexp(first_time, aside.times);
  aside.times = std::min(aside.times + 1, kMaxDoublings);
}

bool Laggards::is_on_trial(NodeId node) const {
  const auto found = slow_at_.find(node);
  return found != slow_at_.end() &&
         office_.context.now() < found->second + 2 * office_.order().step_s();
}

bool Laggards::is_set_aside(NodeId node) const {
  const auto found = aside_.find(node);
  return office_.cut_off.contains(node) ||
         (found != aside_.end() && office_.context.now() < found->second.until);
}

void Laggards::forget_old() {
  std::erase_if(progress_, [&](const auto& entry) {
    const auto& resizes = office_.draft().resizes();
    return std::ranges::find(resizes, entry.first, &wire::Resize::id) == resizes.end();
  });
  std::erase_if(slow_at_, [&](const auto& entry) { return !is_on_trial(entry.first); });
  std::erase_if(aside_, [&](const auto& entry) {
    return office_.context.view().member(entry.first) == nullptr;
  });
}

}  // namespace bellows::protocol
