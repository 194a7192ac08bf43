#include "cli/slurm/environment.hpp"

#include <algorithm>
#include <initializer_list>

#include "base/environment.hpp"

namespace bellows::cli::slurm {
namespace {

bool begins_with_any(const std::string& name, std::initializer_list<const char*> prefixes) {
  return std::ranges::any_of(prefixes, [&](const char* one) { return name.starts_with(one); });
}

}  // namespace

bool misleads_requests(const std::string& name) {
  // SLURM_* tell of an outer job, or are options for srun. But some say how to reach the cluster,
  // and outside a job a few are the user's wishes for sbatch.
  if (name.starts_with("SLURM")) {
    const bool is_wish = variable("SLURM_JOB_ID").empty() &&
                         begins_with_any(name, {"SLURM_CLUSTERS", "SLURM_HINT", "SLURM_SPANK_",
                                                "SLURM_TMPDIR", "SLURM_UMASK"});
    return !is_wish && !begins_with_any(name, {"SLURM_CONF", "SLURM_JWT"});
  }
  return begins_with_any(
             name, {"SRUN_", "SQUEUE_", "SCANCEL_", "SINFO_", "SBATCH_ARRAY_INX", "SBATCH_CPU_BIND",
                    "SBATCH_DEBUG", "SBATCH_ERROR", "SBATCH_EXPORT", "SBATCH_GET_USER_ENV",
                    "SBATCH_INPUT", "SBATCH_MEM_BIND", "SBATCH_OVERCOMMIT", "SBATCH_SIGNAL"}) ||
         name == "SBATCH_WAIT";
}

// sbatch sets some of these from its own options, and a site's profile may set any.
bool misleads_steps(const std::string& name) {
  return begins_with_any(
      name, {"SRUN_", "SLURM_CPU_BIND", "SLURM_CPUS_PER_TASK", "SLURM_DISTRIBUTION", "SLURM_EXACT",
             "SLURM_EXCLUSIVE", "SLURM_HINT", "SLURM_NPROCS", "SLURM_NTASKS",
             "SLURM_THREADS_PER_CORE", "SLURM_TRES_PER_TASK"});
}

}  // namespace bellows::cli::slurm
