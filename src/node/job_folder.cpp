#include "node/job_folder.hpp"

#include <unistd.h>

#include <cerrno>

#include "base/check.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/settings.hpp"

namespace bellows::node {
namespace {

bool do_settings_name(const store::Folder& job, const std::string& program) {
  const auto text = store::read_file(*store::posix_disk(job), store::kSettingsFile);
  return text && text->find('"' + program + '"') != Bytes::npos;
}

}  // namespace

JobFolder::JobFolder(const store::Folder& folder, const wire::Settings& settings)
    : path_(folder.path()) {
  const auto check = [way = folder.way() / settings.computation().folder(), path = path_,
                      program = path_ / settings.computation().folder(), is_replaced = is_replaced_,
                      folder, name = settings.computation().folder()] {
    // Any other trouble is for the call itself to meet.
    if (access(way.c_str(), F_OK) == 0 || errno != ENOENT) return;
    std::error_code absent;
    const std::filesystem::directory_iterator other(program.parent_path(), absent);
    if (other != end(other) && other->path() != program) *is_replaced = true;
    if (!*is_replaced && do_settings_name(folder, name)) return;  // A purge has taken the program.
    throw Error("the job's folder is no longer at {}", path.string());
  };
  disk_ = store::posix_disk(folder, check);
  disk_->set_identity(settings.identity());
}

void JobFolder::check_not_replaced() const {
  if (*is_replaced_) throw replaced_error(path_);
}

store::Folder find_job_folder(const std::filesystem::path& path, const std::string& program) {
  store::Folder folder = store::Folder::guarded(path);
  folder.check_is_ours();
  if (folder.is_pinned() && !store::posix_disk(folder)->size(program)) throw replaced_error(path);
  return folder;
}

Error replaced_error(const std::filesystem::path& job) {
  return Error("{} has been amended, or made again, since this node started", job.string());
}

}  // namespace bellows::node
