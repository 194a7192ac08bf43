#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "cli/client/job.hpp"
#include "cli/slurm/limits.hpp"
#include "node/options.hpp"

namespace bellows::cli::slurm {

/// For a while, no more than so many extras are wanted.
struct Ceiling {
  std::uint32_t extras = 0;
  Seconds until = 0;
};

/// What `bellows submit` was asked for. It is kept in the job's folder, because the leader goes on
/// asking long after that command has returned.
struct Submission {
  std::uint32_t core = 0;    ///< Nodes that the job starts on, and keeps.
  std::uint32_t extras = 0;  ///< Preemptible allocations of one node each.
  std::uint32_t margin_s = 150;
  bool renew = true;
  bool keeps_extras = false;  ///< Even if they make the job no faster.
  bool together = false;      ///< The core is one allocation, and not one for each node.
  std::vector<std::string> core_options;  ///< For sbatch.
  std::vector<std::string> extra_options;
  node::Options node;
  std::vector<std::string> earlier_failures;  ///< Allocations that count against no machine.

  // What one core leaves for the next.
  Seconds checkpoint_s = 0;  ///< How long checkpoints have taken of late.
  Step resumed_from = 0;
  std::uint32_t renewals_in_vain = 0;   ///< Since the last that ended in a newer checkpoint.
  std::uint32_t renewals_forgiven = 0;  ///< Those of them before the newest checkpoint.

  // What one leader leaves for the next.
  std::uint64_t term_at_opening = 0;  ///< The newest when the gate was last opened.

  // Why it may want fewer nodes: see wants.hpp.
  Limits heeded;
  std::set<std::string> taken;   ///< The nodes that were released by hand of late,
  std::uint32_t core_taken = 0;  ///< and how many of the core are not to be replaced yet.
  Seconds taken_until = 0;
  Ceiling after_taking;
  Ceiling after_vain_grow;
};

void write_submission(const Job& job, const Submission& submission);

/// With the newest limits heeded. Throws Error if there is none.
Submission read_submission(const Job& job);

}  // namespace bellows::cli::slurm
