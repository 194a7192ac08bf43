#pragma once

#include <optional>
#include <string>

#include "bellows/geometry.hpp"

namespace bellows {

/// Which cells a snapshot takes, and where it goes. As it stands, it takes them all.
struct Snapshot {
  std::string series{};          ///< A folder within JOB/snapshots, with a movie of its own.
  std::optional<Box> box{};      ///< Only these cells. One that is a cell thick makes a slice.
  Triple every{1, 1, 1};         ///< Only every so many, counted from the first.
  std::optional<double> time{};  ///< What the movie shows it at, if not the superstep's number.
};

}  // namespace bellows
