#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <semaphore>
#include <vector>

#include "grid/slip.hpp"
#include "node/state/changes.hpp"
#include "node/state/reference.hpp"

namespace bellows::node {

/// Catches a program that carries state from one call to another in a static or thread-local
/// variable, or in one of main(). No memory is protected, since a correct program writes there too:
/// tables at first use, locks, scratch. Instead the variables are looked at after every call.
///
/// - While they are as main() left them, no call can depend on another, and nothing more is done.
/// - After a change, calls are repeated in a copy of the process as main() left it: the call that
///   saw the change, each kernel's next two supersteps, and every decision from then on. Other
///   results there are a slip.
/// - So is a variable that those calls are seen to count in, or, if threads share it, to set to one
///   value after another.
///
/// A process has one guard. See journal/hidden-state.md. Thread-safe.
class StateGuard {
 public:
  /// Call it on the thread of main(), before any of the program's functions has run. The variables
  /// of main() lie above `frame`. Throws Error.
  StateGuard(std::shared_ptr<const grid::Definition> definition, const void* frame);

  /// For `--unchecked`, and for BELLOWS_UNCHECKED where there is no job. It lets a program run
  /// whose timers or statistics are static variables; only other results are then a slip. Off, as
  /// state that matters only on another node then gives a wrong answer unseen. Give it when no
  /// result depends on any variable that changes. See journal/hidden-state.md.
  static constexpr const char* kUncheckedWord = "statics";
  void let_variables_change() { changes_.allow_state(); }

  bool has_main_set_thread_locals() const { return changes_.has_main_set_thread_locals(); }

  /// Has `run` call the kernel on `real`. This and the next three throw a slip.
  void run_kernel(FunctionId kernel, grid::KernelContext& real, const grid::Kernel& run);
  /// Call it on the thread that ran the loop. If that `has_drawn` a random number, the generator's
  /// state has changed, which is a library's.
  void check_decision(const grid::LoopInput& input, const grid::Decision& decision, bool has_drawn);

  /// For a superstep that spot checks look at. Within a small share of the time, it finds a
  /// variable that was set once and has come to matter since, and after a spot check, state on the
  /// heap.
  void sample(FunctionId kernel, grid::KernelContext& real, bool is_spot_check);
  /// For a kernel that has given two results for one input, so that the variable is named.
  void explain(FunctionId kernel, grid::KernelContext& real);

 private:
  /// One call, and what it gave in this process.
  struct Call {
    FunctionId function = 0;
    TileId tile = 0;
    Bytes input;
    Results results;
    Seconds limit = 0;        ///< For a copy to repeat it.
    bool saw_change = false;  ///< So a second run here need not give the same.
    bool wants_new_copy = false;
    bool has_drawn = false;
  };

  struct Function {
    /// Of the changes, so many have been followed by all their comparisons.
    std::atomic<std::uint64_t> settled = 0;
    std::uint64_t changes = 0;  ///< That those under way follow.
    std::uint64_t calls = 0;    ///< That have been compared since.
    int steps_left = 0;
    Step step = 0;
    Seconds spent_in_step = 0;
    std::atomic<int> false_alarms = 0;
    bool was_unanswered = false;
    Seconds rests_until = 0;  ///< Copies cannot repeat it, so they are seldom asked.
    Seconds next_sample = 0;
    Step sampled_step = 0;
    bool is_long = false;  ///< One comparison would stall a superstep.
  };

  struct IdleCopy {
    Reference::Copy copy;
    /// Once it has written a variable, it serves only that function, until the next change here.
    std::optional<std::pair<FunctionId, std::uint64_t>> bound_to;
  };

  /// Each copy may build the program's tables anew.
  static constexpr int kMostCopies = 8;

  bool is_due(FunctionId kernel, Step step);
  void compare_real(FunctionId kernel, grid::KernelContext& real, const grid::Kernel& run);
  void compare_rehearsal(FunctionId kernel, grid::KernelContext& real, Seconds to_set_up);
  bool compare_if_due(FunctionId kernel, Step step, const std::function<void()>& compare);
  void compare_afterwards(FunctionId kernel, grid::KernelContext& real);
  void compare(const Call& call) { compare(call, ask(call)); }
  void compare(const Call& call, const std::optional<Results>& results);
  std::optional<Results> ask(const Call& call);
  bool differs_for_good(const Call& call) const;
  grid::ProgramError accusation();

  Changes changes_;
  const Reference reference_;
  std::counting_semaphore<kMostCopies> free_copies_{kMostCopies};
  std::atomic<bool> has_run_loop_ = false;
  std::atomic<bool> loop_saw_change_ = false;
  std::atomic<std::uint64_t> calls_without_mains_values_ = 0;
  std::mutex mutex_;
  std::vector<Function> functions_;
  std::vector<IdleCopy> idle_for_kernels_;
  std::vector<IdleCopy> idle_for_loop_;
};

}  // namespace bellows::node
