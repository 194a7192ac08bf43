#include "ledger/founding.hpp"

#include <fmt/core.h>

#include "base/owners.hpp"
#include "ledger/members.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::ledger {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWiped = ".wiped";

std::string founding_mark(std::uint64_t founding) {
  return fmt::format("founding.{}", founding);
}

bool make_mark(const fs::path& folder, const std::string& name) {
  const auto disk = store::posix_disk(folder);
  const bool is_new = disk->create(name) != nullptr;
  disk->sync_folder("");
  return is_new;
}

}  // namespace

void set_wiped(const fs::path& job, const std::string& name, bool is_wiped) try {
  if (is_wiped) {
    make_mark(ledger_folder(job), name + kWiped);
  } else {
    store::posix_disk(ledger_folder(job))->remove(name + kWiped);
  }
} catch (const Error&) {
  return;  // The others may be able to replace it all the same.
}

bool is_wiped(const fs::path& job, const std::string& name) {
  std::error_code unknown;
  return fs::exists(ledger_folder(job) / (name + kWiped), unknown);
}

std::uint64_t last_founding(const fs::path& job) {
  std::uint64_t last = 0;
  std::error_code unknown;
  const fs::directory_iterator makes_nfs_look_afresh(ledger_folder(job), unknown);
  while (fs::exists(ledger_folder(job) / founding_mark(last + 1), unknown)) ++last;
  return last;
}

bool claim_founding(const fs::path& job, std::uint64_t founding) {
  return make_mark(ledger_folder(job), founding_mark(founding));
}

void note_founding(const fs::path& data, std::uint64_t founding) {
  if (founding == 0) return;
  fs::create_directories(data);
  if (const auto why = keep_to_owner(data)) throw fs::filesystem_error("chmod", data, why);
  make_mark(data, founding_mark(founding));
}

bool is_bygone(const fs::path& job, const fs::path& data) {
  const std::uint64_t last = last_founding(job);
  std::error_code unknown;
  return last > 0 && !fs::exists(data / founding_mark(last), unknown) && !unknown;
}

}  // namespace bellows::ledger
