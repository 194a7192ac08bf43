#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <set>
#include <string_view>
#include <vector>

#include "node/state/changes.hpp"
#include "node/state/reference.hpp"
#include "wire/setters.pb.h"

namespace bellows::node {

/// The plain words that kernels have set in shared variables, in any process of the job. They go up
/// with the tally, and then stay in the cursor. No process is given them, since one may be the flag
/// of a table. Instead each decision is repeated in a copy that has them. It is a slip if it then
/// differs, for a word that it does not set by itself. See journal/values-set-once.md. Thread-safe.
class Marks {
 public:
  Marks(const Reference& reference, Changes& changes);

  /// After a kernel's call, and the look that follows it.
  void collect() {
    if (collected_.load(std::memory_order_relaxed) != changes_.count()) collect_changed();
  }
  /// It is the loop that has set that.
  void pass_over(const Piece& byte);

  /// Each gives a wire::Setters, or nothing: those that no cursor has yet, and all that one must.
  Bytes news();
  Bytes encode();
  /// Gives whether any was new.
  bool hear_of(const wire::Setters& heard);

  /// These two throw a slip. The second is for the decisions that were made ahead of their time.
  /// `meanwhile` runs while the copy works, so that a decision does not wait for two in turn.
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

  void collect_changed();
  wire::Mark mark_of(const WordChange& word) const;
  void keep(const grid::LoopInput& input, const Results& results);
  void compare(const grid::LoopInput& input, const Results& results,
               const std::function<void()>& meanwhile);
  bool is_innocent(const WordChange& word, const Bytes& input,
                   const std::vector<SetByte>& set_without) const;
  bool investigate(const Bytes& input);
  std::optional<Results> ask(const std::vector<WordChange>& words, const Bytes& input) const;
  bool always_give(const Bytes& input, const Results& plain, const Results& marked) const;

  const Reference& reference_;
  const Reference::Question question_{reference_.loop(), Reference::kToSetUp};
  Changes& changes_;
  const std::uint64_t program_;
  std::atomic<std::uint64_t> collected_ = 0;

  std::mutex mutex_;  ///< Never held while a copy is asked.
  std::set<Piece> passed_over_;
  std::vector<WordChange> own_;
  wire::Setters heard_;
  std::vector<WordChange> fresh_;  ///< Heard of, and not yet among the suspects.

  std::mutex deciding_;
  std::vector<WordChange> suspects_;
  Reference::Copy copy_;  ///< That has them.
  Patience patience_;
  int false_alarms_ = 0;
  std::deque<EarlyDecision> early_;
};

}  // namespace bellows::node
