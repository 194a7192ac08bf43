#include "node/computation/scratch_claims.hpp"

#include <fmt/format.h>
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

struct Claims {
  std::mutex mutex;
  std::set<std::string> names;
  std::uint64_t places_made = 0;
};

Claims& claims() {
  [[BELLOWS_OWN_DATA]] static auto* const all = new Claims;  // Never freed.
  return *all;
}

[[BELLOWS_OWN_DATA]] std::atomic<pid_t> process = 0;

thread_local bool is_in_call = false;
thread_local bool has_any = false;
/// Of this thread's call: each name that it has claimed, with itself, and each for which it has
/// been led elsewhere, with that place.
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

/// What is there already may be main()'s, and is everybody's to look at. So is a folder to use.
bool calls_for_claim(const std::string& name, bool is_changed) {
  const auto status = fence::status_of(name);
  return !status || (is_changed && !S_ISDIR(status->st_mode));
}

/// Gives the part of `name` for which it has made an entry in `places`, if any.
std::string settle(const std::string& name, bool is_changed) {
  const std::lock_guard lock(claims().mutex);
  std::string taken = find_on_way(name, [](auto& part) { return claims().names.contains(part); });
  if (taken.empty() && !calls_for_claim(name, is_changed)) return "";
  has_any = true;
  if (taken.empty()) {
    claims().names.insert(name);
    return places[name] = name;
  }
  places[taken] = fmt::format("{}{}{}", scratch_folder(), kApart, ++claims().places_made);
  return taken;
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
  const auto own = std::exchange(places, {});
  for (const auto& [name, place] : own) {
    if (place != name) std::filesystem::remove_all(place, ignored);
  }
  const std::lock_guard lock(claims().mutex);
  for (const auto& [name, place] : own) {
    if (place == name) claims().names.erase(name);
  }
}

bool is_apart(std::string_view name) {
  return is_scratch(name) && name.substr(scratch_folder().size()).starts_with(kApart);
}

std::string place_of(int folder, const char* path, bool is_changed) {
  if (!is_in_call || path[0] == '\0') return "";
  // An allocator reads other files with its lock held.
  if (path[0] == '/' && !is_scratch(path)) return "";
  const Inside inside;
  const std::string name = name_of(folder, path);
  if (!is_scratch(name) || is_draft(name) || name.size() <= scratch_folder().size() + 1) return "";
  std::string known = find_on_way(name, [](auto& part) { return places.contains(part); });
  // A child of fork() may find the lock held.
  if (known.empty() && getpid() == process) known = settle(name, is_changed);
  if (known.empty() || places.at(known) == known) return "";
  fence::watch_reads();  // Those must be led there too.
  return places.at(known) + name.substr(known.size());
}

}  // namespace bellows::node::scratch_claims
