#pragma once

#include <algorithm>
#include <vector>

#include "bellows/geometry.hpp"

namespace bellows::grid {

/// Boxes that do not overlap.
using Region = std::vector<Box>;

inline bool is_empty(const Box& box) {
  return box.size(0) <= 0 || box.size(1) <= 0 || box.size(2) <= 0;
}

/// The part of a box from `lower` up to `upper` along one dimension. It may be empty.
inline Box slice(Box box, int dimension, Index lower, Index upper) {
  box.lower[dimension] = std::max(box.lower[dimension], lower);
  box.upper[dimension] = std::min(box.upper[dimension], upper);
  return box;
}

inline Box overlap(Box box, const Box& other) {
  for (int d = 0; d < 3; ++d) box = slice(box, d, other.lower[d], other.upper[d]);
  return box;
}

inline Box moved(Box box, const Triple& by) {
  for (int d = 0; d < 3; ++d) {
    box.lower[d] += by[d];
    box.upper[d] += by[d];
  }
  return box;
}

inline Box widened(Box box, const Triple& by, Index times = 1) {
  for (int d = 0; d < 3; ++d) {
    box.lower[d] -= times * by[d];
    box.upper[d] += times * by[d];
  }
  return box;
}

/// Rows are cut last, so that most stay whole.
inline Region without(const Region& region, const Region& holes) {
  Region left = region;
  for (const Box& hole : holes) {
    Region next;
    for (Box box : left) {
      if (is_empty(overlap(box, hole))) {
        next.push_back(box);
        continue;
      }
      for (int d = 2; d >= 0; --d) {
        for (const Box& part : {slice(box, d, box.lower[d], hole.lower[d]),
                                slice(box, d, hole.upper[d], box.upper[d])}) {
          if (!is_empty(part)) next.push_back(part);
        }
        box = slice(box, d, hole.lower[d], hole.upper[d]);
      }
    }
    left = std::move(next);
  }
  return left;
}

}  // namespace bellows::grid
