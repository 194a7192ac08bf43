#include "node/computation/scratch_claims.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "base/own_data.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/private_folder.hpp"

namespace bellows::node::scratch_claims {
namespace {

constexpr std::string_view kApart = "/bellows-apart-";

/// Of the calls that are under way.
struct Claims {
  std::mutex mutex;
  std::set<std::string> files;
  std::multiset<std::string> used;  ///< Each name, once for each call that has used it.
  std::uint64_t places_made = 0;
};

Claims& claims() {
  [[BELLOWS_OWN_DATA]] static auto* const all = new Claims;  // Never freed.
  return *all;
}

[[BELLOWS_OWN_DATA]] std::atomic<pid_t> process = 0;

// Of this thread's call.
thread_local bool is_in_call = false;
thread_local bool has_any = false;
thread_local std::set<std::string> used;
/// Each name that it has claimed, with itself, and each for which it has been led elsewhere, with
/// that place.
thread_local std::map<std::string, std::string> places;

/// `name`, or the outermost of its folders, if `is_wanted`. Otherwise an empty one.
template <class Test>
std::string find_on_way(const std::string& name, const Test& is_wanted) {
  for (std::size_t end = scratch_folder().size(); end < name.size();) {
    end = std::min(name.find('/', end + 1), name.size());
    if (std::string part = name.substr(0, end); is_wanted(part)) return part;
  }
  return "";
}

bool is_folder(const std::string& name) {
  const auto status = fence::status_of(name);
  return status && S_ISDIR(status->st_mode);
}

bool pass(long call, const std::string& name) {
  return syscall(call, name.c_str(), S_IRWXU, 0L, 0L, 0L, fence::kPass) == 0;
}

// ---- With the lock held.

std::string new_place() {
  return fmt::format("{}{}{}", scratch_folder(), kApart, ++claims().places_made);
}

bool is_used_by_others(const std::string& folder) {
  const auto& all = claims().used;
  for (auto one = all.lower_bound(folder); one != all.end() && one->starts_with(folder); ++one) {
    const bool is_within = one->size() == folder.size() || (*one)[folder.size()] == '/';
    if (is_within && all.count(*one) > used.count(*one)) return true;
  }
  return false;
}

/// A folder stays while other calls use it. Gives an empty one for the call to remove in its stead.
std::string remove_folder(const std::string& name) {
  if (!is_used_by_others(name) && !pass(SYS_rmdir, name)) return "";
  std::string place = new_place();
  pass(SYS_mkdir, place);
  return place;
}

void give_up_place(const std::string& name) {
  const auto entry = places.extract(name);
  if (entry && entry.mapped() == name) claims().files.erase(name);
}

void settle(const std::string& name, Use use) {
  const std::string taken =
      find_on_way(name, [](auto& part) { return claims().files.contains(part); });
  if (!taken.empty()) {
    if (taken != name || use != Use::kMakeFolder) places[taken] = new_place();
  } else if (use == Use::kChange && !is_folder(name)) {
    claims().files.insert(name);
    places[name] = name;
  }
}

}  // namespace

void begin_call() {
  if (process == 0) process = getpid();
  is_in_call = true;
}

void end_call() {
  is_in_call = false;
  if (!std::exchange(has_any, false)) return;
  const Inside inside;
  std::error_code ignored;
  for (const auto& [name, place] : places) {
    if (place != name) std::filesystem::remove_all(place, ignored);
  }
  const std::lock_guard lock(claims().mutex);
  while (!places.empty()) give_up_place(std::string(places.begin()->first));
  for (const std::string& name : std::exchange(used, {}))
    claims().used.erase(claims().used.find(name));
}

bool is_apart(std::string_view name) {
  return is_scratch(name) && name.substr(scratch_folder().size()).starts_with(kApart);
}

std::string place_of(int folder, const char* path, Use use) {
  if (!is_in_call || path[0] == '\0') return "";
  // An allocator reads other files with its lock held.
  if (path[0] == '/' && !is_scratch(path)) return "";
  const Inside inside;
  const std::string name = name_of(folder, path);
  if (!is_scratch(name) || is_draft(name) || name.size() <= scratch_folder().size() + 1) return "";
  const auto find_known = [&] {
    return find_on_way(name, [](auto& part) { return places.contains(part); });
  };
  // A child of fork() may find the lock held.
  if (getpid() == process) {
    const std::lock_guard lock(claims().mutex);
    has_any = true;
    if (used.insert(name).second) claims().used.insert(name);
    if (use == Use::kMakeFolder) give_up_place(name);  // It may have tried to remove a file there.
    if (find_known().empty()) settle(name, use);
    if (use == Use::kRemoveFolder && find_known().empty() && is_folder(name))
      return remove_folder(name);
  }
  const std::string known = find_known();
  if (known.empty() || places.at(known) == known) return "";
  fence::watch_reads();  // Those must be led there too.
  return places.at(known) + name.substr(known.size());
}

}  // namespace bellows::node::scratch_claims
