#include "node/job_folder.hpp"

#include <unistd.h>

#include <cerrno>

#include "base/check.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::node {

JobFolder::JobFolder(const std::filesystem::path& path, const wire::Settings& settings)
    : path_(path) {
  const auto check = [path, program = path / settings.computation().folder(),
                      is_replaced = is_replaced_] {
    // Any other trouble is for the call itself to meet.
    if (access(program.c_str(), F_OK) == 0 || errno != ENOENT) return;
    std::error_code absent;
    const std::filesystem::directory_iterator other(program.parent_path(), absent);
    if (other != end(other) && other->path() != program) *is_replaced = true;
    throw Error("the job's folder is no longer at {}", path.string());
  };
  disk_ = store::posix_disk(path, check);
}

void JobFolder::check_not_replaced() const {
  if (*is_replaced_) throw replaced_error(path_);
}

Error replaced_error(const std::filesystem::path& job) {
  return Error("{} has been amended, or made again, since this node started", job.string());
}

}  // namespace bellows::node
