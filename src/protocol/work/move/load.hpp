#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/types.hpp"

namespace bellows::protocol {

/// How long some kernels take on a node. One kernel cannot be shared between threads, which
/// matters when there are few tiles for each thread.
class Load {
 public:
  explicit Load(std::uint32_t threads) : threads_(std::max(1U, threads)) {}

  /// One superstep of so many tiles.
  void add(Seconds each, std::size_t tiles = 1) {
    if (tiles > 0) longest_ = std::max(longest_, each);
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
