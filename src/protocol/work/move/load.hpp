#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/types.hpp"

namespace bellows::protocol {

/// How long some kernels take on a node. One kernel cannot be shared between threads, nor can one
/// tile's supersteps, which matters when there are few tiles for each thread.
class Load {
 public:
  explicit Load(std::uint32_t threads) : threads_(std::max(1U, threads)) {}

  /// So many supersteps of one tile.
  void add_steps(Seconds each, std::size_t steps) {
    add_tiles(each, steps);
    longest_ = std::max(longest_, each * static_cast<double>(steps));
  }

  /// One superstep of so many tiles.
  void add_tiles(Seconds each, std::size_t tiles) {
    sum_ += each * static_cast<double>(tiles);
    kernels_ += tiles;
    if (are_few()) few_.insert(few_.end(), tiles, each);
  }

  Seconds seconds() const {
    if (!are_few()) {
      const auto kernels = static_cast<double>(kernels_);
      return std::max(longest_, std::ceil(kernels / threads_) * sum_ / kernels);
    }
    auto costliest_first = few_;
    std::ranges::sort(costliest_first, std::greater{});
    std::vector<Seconds> threads(threads_);
    for (const Seconds cost : costliest_first) *std::ranges::min_element(threads) += cost;
    return std::max(longest_, std::ranges::max(threads));
  }

 private:
  bool are_few() const { return kernels_ <= std::size_t{4} * threads_; }

  std::uint32_t threads_;
  std::size_t kernels_ = 0;
  std::vector<Seconds> few_;
  Seconds sum_ = 0;
  Seconds longest_ = 0;
};

}  // namespace bellows::protocol
