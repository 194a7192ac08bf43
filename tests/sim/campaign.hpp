#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "sim/scenario.hpp"

namespace bellows::sim {

struct Campaign {
  std::vector<std::uint64_t> seeds;
  Overrides overrides;
  unsigned jobs = 1;
  std::uint64_t most_failures = 0;  ///< It stops after about so many.
  bool print_coverage = false;
  bool print_fingerprints = false;
  /// For each seed that is known to fail, its failure. Any other outcome counts as one.
  std::map<std::uint64_t, std::string> known;
};

/// Runs the seeds in worker processes, so that a broken invariant costs one seed and not the rest.
/// Prints a line for each that fails. True if none did.
bool run_campaign(const Campaign& campaign);

}  // namespace bellows::sim
