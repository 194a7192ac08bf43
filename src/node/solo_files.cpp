#include "node/solo_files.hpp"

#include <unistd.h>

#include <filesystem>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "node/entry.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/publish/publisher.hpp"
#include "wire/output.hpp"

namespace bellows::node {
namespace {

std::filesystem::path chosen_folder() {
  const std::string chosen = variable(kFilesVariable);
  return std::filesystem::absolute(chosen.empty() ? store::kFilesFolder : chosen);
}

}  // namespace

SoloFiles::SoloFiles()
    : staged_(fmt::format(".staged-{}", getpid())),
      disk_(store::posix_disk(chosen_folder())),
      stage_(disk_, {.folder = staged_, .is_durable = false}),
      folder_(disk_, {.temporary = staged_ + "/next", .is_durable = false}) {}

SoloFiles::~SoloFiles() {
  store::try_remove(*disk_, staged_);
}

void SoloFiles::publish(const wire::Event& record) {
  if (!wire::is_file_record(record))
    return fmt::print(stderr, "bellows: warning: {}\n", record.why());
  if (const std::string refusal = kinds_.admit(record); !refusal.empty())
    throw Error("{}", refusal);
  const std::string& name = record.file();
  if (record.event() == wire::kAppend) {
    const bool is_first = logs_.insert(name).second;
    folder_.append(name, is_first ? 0 : folder_.size(name).value_or(0), record.data());
  } else if (record.has_source()) {
    folder_.replace_by(name, record.source());
    disk_->remove(record.source());
  } else {
    folder_.replace(name, record.data());
  }
}

}  // namespace bellows::node
