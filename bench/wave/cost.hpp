#pragma once

#include <chrono>

#include "options.hpp"

namespace wave {

/// Spends the time that --pace and --work ask for `box`, whose kernel call began at `began`.
void spend_extra_time(const Options& options, const Box& box,
                      std::chrono::steady_clock::time_point began);

}  // namespace wave
