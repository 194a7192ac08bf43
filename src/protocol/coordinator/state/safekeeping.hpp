#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>

#include "protocol/coordinator/history/event_log.hpp"
#include "protocol/core/context.hpp"

namespace bellows::protocol {

class CoordinatorState;

/// Sees to it that events outlive this node before anything rests on them. They are on disk, or
/// else every working member holds them, as the *arrears*, and a successor logs them from there.
class Safekeeping {
 public:
  /// `arrears` is the edition that the event log has begun with.
  Safekeeping(CoordinatorState& state, std::uint64_t arrears) : state_(state), covered_(arrears) {}

  /// Calls back once that is so of all that has been logged. It needs neither disk nor ledger.
  void when_safe(std::function<void()> callback);

  /// For a recovery that has taken stock: gets the newest arrears that any working member holds.
  /// Returns whether they are here. They are logged once a save is whole.
  bool collect();
  /// Logs those that have been collected, though no save may be whole.
  void take_over();
  /// Gives, once, the last whole save that those report. Zero if there is none.
  Step take_inherited_save() { return std::exchange(inherited_save_, 0); }

  void advance();

 private:
  struct Waiter {
    std::uint64_t mark = 0;
    std::function<void()> callback;
  };

  EventLog::Events what_stands_of(EventLog::Events events) const;
  void issue(bool with_events);

  CoordinatorState& state_;
  Step inherited_save_ = 0;
  std::deque<Waiter> waiters_;
  std::uint64_t covered_;          ///< The event log lacks nothing of this edition, or earlier.
  std::uint64_t issued_mark_ = 0;  ///< How far this term's last edition goes.
  std::uint64_t held_mark_ = 0;    ///< The same, of the last that all have been heard to hold.
  NodeId asked_ = 0;
};

}  // namespace bellows::protocol
