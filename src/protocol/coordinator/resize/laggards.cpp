#include "protocol/coordinator/resize/laggards.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "plan/planner.hpp"
#include "protocol/coordinator/record/probation.hpp"
#include "protocol/coordinator/resize/premise.hpp"
#include "protocol/coordinator/resize/tuning.hpp"

namespace bellows::protocol {

// ---- Finding them.

std::optional<std::string> Laggards::review(const wire::Resize& resize, const Ruling& ruling) {
  BELLOWS_CHECK(std::ssize(ruling.followers) == resize.nodes_size());
  const auto& view = state_.context.view();
  const Seconds now = state_.context.job_time();
  const double due_bytes = bytes_due(resize, ruling);
  const auto stuck = find_stuck(resize, ruling);
  const auto hindrances = find_hindrances(resize, ruling);
  std::optional<std::string> why;
  for (int i = 0; i < resize.nodes_size(); ++i) {
    const NodeId node = resize.nodes(i);
    const auto& name = view.member(node)->info().name();
    const auto& ruled = ruling.followers[i];
    const auto& seeding = state_.seeding_of(resize, node);
    if (stays_too_slow(resize, node, ruled) || node == stuck) {
      if (!view.is_working(node)) give_less_to(node, resize, ruling);
      why = fmt::format("node {} cannot keep up with its share", name);
    } else if (ruled.bars_shortcut && !has_a_past(node)) {
      // Only once, since the tiles may not fit without it.
      set_aside(node);
      why = fmt::format("there is no time to check node {}", name);
    } else if (hindrances.contains(node)) {
      set_aside(node);
      why = fmt::format("node {} would make the leavers late", name);
    } else if (!view.is_working(node) && !seeding.seeded() && seeding.bytes_done() < due_bytes &&
               (ruling.may_seed_again || ruled.verdict == Verdict::kSilent)) {
      set_aside(node);
      why = fmt::format("node {} is far behind the others", name);
      // The fault may be its owner's. The next in its place has longer, or none might ever be
      // ready.
      if (ruled.verdict != Verdict::kSilent) seeding_s_ = now - resize.began_at();
    }
  }
  return why;
}

/// Machines are noisy, and a shadow's first kernel meets cold memory. So the verdict must outlast
/// the timings that first led to it, which each superstep renews.
bool Laggards::stays_too_slow(const wire::Resize& resize, NodeId node, const Ruling::Each& ruled) {
  const Seconds now = state_.context.job_time();
  auto& doubt = races_[resize.id()].doubts.try_emplace(node, Doubt{0, now}).first->second;
  const Seconds passed = now - std::exchange(doubt.as_of, now);
  const bool is_too_slow = ruled.verdict == Verdict::kTooSlow;
  doubt.slow_for_s = std::max(0.0, doubt.slow_for_s + (is_too_slow ? passed : -passed));
  const Seconds steps_s = tuning::kStepsToConvict * state_.tempo.usual_s();
  return is_too_slow &&
         doubt.slow_for_s > std::max(steps_s, stall_budget(state_.context.settings()));
}

/// All seeds have come, the rule waits as long as it may, and yet the deepest debt does not fall.
/// Gives the future owner who has it. To be ready for a moment is no gain, unless all are at once.
std::optional<NodeId> Laggards::find_stuck(const wire::Resize& resize, const Ruling& ruling) {
  const Seconds now = state_.context.job_time();
  const Seconds budget = stall_budget(state_.context.settings());
  auto& race = races_[resize.id()];
  // Only the race's own supersteps: an earlier one, or a ruling, may be of a node that crawled.
  const auto& order = state_.order();
  if (order.cursor().issued_at() - order.step_s() > resize.began_at())
    race.longest_step_s = std::max(race.longest_step_s, order.step_s());
  auto& best = race.best;
  // Nobody can catch up while the job waits for a silent worker, so that time does not count.
  const Seconds passed = now - std::exchange(race.reviewed_at, now);
  const auto works = [&](NodeId node) { return state_.context.view().is_working(node); };
  if (best.at > 0 && std::ranges::any_of(state_.suspects, works)) best.at += passed;
  const auto& all = ruling.followers;
  if (std::ranges::count(all, Verdict::kSeeding, &Ruling::Each::verdict) > 0) best = {kNever, now};
  const auto worst = std::ranges::max_element(all, {}, [](const Ruling::Each& it) {
    return std::pair(it.verdict == Verdict::kBehind, it.debt_s);
  });
  if (worst->verdict != Verdict::kBehind) return std::nullopt;
  const NodeId node = resize.nodes(static_cast<int>(worst - all.begin()));
  // Its debt is known only once its shadows have been timed.
  const bool is_timed = state_.seeding_of(resize, node).checked();
  if (best.at == 0 || (is_timed && worst->debt_s < best.debt_s - tuning::kUnnoticed * budget))
    best = {is_timed ? worst->debt_s : kNever, now};
  const Seconds step_s = std::max({order.step_s(), ruling.longest_step_s, race.longest_step_s});
  const Seconds patience = tuning::kStepsWithoutGain * (step_s + budget);
  return now > best.at + patience ? std::optional(node) : std::nullopt;
}

/// In job time, at its rate so far. Never, if it has been silent for as long as it takes to tell.
Seconds Laggards::seeded_at(const wire::Resize& resize, int index, const Ruling::Each& ruled) {
  const NodeId node = resize.nodes(index);
  const Seconds now = state_.context.job_time();
  Seconds& heard_at = races_[resize.id()].heard_at.try_emplace(node, now).first->second;
  if (ruled.verdict != Verdict::kSilent) heard_at = now;
  const Seconds long_enough =
      std::max(state_.last_moments(), 3 * state_.context.heartbeat_interval());
  if (now > heard_at + long_enough) return kNever;
  const auto& seeding = state_.seeding_of(resize, node);
  const Seconds age = now - resize.began_at();
  if (seeding.seeded() || age < long_enough) return now;
  const double each = static_cast<double>(resize.bytes()) / resize.tiles_size();
  const auto tiles = std::ranges::count(resize.to(), static_cast<std::uint32_t>(index));
  // One seed is half way, and is not counted yet.
  const double done = static_cast<double>(seeding.bytes_done()) + each / 2;
  return resize.began_at() + age * each * static_cast<double>(tiles) / done;
}

/// Newcomers that would make a drain's leavers late, while it should be far quicker without them.
/// That needs no other receiver to compare with. The fault may be the leavers', so it is tried
/// once.
std::set<NodeId> Laggards::find_hindrances(const wire::Resize& resize, const Ruling& ruling) {
  auto& context = state_.context;
  const Seconds deadline = first_deadline(context.view(), resize);
  if (deadline == kNever || tried_for_.contains(deadline)) return {};
  const Seconds now = context.job_time();
  const Seconds notice = std::min(release_within(context.settings()), deadline - resize.began_at());
  const bool is_deep = is_deep_drain(context.view(), context.record().layout());
  const Seconds by =
      deadline - tuning::kTimeInHand * (is_deep ? release_within(context.settings()) : notice);
  std::set<NodeId> late;
  Seconds last = now;
  for (int i = 0; i < resize.nodes_size(); ++i) {
    const NodeId node = resize.nodes(i);
    if (context.view().is_working(node) || has_a_past(node)) continue;
    const Seconds at = seeded_at(resize, i, ruling.followers[i]);
    if (at > std::max(now, by)) late.insert(node);
    last = std::max(last, at);
  }
  if (late.empty() || !context.every(tuning::kPause, next_estimate_)) return {};
  // Only saves have shown what the links of working nodes carry, so the hope rests on those.
  const auto without = survey_.situation([&](const wire::Member& member) {
    const NodeId node = member.info().id();
    return member.working() || (last == kNever && !late.contains(node) && !is_set_aside(node));
  });
  if (!plan::fits(without.problem)) return {};
  const Seconds needed = plan::estimate_release(without.problem, survey_.pulse()).released;
  if (tuning::kCrawlingSlowdown * needed >= last - now) return {};
  if (last != kNever) tried_for_.insert(deadline);
  return late;
}

/// What a newcomer should have received by now. Links differ, so once half are ready the rest are
/// given twice as long again as those took, and more if they have more to receive.
double Laggards::bytes_due(const wire::Resize& resize, const Ruling& ruling) {
  const auto split_off = static_cast<double>(races_[resize.id()].split_off);
  double ready = split_off;
  double bytes = races_[resize.id()].split_off_bytes;
  for (int i = 0; i < resize.nodes_size(); ++i) {
    if (ruling.followers[i].verdict != Verdict::kReady) continue;
    ++ready;
    bytes += static_cast<double>(state_.seeding_of(resize, resize.nodes(i)).bytes_done());
  }
  if (2 * ready < resize.nodes_size() + split_off) return 0;
  const Seconds age = state_.context.job_time() - resize.began_at();
  auto& half_ready_after = races_[resize.id()].half_ready_after;
  if (!half_ready_after) seeding_s_ = std::max(seeding_s_, half_ready_after.emplace(age));
  const Seconds a_step = state_.order().step_s() + stall_budget(state_.context.settings());
  const Seconds allowed = *half_ready_after + 2 * seeding_s_ + a_step;
  return age > allowed ? bytes / ready * age / allowed : 0;
}

void Laggards::split_off(const wire::Resize& wave, const std::set<NodeId>& ready) {
  auto& race = races_[wave.id()];
  race.split_off += ready.size();
  for (const NodeId node : ready)
    race.split_off_bytes += static_cast<double>(state_.seeding_of(wave, node).bytes_done());
}

// ---- Dealing with them.

/// A slow machine is tried with smaller shares, until the planner finds one that suits. A drain has
/// time for only one more try.
void Laggards::give_less_to(NodeId node, const wire::Resize& resize, const Ruling& ruling) {
  const auto& seeding = state_.seeding_of(resize, node);
  const double planned_speed = survey_.handicap_of(node);
  // The measured slowdown is exact, where the plan's share is only what fitted.
  const double surprise = seeding.slowdown() * planned_speed;
  const double excess = seeding.settled_load_s() / ruling.affordable_load_s;
  const double factor =
      surprise > 1 + 4 * tuning::kNoise ? surprise : std::max(excess, tuning::kSuspectSlowdown);
  const double speed = survey_.handicap(node, factor);
  const bool crawls = seeding.slowdown() > tuning::kCrawlingSlowdown && !is_known_slow(node);
  if (crawls || speed < tuning::kLeastShare || (!resize.wave() && planned_speed < 1))
    try_again_later(node);
}

bool Laggards::try_again_later(NodeId node) {
  if (!survey_.lift_handicap(node)) return false;
  set_aside(node);
  return true;
}

void Laggards::set_aside(NodeId node) {
  const Seconds longest =
      tuning::kAsideAtMost + tuning::kStepsWithoutGain * state_.order().step_s();
  auto& aside = aside_[node];
  const Seconds time = tuning::kAsideAtFirst * std::pow(tuning::kAsideGrowth, aside.times++);
  aside.until = state_.context.now() + std::min(time, longest);
}

bool Laggards::is_set_aside(NodeId node) const {
  const auto found = aside_.find(node);
  const auto* member = state_.member(node);
  return state_.cut_off.contains(node) ||
         (member != nullptr &&
          is_on_probation(state_.draft(), *member, state_.context.job_time())) ||
         (found != aside_.end() && state_.context.now() < found->second.until);
}

bool Laggards::is_known_slow(NodeId node) const {
  return aside_.contains(node) && aside_.at(node).times > tuning::kTimesSetAside;
}

void Laggards::forget_old() {
  const auto& resizes = state_.draft().resizes();
  if (resizes.empty()) seeding_s_ = 0;
  tried_for_.erase(tried_for_.begin(), tried_for_.lower_bound(state_.order().release_by()));
  std::erase_if(races_, [&](const auto& entry) {
    return std::ranges::find(resizes, entry.first, &wire::Resize::id) == resizes.end();
  });
  std::erase_if(aside_, [&](const auto& entry) {
    return state_.context.view().member(entry.first) == nullptr;
  });
}

}  // namespace bellows::protocol
