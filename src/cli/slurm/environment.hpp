#pragma once

#include <string>

// Slurm's commands take options from variables, and hand their environment on to the jobs that they
// start. These say which variables are kept from them.
namespace bellows::cli::slurm {

/// For sbatch, squeue and the like. The user's own defaults, such as SBATCH_ACCOUNT, stay.
bool misleads_requests(const std::string& name);

/// For the srun that starts the nodes, whose step is to have all of its allocation.
bool misleads_steps(const std::string& name);

}  // namespace bellows::cli::slurm
