#pragma once

#include <CLI/CLI.hpp>
#include <cmath>
#include <cstdint>

#include "kernel.hpp"

namespace wave {

/// The first three decide the answer. The others only cost time.
struct Options {
  double state_mib = 64;
  std::uint64_t steps = 10;
  std::uint64_t seed = 1;
  double pace_s = 0;
  Index work = 0;
  bool skew = false;
  double slowdown = 1;

  /// Cells along each edge of the cube.
  Index side() const {
    return std::lround(std::cbrt(state_mib * (1 << 20) / (kFields * sizeof(float))));
  }

  void add_to(CLI::App& app) {
    app.add_option("--state-mib", state_mib, "The size of all fields together");
    app.add_option("--steps", steps, "Supersteps to run")->check(CLI::PositiveNumber);
    app.add_option("--seed,--noise", seed, "Picks the noise that the fields start from");
    app.add_option("--pace", pace_s, "Node-seconds that a superstep costs, made up by sleeping");
    app.add_option("--work", work, "Rounds of extra arithmetic for each cell");
    app.add_flag("--skew", skew, "Pace and work are 10 to 40 times higher in three regions");
    app.add_option("--slowdown", slowdown, "Multiplies this node's pace and work")
        ->envname("WAVE_SLOWDOWN");
  }
};

}  // namespace wave
