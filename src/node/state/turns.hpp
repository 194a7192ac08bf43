#pragma once

#include <sys/types.h>

#include <atomic>
#include <csignal>
#include <cstdint>

#include "base/types.hpp"

namespace bellows::node {

/// Keeps a call that writes to shared memory apart from all others. Calls run side by side until
/// one is about to write. That one takes the *turn*: it waits until no other is running, and none
/// runs until it has ended. See journal/calls-take-turns.md.
///
/// A call that waits for a lock of the program's would wait for ever if its holder waited for the
/// turn. So it is *nudged* by SIGSEGV, whose handler makes it stand aside.
///
/// It is never destroyed. A signal handler may use all but add_thread().
class Turns {
 public:
  /// One thread's.
  struct Place {
    alignas(64) std::atomic<bool> is_running = false;
    std::atomic<pid_t> thread = 0;  ///< Zero while it is vacant.
    Place* next = nullptr;
    std::uint64_t registers = 0;  ///< A hash of those that the last nudge has met,
    Seconds same_since = 0;       ///< and the thread's processor time when they were first met.
  };

  Place& add_thread();
  static void remove_thread(Place& place) { place.thread = 0; }

  /// As a call begins. It waits while another has the turn.
  void enter(Place& place);
  /// Within a call, unless that has the turn.
  void take(Place& place);
  bool is_held_by(const Place& place) const { return holder_ == place.thread; }
  /// As a call ends. It gives up the turn, if it has that.
  void leave(Place& place);

  /// Whether that SIGSEGV is a nudge.
  bool is_nudge(const siginfo_t& info) const;
  /// Whether it has found its thread waiting, asleep or in a loop that spins.
  static bool has_met_a_wait(Place& place, const void* context);

 private:
  /// False if that has taken long.
  bool wait_while_held_by(pid_t holder);
  /// `round` counts the attempts. Few of them disturb a thread that is computing, as it may spin.
  void nudge_if_blocked(pid_t thread, int round);

  std::atomic<pid_t> holder_ = 0;
  std::atomic<Place*> places_ = nullptr;
};

}  // namespace bellows::node
