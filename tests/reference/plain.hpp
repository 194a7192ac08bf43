#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

// The example and test programs as plain serial loops, which share no code with the runtime or
// with those programs. Cells are in the order of an export: x varies fastest.

namespace plain {

std::vector<double> heat(long size, long steps);

struct Converged {
  std::vector<double> u;
  long steps = 0;
};
Converged converge(long size, long max_steps, double tolerance);

struct Gauntlet {
  std::vector<std::uint64_t> mix;
  std::vector<double> wave;
  std::vector<double> before;
};
Gauntlet gauntlet(const std::vector<long>& extent, long depth, long steps);

}  // namespace plain
