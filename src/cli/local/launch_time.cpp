#include "cli/local/launch_time.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <optional>

#include "cli/local/nodes.hpp"
#include "node/machine.hpp"
#include "store/history/segment.hpp"

namespace bellows::cli {
namespace {

/// Processes and files are both timed by ticks of the kernel's.
constexpr Seconds kSlack = 0.1;

/// A script that ends with `exec bellows node` is older than the node.
bool has_run_other_programs() {
  rusage children{};
  return getrusage(RUSAGE_CHILDREN, &children) != 0 || children.ru_minflt > 0;
}

/// The most that it can be. Both times are the file server's, so this machine's clock may be wrong.
std::optional<Seconds> age_of(const Job& job, const std::string& name) {
  const std::filesystem::path touched = job.folder.way() / kLogFolder;
  struct stat then{};
  struct stat now{};
  if (stat((job.folder.way() / name).c_str(), &then) != 0 ||
      utimensat(AT_FDCWD, touched.c_str(), nullptr, 0) != 0 || stat(touched.c_str(), &now) != 0)
    return std::nullopt;
  const Seconds age = static_cast<double>(now.st_mtim.tv_sec - then.st_mtim.tv_sec) +
                      1e-9 * static_cast<double>(now.st_mtim.tv_nsec - then.st_mtim.tv_nsec);
  if (age < 0) return std::nullopt;  // This file system takes its clients' word for the time.
  const bool has_whole_seconds = now.st_mtim.tv_nsec == 0;
  return age + (has_whole_seconds ? 1 : 0);
}

}  // namespace

std::optional<wire::JobStatus> stop_at_launch(const Job& job) {
  auto last = job.final_status();
  if (!last) return std::nullopt;
  // Taken first, so that a slow disk can only make the stop seem older.
  const Seconds own_age = node::process_age();
  if (own_age < kSlack || has_run_other_programs()) return last;
  const auto age = age_of(job, store::final_status_path(last->term()));
  return age && *age + kSlack < own_age ? std::nullopt : last;
}

}  // namespace bellows::cli
