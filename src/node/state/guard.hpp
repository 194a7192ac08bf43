#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "node/state/freeze.hpp"
#include "node/state/loop_witness.hpp"
#include "node/state/reference.hpp"

namespace bellows::node {

/// Stops a program whose results could depend on which process has made which calls. Its memory is
/// frozen. And since the loop may also heed a clock or a library's state, each decision is made
/// again by a copy that has none of the loop's past: see LoopWitness.
///
/// A process has one guard. Thread-safe.
class StateGuard {
 public:
  /// Call it within run(), before any of the program's functions has run. Throws Error.
  explicit StateGuard(std::shared_ptr<const grid::Definition> definition);

  /// Likewise, and once. Memory is frozen from then on, for as long as this lives.
  void start(const std::vector<std::string>& unchecked);

  /// Before the loop runs; or afterwards, with the time that it took.
  void begin_decision(Seconds took_s = 0);
  /// If the loop `has_drawn` a random number, the generator's state has changed, which is a
  /// library's. If it `has_drawn_unseeded` too, a copy must show that to be harmless. Throws a
  /// slip.
  void check_decision(const grid::LoopInput& input, const grid::Decision& decision, bool has_drawn,
                      bool has_drawn_unseeded = false);
  /// See grid::LoopCheck.
  std::size_t confirm(std::span<const grid::Foreseen> decisions);

 private:
  /// One decision, and what it gave in this process.
  struct Call {
    const grid::LoopInput& input;
    Results results;
    Seconds limit = 0;             ///< For a copy to repeat it.
    Seconds iterations_start = 0;  ///< See LoopWitness.
  };

  bool are_alike(const Results& theirs, const Results& ours) const;
  void judge(const Call& call, bool needs_answer = false);
  std::optional<Results> ask_new_copy(const Call& call, const Sight& sight) const;
  bool is_proof(const Call& call, const Results& theirs) const;

  const Reference reference_;
  std::optional<Freeze> freeze_;
  bool has_witness_ = true;
  std::mutex mutex_;
  LoopWitness witness_{reference_};
  int false_alarms_ = 0;
};

}  // namespace bellows::node
