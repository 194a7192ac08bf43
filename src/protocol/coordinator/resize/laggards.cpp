#include "protocol/coordinator/resize/laggards.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "plan/planner.hpp"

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
    if (!is_current) continue;
    // A drain has no time to wait for the rest of the seeds.
    if (!resize.wave() && slowness(resize, node) > 0) {
      // With nobody else to be had, another plan can wait a little.
      constexpr Seconds kPatience = 8;
      if (!needs_its_suspects(resize) || !is_set_aside(node) || now > resize.began_at() + kPatience)
        why = blame(resize, node);
      continue;
    }
    if (!seeding.seeded()) continue;
    auto& follower = progress.followers.try_emplace(node, Follower{now, now}).first->second;
    // How far behind it is becomes clear only once its shadows have been timed.
    const bool is_early = now < follower.seeded_at + 2 * office_.order().step_s();
    // Balancing is not worth a long spell of held supersteps, unless it puts a node to work.
    const bool is_needed = resize.wave() || resize.to_count() > resize.from_count() ||
                           office_.order().release_by() > 0;
    if (is_early || seeding.ready() ||
        (is_needed && seeding.behind_s() < follower.behind_s - 0.5)) {
      follower.gained_at = now;
    }
    if (follower.gained_at == now)
      follower.behind_s = seeding.ready() ? kNever : seeding.behind_s();
    if (!seeding.ready() && is_failing(resize, node, follower)) why = blame(resize, node);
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

/// A plan's times rest on a model. A node that is as fast as the plan took it to be needs what it
/// needs.
Seconds Laggards::planned_for(const wire::Resize& resize, NodeId node) const {
  const auto& seeding = office_.report_of(node).seeding();
  const double surprise = seeding.slowdown() * survey_.handicap_of(node);
  const bool is_as_planned = !resize.wave() && surprise > 0 && surprise < 1.1;
  return std::max(usual_step(resize), is_as_planned ? seeding.full_load_s() : 0);
}

/// A plan knows nothing of a newcomer's speed, and one that is much slower than the owners may be
/// crawling. In a drain the job goes at its pace only if there is nobody else.
Seconds Laggards::usual_step(const wire::Resize& resize, NodeId node) const {
  const Seconds planned = planned_for(resize, node);
  const auto progress = progress_.find(resize.id());
  if (progress == progress_.end() || !is_suspect(node)) return planned;
  return std::min(planned, progress->second.trusted_s);
}

bool Laggards::needs_its_suspects(const wire::Resize& resize) const {
  return !resize.wave() && progress_.at(resize.id()).trusted_s == kNever;
}

bool Laggards::is_suspect(NodeId node) const {
  constexpr double kMuchSlower = 1.4;
  return !office_.context.view().is_working(node) &&
         office_.report_of(node).seeding().slowdown() > kMuchSlower;
}

/// What the nodes that are not suspect are seen to need.
void Laggards::time_the_trusted(const wire::Resize& drain) {
  auto& progress = progress_[drain.id()];
  std::set<NodeId> trusted(drain.target().nodes().begin(), drain.target().nodes().end());
  const auto suspects = std::erase_if(trusted, [this](NodeId node) { return is_suspect(node); });
  if (std::exchange(progress.suspects, suspects) != suspects) {
    const auto counts = [&](const wire::Member& it) { return trusted.contains(it.info().id()); };
    progress.do_trusted_suffice = plan::fits(survey_.situation(counts).problem);
  }
  progress.are_trusted_timed = true;
  progress.trusted_s =
      progress.do_trusted_suffice ? std::max(drain.step_before_s(), survey_.busiest_s()) : kNever;
  for (const NodeId node : drain.nodes()) {
    if (is_suspect(node)) continue;
    const auto& seeding = office_.report_of(node).seeding();
    if (seeding.resize() != drain.id() || !seeding.checked()) progress.are_trusted_timed = false;
    progress.trusted_s = std::max(progress.trusted_s, seeding.full_load_s());
    // It was planned for only for lack of others, but has recovered.
    if (seeding.resize() == drain.id() && seeding.checked()) aside_.erase(node);
  }
}

/// The longest superstep that a newcomer may have, and not be slower than the plan took it to be.
Seconds Laggards::allowance(const wire::Resize& resize, NodeId node) const {
  const auto progress = progress_.find(resize.id());
  const bool can_compare = progress != progress_.end() && progress->second.are_trusted_timed;
  return 1.05 * (can_compare ? usual_step(resize, node) : planned_for(resize, node)) + 0.2;
}

Seconds Laggards::slowness(const wire::Resize& resize, NodeId node) const {
  if (office_.context.view().is_working(node) || (!resize.wave() && resize.step_s() == 0)) return 0;
  return std::max(0.0, office_.report_of(node).seeding().load_s() - allowance(resize, node));
}

Seconds Laggards::pace_for(const wire::Resize& resize) {
  if (!resize.wave()) time_the_trusted(resize);
  if (resize.step_s() == 0 && !resize.wave()) return 0;
  const auto& followers = progress_[resize.id()].followers;
  Seconds pace = 0;
  for (const NodeId node : resize.nodes()) {
    const auto& seeding = office_.report_of(node).seeding();
    if (office_.context.view().is_working(node) || seeding.resize() != resize.id()) continue;
    if (!office_.has_just_reported(node)) continue;
    // In a wave they usually have time to spare, and catch up by themselves.
    const bool is_overdue =
        followers.contains(node) &&
        office_.context.job_time() > followers.at(node).seeded_at + 2 * seeding.load_s() + 1;
    if (resize.wave() && (!is_overdue || slowness(resize, node) > 0)) continue;
    // The job may as well slow down to the pace that it will have afterwards, as let them fall
    // behind.
    const Seconds behind = resize.wave() ? 0 : seeding.behind_s();
    const Seconds load =
        std::max(seeding.load_s(), std::min(seeding.load_s() + behind, seeding.full_load_s()));
    const Seconds usual = usual_step(resize, node);
    // It would not catch up anyway.
    if (is_suspect(node) && seeding.full_load_s() > 1.05 * usual + 0.3) continue;
    if (resize.wave()) {
      // A grow has no deadline, so it is not worth a stall that anyone would notice; unless
      // the debt would then take for ever.
      const Seconds extra = std::clamp(seeding.behind_s() / 10, 0.3, 1.0);
      pace = std::max(pace, std::min(load + seeding.catch_up_s(), std::max(load, usual) + extra));
      continue;
    }
    const Seconds catch_up =
        load > usual + 0.3 ? std::min(seeding.catch_up_s(), 1.0) : seeding.catch_up_s();
    pace = std::max(pace, std::min(load, usual + 0.3) + catch_up);
  }
  return pace;
}

bool Laggards::is_failing(const wire::Resize& resize, NodeId node, const Follower& follower) const {
  const Seconds step_s = office_.order().step_s();
  const bool can_tell = resize.wave() ? office_.barrier_s > 0 : resize.step_s() > 0;
  const Seconds due = slowness(resize, node) > 0 ? follower.seeded_at + step_s
                                                 : follower.gained_at + 8 * step_s + 16;
  return can_tell && office_.context.job_time() >= due;
}

/// A drain's only receiver is given time to recover. After that the job goes at its speed, if that
/// can still meet the deadline.
bool Laggards::must_make_do_with(const wire::Resize& resize, NodeId node) const {
  constexpr Seconds kForSeeds = 45;
  const Seconds left = office_.order().release_by() - office_.context.job_time();
  const Seconds step_s = office_.report_of(node).seeding().full_load_s();
  return needs_its_suspects(resize) && left < 4 * step_s + kForSeeds && left > 3 * step_s;
}

/// Sees that the next plan gives the node less, or nothing.
std::string Laggards::blame(const wire::Resize& resize, NodeId node) {
  const auto& member = *office_.context.view().member(node);
  auto why = fmt::format("node {} cannot keep up with its share", member.info().name());
  slow_at_[node] = office_.context.now();
  if (member.working()) return why;
  const auto& seeding = office_.report_of(node).seeding();
  const double speed = survey_.handicap_of(node);
  double factor =
      slowness(resize, node) > 0 ? 1.15 * seeding.load_s() / allowance(resize, node) : 1.5;
  // The measured slowdown is exact, where the plan's share is only what fitted.
  const bool explains_it = seeding.slowdown() * speed > 1.1;
  if (explains_it) factor = seeding.slowdown() * speed;
  constexpr double kUseless = 0.3;
  if (survey_.handicap(node, factor) < kUseless) {
    if (!must_make_do_with(resize, node)) try_again_later(node);
  } else if (!resize.wave() && speed < 1 && is_suspect(node) && !needs_its_suspects(resize)) {
    set_aside(node, 30);
  }
  return why;
}

bool Laggards::try_again_later(NodeId node) {
  if (!survey_.lift_handicap(node)) return false;
  set_aside(node, 30);
  return true;
}

void Laggards::set_aside(NodeId node, Seconds first_time) {
  constexpr int kMaxDoublings = 6;
  const Seconds longest = 60 + 10 * office_.order().step_s();
  auto& aside = aside_[node];
  aside.until = office_.context.now() + std::min(std::ldexp(first_time, aside.times), longest);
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
