#include "protocol/coordinator/resize/releaser.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "plan/planner.hpp"
#include "protocol/coordinator/office/roster.hpp"

namespace bellows::protocol {
namespace {

/// For the ledger, the tree and the process to do their parts before the deadline.
constexpr Seconds kExitMargin = 1;

/// However little a leaver holds, it is not queued with less than this left: a fault may yet come.
constexpr Seconds kLeastTimeToDrain = 70;

constexpr int kMaxReceipts = 16;

}  // namespace

// ---- Requests.

wire::Reply Releaser::request(std::uint64_t id, const wire::Request::Release& release) {
  wire::Reply reply;
  const Seconds within = release.within_s();
  const auto& receipts = office_.draft().receipts();
  const auto earlier = std::ranges::find(receipts, id, &wire::Receipt::request);
  const bool is_new = earlier == receipts.end();
  wire::Receipt receipt;
  try {
    if (!std::isfinite(within) || within < 0) throw Error("the deadline must not be negative");
    if (is_new && release.first_term() < office_.draft().receipts_since()) {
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
    grant(receipt, office_.context.job_time() + within);
  }
  *reply.mutable_names() = receipt.names();
  *reply.mutable_ids() = receipt.ids();
  for (int i = 0; i < receipt.ids_size(); ++i) {
    if (why_departed(office_.draft(), receipt.ids(i)) == wire::Departure::RELEASED) {
      reply.add_released(receipt.names(i));
    }
  }
  estimate(reply, within);
  if (is_new && !reply.warning().empty()) office_.chronicle.warn(reply.warning());
  return reply;
}

void Releaser::grant(wire::Receipt receipt, Seconds deadline) {
  for (int i = 0; i < receipt.ids_size(); ++i) {
    auto event = office_.chronicle.event("receipt");
    event.set_request(receipt.request());
    event.set_node(receipt.names(i));
    event.set_id(receipt.ids(i));
    event.set_deadline(deadline);
    office_.scribe.announce(std::move(event));
    mark(receipt.ids(i), deadline);
  }
  keep(std::move(receipt));
}

void Releaser::keep(wire::Receipt receipt) {
  auto& kept = *office_.scribe.edit().mutable_receipts();
  const auto earlier =
      std::ranges::find(std::as_const(kept), receipt.request(), &wire::Receipt::request);
  if (earlier != kept.cend()) kept.erase(earlier);
  if (kept.size() >= kMaxReceipts) kept.DeleteSubrange(0, 1);
  *kept.Add() = std::move(receipt);
}

void Releaser::recall(const std::vector<wire::Event>& events) {
  wire::Receipt receipt;
  for (const auto& granted : events) {
    if (granted.request() != receipt.request()) receipt.Clear();
    receipt.set_request(granted.request());
    receipt.add_names(granted.node());
    receipt.add_ids(granted.id());
    keep(receipt);
    mark(granted.id(), granted.deadline());
  }
}

wire::Receipt Releaser::choose(const wire::Request::Release& release) const {
  const auto& record = office_.draft();
  wire::Receipt receipt;
  const auto add = [&](NodeId id, const std::string& name) {
    receipt.add_ids(id);
    receipt.add_names(name);
  };
  for (const auto& name : std::set(release.names().begin(), release.names().end())) {
    const auto member = std::ranges::find_if(
        record.members(), [&](const auto& other) { return other.info().name() == name; });
    const auto released = std::ranges::find_if(record.departures(), [&](const auto& other) {
      return other.name() == name && other.why() == wire::Departure::RELEASED;
    });
    if (member != record.members().end()) {
      add(member->info().id(), name);
    } else if (released != record.departures().end()) {
      add(released->id(), name);
    } else {
      throw Error("the job has no node named '{}'; `bellows status` lists its nodes", name);
    }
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
  const auto spared = situation.index_of(office_.context.self());
  for (const auto index : plan::choose_leavers(problem, release.any(), spared)) {
    add(situation.ids[index], record.members(static_cast<int>(index)).info().name());
  }
  return receipt;
}

void Releaser::mark(NodeId node, Seconds deadline) {
  const auto* known = find_member(office_.draft(), node);
  if (known == nullptr || (known->has_deadline() && known->deadline() <= deadline)) return;
  const bool is_new = !known->has_deadline();
  const bool was_draining = is_draining(*known);
  const bool queues = is_new && known->working() && can_queue(deadline);
  auto& member = *find_member(queues ? office_.scribe.edit_aside() : office_.scribe.edit(), node);
  member.set_deadline(deadline);
  member.set_queued(queues);
  if (is_new) office_.announce("release_requested", member);
  if (queues) return;
  expected_at_.reset();
  if (was_draining) return;
  last_marked_at_ = office_.context.now();
  resizer_.nodes_changed();
}

/// Each new leaver replaces the drain under way, so in a trickle of them none would ever end.
bool Releaser::can_queue(Seconds deadline) const {
  constexpr Seconds kGathering = 10;
  const auto is_well_ahead = [&](const wire::Member& member) {
    return member.working() && is_draining(member) && member.deadline() < deadline - kGathering;
  };
  return deadline > office_.context.job_time() + kLeastTimeToDrain &&
         std::ranges::any_of(office_.draft().members(), is_well_ahead);
}

/// The whole queue is called up when those before it have gone, or when it can wait no longer.
void Releaser::review_queue() {
  Seconds earliest = kNever;
  bool is_anyone_ahead = false;
  for (const auto& member : office_.draft().members()) {
    if (member.queued()) earliest = std::min(earliest, member.deadline());
    is_anyone_ahead = is_anyone_ahead || (member.working() && is_draining(member));
  }
  if (earliest == kNever) return;
  if (is_anyone_ahead && office_.is_running()) {
    if (!office_.context.due(next_queue_estimate_)) return;
    next_queue_estimate_ = office_.context.after(1);
    const Seconds needed = std::max(kLeastTimeToDrain, 2 * time_to_drain().value_or(kNever));
    if (office_.context.job_time() + needed < earliest) return;
  }
  for (auto& member : *office_.scribe.edit().mutable_members()) member.clear_queued();
  expected_at_.reset();
  resizer_.nodes_changed();
}

/// Nothing if the job does not fit on those that stay.
std::optional<Seconds> Releaser::time_to_drain() const {
  auto problem = survey_.situation().problem;
  if (!plan::fits(problem)) return std::nullopt;
  if (problem.owners.empty()) return 0;
  // The tiles of lost nodes will be somewhere by then.
  std::ranges::replace(problem.owners, plan::kNobody, 0);
  return plan::estimate_release(problem, survey_.pulse()).released;
}

void Releaser::estimate(wire::Reply& reply, Seconds within) const {
  const auto is_working = [&](NodeId node) {
    const auto* member = find_member(office_.draft(), node);
    return member != nullptr && member->working();
  };
  if (std::ranges::none_of(reply.ids(), is_working)) return;
  const auto drain = time_to_drain();
  reply.set_estimate_s(drain.value_or(2 * office_.order().step_s()));
  if (!drain) {
    reply.set_warning("the job does not fit on what remains, so it will checkpoint and suspend");
  } else if (!survey_.has_room_for_saves()) {
    reply.set_warning(
        "the nodes that remain have too little memory and --scratch for a save, so saves will "
        "fail; "
        "release fewer, or suspend the job");
  } else if (*drain > within) {
    reply.set_warning(fmt::format(
        "the deadline of {:g} s cannot be met safely: the estimate is {:.1f} s. The "
        "job will hurry, and at the deadline let go of the nodes whose data has a copy elsewhere",
        within, *drain));
  }
}

// ---- Letting go.

void Releaser::review() {
  const Seconds now = office_.context.job_time();
  Seconds earliest = kNever;
  std::vector<NodeId> free;
  std::vector<std::pair<NodeId, Seconds>> asking;
  for (const auto& member : office_.draft().members()) {
    const NodeId node = member.info().id();
    const auto& report = office_.report_of(node);
    if (report.has_leave_by()) asking.emplace_back(node, report.leave_by());
    if (!member.has_deadline()) continue;
    if (member.working()) earliest = std::min(earliest, member.deadline());
    if (node == office_.context.self()) continue;
    const bool is_overdue = now >= member.deadline() - kExitMargin;
    if (!member.working() || is_safe_to_release(node) || (is_overdue && release_exposed(node))) {
      free.push_back(node);
    }
  }
  for (const auto& [node, deadline] : asking) mark(node, deadline);
  for (const NodeId node : free) {
    const auto& member = *find_member(office_.draft(), node);
    if (member.working() && office_.order().has_kept())
      saver_.report_if_exposed(office_.order().kept());
    office_.announce("released", member);
    remove_member(office_.scribe.edit(), node, wire::Departure::RELEASED);
  }
  review_queue();
  if (office_.is_running()) watch_deadline(earliest);
}

/// No superstep can end during a handover, so it is made while the nodes have work. And demands
/// come in bursts: a successor that is chosen at once may have to hand over in turn.
bool Releaser::is_good_time_to_hand_over() const {
  constexpr Seconds kQuiet = 0.6;
  constexpr Seconds kHandover = 1.5;
  const auto& order = office_.order();
  const Seconds now = office_.context.job_time();
  if (!office_.context.due(last_marked_at_ + kQuiet)) return false;
  const bool has_tiles = takes_part(office_.draft().layout(), office_.context.self());
  const Seconds into_step = now - order.cursor().issued_at();
  return !has_tiles || into_step < std::max({0.25, order.step_s() / 4, order.step_s() - kHandover});
}

bool Releaser::has_no_tiles(NodeId node) const {
  if (!office_.is_running() || !office_.report_of(node).idle()) return false;
  return !takes_part(office_.draft().layout(), node) &&
         !office_.may_be_in(office_.order().cursor().layout(), node);
}

bool Releaser::is_safe_to_release(NodeId node) const {
  if (!has_no_tiles(node)) return false;
  if (!office_.are_saves_on()) return true;
  const auto& [save, kept] = std::tie(office_.order().save(), office_.order().kept());
  const bool is_needed_next =
      save.id() != kept.id() &&
      (office_.may_be_in(save.layout(), node) || office_.may_be_in(save.source_layout(), node));
  if (is_needed_next || !office_.order().has_kept() || office_.may_be_in(kept.layout(), node)) {
    return false;
  }
  return kept.level() == wire::SAVE_WHOLE ||
         (kept.level() == wire::SAVE_SAFE && office_.report_of(node).drained_of() == kept.id());
}

/// At the deadline one copy elsewhere is enough. The sole copy of anything never is.
bool Releaser::release_exposed(NodeId node) {
  if (!office_.is_running()) return false;
  const auto& order = office_.order();
  if (office_.may_be_in(order.cursor().layout(), node)) return false;
  if (checkpointer_.is_written_by(node) && !office_.draft().suspending()) checkpointer_.abandon();
  if (!has_no_tiles(node) || !office_.are_saves_on()) return false;
  const bool is_another_coming = order.has_save() && order.save().id() != order.kept().id();
  if (!order.has_kept() || office_.may_be_in(order.kept().layout(), node) ||
      (is_another_coming && (office_.may_be_in(order.save().source_layout(), node) ||
                             office_.may_be_in(order.save().layout(), node)))) {
    saver_.accept_one_copy();
    return false;
  }
  if (order.kept().level() == wire::SAVE_SAFE) saver_.mark_exposed();
  return true;
}

void Releaser::watch_deadline(Seconds earliest) {
  const Seconds now = office_.context.job_time();
  if (earliest == kNever) {
    expected_at_.reset();
  } else if (!expected_at_ && office_.scribe.is_settled() && resizer_.has_settled()) {
    expected_at_ = now + time_to_drain().value_or(0);
  }
  constexpr Seconds kNear = 15;
  const bool hurry =
      expected_at_ && (*expected_at_ > earliest || (now > *expected_at_ && now > earliest - kNear));
  const Seconds release_by = earliest == kNever ? 0 : earliest;
  if (release_by != office_.order().release_by()) office_.edit_order().set_release_by(release_by);
  if (hurry != office_.order().hurry()) office_.edit_order().set_hurry(hurry);
}

}  // namespace bellows::protocol
