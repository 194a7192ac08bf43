#include "protocol/coordinator/office/safekeeping.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/coordinator/office/office.hpp"

namespace bellows::protocol {
namespace {

Step last_save_in(const Chronicle::Events& events) {
  Step last = 0;
  for (const auto& event : events) {
    if (event.event() == "saved") last = event.step();
    for (const Step step : event.abridgement().saves()) last = step;
  }
  return last;
}

void strike_out_saves(Chronicle::Events& events) {
  erase_if(events, [](const wire::Event& event) { return event.event() == "saved"; });
  for (auto& event : events) {
    if (event.has_abridgement()) event.mutable_abridgement()->clear_saves();
  }
}

auto whole_saves(const Office& office) {
  std::vector<const wire::Inventory*> stock;
  for (const auto& member : office.draft().members())
    stock.push_back(&office.report_of(member.info().id()).inventory());
  return whole_cuts(stock, office.context.tile_count());
}

}  // namespace

void Safekeeping::when_safe(std::function<void()> callback) {
  Waiter waiter{office_.chronicle.mark(), std::move(callback)};
  office_.chronicle.after_writing(true, [this, waiter = std::move(waiter)] {
    if (office_.chronicle.is_synced(waiter.mark)) return waiter.callback();
    // The ledger gets what it has room for, in case all nodes are lost. Nothing waits for that.
    if (!office_.scribe.is_ledger_away() && !has_ended(office_.draft()))
      office_.changes.touch_aside();
    waiters_.push_back(waiter);
  });
}

bool Safekeeping::collect() {
  auto& context = office_.context;
  std::pair<std::uint64_t, NodeId> newest;
  for (const auto& member : office_.draft().members()) {
    const NodeId node = member.info().id();
    if (member.working())
      newest = std::max(newest, {office_.report_of(node).inventory().arrears(), node});
  }
  if (newest.first <= covered_) return true;
  if (newest.first <= context.arrears().edition()) {
    // While no save is whole, holders may yet bring one back.
    if (!whole_saves(office_).empty()) take_over();
    return true;
  }
  if (std::exchange(asked_, newest.second) == newest.second) return false;
  wire::Message message;
  message.mutable_arrears_wanted();
  context.send(asked_, wire::Lane::kControl, std::move(message));
  return false;
}

void Safekeeping::take_over() {
  const auto& arrears = office_.context.arrears();
  if (arrears.edition() <= covered_) return;
  covered_ = arrears.edition();
  const auto events = what_stands_of(arrears.events());
  office_.chronicle.inherit(events);
  inherited_save_ = last_save_in(events);
}

/// They will be logged after the losses since. So a save that those have taken must not seem to be
/// promised anew, and with no save left the supersteps are all run again.
Chronicle::Events Safekeeping::what_stands_of(Chronicle::Events events) const {
  const auto saves = whole_saves(office_);
  if (saves.empty())
    erase_if(events, [](const wire::Event& event) { return event.event() != "snapshot"; });
  if (std::ranges::count(saves, last_save_in(events), &Cut::step) == 0) strike_out_saves(events);
  return events;
}

/// An edition replaces all earlier ones. So none is issued before a recovery has collected those.
void Safekeeping::advance() {
  const auto& chronicle = office_.chronicle;
  const auto& last = office_.context.arrears();
  const bool is_own = last.term() == office_.order().term();
  if (is_own && office_.total != nullptr && office_.total->arrears() == last.edition())
    held_mark_ = issued_mark_;
  while (!waiters_.empty() &&
         (waiters_.front().mark <= held_mark_ || chronicle.is_synced(waiters_.front().mark))) {
    const auto callback = std::move(waiters_.front().callback);
    waiters_.pop_front();
    callback();
    office_.context.again();
  }
  if (!office_.is_running()) return;
  if (!is_own && last.edition() != 0) {
    issue(!chronicle.is_synced(chronicle.mark()));
  } else if (!waiters_.empty()) {
    if (waiters_.front().mark > issued_mark_) issue(true);
  } else if (!last.events().empty() && chronicle.is_synced(issued_mark_)) {
    issue(false);
  }
}

void Safekeeping::issue(bool with_events) {
  wire::Arrears arrears;
  arrears.set_term(office_.order().term());
  arrears.set_edition(covered_ = office_.next_id());
  if (with_events) {
    *arrears.mutable_events() = office_.chronicle.arrears();
    issued_mark_ = office_.chronicle.mark();
  }
  office_.context.set_arrears(std::move(arrears));
}

}  // namespace bellows::protocol
