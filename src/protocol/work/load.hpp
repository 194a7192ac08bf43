#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/types.hpp"

namespace bellows::protocol {

/// How long some kernels take on a node. One kernel cannot be shared between threads, nor can one
/// tile's supersteps, which matters when there are few tiles for each thread.
class Load {
 public:
  explicit Load(std::uint32_t threads) : threads_(std::max(1U, threads)) {}

  /// So many supersteps of one tile.
  void add_steps(Seconds each, double steps) {
    add_tiles(each * steps, steps);
    longest_ = std::max(longest_, each * steps);
  }

  /// One superstep of so many tiles.
  void add_tiles(Seconds together, double tiles) {
    sum_ += together;
    kernels_ += tiles;
  }

  Seconds seconds() const {
    return kernels_ > 0 ? std::max(longest_, std::ceil(kernels_ / threads_) * sum_ / kernels_) : 0;
  }

 private:
  double threads_;
  double kernels_ = 0;
  Seconds sum_ = 0;
  Seconds longest_ = 0;
};

}  // namespace bellows::protocol
