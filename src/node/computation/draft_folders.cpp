#include "node/computation/draft_folders.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/own_data.hpp"
#include "grid/call.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/open_files.hpp"
#include "node/computation/private_folder.hpp"

namespace bellows::node::draft_folders {
namespace {

/// The mark is a folder beside the draft's, which any process can make, on any file system.
constexpr const char* kMarkSuffix = ".shared";

struct Folder {
  std::string name;
  std::optional<TileId> tile;        ///< Whose kernel has asked for it.
  std::set<std::string> files = {};  ///< By their paths within it.
  std::set<pthread_t> helpers = {};
  bool is_handed_in = false;
};

struct Folders {
  std::mutex mutex;
  std::map<std::string, Folder> live;  ///< By the last parts of their names.
  std::set<std::string> abandoned;     ///< Only the loop's, since a kernel's helpers end with it.
};

[[BELLOWS_OWN_DATA]] std::atomic<bool> has_had_helpers = false;

void before_fork();

Folders& folders() {
  [[BELLOWS_OWN_DATA]] static Folders* const all = [] {  // Never freed.
    const auto unlock = [] { folders().mutex.unlock(); };
    pthread_atfork(before_fork, unlock, unlock);
    return new Folders;
  }();
  return *all;
}

std::string_view folder_of(std::string_view name) {
  return name.substr(0, name.find('/', name.find(kDraftPrefix) + 1));
}

std::string last_part(std::string_view folder) {
  return std::string(folder.substr(folder.rfind('/') + 1));
}

/// The child may write by a descriptor that it inherits, and exit without closing that.
void before_fork() {
  folders().mutex.lock();
  const std::optional<grid::Call> call = Inside::flag() ? std::nullopt : grid::own_call();
  if (!call) return;
  const Inside inside;
  for (const auto& [key, entry] : folders().live) {
    if (entry.tile == call->tile && is_written_here(target_of(entry.name)))
      mark_as_shared(entry.name);
  }
}

}  // namespace

void add(const std::string& folder) {
  const std::optional<grid::Call> call = grid::own_call();
  const std::lock_guard lock(folders().mutex);
  folders().live[last_part(folder)] = {folder, call ? call->tile : std::nullopt};
}

void remove(const std::string& folder, bool was_abandoned) {
  rmdir((folder + kMarkSuffix).c_str());
  const std::lock_guard lock(folders().mutex);
  const auto entry = folders().live.extract(last_part(folder));
  if (was_abandoned && entry && !entry.mapped().tile) folders().abandoned.insert(entry.key());
}

void note_handed_in(const std::string& folder) {
  const std::lock_guard lock(folders().mutex);
  const auto found = folders().live.find(last_part(folder));
  if (found != folders().live.end()) found->second.is_handed_in = true;
}

void note_helper(std::string_view name) {
  const std::lock_guard lock(folders().mutex);
  has_had_helpers = true;
  const auto folder = folders().live.find(last_part(folder_of(name)));
  if (folder != folders().live.end()) folder->second.helpers.insert(pthread_self());
}

void note_join(pthread_t thread) {
  if (!has_had_helpers) return;
  const std::lock_guard lock(folders().mutex);
  for (auto& [key, folder] : folders().live) {
    if (folder.helpers.erase(thread) > 0 && !grid::own_call())
      folder.helpers.insert(pthread_self());
  }
}

bool is_shared(const std::string& folder) {
  if (has_had_helpers) {
    const std::lock_guard lock(folders().mutex);
    const auto found = folders().live.find(last_part(folder));
    if (found != folders().live.end() && !found->second.helpers.empty()) return true;
  }
  return fence::status_of(folder + kMarkSuffix).has_value();
}

long mark_as_shared(std::string_view name) {
  const std::string_view folder = folder_of(name);
  std::array<char, PATH_MAX> mark{};
  std::snprintf(mark.data(), mark.size(), "%.*s%s", static_cast<int>(folder.size()), folder.data(),
                kMarkSuffix);
  return syscall(SYS_mkdir, mark.data(), S_IRWXU, 0L, 0L, 0L, fence::kPass) == 0 ? 0 : -errno;
}

void note_file(const std::string& name, bool exists) {
  const std::lock_guard lock(folders().mutex);
  const auto folder = folders().live.find(last_part(folder_of(name)));
  if (folder == folders().live.end()) return;
  const std::string file = name.substr(folder_of(name).size());
  if (exists) folder->second.files.insert(file);
  if (!exists) folder->second.files.erase(file);
}

bool has_lost(const std::string& name) {
  const std::string folder(folder_of(name));
  {
    const std::lock_guard lock(folders().mutex);
    const auto found = folders().live.find(last_part(folder));
    if (found == folders().live.end() || !found->second.files.contains(name.substr(folder.size())))
      return false;
  }
  return !fence::status_of(name) && !is_shared(folder);
}

void refuse_if_spent(const std::string& name, bool may_make) {
  const std::string key = last_part(folder_of(name));
  {
    const std::lock_guard lock(folders().mutex);
    const auto found = folders().live.find(key);
    const bool is_live = found != folders().live.end();
    if (is_live ? !found->second.is_handed_in : !may_make || folders().abandoned.contains(key))
      return;
  }
  fence::refuse(
      fmt::format("the program would write again to the path for '{}', after that file had been "
                  "handed in: ask for a new path each time",
                  last_part(name))
          .c_str());
}

}  // namespace bellows::node::draft_folders
