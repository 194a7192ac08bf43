#include "cli/client/owners_rights.hpp"

#include <fcntl.h>
#include <grp.h>
#include <pwd.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <map>
#include <optional>
#include <vector>

#include "base/check.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

/// They say where programs and the site's services are, and how to print.
constexpr std::array kHarmlessVariables{
    "PATH", "LD_LIBRARY_PATH", "LANG",       "LC_ALL",           "TERM",
    "TZ",   "ETCDCTL_CACERT",  "SLURM_CONF", "SLURM_CONF_SERVER"};

bool is_owner_now = false;

struct Owner {
  uid_t user = 0;
  gid_t group = 0;
  std::vector<gid_t> groups;
  std::map<std::string, std::string> variables;
};

/// Nothing unless the caller is root, and the folder is another user's.
std::optional<Owner> find_other_owner(const fs::path& folder) {
  struct stat status{};
  if (geteuid() != 0 || stat(folder.c_str(), &status) != 0 || status.st_uid == 0)
    return std::nullopt;
  passwd entry{};
  passwd* account = nullptr;
  std::array<char, 16384> room{};
  getpwuid_r(status.st_uid, &entry, room.data(), room.size(), &account);
  Owner owner{.user = status.st_uid, .group = account != nullptr ? entry.pw_gid : status.st_gid};
  if (account == nullptr) return owner;
  owner.variables = {{"HOME", entry.pw_dir}, {"USER", entry.pw_name}, {"LOGNAME", entry.pw_name}};
  for (int count = 0; getgrouplist(entry.pw_name, owner.group, owner.groups.data(), &count) < 0;)
    owner.groups.resize(count);
  return owner;
}

/// With a link, one user could have root act on the job of another.
void refuse_links_of_third_users(const fs::path& folder) {
  struct stat target{};
  if (geteuid() != 0 || stat(folder.c_str(), &target) != 0) return;
  fs::path way;
  for (const fs::path& name : folder) {
    struct stat link{};
    if (lstat((way /= name).c_str(), &link) == 0 && S_ISLNK(link.st_mode) && link.st_uid != 0 &&
        link.st_uid != target.st_uid) {
      throw Error("{} is one user's link to another's folder; give the job's real path",
                  way.string());
    }
  }
}

void keep_only_harmless_variables(std::map<std::string, std::string> kept) {
  for (const char* name : kHarmlessVariables) {
    if (const char* value = std::getenv(name)) kept[name] = value;
  }
  clearenv();
  for (const auto& [name, value] : kept) setenv(name.c_str(), value.c_str(), 1);
}

/// What the command makes can be read by those who can read the job's history.
void take_umask_of(const fs::path& folder) {
  struct stat status{};
  if (stat((folder / "logs").c_str(), &status) == 0) umask((~status.st_mode & 077) | 022);
}

uid_t user_for_files() {
  return setfsuid(static_cast<uid_t>(-1));
}

}  // namespace

std::optional<fs::path> become_owner_of(const std::string& folder) {
  refuse_links_of_third_users(folder);
  const auto owner = find_other_owner(folder);
  if (!owner) return std::nullopt;
  take_umask_of(folder);
  keep_only_harmless_variables(owner->variables);
  closefrom(STDERR_FILENO + 1);
  // The owner must not be able to trace this process, which has root's terminal.
  if (setgroups(owner->groups.size(), owner->groups.data()) != 0 || setgid(owner->group) != 0 ||
      setuid(owner->user) != 0 || prctl(PR_SET_DUMPABLE, 0) != 0)
    throw Error("cannot act as the owner of {}: {}", folder, std::strerror(errno));
  is_owner_now = true;
  // A working folder is a way in, past the folders above it.
  std::error_code gone;
  fs::path here = fs::current_path(gone);
  if (gone || access(here.c_str(), X_OK) == 0) return std::nullopt;
  fs::current_path("/");
  return here;
}

bool has_become_owner() {
  return is_owner_now;
}

void read_as_owner_of(const fs::path& folder) {
  const auto owner = find_other_owner(folder);
  // The C library's setgroups() would change every thread.
  if (!owner || syscall(SYS_setgroups, owner->groups.size(), owner->groups.data()) != 0) return;
  setfsgid(owner->group);
  setfsuid(owner->user);
}

void refuse_roots_rights(const fs::path& folder, const std::string& name) {
  struct stat status{};
  if (user_for_files() != 0 || stat(folder.c_str(), &status) != 0 || status.st_uid == 0) return;
  throw Error(
      "{} belongs to another user, who could choose what you run; only a job's owner can start its "
      "nodes",
      name);
}

}  // namespace bellows::cli
