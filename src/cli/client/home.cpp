#include "cli/client/home.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <random>

#include "base/check.hpp"
#include "ledger/members.hpp"
#include "net/credentials.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

/// Many nodes may be started on a copy at once. Some shared file systems must do without.
auto lock(const fs::path& folder) {
  std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen((folder / "lock").c_str(), "ae"),
                                             std::fclose);
  if (file) flock(fileno(file.get()), LOCK_EX);
  return file;
}

void make_own(Job& copy) {
  const std::string original = copy.settings.home().path();
  for (const fs::directory_entry& part : fs::directory_iterator(copy.path)) {
    std::error_code absent;
    const fs::path name = part.path().filename();
    if (part.is_symlink() && fs::equivalent(part, original / name, absent)) {
      throw Error("{} shares '{}' with {}, through a link; copy the job with `cp -aL`", copy.name,
                  name.string(), original);
    }
  }
  if (chmod(copy.path.c_str(), 0700) != 0) {
    throw Error("{} is a copy of {}, and not yours to change; copy it to a folder of your own",
                copy.name, original);
  }
  fs::remove_all(ledger::ledger_folder(copy.path));
  fs::remove_all(copy.path / "credentials");  // In a copy made of hard links, they are shared.
  net::create_credentials(copy.path);
  wire::Event event;
  event.set_event("copied");
  event.set_text(original);
  copy.note_in_history(event);
  copy.settings.set_bygone_term(copy.last_term());
  copy.settings.set_job_id(unique_name());
  *copy.settings.mutable_home() = home_of(copy.path);
  store::write_settings(*copy.disk, copy.settings);
  copy.is_copy = false;
}

}  // namespace

wire::Home home_of(const fs::path& folder) {
  struct stat status{};
  stat(folder.c_str(), &status);
  wire::Home home;
  home.set_path(folder);
  home.set_inode(status.st_ino);
  return home;
}

// Device numbers differ between machines, and on a few file systems inodes do too. So it takes a
// difference in both path and inode, or else an original that is seen to be another folder.
bool is_copy(const fs::path& folder, const wire::Settings& settings) {
  const wire::Home& home = settings.home();
  if (!settings.has_home() || folder == home.path()) return false;
  if (home_of(folder).inode() != home.inode()) return true;
  const fs::path file = "credentials/key.pem";
  const std::uint64_t originals = home_of(home.path() / file).inode();
  return home_of(home.path()).inode() == home.inode() && originals != 0 &&
         originals != home_of(folder / file).inode();
}

std::string unique_name() {
  std::random_device source;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", source(), source(), source(), source());
}

Job open_as_own(const std::string& folder) {
  Job job = Job::open_to_run(folder);
  if (!job.is_copy) return job;
  const auto locked = lock(job.path);
  job = Job::open_to_run(folder);
  if (job.is_copy) make_own(job);
  return job;
}

}  // namespace bellows::cli
