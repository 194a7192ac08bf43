#pragma once

#include <cstdint>
#include <vector>

#include "bellows/bellows.hpp"

/// A program that uses every feature of the API, and in which one wrong cell soon changes them all.
/// Its fields `mix`, `wave` and `before` do not depend on the tiling, and tests/reference computes
/// them too.
namespace gauntlet {

struct Options {
  std::vector<bellows::Index> extent{37, 29, 23};  ///< x and z are periodic, y is fixed.
  int depth = 2;
  std::uint64_t steps = 40;
  double pace = 0;             ///< Node-seconds of sleep in each superstep.
  std::uint64_t throw_at = 0;  ///< The superstep in which the first tile throws.
  bool impure = false;
  bool by_process = false;
};

struct Globals {
  std::uint8_t last_phase = 0;  // Padding follows.
  std::uint64_t salt = 1;
  double energy = 0;
};

bellows::Program<Globals> make_program(const Options& options);

}  // namespace gauntlet
