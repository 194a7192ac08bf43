#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <semaphore>
#include <string>
#include <vector>

#include "grid/slip.hpp"
#include "node/state/changes.hpp"
#include "node/state/disparities.hpp"
#include "node/state/landmarks.hpp"
#include "node/state/loop_witness.hpp"
#include "node/state/marks.hpp"
#include "node/state/reference.hpp"
#include "node/state/set_once.hpp"
#include "node/state/setters.hpp"
#include "node/state/stream_formats.hpp"

namespace bellows::node {

/// Catches a program that carries state from one call to another in a static or thread-local
/// variable, or in one of main(). No memory is protected, since a correct program writes there too:
/// tables at first use, locks, scratch. Instead the variables are looked at after every call.
///
/// - Every decision is made again by a copy that has none of the loop's past: see LoopWitness.
/// - And by one that has what other processes' iterations have left on the heap: see Landmarks.
/// - While the variables are as main() left them, nothing more is done.
/// - After a change, calls are repeated in a copy of the process as main() left it: the call that
///   saw the change, each kernel's next two supersteps, and every decision from then on. Other
///   results there are a slip.
/// - So is a variable that those calls are seen to count in, or, if threads share it, to set to one
///   value after another, or to leave a value in for a later call: see SetOnce.
/// - If the loop has set a variable in another process, calls are also repeated in a copy that has
///   set it too: see Setters.
/// - If a kernel has set one, in any process, decisions are repeated with that: see Marks.
/// - While this process lacks what another has set, or has it too soon, every kernel call is
///   repeated too: see Disparities.
///
/// It looks, and may stop the job. It writes to the program's memory only in copies.
///
/// A process has one guard. See journal/hidden-state.md. Thread-safe.
class StateGuard {
 public:
  /// Call it on the thread of main(), before any of the program's functions has run. The variables
  /// of main() lie above `frame`. Throws Error.
  StateGuard(std::shared_ptr<const grid::Definition> definition, const void* frame);

  /// See kUncheckedStatics.
  void let_variables_change();

  bool has_main_set_thread_locals() const { return changes_.has_main_set_thread_locals(); }

  /// Before the loop runs.
  void begin_decision();

  /// Has `run` call the kernel on `real`. This and the next three throw a slip.
  void run_kernel(FunctionId kernel, grid::KernelContext& real, const grid::Kernel& run);
  /// Call it on the thread that ran the loop. If that `has_drawn` a random number, the generator's
  /// state has changed, which is a library's.
  void check_decision(const grid::LoopInput& input, const grid::Decision& decision, bool has_drawn);

  /// What a cursor must carry, and what one has carried.
  Bytes setters() { return setters_.encode() + marks_.encode() + landmarks_.encode(); }
  void hear_of(std::string_view setters);
  /// Likewise for a tally. The second throws a slip.
  Bytes new_marks();
  grid::MarkVerdict heed(const grid::MarkTally& tally);

  /// For a superstep that spot checks look at. Within a small share of the time, it finds a
  /// variable that was set once and has come to matter since, and after a spot check, state on the
  /// heap.
  void sample(FunctionId kernel, grid::KernelContext& real, bool is_spot_check);
  /// For a kernel that has given two results for one input, so that the variable is named. If that
  /// does not happen again, gives the names of those that have changed, if any.
  std::string explain(FunctionId kernel, grid::KernelContext& real);

 private:
  /// One call, and what it gave in this process.
  struct Call {
    FunctionId function = 0;
    TileId tile = 0;
    std::uint64_t round = 0;  ///< See SetOnce::Call.
    Bytes input;
    Results results;
    Seconds limit = 0;        ///< For a copy to repeat it.
    bool saw_change = false;  ///< So a second run here need not give the same.
    bool wants_new_copy = false;
    bool has_drawn = false;
    bool may_have_set = false;  ///< What has changed last.
    bool ends_round = true;
    Seconds iterations_start = 0;  ///< See LoopWitness.
    Step step = 0;                 ///< Of a decision.
    std::vector<Bytes> past;       ///< Decisions that a copy is to make first.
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
    /// Once the loop has set a variable, any one tile may be its only reader. So each is compared.
    std::map<TileId, int> comparisons;
    bool has_passed_over = false;  ///< Such a tile, in this superstep.
    bool is_behind = false;        ///< In the last one.
    Patience patience;
    Patience patience_with_setters;
    Seconds next_sample = 0;
    Step sampled_step = 0;
    bool is_long = false;  ///< One comparison would stall a superstep.
  };

  struct IdleCopy {
    Reference::Copy copy;
    /// Once it has written a variable, it serves only that function, until the next change here.
    std::optional<std::pair<FunctionId, std::uint64_t>> bound_to;
  };

  struct CopyWithSetters {
    Reference::Copy copy;
    std::size_t setters = 0;
  };

  /// Each copy may build the program's tables anew.
  static constexpr int kMostCopies = 8;

  bool has_any_change() const { return changes_.has_any() || setters_.has_any(); }
  Step step_of(const Call& call) const {
    return call.function == reference_.loop() ? call.step : call.round;
  }
  bool is_due(FunctionId kernel, const grid::KernelContext& real);
  void warn_of_values_of_main();
  void run_and_look(FunctionId kernel, grid::KernelContext& real, const grid::Kernel& run);
  void run_in_doubt(FunctionId kernel, grid::KernelContext& real, const grid::Kernel& run);
  void compare_decision(const grid::LoopInput& input, const grid::Decision& decision,
                        bool has_drawn);
  void ask_witness(LoopWitness& witness, const grid::LoopInput& input, Call& call);
  void compare_all_tiles_again();
  void compare_real(FunctionId kernel, grid::KernelContext& real, const grid::Kernel& run);
  void compare_rehearsal(FunctionId kernel, grid::KernelContext& real, Seconds to_set_up);
  bool compare_if_due(FunctionId kernel, const grid::KernelContext& real,
                      const std::function<void()>& compare);
  void compare_afterwards(FunctionId kernel, grid::KernelContext& real);
  void compare(const Call& call);
  void compare(const Call& call, const std::optional<Results>& results);
  std::optional<Results> ask(const Call& call);
  std::optional<Results> ask_with_setters(const Call& call);
  void judge_settings(const Call& call, const SetOnce::Call& judged,
                      const std::vector<SetByte>& set, const Reference::Copy& copy);
  bool differs(const Call& call, const std::optional<Results>& results, bool with_setters);
  std::optional<Results> ask_new_copy(const Call& call, bool with_setters,
                                      const Sight& sight = {}) const;
  std::optional<Reference::Followed> follow_in_new_copy(const Call& call, bool with_setters,
                                                        const Sight& sight) const;
  bool is_proof(const Call& call, const Results& theirs, bool with_setters) const;
  bool kernel_differs_for_good(const Call& call, const Results& theirs, bool with_setters) const;
  bool loop_differs_for_good(const Call& call, const Results& theirs, bool with_setters) const;

  const bool keeps_formats_ = stream_formats::keep();  ///< Before any copy is made.
  Changes changes_;
  const Reference reference_;
  SetOnce set_once_{reference_};
  Setters setters_{reference_};
  OwnMarks own_marks_{reference_, changes_};
  Marks marks_{reference_, changes_.variables()};
  Disparities disparities_{setters_, marks_};
  std::mutex witness_mutex_;
  LoopWitness witness_{reference_};
  Landmarks landmarks_{reference_};
  LoopWitness witness_with_past_{reference_};
  std::counting_semaphore<kMostCopies> free_copies_{kMostCopies};
  std::atomic<bool> has_run_loop_ = false;
  std::atomic<bool> loop_saw_change_ = false;
  std::atomic<std::uint64_t> changes_at_decision_ = 0;
  std::atomic<std::uint64_t> calls_without_mains_values_ = 0;
  std::mutex mutex_;
  Bytes last_heard_;
  std::vector<Function> functions_;
  std::vector<IdleCopy> idle_for_kernels_;
  std::vector<IdleCopy> idle_for_loop_;
  std::vector<CopyWithSetters> with_setters_for_kernels_;
  std::vector<CopyWithSetters> with_setters_for_loop_;
};

}  // namespace bellows::node
