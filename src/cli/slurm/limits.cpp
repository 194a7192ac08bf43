#include "cli/slurm/limits.hpp"

#include <unistd.h>

#include "base/check.hpp"
#include "cli/client/ownership.hpp"
#include "store/disk/files.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr const char* kLimitsFile = "slurm/limits.json";

}  // namespace

Limits read_limits(const Job& job) try {
  if (!job.disk->size(kLimitsFile)) return {};
  return nlohmann::json::parse(read_own_file(job.folder, kLimitsFile)).get<Limits>();
} catch (const nlohmann::json::exception&) {
  throw Error("{0}/{1} is damaged; delete it, and run `bellows limit {0}` again", job.name,
              kLimitsFile);
}

void write_limits(const Job& job, const Limits& limits) {
  store::replace_file(*job.disk, kLimitsFile, std::to_string(getpid()),
                      nlohmann::json(limits).dump(2) + "\n");
}

}  // namespace bellows::cli::slurm
