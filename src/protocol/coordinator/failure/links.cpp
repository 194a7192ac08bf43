#include "protocol/coordinator/failure/links.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "protocol/coordinator/failure/tuning.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {

bool Links::is_working(NodeId node) const {
  const auto* member = state_.member(node);
  return member != nullptr && member->working();
}

void Links::complain(NodeId accuser, const wire::Suspicion& suspicion) {
  const NodeId accused = suspicion.node();
  const Ends ends = std::minmax(accuser, accused);
  complaints_[ends] = state_.context.now();
  if (suspicion.sign() != wire::Suspicion::UNREACHABLE) return;
  Trial& trial = trials_[ends];
  trial.accused_at = state_.context.now();
  if (suspicion.has_gets_other_chunks())
    trial.likelier = suspicion.gets_other_chunks() ? accused : accuser;
}

bool Links::is_idle() const {
  return std::ranges::none_of(trials_, [&](const auto& entry) {
    return is_working(entry.first.first) && is_working(entry.first.second);
  });
}

std::optional<Links::Sentence> Links::review() {
  const Seconds now = state_.context.now();
  const Seconds timeout = state_.context.failure_timeout();
  std::erase_if(complaints_, [&](const auto& entry) { return now > entry.second + 2 * timeout; });
  std::erase_if(trials_, [&](const auto& entry) {
    const auto& [ends, trial] = entry;
    // Suspicions are repeated while they hold.
    return now > trial.accused_at + 4 * tuning::kProbeInterval ||
           state_.member(ends.first) == nullptr || state_.member(ends.second) == nullptr;
  });
  state_.cut_off.clear();
  std::erase_if(failures_,
                [&](const auto& entry) { return now > entry.second + tuning::kRetirementMemory; });
  std::optional<Ends> worst;
  for (auto& [ends, trial] : trials_) {
    const Seconds failed_for = try_link(ends, trial);
    if (failed_for < tuning::kLinkTrial) continue;
    note_failure(ends);
    for (const NodeId end : {ends.first, ends.second}) {
      if (!is_working(end)) state_.cut_off.insert(end);
    }
    const bool stops_job = is_working(ends.first) && is_working(ends.second);
    if (stops_job || (failed_for >= tuning::kNewcomersGrace * timeout &&
                      (common_end(ends) != 0 || !is_working(choose_end(ends)))))
      worst = ends;
  }
  if (!worst || state_.record_writer.is_ledger_away()) return std::nullopt;
  return sentence(*worst);
}

Seconds Links::try_link(const Ends& ends, Trial& trial) {
  auto& context = state_.context;
  const bool pings = context.every(tuning::kProbeInterval, trial.next_ping);
  Seconds answered_at = context.now();
  for (const NodeId end : {ends.first, ends.second}) {
    if (end == context.self()) continue;
    if (pings) contacts_.ping(peer_of(*state_.member(end)));
    answered_at = std::min(answered_at, contacts_.asked_at(end));
  }
  const bool has_gap =
      context.now() > answered_at + tuning::kProbeInterval + tuning::kProbePatience ||
      trial.answering_since < contacts_.running_since();
  trial.answering_since = has_gap ? kNever : std::min(trial.answering_since, context.now());
  return std::min(answered_at, trial.accused_at) - trial.answering_since;
}

void Links::note_failure(const Ends& ends) {
  const auto& [a, b] = std::tie(state_.name_of(ends.first), state_.name_of(ends.second));
  failures_[{a, b}] = failures_[{b, a}] = state_.context.now();
}

/// Of late, or in a trial that is under way with both ends answering.
std::size_t Links::failing_partners(NodeId node) const {
  std::set<std::string> names;
  for (const auto& [link, at] : failures_) {
    if (link.first == state_.name_of(node)) names.insert(link.second);
  }
  for (const auto& [ends, trial] : trials_) {
    if (trial.answering_since != kNever && (ends.first == node || ends.second == node))
      names.insert(state_.name_of(ends.first == node ? ends.second : ends.first));
  }
  return names.size();
}

/// The end of every link that has failed of late, if several have. Else zero.
NodeId Links::common_end(const Ends& ends) const {
  if (failures_.size() <= 2) return 0;  // Each link is noted from both its ends.
  for (const NodeId end : {ends.first, ends.second}) {
    const auto has_end = [name = state_.name_of(end)](const auto& failure) {
      return failure.first.first == name || failure.first.second == name;
    };
    if (end != state_.context.self() && std::ranges::all_of(failures_, has_end)) return end;
  }
  return 0;
}

/// One that has trouble with others too is the likelier cause. Otherwise the younger goes, so that
/// a node which rejoins does not push out its old partner. That both ends answer the coordinator
/// clears it of losing messages, but not of losing chunks.
NodeId Links::choose_end(const Ends& ends) const {
  if (const NodeId common = common_end(ends)) return common;
  const NodeId self = state_.context.self();
  const NodeId other = ends.first == self ? ends.second : ends.first;
  if ((ends.first == self || ends.second == self) && is_working(self) && is_working(other) &&
      failing_partners(self) > failing_partners(other))
    return self;
  const NodeId likelier = trials_.at(ends).likelier;
  const auto blame = [&](NodeId node) {
    const auto troubles = std::ranges::count_if(complaints_, [&](const auto& entry) {
      const auto [a, b] = entry.first;
      const auto trial = trials_.find(entry.first);
      if (likelier != 0 && trial != trials_.end() && trial->second.likelier != 0)
        return a == node || b == node;
      return (a == node && is_working(b)) || (b == node && is_working(a)) || entry.first == ends;
    });
    const auto& member = *state_.member(node);
    const bool was_sentenced = std::ranges::count(sentenced_, member.info().name()) > 0;
    return std::tuple(node != state_.context.self() || likelier != 0, troubles, !member.working(),
                      was_sentenced, node == likelier, member.joined_at(), node);
  };
  return blame(ends.first) > blame(ends.second) ? ends.first : ends.second;
}

std::optional<Links::Sentence> Links::sentence(const Ends& ends) {
  const auto name = [&](NodeId node) { return state_.name_of(node); };
  const auto why =
      fmt::format("the link between {} and {} fails", name(ends.first), name(ends.second));
  NodeId node = choose_end(ends);
  if (node == state_.context.self()) {
    if (retire(state_, node, why, wire::Retirement::LOSE)) return std::nullopt;
    node = node == ends.first ? ends.second : ends.first;
  }
  const bool is_hopeless = std::ranges::count(sentenced_, name(node)) >= tuning::kRejoinsAtBadLink;
  return Sentence{node, why, is_hopeless ? wire::Departure::REFUSED : wire::Departure::LOST};
}

void Links::carried_out(const Sentence& sentence) {
  sentenced_.push_back(state_.name_of(sentence.node));
  if (sentenced_.size() > tuning::kMaxRemembered) sentenced_.pop_front();
}

}  // namespace bellows::protocol
