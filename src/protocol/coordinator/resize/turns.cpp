#include "protocol/coordinator/resize/turns.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {
namespace {

/// Long enough for those who have just begun to say what rate they get.
constexpr Seconds kLookInterval = 1;

}  // namespace

bool Turns::are_needed(const wire::Resize& wave) const {
  const auto& view = office_.context.view();
  if (office_.context.settings().move_by() != wire::MOVE_BY_SHADOWS) return false;
  const auto is_elsewhere = [&](const wire::Member& member) {
    return member.info().rack() != view.record().members(0).info().rack();
  };
  if (std::ranges::none_of(view.record().members(), is_elsewhere)) return false;
  std::map<std::string, int> counts;
  for (const NodeId node : wave.nodes()) ++counts[view.member(node)->info().rack()];
  return std::ranges::any_of(counts, [](const auto& entry) {
    return !entry.first.empty() && entry.second > 2 * Limit{}.per_rack;
  });
}

void Turns::review() {
  std::map<std::uint64_t, Limit> limits;
  for (const auto& wave : office_.context.record().resizes()) {
    if (!wave.in_turns()) continue;
    auto& limit = limits[wave.id()] = limits_[wave.id()];
    const auto given = office_.order().turns().find(wave.id());
    auto turns = given == office_.order().turns().end() ? "" : given->second;
    turns.resize(wave.nodes().size());
    widen_if_links_keep_up(wave, turns, limit);
    if (auto next = choose(wave, turns, limit.per_rack); next != turns) {
      (*office_.edit_order().mutable_turns())[wave.id()] = std::move(next);
    }
  }
  limits_ = std::move(limits);
  const auto given = office_.order().turns();
  for (const auto& [wave, turns] : given) {
    if (!limits_.contains(wave)) office_.edit_order().mutable_turns()->erase(wave);
  }
}

void Turns::widen_if_links_keep_up(const wire::Resize& wave, const std::string& turns,
                                   Limit& limit) const {
  if (limit.next_look == 0) limit.next_look = office_.context.after(kLookInterval);
  if (!office_.context.due(limit.next_look)) return;
  double sum = 0;
  int seeding = 0;
  for (int i = 0; i < wave.nodes_size(); ++i) {
    const auto& report = office_.report_of(wave.nodes(i)).seeding();
    if (turns[i] == 0 || report.resize() != wave.id() || report.seeded()) continue;
    sum += report.bytes_per_s();
    ++seeding;
  }
  if (sum == 0) return;
  limit.next_look = office_.context.after(kLookInterval);
  const double rate = sum / seeding;
  limit.best_rate = std::max({limit.best_rate, rate, survey_.link_bytes_per_s()});
  constexpr double kKeepingUp = 0.6;
  if (rate >= kKeepingUp * limit.best_rate) {
    limit.per_rack = std::min(2 * limit.per_rack, wave.nodes_size());
  }
}

/// A turn is never taken back.
std::string Turns::choose(const wire::Resize& wave, std::string turns, int per_rack) const {
  std::map<std::string, int> seeding;
  for (int i = 0; i < wave.nodes_size(); ++i) {
    const auto* member = office_.context.view().member(wave.nodes(i));
    const auto& report = office_.report_of(wave.nodes(i)).seeding();
    if (member == nullptr) continue;
    int& in_rack = seeding[member->info().rack()];
    if (in_rack < per_rack) turns[i] = 1;
    const bool is_done = report.resize() == wave.id() && report.seeded();
    if (turns[i] != 0 && !is_done) ++in_rack;
  }
  return turns;
}

}  // namespace bellows::protocol
