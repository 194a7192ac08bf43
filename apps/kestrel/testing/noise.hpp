#pragma once

#include <cstdint>

#include "state.hpp"

namespace kestrel {

/// Random values that depend only on the seed, the field, the superstep and the cell. With them the
/// runtime gains nothing from zeros, compression or fields that stand still.
class Noise {
 public:
  explicit Noise(std::uint64_t seed) : seed_(seed) {}

  void fill(Tile& tile, Field field, float low = -1, float high = 1) const;

  /// Changes each value by under 1%, which a time step stays stable with.
  void jitter(Tile& tile, Field field) const;

 private:
  template <class Apply>
  void for_each_row(Tile& tile, Field field, Apply apply) const;

  std::uint64_t seed_;
};

}  // namespace kestrel
