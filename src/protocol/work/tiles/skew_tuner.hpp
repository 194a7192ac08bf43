#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "grid/skew/schedule.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/tiles/assignment.hpp"

namespace bellows::protocol {

/// Chooses whether this node skews a stretch, and how tall its diamonds are, by what has been
/// quickest for the same phases on the same tiles. Whatever was slower is tried again, ever more
/// seldom.
class SkewTuner {
 public:
  struct Choice {
    std::shared_ptr<const grid::Schedule> schedule;  ///< Null if nothing is skewed.
    Step from = 0;                                   ///< Until then, tiles are computed whole.
  };

  /// Of a stretch, by the node's clock.
  struct Timing {
    std::size_t plain_steps = 0;
    std::size_t swept_steps = 0;
    Seconds began_at = 0;
    Seconds swept_at = 0;  ///< When the plain ones had ended.
    Seconds ended_at = 0;
  };

  explicit SkewTuner(const Context& context) : context_(context), tasks_(context.world()) {}

  void set_tiles(std::vector<TileId> tiles);
  /// No superstep that begins before `plain_until` is skewed.
  Choice choose(std::span<const SharedCursor> cursors, Step plain_until);
  Step swept_from() const { return swept_from_; }
  /// The stretch that was last chosen for.
  void timed(const Timing& timing);

 private:
  /// What is known of one set of phases.
  struct Record {
    std::map<int, Seconds> step_s;  ///< By band; zero for whole tiles.
    std::size_t longest = 0;        ///< Of its stretches, in supersteps.
    std::uint64_t sweeps = 0;       ///< That have been timed.
    std::uint64_t stretches = 0;
    std::uint64_t next_trial = 0;
    std::uint64_t trials = 0;
  };

  struct Planned {
    std::shared_ptr<const grid::Schedule> schedule;  ///< Until there is one, nothing is skewed.
    bool is_too_large = false;
  };

  int first_band(const std::set<std::uint32_t>& phases) const;
  /// The quickest so far that is not too tall, or whole tiles if none has been timed.
  static int best_band(const Record& record, int tallest);
  int choose_band(Record& record, int first, int tallest, bool is_trial) const;
  grid::Pattern pattern_of(int band) const;
  grid::Pattern drawn_pattern(Step step) const;
  const Planned& plan(const grid::Pattern& pattern);
  void plan_aside(const grid::Pattern& pattern);

  const Context& context_;
  std::vector<TileId> tiles_;
  std::map<std::set<std::uint32_t>, Record> records_;
  std::map<grid::Pattern, Planned> schedules_;
  bool is_planning_ = false;
  Record* under_way_ = nullptr;
  int band_ = 0;
  Step swept_from_ = 0;
  Tasks tasks_;
};

}  // namespace bellows::protocol
