#include "protocol/coordinator/failure/detector.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/coordinator/office/roster.hpp"

namespace bellows::protocol {
namespace {

constexpr std::size_t kMaxRemembered = 256;

}  // namespace

void Detector::receive(NodeId accuser, const wire::Suspicion& suspicion) {
  const auto& draft = office_.draft();
  const NodeId node = suspicion.node();
  if (find_member(draft, accuser) == nullptr || find_member(draft, node) == nullptr) return;
  const auto sign = suspicion.sign();
  const bool has_waited = sign == wire::Suspicion::QUIET || sign == wire::Suspicion::UNREACHABLE;
  // If we are the accused, we know that we are alive; what matters is whether the link works.
  const bool is_self = node == office_.context.self();
  // Nothing waits for a newcomer, so there is time to tell a full link from a death.
  const bool is_urgent = has_waited && !is_self && find_member(draft, node)->working();
  auto& open_case = open(is_self ? accuser : node,
                         is_urgent ? kProbePatience : office_.context.failure_timeout());
  if (sign == wire::Suspicion::QUIET) {
    silences_.push_back({accuser, node, office_.context.now()});
    if (silences_.size() > kMaxRemembered) silences_.pop_front();
  }
  if (sign == wire::Suspicion::QUIET || suspicion.era() != draft.era()) return;
  open_case.accusers[is_self ? node : accuser] = sign;
  open_case.era = draft.era();
}

void Detector::probe(NodeId node) {
  if (node != office_.context.self()) open(node, office_.context.failure_timeout());
}

Detector::Case& Detector::open(NodeId node, Seconds patience) {
  const Seconds now = office_.context.now();
  auto& open_case = cases_.try_emplace(node, Case{now, kNever}).first->second;
  open_case.verdict_at = std::min(open_case.verdict_at, now + patience);
  return open_case;
}

void Detector::review() {
  if (office_.scribe.is_ledger_away()) ledger_away_at_ = office_.context.now();
  for (auto next = cases_.begin(); next != cases_.end();) {
    next = review(next->first, next->second) ? cases_.erase(next) : std::next(next);
  }
  judge_links();
}

bool Detector::review(NodeId node, Case& open_case) {
  auto& context = office_.context;
  const auto* member = find_member(office_.draft(), node);
  if (member == nullptr) return true;
  if (contacts_.is_gone(node)) {
    evict(node, "it has stopped", wire::Departure::LOST);
    return true;
  }
  if (contacts_.answered_at(node) > open_case.opened_at) {
    if (open_case.era != office_.draft().era()) return true;
    for (const auto& [accuser, sign] : open_case.accusers) {
      note({accuser, node, context.now(), sign != wire::Suspicion::RESET, open_case.era});
    }
    return true;
  }
  if (context.due(open_case.next_ping)) {
    contacts_.ping(peer_of(*member));
    open_case.next_ping = context.after(context.heartbeat_interval() / 2);
  }
  if (!may_convict(node, open_case)) return false;
  const auto neighbours = silent_neighbours_on_host(node, open_case.sampled_at);
  evict(node, "it does not answer", wire::Departure::LOST);
  for (const NodeId other : neighbours) evict(other, "its host is silent", wire::Departure::LOST);
  return true;
}

/// Accusations are repeated, and the last is the best informed.
void Detector::note(const Link& link) {
  const auto known = std::ranges::find_if(
      bad_links_, [&](const Link& other) { return other.a == link.a && other.b == link.b; });
  if (known == bad_links_.end()) return bad_links_.push_back(link);
  known->timed_out = link.timed_out;
}

bool Detector::may_convict(NodeId node, Case& open_case) {
  auto& context = office_.context;
  if (!context.due(open_case.verdict_at - kProbePatience)) return false;
  const bool is_fresh = open_case.sample && open_case.sampled_at >= contacts_.running_since();
  if (!is_fresh) {
    open_case.sampled_at = context.now();
    open_case.sample = sample_for(node);
  }
  if (context.now() < open_case.sampled_at + kProbePatience / 2 && !open_case.was_in_touch) {
    open_case.was_in_touch = contacts_.is_in_touch(*open_case.sample, open_case.sampled_at);
    if (open_case.was_in_touch) open_case.next_ping = 0;
  }
  if (!context.due(open_case.sampled_at + kProbePatience)) return false;
  // If we are the ones who are cut off, the others will have replaced us by then. They may not
  // know of a coordinator that has only just joined, so it waits longer.
  // One that we still hear is alive, and it is we who are not heard.
  const Seconds since = std::max(
      {open_case.verdict_at, contacts_.running_since(), ledger_away_at_, contacts_.heard_at(node)});
  const int timeouts = context.view().is_working(context.self()) ? 1 : 2;
  const bool has_waited_for_rival =
      context.now() >= since + timeouts * context.failure_timeout() + 3;
  // If we are only just back in touch, the suspect has had no time to answer.
  const bool is_in_touch = contacts_.is_in_touch(*open_case.sample, open_case.sampled_at);
  const bool was_in_touch = std::exchange(open_case.was_in_touch, is_in_touch);
  if (is_in_touch ? was_in_touch : has_waited_for_rival) return true;
  open_case.sample.reset();
  return false;
}

/// Also pings the suspect's host, unless that is ours.
std::vector<NodeId> Detector::sample_for(NodeId node) {
  const auto& host = find_member(office_.draft(), node)->info().host();
  for (const auto& member : office_.draft().members()) {
    const bool is_asked =
        host != office_.context.config().info.host() || member.info().id() == node;
    if (member.info().host() == host && is_asked) contacts_.ping(peer_of(member));
  }
  return contacts_.ping_sample(office_.draft(), node);
}

/// When a whole host goes silent, those of its nodes whose parents died with them have no accuser.
std::vector<NodeId> Detector::silent_neighbours_on_host(NodeId node, Seconds since) const {
  const auto& host = find_member(office_.draft(), node)->info().host();
  std::vector<NodeId> silent;
  if (host == office_.context.config().info.host()) return silent;
  for (const auto& member : office_.draft().members()) {
    const NodeId other = member.info().id();
    if (other == node || member.info().host() != host) continue;
    if (contacts_.heard_at(other) >= since) return {};
    silent.push_back(other);
  }
  return silent;
}

/// Both ends are alive, but messages between them were lost. After a mere reset, a new era is
/// enough. If the link stays bad one end has to go, and with it the link, so no chain can follow.
void Detector::judge_links() {
  const Seconds now = office_.context.now();
  // A new era needs nothing that was lost, and a link that is still bad will show it again.
  std::erase_if(bad_links_, [&](const Link& link) { return link.era != office_.draft().era(); });
  if (bad_links_.empty()) return;
  // A node that is cut off from many is accused by them all at about the same time.
  // Each link also gets that long to show that it works again.
  const auto is_recent = [&](const Link& link) {
    return link.timed_out && !office_.context.due(link.at + kProbePatience);
  };
  if (std::ranges::any_of(bad_links_, is_recent)) return;

  const auto earlier = past_links_;
  past_links_.insert(past_links_.end(), bad_links_.begin(), bad_links_.end());
  bool needs_new_era = false;
  for (const auto& link : std::exchange(bad_links_, {})) {
    const auto* a = find_member(office_.draft(), link.a);
    const auto* b = find_member(office_.draft(), link.b);
    if (a == nullptr || b == nullptr) continue;
    const auto resets = std::ranges::count_if(earlier, [&](const Link& past) {
      return std::minmax(past.a, past.b) == std::minmax(link.a, link.b) &&
             past.at > now - 5 * office_.context.failure_timeout();
    });
    constexpr int kMaxResets = 3;
    if (a->working() && b->working() && !link.timed_out && resets < kMaxResets) {
      needs_new_era = true;
    } else {
      cut_off(choose_end(link),
              fmt::format("the link between {} and {} fails", a->info().name(), b->info().name()));
    }
  }
  if (needs_new_era) recovery_.begin("a connection broke");
  while (past_links_.size() > kMaxRemembered) past_links_.pop_front();
}

/// Whether a third, working node has also had to wait for this end: it was paused, or cut off.
bool Detector::fell_silent(NodeId end, const Link& link) const {
  const Seconds since = link.at - 2 * office_.context.failure_timeout();
  // One that has had trouble with others too may have been the one cut off, and is no witness.
  const auto is_third = [&](NodeId node) {
    const auto is_other_trouble = [&](const Link& other) {
      return other.at > since && other.a != end && other.b != end &&
             (other.a == node || other.b == node);
    };
    return node != link.a && node != link.b && office_.context.view().is_working(node) &&
           std::ranges::none_of(silences_, is_other_trouble) &&
           std::ranges::none_of(past_links_, is_other_trouble);
  };
  const auto missed_it = [&](const Link& other) {
    return other.at > since && other.b == end && is_third(other.a);
  };
  const auto timed_out_with_it = [&](const Link& other) {
    return other.timed_out && (missed_it(other) || missed_it({other.b, other.a, other.at}));
  };
  return std::ranges::any_of(silences_, missed_it) ||
         std::ranges::any_of(past_links_, timed_out_with_it);
}

NodeId Detector::choose_end(const Link& link) const {
  const auto blame = [&](NodeId node) {
    std::set<NodeId> others;
    for (const auto& past : past_links_) {
      if (past.at < link.at - 10 * office_.context.failure_timeout()) continue;
      if (past.a == node || past.b == node) others.insert(past.a == node ? past.b : past.a);
    }
    const auto& member = *find_member(office_.draft(), node);
    // The younger goes, so that a node which rejoins does not push out its old partner.
    const bool was_cut_off = std::ranges::count(cut_off_names_, member.info().name()) > 0;
    return std::tuple(node != office_.context.self(), fell_silent(node, link), !member.working(),
                      was_cut_off, others.size(), member.joined_at(), node);
  };
  return blame(link.a) > blame(link.b) ? link.a : link.b;
}

void Detector::cut_off(NodeId node, const std::string& why) {
  const auto name = find_member(office_.draft(), node)->info().name();
  constexpr int kMaxRejoins = 3;
  const bool is_hopeless = std::ranges::count(cut_off_names_, name) >= kMaxRejoins;
  cut_off_names_.push_back(name);
  if (cut_off_names_.size() > kMaxRemembered) cut_off_names_.pop_front();
  evict(node, why, is_hopeless ? wire::Departure::REFUSED : wire::Departure::LOST);
}

void Detector::evict(NodeId node, const std::string& why, wire::Departure::Why how) {
  const auto& member = *find_member(office_.draft(), node);
  auto event = office_.chronicle.event("lost");
  event.set_node(member.info().name());
  event.set_why(why);
  office_.scribe.announce(std::move(event));
  if (checkpointer_.is_written_by(node)) checkpointer_.abandon();
  if (!recovery_.can_do_without(member)) {
    recovery_.begin(fmt::format("node {} was lost", member.info().name()));
  }
  if (member.has_deadline()) how = wire::Departure::RECLAIMED;
  remove_member(office_.scribe.edit(), node, how);
}

}  // namespace bellows::protocol
