#include "protocol/coordinator/state/safekeeping.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {
namespace {

Step last_save_in(const EventLog::Events& events) {
  Step last = 0;
  for (const auto& event : events) {
    if (event.event() == "saved") last = event.step();
    for (const Step step : event.abridgement().saves()) last = step;
  }
  return last;
}

void strike_out_saves(EventLog::Events& events) {
  erase_if(events, [](const wire::Event& event) { return event.event() == "saved"; });
  for (auto& event : events) {
    if (event.has_abridgement()) event.mutable_abridgement()->clear_saves();
  }
}

auto whole_saves(const CoordinatorState& state) {
  std::vector<const wire::Inventory*> stock;
  for (const auto& member : state.draft().members())
    stock.push_back(&state.report_of(member.info().id()).inventory());
  return whole_cuts(stock, state.context.tile_count());
}

}  // namespace

void Safekeeping::when_safe(std::function<void()> callback) {
  Waiter waiter{state_.event_log.mark(), std::move(callback)};
  state_.event_log.after_writing(true, [this, waiter = std::move(waiter)] {
    if (state_.event_log.is_synced(waiter.mark)) return waiter.callback();
    // The ledger gets what it has room for, in case all nodes are lost. Nothing waits for that.
    if (!state_.record_writer.is_ledger_away() && !has_ended(state_.draft()))
      state_.changes.touch_aside();
    waiters_.push_back(waiter);
  });
}

bool Safekeeping::collect() {
  auto& context = state_.context;
  std::pair<std::uint64_t, NodeId> newest;
  for (const auto& member : state_.draft().members()) {
    const NodeId node = member.info().id();
    if (member.working())
      newest = std::max(newest, {state_.report_of(node).inventory().arrears(), node});
  }
  if (newest.first <= covered_) return true;
  if (newest.first <= context.arrears().edition()) {
    // While no save is whole, holders may yet bring one back.
    if (!whole_saves(state_).empty()) take_over();
    return true;
  }
  if (std::exchange(asked_, newest.second) == newest.second) return false;
  wire::Message message;
  message.mutable_arrears_wanted();
  context.send(asked_, wire::Lane::kControl, std::move(message));
  return false;
}

void Safekeeping::take_over() {
  const auto& arrears = state_.context.arrears();
  if (arrears.edition() <= covered_) return;
  covered_ = arrears.edition();
  const auto events = what_stands_of(arrears.events());
  state_.event_log.inherit(events);
  inherited_save_ = last_save_in(events);
}

/// They will be logged after the losses since. So a save that those have taken must not seem to be
/// promised anew, and with no save left the supersteps are all run again.
EventLog::Events Safekeeping::what_stands_of(EventLog::Events events) const {
  const auto saves = whole_saves(state_);
  if (saves.empty())
    erase_if(events, [](const wire::Event& event) { return event.event() != "snapshot"; });
  if (std::ranges::count(saves, last_save_in(events), &Cut::step) == 0) strike_out_saves(events);
  return events;
}

/// An edition replaces all earlier ones. So none is issued before a recovery has collected those.
void Safekeeping::advance() {
  const auto& event_log = state_.event_log;
  const auto& last = state_.context.arrears();
  const bool is_own = last.term() == state_.order().term();
  if (is_own && state_.total != nullptr && state_.total->arrears() == last.edition())
    held_mark_ = issued_mark_;
  while (!waiters_.empty() &&
         (waiters_.front().mark <= held_mark_ || event_log.is_synced(waiters_.front().mark))) {
    const auto callback = std::move(waiters_.front().callback);
    waiters_.pop_front();
    callback();
    state_.context.again();
  }
  if (!state_.has_cursor()) return;
  if (!is_own && last.edition() != 0) {
    issue(!event_log.is_synced(event_log.mark()));
  } else if (!waiters_.empty()) {
    if (waiters_.front().mark > issued_mark_) issue(true);
  } else if (!last.events().empty() && event_log.is_synced(issued_mark_)) {
    issue(false);
  }
}

void Safekeeping::issue(bool with_events) {
  wire::Arrears arrears;
  arrears.set_term(state_.order().term());
  arrears.set_edition(covered_ = state_.next_id());
  if (with_events) {
    *arrears.mutable_events() = state_.event_log.arrears();
    issued_mark_ = state_.event_log.mark();
  }
  state_.context.set_arrears(std::move(arrears));
}

}  // namespace bellows::protocol
