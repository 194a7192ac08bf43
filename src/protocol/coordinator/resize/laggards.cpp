#include "protocol/coordinator/resize/laggards.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <vector>

namespace bellows::protocol {
namespace {

/// Machines may differ twofold. One that is slower than this, against the owners, is crawling.
constexpr double kLeastSpeed = 0.4;

}  // namespace

// ---- Finding them.

std::optional<std::string> Laggards::review(const wire::Resize& resize) {
  const auto has_come_since = [&](const wire::Member& member) {
    return member.joined_at() > resize.began_at() && !member.has_deadline();
  };
  if (pace_.needs_its_suspects(resize) &&
      std::ranges::any_of(office_.draft().members(), has_come_since)) {
    return "a node has come that may be faster";
  }
  std::optional<std::string> why;
  for (const NodeId node : resize.nodes()) {
    const auto& seeding = office_.seeding_of(resize, node);
    // It was planned for only for lack of others, but has recovered.
    if (!resize.wave() && seeding.checked() && !pace_.is_suspect(node)) aside_.erase(node);
    if (seeding.resize() != 0 && cannot_keep_up(resize, node)) why = blame(resize, node);
  }
  return why ? why : find_stragglers(resize);
}

/// Its share may be small enough to hide that. But once it works, the barrier waits for it, and
/// for whatever it is given next. One that is as slow time after time is only a slow machine.
bool Laggards::is_crawling(const wire::Resize& resize, NodeId node) const {
  constexpr int kTrials = 3;
  constexpr Seconds kNoise = 0.3;
  const auto& seeding = office_.seeding_of(resize, node);
  return pace_.is_suspect(node) && kLeastSpeed * seeding.slowdown() > 1 &&
         seeding.load_s() > kNoise && (!aside_.contains(node) || aside_.at(node).times < kTrials);
}

bool Laggards::cannot_keep_up(const wire::Resize& resize, NodeId node) {
  if (is_crawling(resize, node) && !pace_.needs_its_suspects(resize)) return true;
  const auto& seeding = office_.seeding_of(resize, node);
  const Seconds now = office_.context.job_time();
  const Seconds step_s = office_.order().step_s();
  const bool is_slow = pace_.slowness(resize, node) > 0;
  // A drain has no time to wait for the rest of the seeds.
  if (!resize.wave() && is_slow) {
    // With nobody else to be had, another plan can wait a little.
    constexpr Seconds kPatience = 8;
    return !pace_.needs_its_suspects(resize) || !is_set_aside(node) ||
           now > resize.began_at() + kPatience;
  }
  // Nor need a wave, if those that have come are too much already.
  if (!seeding.seeded()) return is_slow && office_.barrier_s > 0;
  auto& followers = progress_[resize.id()].followers;
  auto& follower = followers.try_emplace(node, Follower{now, now}).first->second;
  // How far behind it is becomes clear only once its shadows have been timed.
  const bool is_early = now < follower.seeded_at + 2 * step_s;
  // Balancing is not worth a long spell of held supersteps, unless it puts a node to work.
  const bool is_needed =
      resize.wave() || resize.to_count() > resize.from_count() || office_.order().release_by() > 0;
  if (is_early || seeding.ready() || (is_needed && seeding.behind_s() < follower.behind_s - 0.5)) {
    follower.gained_at = now;
    follower.behind_s = seeding.ready() ? kNever : seeding.behind_s();
  }
  if (seeding.ready() || office_.barrier_s == 0) return false;
  return now >= (is_slow ? follower.seeded_at + step_s : follower.gained_at + 8 * step_s + 16);
}

/// Newcomers whose seeds have yet to come. Links differ, so once half are ready the rest are given
/// twice as long again as those took.
std::optional<std::string> Laggards::find_stragglers(const wire::Resize& resize) {
  const auto& view = office_.context.view();
  const Seconds now = office_.context.job_time();
  const auto is_ready = [&](NodeId node) { return office_.seeding_of(resize, node).ready(); };
  if (2 * std::ranges::count_if(resize.nodes(), is_ready) < resize.nodes_size()) return {};
  auto& progress = progress_[resize.id()];
  if (!progress.most_ready_at) {
    progress.most_ready_at = now;
    seeding_s_ = std::max(seeding_s_, now - resize.began_at());
  }
  if (now < *progress.most_ready_at + 2 * seeding_s_ + office_.order().step_s() + 2) return {};
  std::optional<std::string> why;
  for (const NodeId node : resize.nodes()) {
    if (view.is_working(node) || is_ready(node) || progress.followers.contains(node)) continue;
    set_aside(node, 5);
    why = fmt::format("node {} is far behind the others", view.member(node)->info().name());
  }
  // Its share may just be the larger. The next to get it has longer, or a drain might never end.
  if (why && !resize.wave()) seeding_s_ = now - resize.began_at();
  return why;
}

// ---- Dealing with them.

/// A drain's only receiver is given time to recover. After that the job goes at its speed, if that
/// can still meet the deadline.
bool Laggards::must_make_do_with(const wire::Resize& resize, NodeId node) const {
  constexpr Seconds kForSeeds = 45;
  const Seconds left = office_.order().release_by() - office_.context.job_time();
  const Seconds step_s = office_.report_of(node).seeding().full_load_s();
  return pace_.needs_its_suspects(resize) && left < 4 * step_s + kForSeeds && left > 3 * step_s;
}

/// Sees that the next plan gives the node less, or nothing.
std::string Laggards::blame(const wire::Resize& resize, NodeId node) {
  const auto& member = *office_.context.view().member(node);
  auto why = fmt::format("node {} cannot keep up with its share", member.info().name());
  slow_at_[node] = office_.context.now();
  if (member.working()) return why;
  const auto& seeding = office_.report_of(node).seeding();
  const double speed = survey_.handicap_of(node);
  double factor = pace_.slowness(resize, node) > 0
                      ? 1.15 * seeding.load_s() / pace_.allowance(resize, node)
                      : 1.5;
  // The measured slowdown is exact, where the plan's share is only what fitted.
  const bool explains_it = seeding.slowdown() * speed > 1.1;
  if (explains_it) factor = seeding.slowdown() * speed;
  // One that does not crawl is tried with smaller shares, until the planner finds one that suits.
  constexpr double kLeastShare = 0.15;
  const bool is_slow = kLeastSpeed * seeding.slowdown() > 1;
  if (survey_.handicap(node, factor) < (is_slow || !resize.wave() ? kLeastSpeed : kLeastShare)) {
    if (!must_make_do_with(resize, node)) try_again_later(node);
  } else if (!resize.wave() && speed < 1 && pace_.is_suspect(node) &&
             !pace_.needs_its_suspects(resize)) {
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
  if (office_.draft().resizes().empty()) seeding_s_ = 0;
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
