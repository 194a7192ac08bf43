#pragma once

#include <pthread.h>

#include <atomic>
#include <csignal>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "grid/user_code.hpp"
#include "node/state/frozen_memory.hpp"
#include "node/state/known_locks.hpp"
#include "node/state/program_memory.hpp"
#include "node/state/turns.hpp"

namespace bellows::node {

/// Fails a call that leaves a change in the program's memory, and keeps one that writes there apart
/// from all others. A process uses one at a time. It is never destroyed, since threads may outlive
/// run().
class MemoryWatch final : public grid::CallWatch {
 public:
  /// See ProgramMemory.
  MemoryWatch(const grid::Definition& definition, Address frame, Address top,
              std::span<const std::string> unchecked);

  /// Once. The caller must handle SIGSEGV by take_signal(). Throws Error.
  void freeze() { shared_.freeze(); }
  /// For good. It takes no lock.
  void thaw();

  void begin() override;
  void end() override;
  void begin_iteration(Step first_step) override;
  std::shared_ptr<void> keep_calls_away() override;

  /// True if that was a write to a frozen page, which may now go ahead, or a nudge.
  bool take_signal(const siginfo_t& info, void* context);
  /// The system is about to write there.
  void before_writing(Address begin, Address end);
  void keep_open(Address address) {
    if (shared_.guards(address, address + 1))
      shared_.open(address, address + 1, FrozenMemory::Opening::kForGood);
  }
  void note_other_locks() { locks_.add_unknown(); }
  /// A lock lies there, which may change.
  void note_lock(Address begin, Address end);

  std::optional<Address> find_change();
  /// The line that refuses it.
  std::string explain(Address changed) const;
  /// An object's name stands for its attributes too.
  bool is_vouched_for(const std::string& name) const;

 private:
  /// What one thread needs for its calls.
  struct Seat {
    Turns::Place& place;
    alignas(64) std::atomic<bool> is_in_call = false;
    int depth = 0;
    std::optional<FrozenMemory> thread_locals{};
    std::vector<char> scratch{};
    Seconds blocked_since = 0;  ///< With the turn, and a change that it has yet to put back.
  };

  Seat& take_seat();
  bool let_write(Address begin, Address end, FrozenMemory::Opening out_of_turn);
  void stand_aside(Seat& seat);
  void look_for_unguarded_change();
  bool is_still() const;
  std::optional<Address> find_lasting_change();
  Variable owner_of(Address address) const;
  void warn_of_turns();

  static thread_local Seat* own_seat_;

  const std::vector<std::string> unchecked_;
  const pthread_t main_thread_ = pthread_self();
  const ProgramMemory program_;
  FrozenMemory shared_;
  Turns turns_;
  std::atomic<Address> last_written_ = 0;
  std::atomic<std::uint64_t> turns_taken_ = 0;
  /// A change that another call could see, while none of the program's locks was held.
  std::atomic<Address> exposed_ = 0;
  KnownLocks locks_;
  SpinLock adding_lock_;
  std::atomic<bool> must_wait_ = false;
  std::atomic<bool> has_failed_ = false;
  std::mutex gate_;
  std::list<Seat> seats_;
  std::string refusal_;
};

}  // namespace bellows::node
