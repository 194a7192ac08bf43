#include "node/computation/private_folder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>
#include <map>
#include <optional>

#include "base/environment.hpp"
#include "base/own_data.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/fence_rules.hpp"
#include "node/computation/file_names.hpp"
#include "store/disk/folder.hpp"
#include "store/disk/safe_path.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

// A folder younger than this may be one whose maker has yet to lock it.
constexpr std::time_t kYoungSeconds = 60;
constexpr const char* kScratch = "program-tmp";
constexpr const char* kCaches = "program-caches";

struct Own {
  pid_t process = getpid();
  std::string folder;
  std::string scratch;
  int lock = -1;
  std::map<std::string, std::optional<std::string>> earlier;  ///< The variables that were set.

  void set(const std::string& name, const std::string& value) {
    const char* const was = std::getenv(name.c_str());
    earlier[name] = was == nullptr ? std::nullopt : std::optional<std::string>(was);
    setenv(name.c_str(), value.c_str(), 1);
  }
};
[[BELLOWS_OWN_DATA]] Own* own = nullptr;  // Never freed.

/// Empty if it cannot.
std::string make_folder_in(const fs::path& parent) try {
  if (parent.empty() || store::can_be_swapped(parent / "bellows-private")) return "";
  fs::create_directories(parent);
  store::check_safe_folder(parent);
  utsname machine{};
  uname(&machine);  // Locks may not reach across machines, so each looks only at its own folders.
  const std::string prefix = std::string("bellows-private-") + machine.nodename + '.';
  clear_abandoned_folders(parent, prefix, {kScratch, kCaches});
  std::string name = parent / (prefix + "XXXXXX");
  return mkdtemp(name.data()) == nullptr ? "" : target_of(name_of(AT_FDCWD, name.c_str()));
} catch (const std::exception&) {
  return "";
}

/// matplotlib has one variable for the folders of its cache and of its settings.
std::string matplotlibs_settings() {
  const std::string chosen = variable("MPLCONFIGDIR");
  const std::string all = variable("XDG_CONFIG_HOME");
  return (!chosen.empty() ? chosen
                          : (all.empty() ? variable("HOME") + "/.config" : all) + "/matplotlib") +
         "/matplotlibrc";
}

}  // namespace

void enter_private_folder() {
  const Inside inside;
  for (const std::string& place :
       {variable(kScratchVariable), variable("TMPDIR"), std::string("/tmp")}) {
    const std::string folder = own == nullptr ? make_folder_in(place) : "";
    if (folder.empty()) continue;
    own = new Own{
        .folder = folder + '/', .scratch = folder + '/' + kScratch, .lock = open_folder(folder)};
    flock(own->lock, LOCK_EX);
    for (const char* part : {kScratch, kCaches}) mkdirat(own->lock, part, S_IRWXU);
    fence::allow(own->folder + kCaches);
    std::atexit(remove_private_folder);
  }
  if (own == nullptr || variable("TMPDIR") == own->folder + kScratch) return;
  const std::string caches = own->folder + kCaches;
  if (const std::string settings = matplotlibs_settings();
      variable("MATPLOTLIBRC").empty() && access(settings.c_str(), R_OK) == 0)
    own->set("MATPLOTLIBRC", settings);
  own->set("TMPDIR", own->folder + kScratch);
  own->set("MPLCONFIGDIR", caches + "/matplotlib");
  own->set("NUMBA_CACHE_DIR", caches + "/numba");
}

void restore_variables() {
  if (own == nullptr) return;
  for (const auto& [name, value] : own->earlier)
    value ? setenv(name.c_str(), value->c_str(), 1) : unsetenv(name.c_str());
}

void remove_private_folder() {
  if (own == nullptr || own->process != getpid()) return;
  const Inside inside;
  clear_folder(path_of(own->lock), own->folder, {kScratch, kCaches});
}

std::string machines_temporary_folder() {
  return own == nullptr ? variable("TMPDIR") : own->earlier.at("TMPDIR").value_or("");
}

std::string_view scratch_folder() {
  return own == nullptr ? std::string_view() : own->scratch;
}

bool is_scratch(std::string_view name) {
  const std::string_view folder = scratch_folder();
  return !folder.empty() && name.starts_with(folder) &&
         (name.size() == folder.size() || name[folder.size()] == '/');
}

bool is_draft(std::string_view name) {
  return name.find(kDraftPrefix) != std::string_view::npos;
}

std::set<std::string> all_scratch() {
  std::set<std::string> names;
  std::error_code error;
  for (fs::recursive_directory_iterator at(own == nullptr ? "" : own->folder + kScratch, error),
       end;
       !error && at != end; at.increment(error))
    names.insert(at->path());
  return names;
}

int open_folder(const fs::path& path) {
  return open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
}

void clear_folder(const fs::path& way, const fs::path& name,
                  std::initializer_list<const char*> parts) {
  std::error_code ignored;
  for (const char* part : parts) fs::remove_all(way / part, ignored);
  rmdir(name.c_str());
}

void clear_abandoned_folders(const fs::path& parent, const std::string& prefix,
                             std::initializer_list<const char*> parts) {
  std::error_code error;
  for (fs::directory_iterator at(parent, error), end; !error && at != end; at.increment(error)) {
    const int folder = at->path().filename().native().starts_with(prefix) ? open_folder(*at) : -1;
    if (folder < 0) continue;
    struct stat status{};
    if (fstat(folder, &status) == 0 && status.st_uid == geteuid() &&
        std::time(nullptr) - status.st_mtime > kYoungSeconds &&
        flock(folder, LOCK_EX | LOCK_NB) == 0)
      clear_folder(path_of(folder), *at, parts);
    close(folder);
  }
}

}  // namespace bellows::node
