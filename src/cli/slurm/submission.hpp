#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/client/job.hpp"
#include "node/options.hpp"

namespace bellows::cli::slurm {

/// What `bellows submit` was asked for. It is kept in the job's folder, because the core goes on
/// asking long after that command has returned.
struct Submission {
  std::uint32_t core = 0;    ///< Nodes in one allocation, which also serves the ledger.
  std::uint32_t extras = 0;  ///< Preemptible allocations of one node each.
  std::uint32_t margin_s = 150;
  bool renew = true;
  std::vector<std::string> core_options;  ///< For sbatch.
  std::vector<std::string> extra_options;
  node::Options node;
};

void write_submission(const Job& job, const Submission& submission);

/// Throws Error if there is none.
Submission read_submission(const Job& job);

}  // namespace bellows::cli::slurm
