#pragma once

#include <optional>
#include <string>
#include <vector>

#include "hdf5/array_file.hpp"

namespace bellows::hdf5 {

/// A coordinate of several dimensions, such as lat(y, x), as seen along one of them. Of the others,
/// `across` is the fastest.
struct Map {
  std::string name;
  std::size_t along;
  std::size_t across;
};

struct Course {
  std::vector<double> values;  ///< In the file's order. None unless all its lines are the same.
  bool falls;
  bool is_main;            ///< It changes faster this way than across.
  bool is_strict = false;  ///< It runs that way at every step.
};

/// Nothing if it rises about as often as it falls, as it does round a pole. A few of its lines
/// tell, since each tile asks.
std::optional<Course> course_of(const ArrayFile& file, const Map& map);

}  // namespace bellows::hdf5
