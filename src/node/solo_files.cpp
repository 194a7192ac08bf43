#include "node/solo_files.hpp"

#include <unistd.h>

#include <filesystem>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "base/hash.hpp"
#include "node/entry.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/publish/publisher.hpp"
#include "store/settings.hpp"
#include "wire/output.hpp"

namespace bellows::node {
namespace {

std::filesystem::path chosen_folder() {
  const std::string chosen = variable(kFilesVariable);
  return std::filesystem::absolute(chosen.empty() ? store::kFilesFolder : chosen);
}

/// As in a program that the code after run() has started, which inherits the variable.
bool is_a_jobs(const std::filesystem::path& folder) {
  std::error_code absent;
  const std::filesystem::path job = (folder / "").lexically_normal().parent_path().parent_path();
  return std::filesystem::equivalent(job / store::kFilesFolder, folder, absent) &&
         std::filesystem::exists(job / store::kSettingsFile, absent) &&
         std::filesystem::exists(job / "events", absent);
}

}  // namespace

SoloFiles::SoloFiles()
    : staged_(fmt::format(".staged-{}", getpid())),
      disk_(store::posix_disk(chosen_folder())),
      stage_(disk_, {.folder = staged_, .is_durable = false}),
      folder_(disk_, {.temporary = staged_ + "/next", .is_durable = false}),
      is_a_jobs_(is_a_jobs(chosen_folder())) {}

SoloFiles::~SoloFiles() {
  store::try_remove(*disk_, staged_);
}

void SoloFiles::publish(const wire::Event& record) {
  if (record.has_draft() && !wire::is_file_record(record)) return;  // That is for a history.
  if (!wire::is_file_record(record))
    return fmt::print(stderr, "bellows: warning: {}\n", record.why());
  if (const std::string refusal = kinds_.admit(record); !refusal.empty())
    throw Error("{}", refusal);
  const std::string& name = record.file();
  const store::Sight file = folder_.look_at(name);
  const bool is_first = names_.insert(hash_bytes(name)).second;
  if (is_first && file.exists() && is_a_jobs_) {
    throw Error("'{}' is a file of a job, and this program runs alone; name another folder in {}",
                name, kFilesVariable);
  }
  if (record.event() == wire::kAppend && !is_first) {
    folder_.append(file, file.size(), record.data());
  } else if (record.has_source()) {
    folder_.replace_by(file, record.source());
    disk_->remove(record.source());
  } else {
    folder_.replace(file, record.data());
  }
}

}  // namespace bellows::node
