#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <string_view>
#include <vector>

#include "node/state/mark_trial.hpp"
#include "node/state/own_marks.hpp"
#include "node/state/setting.hpp"
#include "wire/setters.pb.h"

namespace bellows::node {

/// The words that kernels have set in shared variables, in any process of the job. They go up with
/// the tally, and then stay in the cursor. One may be the flag of a table, so only a copy is given
/// them all: see MarkTrial. Each decision is held against that, and so are the kernel calls that
/// Disparities picks. See journal/values-set-once.md. Thread-safe.
class Marks {
 public:
  Marks(const Reference& reference, const std::vector<Variable>& variables);

  /// Each gives a wire::Setters, or nothing: those of `own` that the cursor lacks, and all that one
  /// must have.
  Bytes news(const std::vector<OwnMarks::Mark>& own);
  Bytes encode();
  /// For those of a cursor.
  void hear_of(const wire::Setters& heard);

  struct Heeded {
    bool has_any = false;      ///< That was new.
    bool has_setting = false;  ///< That no process can have watched for.
  };
  /// For those of a tally.
  Heeded heed(const wire::Setters& heard, const grid::MarkTally& tally);

  /// It grows whenever settings() would give others.
  std::size_t count() const { return count_; }
  std::vector<Setting> settings();

  MarkTrial& trial_of(FunctionId function) { return trials_[function]; }

  /// These two throw a slip. The second is for the decisions that were made ahead of their time.
  /// See MarkTrial for `meanwhile`.
  void check(const grid::LoopInput& input, const Results& results,
             const std::function<void()>& meanwhile);
  void check_again(Step from);

 private:
  struct EarlyDecision {
    Step step = 0;
    std::uint32_t phase = 0;
    Bytes globals;
    Bytes trail;
    grid::Chapters chapters;
    Results results;
  };

  WordChange word_of(const wire::Mark& mark) const;
  bool has_room(const wire::Setters& all, const wire::Mark& mark) const;
  bool is_timely(const wire::Mark& mark) const;
  void add(const wire::Mark& mark);
  void keep(const grid::LoopInput& input, const Results& results);
  void compare(const grid::LoopInput& input, const Results& results,
               const std::function<void()>& meanwhile);

  const std::vector<Variable>& variables_;
  const std::uint64_t program_;
  std::deque<MarkTrial> trials_;  ///< By function, so the loop's is the last.
  std::atomic<std::size_t> count_ = 0;

  std::mutex mutex_;  ///< Never held while a copy is asked.
  wire::Setters heard_;
  wire::Setters in_cursor_;  ///< It has fewer after a rollback.

  std::mutex deciding_;
  std::deque<EarlyDecision> early_;
};

}  // namespace bellows::node
