#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "bellows/detail/aligned.hpp"

namespace bellows::grid {

/// Memory for one call of a kernel. It goes back to the thread afterwards, for that one's next.
class Scratch {
 public:
  /// Zeros, so that no call sees what another has left. They begin on a cache line. Throws Error.
  std::byte* take(std::int64_t count, std::size_t bytes_each);

 private:
  std::vector<std::shared_ptr<AlignedBytes>> taken_;
};

}  // namespace bellows::grid
