#include "protocol/coordinator/laggards.hpp"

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
    if (is_current && seeding.ready()) continue;
    unready.push_back(node);
    if (view.is_working(node) || !is_current || !seeding.seeded()) continue;
    const Seconds waited = now - progress.seeded_at.try_emplace(node, now).first->second;
    if (auto slow = review_seeded(node, seeding, waited)) why = slow;
  }
  if (why) return why;

  // Links differ, so the rest are given twice as long again as the first half took.
  if (2 * std::ssize(unready) > resize.nodes_size()) return std::nullopt;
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

/// A newcomer that has its seeds but cannot keep up is slower than the plan took it to be.
std::optional<std::string> Laggards::review_seeded(NodeId node, const wire::Seeding& seeding,
                                                   Seconds waited) {
  const Seconds step_s = office_.order().step_s();
  const bool is_too_slow = seeding.load_s() > 1.1 * step_s + 0.2;
  if (waited < (is_too_slow ? step_s : 4 * step_s + 12)) return std::nullopt;
  const double factor = is_too_slow ? 1.1 * seeding.load_s() / std::max(step_s, 1e-3) : 1.5;
  constexpr double kUseless = 0.1;
  if (survey_.handicap(node, factor) < kUseless) try_again_later(node);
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

bool Laggards::is_set_aside(NodeId node) const {
  const auto found = aside_.find(node);
  return found != aside_.end() && office_.context.now() < found->second.until;
}

void Laggards::forget_old() {
  std::erase_if(progress_, [&](const auto& entry) {
    const auto& resizes = office_.draft().resizes();
    return std::ranges::find(resizes, entry.first, &wire::Resize::id) == resizes.end();
  });
  std::erase_if(aside_, [&](const auto& entry) {
    return office_.context.view().member(entry.first) == nullptr;
  });
}

}  // namespace bellows::protocol
