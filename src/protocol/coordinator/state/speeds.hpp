#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/types.hpp"
#include "protocol/coordinator/state/tuning.hpp"
#include "wire/summary.pb.h"

namespace bellows::protocol {

/// How fast the job has run on each number of nodes that it has had in this term. A program's
/// phases differ in cost and may come in long runs, so sizes are compared phase by phase. These
/// figures are only published, and nothing in the protocol depends on them.
class Speeds {
 public:
  struct Times {
    double steps = 0;
    Seconds seconds = 0;
    Seconds computing_s = 0;  ///< By the average node,
    Seconds busiest_s = 0;    ///< and by the busiest.

    void add(const Times& more, double weight);
  };

  /// A superstep during which no node was coming or going. `nodes` includes those without tiles.
  void count(std::uint32_t nodes, std::uint32_t phase, const Times& superstep);

  wire::Speeds describe() const;

  /// What the present mix of phases took on so many nodes, if that has been measured.
  std::optional<Seconds> step_s_on(std::uint32_t nodes) const;

 private:
  /// One phase's supersteps, in a bounded number of blocks that cover the last few minutes.
  class Blocks {
   public:
    void add(const Times& superstep);
    Times total() const;
    /// As many supersteps, if all were like those of the median block. So a checkpoint or a trial
    /// of skewing does not decide a comparison.
    Times typical() const;

   private:
    std::vector<Times> blocks_{1};  ///< The last is being filled.
    Seconds block_s_ = tuning::kShortestBlock;
  };

  /// A time that the job has spent on one number of nodes.
  struct Stay {
    std::uint32_t nodes = 0;
    Times warm_up;
    std::map<std::uint32_t, Blocks> phases;
    Times all;  ///< Since the warm-up, however long ago.

    bool is_settled() const {
      return all.steps >= tuning::kStepsToSettle && all.seconds >= tuning::kTimeToSettle;
    }
    Times recent() const;
  };

  void begin_stay(std::uint32_t nodes);
  std::optional<wire::Grow> compare_with(const Stay& earlier) const;
  std::optional<wire::Grow> last_grow() const;

  Stay present_;
  std::vector<Stay> earlier_;  ///< The last settled one of each size, the newest last.
  std::optional<wire::Grow> earlier_grow_;
};

}  // namespace bellows::protocol
