#include "protocol/coordinator/failure/holders.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>

#include "protocol/coordinator/failure/stock.hpp"
#include "protocol/coordinator/failure/tuning.hpp"
#include "protocol/coordinator/record/roster.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {

// ---- Who is a holder.

/// Once in a recovery, or nodes that come and go could keep it waiting for good.
void Holders::await(NodeId departed, const std::string& name, Seconds patience) {
  patience -= waited_in_vain_.value_or(0);
  if (patience <= 0) return;
  const Seconds until = state_.context.job_time() + patience;
  state_.changes.await(departed, awaited_until_.try_emplace(name, until).first->second);
}

void Holders::keep(const wire::Member& departed) {
  const Seconds now = state_.context.job_time();
  Seconds until = now + tuning::kLongestHolding;
  if (is_wanted_back(state_.draft(), departed))
    until = std::min(until, departed.last_deadline() - state_.last_moments());
  if (until > now) state_.changes.await(departed.info().id(), until, &departed);
}

/// Put back, it will say again that it is leaving. It may be lost again and again, but that costs
/// nothing while the job would be waiting for others anyway.
void Holders::hear_offer(const wire::Join& join) {
  const auto& draft = state_.draft();
  const auto word = dismissal_of(draft, join.info().id());
  if (!word.is_taking_stock() || word.must_stay() || join.amendments() != draft.amendments())
    return;
  int& taken = offers_taken_[join.info().id()];
  if (taken >= tuning::kMostReturns && !draft.awaits_holders() &&
      std::ranges::all_of(awaited(), &wire::Departure::has_staying))
    return;
  ++taken;
  wire::Member member;
  *member.mutable_info() = join.info();
  member.mutable_info()->set_name(name_for_holder(draft, join.info()));
  member.set_working(true);
  member.set_joined_at(state_.context.job_time());
  keep(member);
}

void Holders::recovery_begins() {
  waiting_since_ = state_.context.now();
  if (!state_.has_cursor()) return;
  stopped_at_ = stopped_at();
  waited_in_vain_.reset();
}

/// The detector may wait before any recovery begins, while the superstep stands still.
Seconds Holders::stopped_at() const {
  if (!state_.has_cursor()) return stopped_at_;
  const auto& order = state_.order();
  const Seconds overdue = state_.context.job_time() - order.cursor().issued_at() - order.step_s();
  return state_.context.now() - std::max(0.0, overdue);
}

void Holders::set_given_up(bool is_given_up) {
  if (!is_given_up) return waited_in_vain_.reset();
  if (!waited_in_vain_) waited_in_vain_ = state_.context.now() - stopped_at_;
}

void Holders::review() {
  const auto& record = state_.draft();
  if (record.has_restore()) awaited_until_.clear();
  if (record.has_restore() || has_ended(record)) rescue_.call_off();
  state_.changes.await_no_longer([&](const wire::Departure& departure) {
    return departure.has_staying() && (!has_stayed(departure) || !is_short_of_copies());
  });
  // A successor could not tell that a save has been reported since they were lost.
  if (state_.has_cursor() && state_.order().saved_step() > record.restore().cursor().step())
    state_.changes.await_nobody();
}

/// From a loss until the save that the job goes back to has its second copies again, or is on disk.
bool Holders::is_short_of_copies() const {
  const auto& record = state_.draft();
  const auto& order = state_.order();
  if (!record.has_restore()) return true;
  if (record.restore().source() != wire::Restore::MEMORY ||
      state_.is_on_disk(record.restore().cursor().step()))
    return false;
  return !state_.has_cursor() || (is_repair(order.kept()) && state_.lacks_second_copies());
}

/// Job time can jump when no coordinator has handed it on.
bool Holders::is_in_time(const wire::Departure& departure) const {
  const Seconds left = departure.awaited_until() - state_.context.job_time();
  return left > 0 &&
         left < 2 * (departure.has_staying() ? tuning::kLongestHolding : tuning::kWaitForLastCopy);
}

bool Holders::has_stayed(const wire::Departure& departure) const {
  return departure.has_staying() && is_in_time(departure) &&
         member_named(state_.draft(), departure.staying().info().name()) == nullptr;
}

/// The wait costs less than the work. Leavers stay meanwhile, since they would take their copies
/// along, so a wait that has been long ends in time for them. That is not for one that came back
/// too late to go on time: it has stayed for this very save.
bool Holders::may_wait(Seconds since) const {
  const bool are_all_idle_leavers = std::ranges::all_of(
      state_.draft().members(),
      [](const auto& member) { return member.has_deadline() && !member.working(); });
  const auto ends_the_wait = [&](const wire::Member& member) {
    const Seconds due_at = member.last_deadline() - state_.last_moments();
    return (member.working() || are_all_idle_leavers) && member.has_deadline() &&
           member.joined_at() < due_at && due_at < state_.context.job_time();
  };
  return !state_.context.has_passed(since + tuning::kWaitDespiteLeavers) ||
         std::ranges::none_of(state_.draft().members(), ends_the_wait);
}

std::vector<wire::Departure> Holders::awaited() const {
  const auto& record = state_.draft();
  const bool is_at_stake = is_short_of_copies() && !state_.is_save_on_disk();
  const auto counts = [&, has_time = may_wait(waiting_since_)](const wire::Departure& departure) {
    if (has_stayed(departure)) return true;
    if (departure.awaited_until() == 0 || !is_at_stake) return false;
    const auto* back = member_named(record, departure.name());
    if (back == nullptr) return has_time && is_in_time(departure);
    const Seconds due_at = back->last_deadline() - state_.last_moments();
    const bool came_late = !record.has_restore() && back->joined_at() >= due_at;
    return may_enlist(record, *back) &&
           (!back->has_deadline() || due_at > state_.context.job_time() || came_late);
  };
  std::vector<wire::Departure> found;
  std::ranges::copy_if(record.departures(), std::back_inserter(found), counts);
  return found;
}

bool Holders::may_need_copies_of(const wire::Member& member) const {
  const auto was_awaited = [&](const wire::Departure& departure) {
    return departure.awaited_until() != 0 && departure.name() == member.info().name();
  };
  return is_short_of_copies() && !state_.is_save_on_disk() && may_enlist(state_.draft(), member) &&
         std::ranges::any_of(state_.draft().departures(), was_awaited);
}

bool Holders::is_needed(NodeId node) const {
  return state_.draft().awaits_holders() &&
         std::ranges::count(beacon_watch_.needed(), node, &BeaconWatch::Holder::id) > 0;
}

// ---- Calling them back.

void Holders::enlist_those_who_are_back() {
  for (const auto& holder : awaited()) {
    if (const auto* back = member_named(state_.draft(), holder.name()))
      state_.changes.set_working(back->info().id(), true);
  }
}

/// They are as sick as they were, and go again by the rule of the last copy.
bool Holders::put_back() {
  auto holders = awaited();
  std::erase_if(holders, [&](const wire::Departure& holder) { return !has_stayed(holder); });
  for (const auto& holder : holders) {
    state_.changes.reinstate(holder.staying());
    state_.changes.announce("joined", holder.staying());
  }
  return !holders.empty();
}

/// Between its going from the tree and its release, a leaver lists no copies, but still has them.
bool Holders::enlist_leavers() {
  const auto& record = state_.draft();
  bool has_enlisted = false;
  for (const auto& member : record.members()) {
    if (!member.has_deadline() || !may_enlist(record, member) || !may_have_copies(record, member))
      continue;
    state_.changes.set_working(member.info().id(), true);
    has_enlisted = true;
  }
  return has_enlisted;
}

/// No clock and no deadline ends this wait.
bool Holders::await_the_living() {
  if (state_.is_save_on_disk()) return false;
  beacon_watch_.watch();
  const auto living = beacon_watch_.needed();
  if (beacon_watch_.has_looked()) state_.changes.set_awaits_holders(!living.empty());
  for (const auto& [id, name, inventory] : living) {
    const auto* back = state_.member(id);
    if (back == nullptr) back = member_named(state_.draft(), name);
    if (back != nullptr && may_enlist(state_.draft(), *back))
      state_.changes.set_working(back->info().id(), true);
  }
  if (living.empty()) return false;
  state_.event_log.remind(
      "living holders",
      fmt::format(
          "nodes that were counted as lost, such as {}, still write to the job's folder or ledger, "
          "and have the only copies of the save of step {}. The job waits for as long as "
          "they do, or until that save is in the folder: mend the network, or kill them to go on "
          "from the last checkpoint",
          living.front().name, state_.saved_step));
  return true;
}

bool Holders::needs_rescue() const {
  return state_.draft().awaits_holders() && may_rescue();
}

bool Holders::may_rescue() const {
  return !state_.is_save_on_disk() && !has_open_dispute(state_.draft()) &&
         state_.context.has_passed(stopped_at() + tuning::kWaitDespiteLeavers);
}

bool Holders::is_rescue_urgent() const {
  return state_.is_a_leaver_due(tuning::kTimeForRescue * release_within(state_.context.settings()));
}

/// The beacon of a node that has died seems to burn for a while after it is first read.
bool Holders::should_request_writes(NodeId member, Seconds since) const {
  const auto& context = state_.context;
  if (!is_rescue_urgent() || !may_rescue()) return false;
  const auto lit =
      beacon_watch_.lit_since(since + 2 * context.failure_timeout() + tuning::kProbePatience);
  return lit && std::ranges::count(*lit, member) > 0;
}

void Holders::rescue() {
  Rescue::Stock stock;
  for (const auto& holder : beacon_watch_.needed())
    stock.try_emplace(holder.name, holder.inventory);
  for (const auto& member : state_.draft().members()) {
    if (member.working())
      stock.try_emplace(member.info().name(), &state_.report_of(member.info().id()).inventory());
  }
  rescue_.review(stock);
}

bool Holders::call_back() {
  if (put_back() || (!state_.is_save_on_disk() && enlist_leavers())) return true;
  const bool were_awaited = are_awaited();
  enlist_those_who_are_back();
  if (await_the_living()) return true;
  if (!were_awaited) return !state_.is_save_on_disk() && !beacon_watch_.has_looked();
  if (const auto still = awaited(); !still.empty()) {
    state_.event_log.remind(
        "holders",
        fmt::format("nodes that were counted as lost, such as {}, may have the only copies of the "
                    "last save. The job waits {:.0f} s for them, and then goes on from the last "
                    "checkpoint",
                    still[0].name(), still[0].awaited_until() - state_.context.job_time()));
  }
  return true;
}

}  // namespace bellows::protocol
