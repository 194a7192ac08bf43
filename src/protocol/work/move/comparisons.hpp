#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/types.hpp"
#include "wire/record.pb.h"

namespace bellows::protocol {

/// Holds what each shadow computes against what its owner did: the result, and the time it took.
class Comparisons {
 public:
  struct Outcome {
    std::uint64_t hash = 0;
    Seconds took = 0;
    Seconds began_at = 0;     ///< In job time. Known only of ours.
    std::uint32_t phase = 0;  ///< Likewise.
    bool is_telling = true;   ///< Likewise. The reading of a cell runs none of the program's code.
  };
  /// What is known of one shadow.
  struct Standing {
    bool is_checked = false;   ///< It has replayed a superstep, and matched.
    bool has_matched = false;  ///< In a telling superstep, from this seed or from an earlier one.
    Seconds tried_at = 0;      ///< When its last replay began.
    Seconds owners_cost = 0;   ///< Averaged over phases; zero until the owner has said.
    Seconds owners_latest = 0;
    Step owners_step = 0;  ///< That the latest led to.
    /// Of the last superstep that it replayed; zero before the first. An average would hide a crawl
    /// as it begins, and remember it long after it has ended.
    Seconds took_here = 0;
    Seconds took_there = 0;
  };
  struct Mismatch {
    TileId tile = 0;
    std::string what;
  };

  /// Told of each superstep whose results differ. It is for the listener to name the nodes.
  using Differs = std::function<void(wire::Comparison)>;

  explicit Comparisons(Differs differs) : differs_(std::move(differs)) {}

  /// For each seed. What an earlier one has shown of the tile's cost is kept.
  void start(TileId tile);
  void remove(TileId tile);

  void set_owners_cost(TileId tile, Seconds cost) { tiles_.at(tile).owners_cost = cost; }
  /// The owner's outcomes up to that step have nothing to be compared with.
  void seeded(TileId tile, Step step);
  void add_owners(TileId tile, Step step, Outcome outcome);
  void add_ours(TileId tile, Step step, Outcome outcome);
  /// Only the first is kept. It outlasts a shadow that is taken over, until that is forgiven.
  void diverged(TileId tile, std::string what);
  void forgive() { mismatch_.reset(); }

  const Standing& of(TileId tile) const { return tiles_.at(tile); }
  const std::optional<Mismatch>& mismatch() const { return mismatch_; }
  bool is_open(TileId tile) const { return !tiles_.at(tile).open.empty(); }
  /// What the superstep from `step` took the owner, if it has said, and that is still known.
  std::optional<Seconds> owners_time(TileId tile, Step step) const;
  /// How many supersteps before `step` only one side has run.
  std::size_t open_before(TileId tile, Step step) const;

 private:
  struct Pair {
    std::optional<Outcome> ours;
    std::optional<Outcome> owners;
  };
  struct Entry : Standing {
    std::map<Step, Pair> open;  ///< By the step that it led to.
    Step seed_step = 0;
  };

  void compare(TileId tile, Step step);

  Differs differs_;
  std::map<TileId, Entry> tiles_;
  std::optional<Mismatch> mismatch_;
};

}  // namespace bellows::protocol
