#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "grid/engine.hpp"
#include "protocol/coordinator/tuning.hpp"

namespace bellows::protocol {

/// Lets nodes run several short supersteps with no barrier between them: a *stretch*.
///
/// After a phase that has no reductions, the program's decision follows from the one before. So it
/// can be made early, and be given to the nodes with the order. Anything else, be it a save or a
/// switch, waits for the end of the stretch, or has it cut short. This is a value, so that it can
/// be lent to the thread that decides.
class Lookahead {
 public:
  /// A stretch of phases that can be skewed may be longer than others.
  struct LongStretch {
    Seconds length = 0;
    bool is_for_skewing = false;  ///< Or else only for the members' sake.
  };

  explicit Lookahead(Index members = 1) : members_(members) {}

  /// A superstep of that phase has just taken so long.
  void timed(std::uint32_t phase, Seconds took, std::optional<LongStretch> long_stretch);
  void timed_deciding(Seconds took) {
    deciding_s_ = took / static_cast<double>(std::max<std::size_t>(made_, 1));
  }

  /// With its decision. One that has yet to run is taken to be too long for a stretch.
  Seconds time_of(std::uint32_t phase) const;

  /// The decision after superstep `step`, which ran as `before` says. It may have been made
  /// already. If it `looks_ahead`, it then makes those that a stretch from there could use. Throws
  /// what the first one throws.
  grid::Decision decide(const grid::Engine& engine, Step step, const grid::Decision& before,
                        const grid::Partial& total, bool looks_ahead);

  /// How many supersteps, at most `most`, should run from the last decision on, which chose
  /// `phase`.
  std::size_t stretch(std::uint32_t phase, std::size_t most) const;

  /// Than an open order, which has a barrier in each superstep and is never skewed.
  bool does_better(std::uint32_t phase) const;

  /// The loop has then gone past the next superstep, which owners must not decide on again.
  bool is_ahead() const { return !early_.empty(); }

  /// The decision after the next superstep of that stretch, if it is not the last.
  grid::Decision take();

  void begin_stretch() { taken_.clear(); }
  /// The stretch has lost so many supersteps. To make their decisions again, the loop would have to
  /// replay its whole iteration.
  void give_back(std::size_t decisions);

  /// The job has gone back.
  void forget() {
    early_.clear();
    taken_.clear();
  }

 private:
  struct Limits {
    std::size_t steps = tuning::kStepsInStretch;
    Seconds length = tuning::kLongestStretch;
    bool is_long = false;
    std::size_t bytes = tuning::kStretchBytes;
  };

  Limits limits_from(std::uint32_t phase) const;
  bool fits(const grid::Decision& decision, const Limits& limits) const;
  void look_ahead(const grid::Engine& engine, Step step, const grid::Decision& next);

  Index members_;
  std::deque<grid::Decision> early_;  ///< After the next superstep, the one after that, and so on.
  std::deque<grid::Decision> taken_;  ///< For the stretch under way.
  std::map<std::uint32_t, Seconds> phase_s_;
  std::map<std::uint32_t, LongStretch> long_stretches_;  ///< By phase.
  Seconds deciding_s_ = 0;                               ///< For each decision.
  std::size_t made_ = 0;                                 ///< In the last call of decide().
};

}  // namespace bellows::protocol
