#include "protocol/coordinator/release/demands.hpp"
#include "protocol/coordinator/release/outlook.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "plan/planner.hpp"
#include "protocol/coordinator/record/roster.hpp"
#include "protocol/coordinator/release/tuning.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {

namespace {

/// With the queue among the leavers, and those that are being asked for. A deep drain that has been
/// committed lasts until its cut is kept.
bool would_be_deep(const CoordinatorState& state, NodeId another = 0) {
  const auto& record = state.draft();
  std::set<NodeId> leavers{another};
  for (const auto& receipt : record.receipts())
    leavers.insert(receipt.ids().begin(), receipt.ids().end());
  for (const auto& member : record.members()) {
    if (member.has_deadline()) leavers.insert(member.info().id());
  }
  const auto leaves = [&](NodeId node) { return leavers.contains(node); };
  const auto is_drained = [&](NodeId node) {
    return leaves(node) && find_member(record, node) != nullptr &&
           !takes_part(record.layout(), node);
  };
  const auto kept = state.context.layout(state.order().kept().layout());
  return is_deep_drain(record.layout(), leaves) || (kept && is_deep_drain(*kept, is_drained));
}

}  // namespace

// ---- Requests.

wire::Reply Demands::request(std::uint64_t id, const wire::Request::Release& release) {
  wire::Reply reply;
  const Seconds within = release.within_s();
  const Seconds now = state_.context.job_time();
  const auto& receipts = state_.draft().receipts();
  const auto earlier = std::ranges::find(receipts, id, &wire::Receipt::request);
  const bool is_new = earlier == receipts.end();
  wire::Receipt receipt;
  try {
    if (!std::isfinite(within) || within < 0) throw Error("the deadline must not be negative");
    if (is_new && release.first_term() < state_.draft().receipts_since()) {
      throw Error(
          "the job lost its nodes or its ledger while this request was open, and may have "
          "granted it already; see `bellows status`, and ask again if need be");
    }
    receipt = is_new ? choose(release) : *earlier;
  } catch (const Error& error) {
    reply.set_error(error.what());
    return reply;
  }
  if (is_new) {
    receipt.set_request(id);
    receipt.set_at(release.has_asked_at() ? std::min(now, release.asked_at()) : now);
    grant(receipt, receipt.at() + within);
  }
  *reply.mutable_names() = receipt.names();
  *reply.mutable_ids() = receipt.ids();
  for (int i = 0; i < receipt.ids_size(); ++i) {
    if (why_departed(state_.draft(), receipt.ids(i)) == wire::Departure::RELEASED) {
      reply.add_released(receipt.names(i));
    }
  }
  const auto is_queued = [&](NodeId node) {
    const auto* member = state_.member(node);
    return member != nullptr && member->queued();
  };
  const bool waits =
      std::ranges::any_of(receipt.ids(), is_queued) && can_wait_until(receipt.at() + within);
  deadline_.estimate(reply, within, is_new ? now - receipt.at() : 0, is_new, waits);
  return reply;
}

wire::Reply Demands::dry_run(const wire::Request::Release& release) const {
  wire::Reply reply;
  try {
    const wire::Receipt receipt = choose(release);
    *reply.mutable_names() = receipt.names();
    *reply.mutable_ids() = receipt.ids();
    forecast_release(state_, survey_, release.within_s(), reply);
  } catch (const Error& error) {
    reply.set_error(error.what());
  }
  return reply;
}

void Demands::grant(const wire::Receipt& receipt, Seconds deadline) {
  // First, so that its nodes are queued all together or not at all.
  state_.changes.keep(receipt);
  for (int i = 0; i < receipt.ids_size(); ++i) {
    auto& event = state_.changes.announce("receipt", receipt.names(i));
    event.set_request(receipt.request());
    event.set_id(receipt.ids(i));
    event.set_deadline(deadline);
    mark(receipt.ids(i), deadline, receipt.at());
  }
}

void Demands::recall(const std::vector<wire::Event>& events) {
  wire::Receipt receipt;
  for (const auto& granted : events) {
    if (granted.request() != receipt.request()) receipt.Clear();
    receipt.set_request(granted.request());
    receipt.add_names(granted.node());
    receipt.add_ids(granted.id());
    state_.changes.keep(receipt);
    mark(granted.id(), granted.deadline(), granted.t());
  }
}

wire::Receipt Demands::choose(const wire::Request::Release& release) const {
  const auto& record = state_.draft();
  wire::Receipt receipt;
  const auto add = [&](NodeId id, const std::string& name) {
    receipt.add_ids(id);
    receipt.add_names(name);
  };
  for (const auto& name : std::set(release.names().begin(), release.names().end())) {
    const auto* member = member_named(record, name);
    // Machines keep their names, so an earlier release says nothing of the node that is meant now.
    if (member == nullptr)
      throw Error("the job has no node named '{}'; `bellows status` lists its nodes", name);
    add(member->info().id(), name);
  }
  if (release.any() == 0) return receipt;

  auto situation = survey_.situation();
  auto& problem = situation.problem;
  const auto staying = std::ranges::count(problem.nodes, false, &plan::Node::leaving);
  if (release.any() > staying) {
    throw Error("cannot release {} nodes: the job has {} that are not leaving already",
                release.any(), staying);
  }
  // While a recovery is under way, the layout names nodes that are lost.
  if (std::ranges::count(problem.owners, plan::kNobody) > 0) problem.owners.clear();
  const auto spared = situation.index_of(state_.context.self());
  for (const auto index : plan::choose_leavers(problem, release.any(), spared)) {
    add(situation.ids[index], record.members(static_cast<int>(index)).info().name());
  }
  return receipt;
}

// ---- Leavers.

void Demands::review() {
  for (const auto& member : state_.context.record().members()) {
    const auto& report = state_.report_of(member.info().id());
    if (report.has_leave_by()) mark(member.info().id(), report.leave_by(), report.asked_at());
  }
  for (const auto& retirement : state_.draft().retirements()) {
    if (retirement.how() == wire::Retirement::DRAIN)
      set_deadline(retirement.id(), retirement.at() + release_within(state_.context.settings()),
                   retirement.at());
  }
  review_queue();
}

void Demands::mark(NodeId node, Seconds deadline, Seconds asked_at) {
  const auto* member = state_.member(node);
  if (member == nullptr) return;
  const bool is_new = !is_wanted_back(state_.draft(), *member);
  set_deadline(node, deadline, asked_at);
  if (!is_new) return;
  note_wanted_back(state_, node);
  state_.changes.announce("release_requested", *member);
}

void Demands::set_deadline(NodeId node, Seconds deadline, Seconds asked_at) {
  const auto* known = state_.member(node);
  if (known == nullptr || (known->has_deadline() && known->deadline() <= deadline)) return;
  const bool is_new = !known->has_deadline();
  const bool was_draining = is_draining(*known);
  const bool queues = is_new && can_queue(*known, deadline);
  const Seconds last = std::max(deadline, asked_at + release_within(state_.context.settings()));
  state_.changes.set_deadline(node, deadline, last, queues);
  if (queues) return;
  deadline_.leavers_changed();
  if (was_draining) return;
  last_made_at_ = state_.context.now();
  state_.requests.note(last_made_at_);
  planning_.nodes_changed();
}

/// A new leaver that owns tiles, or is to receive some, replaces the drain under way. So in a
/// trickle of them none would ever end.
bool Demands::can_queue(const wire::Member& leaver, Seconds deadline) const {
  const Seconds within = release_within(state_.context.settings());
  // To join the drain is quickest for the leavers, but puts off the newcomers that it is to employ.
  const auto is_newcomer = [&](const wire::Member& member) {
    return !member.working() && !member.has_deadline();
  };
  const Seconds lead =
      leaver.working() && std::ranges::any_of(state_.draft().members(), is_newcomer)
          ? stall_budget(state_.context.settings())
          : tuning::kTimeToTell * within;
  const auto is_well_ahead = [&](const wire::Member& member) {
    return is_ahead(state_.draft(), member) && member.deadline() < deadline - lead;
  };
  // A sick node may be the very reason that those before it cannot go.
  if (retirement_of(state_.draft(), leaver.info().id()) != nullptr) return false;
  if (!leaver.working() && !receives_in_drain(state_.draft(), leaver.info().id())) return false;
  return pace_.holds_the_job() ||
         (would_be_deep(state_, leaver.info().id()) &&
          deadline > state_.context.job_time() + tuning::kLeastTimeToDrain * within &&
          std::ranges::any_of(state_.draft().members(), is_well_ahead));
}

/// It is no use waiting for a drain that will still be seeding when the queue must be called. And
/// that drain is the best guide to how long the next will take.
bool Demands::can_wait_until(Seconds deadline) {
  const auto& record = state_.context.record();
  const auto busiest_link = [](double tiles, double senders, double receivers) {
    return tiles / std::max(1.0, std::min(senders, receivers));
  };
  std::set<NodeId> leavers;
  std::set<NodeId> queued;
  for (const auto& member : record.members()) {
    if (member.has_deadline()) (member.queued() ? queued : leavers).insert(member.info().id());
  }
  Seconds free_at = state_.context.job_time();
  for (const auto& drain : resizes_in_target(record)) {
    if (const auto seeded_at = state_.seeded_at(drain);
        seeded_at && state_.bytes_done(drain) < drain.bytes()) {
      free_at = std::max(free_at, *seeded_at);
      seed_s_ = (*seeded_at - drain.began_at()) /
                busiest_link(drain.tiles_size(), leavers.size(), drain.nodes_size());
    }
  }
  const auto& layout = next_layout(record);
  const auto is_queued = [&](auto owner) {
    return queued.contains(layout.nodes(static_cast<int>(owner)));
  };
  const auto staying = record.members().size() - leavers.size() - queued.size();
  const Seconds by_the_last =
      seed_s_ *
      busiest_link(std::ranges::count_if(layout.owners(), is_queued), queued.size(), staying);
  const Seconds least = tuning::kLeastTimeToDrain * release_within(state_.context.settings());
  const Seconds expected = std::max(by_the_last, deadline_.time_to_drain().value_or(kNever));
  return free_at + std::max(least, 2 * expected) < deadline;
}

/// The whole queue is called up when the leavers and waves before it are done, or when it can wait
/// no longer.
void Demands::review_queue() {
  Seconds earliest = kNever;
  bool is_anyone_ahead = false;
  for (const auto& member : state_.draft().members()) {
    if (member.queued()) earliest = std::min(earliest, member.deadline());
    is_anyone_ahead = is_anyone_ahead || is_ahead(state_.draft(), member);
  }
  if (earliest == kNever) return;
  is_anyone_ahead =
      is_anyone_ahead || std::ranges::any_of(state_.draft().resizes(), &wire::Resize::wave);
  if (is_anyone_ahead && state_.has_cursor()) {
    // A job that stands still for a drain would go on standing for all that were added to it.
    if (pace_.holds_the_job()) return;
    if (would_be_deep(state_) &&
        (!state_.context.every(1, next_queue_estimate_) || can_wait_until(earliest)))
      return;
  }
  state_.changes.call_up_queue();
  deadline_.leavers_changed();
  planning_.nodes_changed();
}

}  // namespace bellows::protocol
