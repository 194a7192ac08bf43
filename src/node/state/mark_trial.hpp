#pragma once

#include <mutex>
#include <vector>

#include "node/state/reference.hpp"

namespace bellows::node {

/// Repeats one function's calls in a copy that has the words which kernels have set. It is a slip
/// if a call then differs, for a word that it does not set by itself. Thread-safe.
class MarkTrial {
 public:
  MarkTrial(const Reference& reference, FunctionId function)
      : reference_(reference), function_(function) {}

  void suspect(const WordChange& word);
  bool has_suspects();
  void end_idle_copies();

  /// Throws a slip. `meanwhile` runs while the copy works, so that a call does not wait for two in
  /// turn.
  void compare(const Bytes& input, const Results& results, Seconds limit,
               const std::function<void()>& meanwhile);

 private:
  const Reference& reference_;
  const FunctionId function_;
  std::mutex mutex_;  ///< Never held while a copy is asked.
  std::vector<WordChange> suspects_;
  std::vector<Reference::Copy> idle_;  ///< They have those.
  Patience patience_;
  int false_alarms_ = 0;
};

}  // namespace bellows::node
