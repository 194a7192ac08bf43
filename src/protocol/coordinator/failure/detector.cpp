#include "protocol/coordinator/failure/detector.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "protocol/coordinator/failure/tuning.hpp"
#include "protocol/coordinator/record/probation.hpp"
#include "protocol/coordinator/record/roster.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/coordinator/state/cover.hpp"

namespace bellows::protocol {
namespace {

using FailureDomain = const std::string& (wire::NodeInfo::*)() const;
/// The larger first.
constexpr std::array<FailureDomain, 2> kFailureDomains{&wire::NodeInfo::rack,
                                                       &wire::NodeInfo::host};

/// Not if the coordinator would have failed with it.
bool may_have_failed(FailureDomain domain, const CoordinatorState& state,
                     const wire::NodeInfo& node) {
  const std::string& name = std::invoke(domain, node);
  return !name.empty() && name != std::invoke(domain, state.context.config().info);
}

/// The members that may have failed with this node.
std::vector<NodeId> others_in(FailureDomain domain, const CoordinatorState& state,
                              const wire::NodeInfo& node) {
  const std::string& name = std::invoke(domain, node);
  std::vector<NodeId> others;
  if (!may_have_failed(domain, state, node)) return others;
  for (const auto& member : state.draft().members()) {
    if (member.info().id() != node.id() && std::invoke(domain, member.info()) == name)
      others.push_back(member.info().id());
  }
  return others;
}

/// Whether a node that was set aside can have no save. Of two working nodes,
/// each has a copy of every saved tile, so this one would have some of a superstep that has ended.
bool has_nothing_to_bring_back(const CoordinatorState& state, NodeId node) {
  const auto& record = state.draft();
  if (!is_set_aside(record, node) || state.saved_step > 0 || state.order().saved_step() > 0)
    return false;
  const auto working = std::ranges::count_if(record.members(), &wire::Member::working);
  if (working == 1) return record.layout().nodes_size() == 1 && state.order().kept().step() == 0;
  const auto& own = state.report_of(state.context.self());
  return working == 2 && record.layout().nodes_size() == 2 &&
         takes_part(record.layout(), state.context.self()) && own.has_inventory() &&
         std::ranges::none_of(own.inventory().saves(), &wire::Holding::has_cursor);
}

}  // namespace

void Detector::receive(NodeId accuser, const wire::Suspicion& suspicion) {
  const auto& draft = state_.draft();
  const NodeId node = suspicion.node();
  if (state_.member(accuser) == nullptr || state_.member(node) == nullptr) return;
  links_.complain(accuser, suspicion);
  // If we are the accused, we know that we are alive; what matters is whether the link works.
  if (node == state_.context.self()) return probe(accuser);
  // Nothing waits for a newcomer, so there is time to tell a full link from a death. But probation
  // must show every silence that would have cost a rollback.
  const auto& accused = *state_.member(node);
  const bool is_spared =
      !accused.working() && !is_on_probation(draft, accused, state_.context.job_time());
  if (suspicion.sign() == wire::Suspicion::GONE || is_spared) return probe(node);
  // The accuser has waited already, but so must we if the node has answered us since.
  const Seconds silence = state_.context.now() - reached_at(node);
  open(node, std::max(tuning::kProbePatience, state_.context.failure_timeout() - silence));
}

/// Its tiles could leave only over that link, so it is not drained but counted as lost. That must
/// wait while it may hold the only copy of something saved, or soon will. It will say so again.
void Detector::retire_crawler(NodeId node, const std::string& evidence) {
  const Seconds a_timeout_ago = state_.context.now() - state_.context.failure_timeout();
  const auto may_be_dead = [&](const auto& entry) {
    return entry.first != node && contacts_.heard_at(entry.first) < a_timeout_ago;
  };
  if (std::ranges::any_of(cases_, may_be_dead) || !overdue_retirements(state_).empty()) return;
  const auto* member = state_.member(node);
  if (member == nullptr) return;
  const bool may_hold_sole_copy = !last_copy_.is_safe_without(node);
  if (!may_hold_sole_copy && retire(state_, node, evidence, wire::Retirement::LOSE)) return;
  state_.event_log.remind(
      fmt::format("{} crawls", node),
      fmt::format("node {} slows the job, but stays {}: {}", member->info().name(),
                  may_hold_sole_copy ? "until the last save has two copies again"
                                     : "because too many nodes have been retired of late",
                  evidence));
}

/// The last sign that what this node sends gets there.
Seconds Detector::reached_at(NodeId node) const {
  return std::max(contacts_.answered_at(node),
                  state_.context.post().counted_at(node).value_or(-kNever));
}

/// If this node's own link is poor, its children's heartbeats show it long before anyone is
/// accused. By then the link may be well again, and only a roll call that has begun in time can
/// tell.
bool Detector::is_a_child_overdue() const {
  auto& context = state_.context;
  // After an election, a child that has said nothing at all may be on the far side of a partition.
  const Seconds awaited_since = state_.draft().has_restore() ? kNever : began_at_;
  return std::ranges::any_of(context.view().children(context.self()), [&](NodeId child) {
    return contacts_.is_overdue(context.post().counted_at(child).value_or(awaited_since));
  });
}

void Detector::probe(NodeId node) {
  if (node != state_.context.self()) open(node, state_.context.failure_timeout());
}

void Detector::hear_of_death(NodeId node) {
  if (state_.member(node) == nullptr || node == state_.context.self()) return;
  contacts_.found_gone(node);
  evict(node, "it has stopped", wire::Departure::LOST);
  state_.changes.await(node, 0);
  state_.needs_review = true;
}

void Detector::open(NodeId node, Seconds patience) {
  const Seconds now = state_.context.now();
  auto& open_case = cases_.try_emplace(node, Case{now, kNever}).first->second;
  open_case.verdict_at = std::min(open_case.verdict_at, now + patience);
}

/// Nobody suspects a node whose heartbeats pass, though its link may crawl too badly for its
/// report. It holds up the reports of all below it in the tree, and comes before them in the
/// record.
void Detector::probe_those_awaited() {
  auto& context = state_.context;
  const auto& draft = state_.draft();
  if (draft.has_restore() || !draft.has_layout()) return void(next_probing_ = kNever);
  next_probing_ = std::min(next_probing_, context.now() + tuning::kProbePatience);
  if (!context.due(next_probing_)) return;
  next_probing_ = context.after(context.failure_timeout());
  int probed = 0;
  for (const auto& member : draft.members()) {
    const NodeId node = member.info().id();
    if (!member.working() || state_.report_of(node).has_inventory()) continue;
    probe(node);
    if (++probed == tuning::kMostProbed) break;
  }
}

void Detector::review() {
  probe_those_awaited();
  const auto is_ripe = [&](const auto& entry) {
    return is_refused(entry.first) ||
           state_.context.due(entry.second.verdict_at - tuning::kProbePatience);
  };
  if (roll_call_.advance(std::ranges::any_of(cases_, is_ripe), is_a_child_overdue())) {
    std::set<NodeId> ripe;
    for (const auto& entry : cases_) {
      if (is_ripe(entry)) ripe.insert(entry.first);
    }
    press(ripe);
  }
  review_refusals();
  is_safe_since_.clear();
  for (auto next = cases_.begin(); next != cases_.end();) {
    next = review(next->first, next->second) ? cases_.erase(next) : std::next(next);
  }
  state_.suspects.clear();
  for (const auto& [node, open_case] : cases_) state_.suspects.insert(node);
  if (cases_.empty()) unheard_since_ = kNever;
  note_the_silent();
  bypass_the_unanswering();
  // A wait for some other node is not held against one that is kept for its copies.
  if (!std::exchange(is_anyone_kept_, false) || state_.has_cursor() || !state_.silent.empty())
    stuck_since_ = kNever;
  if (const auto sentence = links_.review(); sentence && may_put_out(sentence->node)) {
    links_.carried_out(*sentence);
    put_out(sentence->node, sentence->why, sentence->how);
  }
  evict_the_sick();
  std::erase_if(verdicts_, [&](const Verdict& verdict) { return review(verdict); });
}

bool Detector::is_idle_but_for_newcomers() const {
  const auto works = [&](const auto& entry) {
    const auto* member = state_.member(entry.first);
    return member != nullptr && member->working();
  };
  return std::ranges::none_of(cases_, works) && verdicts_.empty() && links_.is_idle();
}

/// A verdict may wait for the survivors' inventories, so those must not wait for the verdict.
void Detector::bypass_the_unanswering() {
  if (state_.draft().has_restore()) return;
  for (const auto& [node, open_case] : cases_) {
    if (reached_at(node) <= open_case.opened_at &&
        state_.context.has_passed(open_case.opened_at + tuning::kProbePatience))
      state_.changes.bypass(node);
  }
}

/// They go together, since an eviction voids the inventories that show the save to be safe.
void Detector::review_refusals() {
  std::set<NodeId> refusing;
  for (const auto& [node, open_case] : cases_) {
    if (is_refused(node)) refusing.insert(node);
  }
  if (!refusals_.review(refusing)) return;
  const Seconds of_late = state_.context.now() - tuning::kProbePatience;
  last_copy_.ask_everyone(of_late + tuning::kProbeInterval);
  const auto still_refuses = [&](NodeId node) {
    return contacts_.has_refused_since(node, of_late);
  };
  if (!std::ranges::all_of(refusing, still_refuses) ||
      !last_copy_.is_safe_with(those_heard(of_late)))
    return;
  for (const NodeId node : refusing) evict(node, sign_of_loss(node), wire::Departure::LOST);
}

void Detector::note_the_silent() {
  state_.silent.clear();
  for (const auto& [node, open_case] : cases_) {
    if (reached_at(node) <= open_case.opened_at && state_.context.has_passed(open_case.verdict_at))
      state_.silent.insert(node);
  }
}

/// Its connections are refused, and this node cannot tell for itself whether it is dead.
bool Detector::is_refused(NodeId node) const {
  const auto* member = state_.member(node);
  return member != nullptr && contacts_.is_gone(node) && !contacts_.is_dead(*member);
}

/// No more than is known: a firewall refuses connections just as a dead node's machine does.
const char* Detector::sign_of_loss(NodeId node) const {
  if (is_refused(node)) return "its connections are refused";
  return contacts_.is_gone(node) ? "it has stopped" : "it does not answer";
}

bool Detector::review(NodeId node, Case& open_case) {
  auto& context = state_.context;
  const auto* member = state_.member(node);
  if (member == nullptr) return true;
  const bool is_gone = contacts_.is_gone(node);
  if (is_gone && (!is_refused(node) || may_believe_refusal(*member, open_case))) {
    evict(node, sign_of_loss(node), wire::Departure::LOST);
    return true;
  }
  // The ping comes first, since whoever asked for a probe may be waiting for a pong.
  if (context.every(context.heartbeat_interval() / 2, open_case.next_ping))
    contacts_.ping(peer_of(*member));
  if (!is_gone && reached_at(node) > open_case.opened_at)
    return review_the_living(*member, open_case);
  if (is_gone && !context.due(open_case.verdict_at)) return false;
  if (!may_convict(node, open_case) || waits_for_the_save(*member, open_case)) return false;
  const auto neighbours = silent_with(node, open_case.pressed_at);
  evict(node, sign_of_loss(node), wire::Departure::LOST);
  for (const NodeId other : neighbours) {
    if (would_take_the_save_along(*state_.member(other), open_case.pressed_at)) {
      probe(other);
    } else {
      evict(other, "its whole host or rack is silent", wire::Departure::LOST);
    }
  }
  return true;
}

/// A refusal is believed at once if the fault is not this node's own, and being wrong would cost no
/// more than a rollback. Otherwise it counts as a silence, which leaves the other side time to act.
bool Detector::may_believe_refusal(const wire::Member& member, const Case& open_case) const {
  if (roll_call_.in_touch_for(open_case.pressed_at) < 0 ||
      !contacts_.has_refused_since(member.info().id(), roll_call_.last_asked_at()))
    return false;
  return !member.working() || is_safe_with_those_heard(open_case.pressed_at);
}

LastCopy::Stays Detector::those_heard(Seconds since) const {
  // Where most of a sample answers, so would most of the rest.
  return [this, since, has_majority = roll_call_.has_majority(since)](NodeId node) {
    // It may have answered, and fallen silent since.
    const auto own_case = cases_.find(node);
    if (own_case != cases_.end() && reached_at(node) <= own_case->second.opened_at) return false;
    if (state_.member(node) == nullptr) return false;
    if (node == state_.context.self() || contacts_.has_answered(node, since)) return true;
    return has_majority && !roll_call_.has_asked(node) && !contacts_.is_gone(node);
  };
}

/// This walks all tiles, and thousands of cases may ask it in one review.
bool Detector::is_safe_with_those_heard(Seconds since) const {
  const auto [answer, is_new] = is_safe_since_.try_emplace(since);
  if (is_new) answer->second = last_copy_.is_safe_with(those_heard(since));
  return answer->second;
}

/// Any other node can be put out first, since it comes back with its copies.
bool Detector::would_take_the_save_along(const wire::Member& member, Seconds since) const {
  return member.has_deadline() && !state_.is_a_leaver_due() &&
         last_copy_.may_need(member.info().id(), those_heard(since));
}

/// Those who cannot be heard may be well, and only cut off or paused. Without a majority on its
/// side, this node gives up their save only after a long wait, since that costs less than the work.
bool Detector::waits_for_the_save(const wire::Member& member, const Case& open_case) {
  const Seconds since = open_case.pressed_at;
  if (!member.working() || contacts_.is_dead(member)) return false;
  if (has_nothing_to_bring_back(state_, member.info().id())) return false;
  auto& context = state_.context;
  // When a link heals, nodes answer one by one, and the last of them is no more lost than the
  // first.
  const bool has_majority = roll_call_.has_majority(since);
  if (is_safe_with_those_heard(since) ||
      (has_majority && !would_take_the_save_along(member, since)))
    return !context.due(last_waited_at_ + context.failure_timeout());
  last_copy_.ask_everyone(since);
  // The other side could go on from the save, and so will never give the role back for its sake.
  if (!has_majority &&
      state_.catalog.cover(kept_cut(state_), std::not_fn(those_heard(since))) >= Cover::kOne)
    roll_call_.give_up_a_tie();
  unheard_since_ = std::max(std::min(unheard_since_, context.now()), contacts_.running_since());
  const Seconds patience = has_majority ? worth_of_save() : tuning::kWaitForLastCopy;
  // A majority that has only just formed finds its shorter wait over before it has begun.
  if (context.due(unheard_since_ + patience) || !recovery_.holders().may_wait(unheard_since_) ||
      recovery_.holders().should_request_writes(member.info().id(), unheard_since_))
    return has_majority && !context.due(outnumbered_at_ + context.failure_timeout());
  if (!has_majority) outnumbered_at_ = context.now();
  if (context.has_passed(unheard_since_ + tuning::kProbePatience)) {
    last_waited_at_ = context.now();
    recovery_.holders().watch_beacons();
    state_.event_log.remind(
        "most cannot be reached",
        fmt::format("node {} {}, and the others may have "
                    "the only copies of the last save. It waits {:.0f} s for them, and then goes "
                    "on from the last checkpoint",
                    context.config().info.name(),
                    has_majority ? "does not reach all of the job's nodes"
                                 : "reaches no more than half of the job's nodes",
                    patience));
  }
  return true;
}

/// For a node that is alive, and that the job cannot go on with. If it has the last copy of a saved
/// tile, it must first give that up. One that cannot even say what it holds is waited for no longer
/// than one that is silent.
bool Detector::may_put_out(NodeId node) {
  const auto verdict = last_copy_.judge(node);
  if (verdict != LastCopy::Verdict::kMustStay && !last_copy_.is_the_only_partner(node))
    return verdict == LastCopy::Verdict::kMayGo;
  auto& context = state_.context;
  const auto* retirement = retirement_of(state_.draft(), node);
  if (retirement != nullptr && retirement->how() == wire::Retirement::DRAIN) return false;
  recovery_.write_save_first(node);
  is_anyone_kept_ = true;
  stuck_since_ = std::max(std::min(stuck_since_, context.now()), contacts_.running_since());
  return cases_.empty() && context.has_passed(stuck_since_ + tuning::kWaitForLastCopy);
}

/// A recovery waits for every working member, and one whose link crawls may not even hear of it, or
/// be able to test itself. So one that never answers quickly, while most others always do, is left
/// behind if the save can do without it.
bool Detector::review_the_living(const wire::Member& member, const Case& open_case) {
  const NodeId node = member.info().id();
  const bool is_quick = state_.context.now() < contacts_.asked_at(node) + tuning::kProbePatience;
  if (is_quick || state_.has_cursor() || !member.working()) return true;
  if (roll_call_.in_touch_for(open_case.pressed_at) < state_.context.failure_timeout() / 2)
    return false;
  if (last_copy_.judge(node) == LastCopy::Verdict::kMayGo)
    evict(node, "it answers too slowly for the job to recover", wire::Departure::LOST);
  return true;
}

/// Pings the suspects, and those that may have failed with them.
void Detector::press(const std::set<NodeId>& suspects) {
  std::set<std::string> racks;
  std::set<std::string> hosts;
  for (const NodeId node : suspects) {
    const auto* suspect = state_.member(node);
    if (suspect == nullptr) continue;
    Seconds& pressed_at = cases_.at(node).pressed_at;
    pressed_at = std::min(pressed_at, state_.context.now());
    const auto& info = suspect->info();
    if (may_have_failed(&wire::NodeInfo::rack, state_, info)) racks.insert(info.rack());
    if (may_have_failed(&wire::NodeInfo::host, state_, info)) hosts.insert(info.host());
  }
  for (const auto& member : state_.draft().members()) {
    const auto& info = member.info();
    if (suspects.contains(info.id()) || racks.contains(info.rack()) || hosts.contains(info.host()))
      contacts_.ping(peer_of(member));
  }
}

bool Detector::may_convict(NodeId node, const Case& open_case) const {
  if (roll_call_.in_touch_for(open_case.pressed_at) >= tuning::kProbePatience) return true;
  if (roll_call_.is_in_touch()) return false;
  // If we are the ones who are cut off, the others will have replaced us by then. They may not
  // know of a coordinator that has only just joined, so it waits longer.
  // One that we still hear is alive, and it is we who are not heard. One that we heard of late may
  // need a timeout even to notice.
  auto& context = state_.context;
  const Seconds since = std::max({open_case.verdict_at, roll_call_.contested_since(),
                                  contacts_.heard_at(node) + context.failure_timeout()});
  const int timeouts = context.view().is_working(context.self()) ? 1 : 2;
  return context.now() >= since + timeouts * context.failure_timeout() + 3;
}

/// When a whole rack or host goes silent, those of its nodes whose neighbours in the tree went with
/// them have no accuser.
std::vector<NodeId> Detector::silent_with(NodeId node, Seconds since) const {
  if (!roll_call_.is_in_touch() && !last_copy_.is_safe_with(those_heard(since))) return {};
  const auto is_heard = [&](NodeId other) { return contacts_.heard_at(other) >= since; };
  for (const auto domain : kFailureDomains) {
    auto others = others_in(domain, state_, state_.member(node)->info());
    if (!others.empty() && std::ranges::none_of(others, is_heard)) return others;
  }
  return {};
}

void Detector::evict_the_sick() {
  // A recovery waits for the ledger anyway, and the other holders may be gone when it is back.
  const bool must_wait = state_.record_writer.is_ledger_away() && !state_.has_cursor();
  for (const auto& retirement : overdue_retirements(state_)) {
    if (must_wait && retirement.id() != state_.context.self()) continue;
    if (!may_put_out(retirement.id())) continue;
    if (retirement.id() == state_.context.self()) {
      stand_down(retirement);
    } else {
      put_out(retirement.id(), retirement.evidence(), wire::Departure::LOST);
    }
  }
}

/// A coordinator cannot evict itself. It stops once the record says why, and its successor does.
/// If a link that crawls keeps it from the ledger, it tells the history, and stops all the same.
void Detector::stand_down(const wire::Retirement& retirement) {
  auto& context = state_.context;
  const bool crawls = !context.report().crawl().empty();
  const bool has_waited = context.job_time() > retirement.at() + context.failure_timeout() / 2;
  if (state_.record_writer.is_settled() || (crawls && has_waited)) {
    // One call of the ledger can outlast the wait, and nothing is taken back during a call.
    if (retirement_of(context.record(), context.self()) == nullptr && !retirement.has_on_trial())
      name_itself_in_history(retirement);
    if (naming_ == Naming::kUnderWay) return;
    // Over such a link the others learn of its end only by its silence, and whoever started it must
    // not see it exit while the job still counts on it.
    const Seconds linger_s =
        crawls && !retirement.is_wanted_back() ? 2 * context.failure_timeout() : 0;
    const bool may_rejoin = is_set_aside(state_.draft(), context.self());
    return context.stop(may_rejoin ? Outcome::Kind::kFenced : Outcome::Kind::kFailed,
                        "this node was retired: " + retirement.evidence(), linger_s);
  }
  const auto is_its_sickness = [&](const wire::Event& event) {
    return event.event() == "sick" && event.node() == retirement.name();
  };
  if (crawls && state_.record_writer.is_ledger_away() &&
      state_.record_writer.retract(is_its_sickness))
    name_itself_in_history(retirement);
}

void Detector::name_itself_in_history(const wire::Retirement& retirement) {
  if (naming_ != Naming::kNotBegun) return;
  naming_ = Naming::kUnderWay;
  auto event = state_.event_log.event("sick");
  event.set_node(retirement.name());
  event.set_why(retirement.evidence());
  state_.event_log.log(std::move(event));
  state_.event_log.after_writing(false, [this] { naming_ = Naming::kDone; });
}

/// The other holders were heard just now, but they may die before the ledger has taken this, or the
/// repair has ended. So a node that could not come back by itself is asked to stay meanwhile.
void Detector::put_out(NodeId node, const std::string& why, wire::Departure::Why how) {
  const auto& record = state_.draft();
  const wire::Member member = *find_member(record, node);
  const bool may_be_missed = !contacts_.is_gone(node) && !recovery_.can_do_without(member) &&
                             last_copy_.is_left_to_others_by(node);
  evict(node, why, how);
  const bool comes_back =
      why_departed(record, node) == wire::Departure::LOST && !is_set_aside(record, node);
  if (may_be_missed && !comes_back) recovery_.holders().keep(member);
}

void Detector::evict(NodeId node, const std::string& why, wire::Departure::Why how) {
  const auto& member = *state_.member(node);
  const bool is_retired = retirement_of(state_.draft(), node) != nullptr;
  const bool may_rejoin = is_set_aside(state_.draft(), node);
  const std::string name = member.info().name();
  state_.changes.announce(may_rejoin ? "set_aside" : "lost", name, why);
  const bool is_needed = !recovery_.can_do_without(member);
  if (is_needed) {
    if (contacts_.is_gone(node) || contacts_.is_overdue(contacts_.heard_at(node)))
      recovery_.count_setback(node);
    recovery_.begin(fmt::format("node {} was lost", name));
  }
  if (member.has_deadline()) how = wire::Departure::RECLAIMED;
  if (is_retired && !may_rejoin) how = wire::Departure::REFUSED;
  if (!contacts_.is_gone(node) && (!is_retired || is_needed))
    verdicts_.push_back({member, state_.context.now()});
  const Seconds patience = is_needed && how != wire::Departure::REFUSED ? patience_for(member) : 0;
  state_.changes.remove(node, how);
  is_safe_since_.clear();
  recovery_.holders().await(node, name, patience);
}

Seconds Detector::time_waited() const {
  return std::max(0.0, state_.context.now() - unheard_since_);
}

/// A majority waits no longer for the save than it would take to do that work again.
Seconds Detector::worth_of_save() const {
  const Seconds work = state_.context.job_time() - time_waited() - state_.order().checkpointed_at();
  return worth_waiting_for(work, state_.context.failure_timeout());
}

/// How much longer a recovery should wait for its copies. A refusal nearly always means a death.
Seconds Detector::patience_for(const wire::Member& lost) const {
  if (contacts_.is_dead(lost)) return 0;
  const Seconds in_all =
      contacts_.is_gone(lost.info().id()) ? 2 * state_.context.failure_timeout() : worth_of_save();
  return in_all - time_waited();
}

/// If the ledger went away just as a verdict was given, it lapses, and the node is tried afresh.
bool Detector::review(const Verdict& verdict) {
  const auto& info = verdict.member.info();
  const bool is_replaced = member_named(state_.draft(), info.name()) != nullptr;
  if (is_replaced || state_.record_writer.is_lost(info.id())) return true;
  if (!state_.context.due(verdict.at + state_.context.failure_timeout() / 2)) return false;
  const auto is_its_loss = [&](const wire::Event& event) {
    return (event.event() == "lost" || event.event() == "set_aside") && event.node() == info.name();
  };
  if (!state_.record_writer.retract(is_its_loss)) return false;
  state_.changes.reinstate(verdict.member);
  recovery_.holders().forget(info.name());
  probe(info.id());
  return true;
}

}  // namespace bellows::protocol
