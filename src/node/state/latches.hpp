#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <shared_mutex>
#include <utility>
#include <vector>

#include "node/state/latch_search.hpp"
#include "node/state/setters.hpp"

namespace bellows::node {

/// Gives every call the loop's latches as a plain loop would have them at its superstep. They are
/// set here if another process has run the loop. They are taken back for an earlier superstep,
/// which follows a rollback, or a decision that was made ahead of its time. Thread-safe.
class Latches {
 public:
  /// No latch is set or taken back while a thread has one of these. It must not ask for a second.
  using Hold = std::shared_lock<std::shared_mutex>;
  /// Makes the changes, with no call under way.
  using Make = std::function<void(const Latch&)>;

  Latches(const Reference& reference, const Setters& setters, Make make)
      : reference_(reference), setters_(setters), make_(std::move(make)) {}

  /// For a kernel's call in that superstep, or for the decision after it.
  Hold hold(Step step);

  // These three are for a thread that has a hold.

  /// The loop has just made that decision, and so has set its latches by itself.
  void note_decision(Step step);
  /// What all those in force have changed, in order.
  const std::vector<WordChange>& in_force() const { return in_force_; }
  /// The superstep from which the last of them has been.
  Step in_force_since() const { return first_; }

 private:
  static constexpr Step kNever = ~Step{0};

  struct OfSetter {
    std::vector<Latch> latches;
    bool is_in_force = false;
  };

  /// Cores have different ones, since all would otherwise write to one cache line in every call.
  struct alignas(64) Gate {
    std::shared_mutex mutex;
  };

  bool suit(Step step) const;
  void study_new_setters();
  std::vector<WordChange> changes_before(Step step) const;
  void move_to(Step step);

  const Reference& reference_;
  const Setters& setters_;
  const Make make_;
  std::mutex mutex_;
  std::map<std::pair<Step, Bytes>, OfSetter> by_setter_;
  std::atomic<Step> decided_ = kNever;  ///< A setter that has been made since the last move.

  // The rest changes only while all gates are shut.
  std::array<Gate, 32> gates_;
  std::vector<WordChange> in_force_;
  std::size_t studied_ = 0;
  Step first_ = 0;  ///< The latches are right for these supersteps.
  Step last_ = kNever;
};

}  // namespace bellows::node
