#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "node/state/reference.hpp"

namespace bellows::node {

/// Makes each of the loop's decisions as a node would that has just taken over: in a copy of the
/// process that has run nothing but main() and the present iteration. If all agree, it cannot
/// matter who ran the loop and when, wherever the loop keeps its state. See
/// journal/loops-witness.md. One thread at a time may use it.
class LoopWitness {
 public:
  explicit LoopWitness(const Reference& reference) : reference_(reference) {}

  /// Before this process makes a decision, and after it.
  void begin_decision(Seconds took_s);
  void end_decision(const grid::LoopInput& input, const grid::Decision& decision);

  /// Of that decision. Nothing if no copy can run the iteration.
  std::optional<Results> ask(const grid::LoopInput& input);
  /// In place of those three, for decisions that have been made already: it asks for many at once.
  /// Gives how many the copy has made alike, from the first on.
  std::size_t confirm(std::span<const grid::Foreseen> decisions);
  /// It has gone another way, for which the program is not to blame. It rests until the next
  /// iteration.
  void dismiss() { is_out_ = true; }

  /// For a new copy to come as far as that decision.
  Seconds limit() const;
  /// When this process began the iteration, in the time of day.
  Seconds iterations_start() const { return iterations_start_; }

 private:
  std::optional<Results> ask_a_copy(const grid::LoopInput& input);
  void note_cost(Seconds took, bool has_answered);

  const Reference& reference_;
  Reference::Copy copy_;
  bool can_rewind_ = false;
  /// A copy that rewinds may do less than others. If it keeps failing, it is tried ever less often.
  std::uint64_t failed_rewinds_ = 0;
  std::uint64_t iterations_without_rewinding_ = 0;

  Seconds began_ = 0;
  Seconds last_start_ = 0;  ///< Of the last decision, in the time of day.
  Seconds last_took_ = 0;
  Step last_step_ = 0;
  Bytes last_trail_;

  std::uint64_t iteration_ = 0;
  bool is_iterations_first_ = false;
  bool is_out_ = false;
  Seconds iterations_start_ = 0;
  Seconds spent_in_iteration_ = 0;  ///< By this process.
  Seconds longest_iteration_ = 0;

  int unanswered_ = 0;  ///< Iterations in a row.
  Seconds rests_until_ = 0;
  int dear_answers_ = 0;
};

}  // namespace bellows::node
