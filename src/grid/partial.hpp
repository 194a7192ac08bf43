#pragma once

#include <optional>
#include <string_view>

#include "base/types.hpp"

namespace bellows::grid {

/// The reductions and output of some of the tiles in one superstep. Merging is exact, so the total
/// does not depend on the order or the grouping. An empty Partial is the identity.
class Partial {
 public:
  void merge(const Partial& other);

  Bytes encode() const;
  static std::optional<Partial> decode(std::string_view bytes);
};

}  // namespace bellows::grid
