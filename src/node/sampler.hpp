#pragma once

#include <atomic>
#include <limits>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/types.hpp"

namespace bellows::node {

/// Chooses which runs of one phase's kernel this process checks, so that checks cost a short burst
/// when the phase first runs and a thousandth of the time from then on. Thread-safe.
class Sampler {
 public:
  static constexpr Seconds kBurst = 0.05;

  /// Whether any run in this superstep may be checked. If so, each should be timed. It is cheap.
  bool looks_at(Step step);

  /// If this run is to be checked, gives the time that has been set aside for it. The one tile that
  /// `is_owed` a check gets it whatever that costs.
  std::optional<Seconds> reserve(TileId tile, Step step, bool is_owed, Seconds now);

  void checked(Seconds took, Seconds reserved);
  void ran(TileId tile, Seconds took);

 private:
  static constexpr Step kNone = std::numeric_limits<Step>::max();

  void begin(Step step, Seconds now);

  std::atomic<Step> first_step_ = kNone;
  std::mutex mutex_;
  std::optional<Step> step_;
  Seconds credited_at_ = 0;
  Seconds credit_ = kBurst;
  std::optional<Seconds> run_s_;          ///< The longest plain run of late.
  Seconds check_s_ = 0;                   ///< The last check.
  std::set<TileId> checked_;              ///< Each tile has its turn before any has another.
  std::map<TileId, Seconds> tile_run_s_;  ///< The last plain run of each that has been timed.
  /// The price of the dearest tile whose turn was passed over, in this superstep.
  std::optional<Seconds> passed_over_s_;
};

}  // namespace bellows::node
