#pragma once

#include <cstdint>
#include <string>

#include "sim/actors/nemesis.hpp"
#include "sim/scenario.hpp"
#include "sim/world/cluster.hpp"

namespace bellows::sim {

struct Verdict {
  std::string failure;  ///< Empty if every promise was kept.
  std::uint64_t fingerprint = 0;
  Seconds simulated_s = 0;
  Coverage coverage{};
  /// A faulty processor spoilt the answer, and no audit met it. That breaks no promise.
  bool is_wrong_unseen = false;
};

/// One job, from its first node to its last. The same seed on the same commit gives the same run.
Verdict run_seed(std::uint64_t seed, const Overrides& overrides, Verbosity verbosity);

}  // namespace bellows::sim
