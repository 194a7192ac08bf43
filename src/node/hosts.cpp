#include "node/hosts.hpp"

#include <fmt/format.h>

#include <random>

#include "node/machine.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {

// The note is an empty file in a folder. Such a folder appears whole, and replaces no other.
std::string default_host_id(store::Disk& job) {
  if (boot_id().empty()) return host_name();
  const std::string note = "hosts/" + boot_id();
  if (const auto names = job.list(note); !names.empty()) return names.front();
  const std::string draft = store::draft_path(note, fmt::format("{:08x}", std::random_device()()));
  try {
    job.create(fmt::format("{}/{}", draft, host_name()));
    job.rename(draft, note);
    return host_name();
  } catch (const Error&) {
    store::try_remove(job, draft);
    if (const auto names = job.list(note); !names.empty()) return names.front();
    throw;
  }
}

}  // namespace bellows::node
