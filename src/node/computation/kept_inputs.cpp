#include "node/computation/kept_inputs.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>

#include "node/computation/caller.hpp"
#include "node/computation/file_names.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

/// Compares last parts first, since the runtime's own calls come this way too, and must stay cheap.
template <class Map>
const typename Map::value_type* find_name(const Map& map, int folder, const char* path) {
  const std::string_view whole = path;
  const std::string_view last = whole.substr(whole.rfind('/') + 1);
  if (std::ranges::none_of(map, [&](const auto& entry) { return entry.first.ends_with(last); }))
    return nullptr;
  const Inside inside;
  const auto found = map.find(name_of(folder, path));
  return found == map.end() ? nullptr : &*found;
}

bool leads_to(int descriptor, const std::string& path) {
  std::error_code closed;
  return fs::equivalent(path_of(descriptor), path, closed);
}

}  // namespace

KeptInputs::KeptInputs(const std::string& folder)
    : real_names_(read_real_names(fs::path(folder).parent_path())) {
  std::error_code error;  // What cannot be listed is read from the original, and checked.
  for (fs::recursive_directory_iterator at(folder, error), end; !error && at != end;
       at.increment(error)) {
    const std::string& copy = at->path();
    if (!at->is_directory(error)) copies_[copy.substr(folder.size())].in_job = copy;
  }
}

bool KeptInputs::is_rewritten(const std::string& name) const {
  return real_names_.contains(name) && real_names_.at(name).is_private;
}

const char* KeptInputs::substitute(int folder, const char* path) const {
  const auto* const entry = find_name(copies_, folder, path);
  if (entry == nullptr) return path;
  const Copy& copy = entry->second;
  return (copy.is_private ? copy.in_memory : copy.in_job).c_str();
}

const std::pair<const std::string, RealName>* KeptInputs::real_name(int folder,
                                                                    const char* path) const {
  return find_name(real_names_, folder, path);
}

bool KeptInputs::make_private(const std::string& name) {
  Copy& copy = copies_.at(name);
  if (copy.is_private) return true;
  // JOB may hang, so it is read before the lock is taken.
  const int memory = memfd_create("input", MFD_CLOEXEC);
  if (memory < 0) return false;
  const std::string path = path_of(memory);
  const Version version = version_of(copy.in_job);
  std::ofstream(path, std::ios::binary) << std::ifstream(copy.in_job, std::ios::binary).rdbuf();
  set_modified(path, version.modified_ns);
  const std::lock_guard lock(mutex_);
  if (copy.is_private || !version_of(path).looks_like(version)) {
    close(memory);
    errno = EIO;
    return copy.is_private;
  }
  copy.in_memory = path;
  copy.version = version_of(path);
  return copy.is_private = true;
}

void KeptInputs::opened_private(int descriptor, const std::string& name, bool shows_writes) {
  shows_writes = shows_writes && !is_rewritten(name);
  const std::lock_guard lock(mutex_);
  // An earlier opening with this number has been closed, but may still have to be looked at.
  if (auto earlier = openings_.extract(descriptor); !earlier) {
    hint_.add(descriptor);
  } else if (!earlier.mapped().shows_writes) {
    earlier.key() = std::min(openings_.empty() ? 0 : openings_.begin()->first, 0) - 1;
    openings_.insert(std::move(earlier));
  }
  openings_[descriptor] = {name, shows_writes};
  if (!shows_writes) may_change_unseen_ = true;
}

std::optional<std::string> KeptInputs::writing(int descriptor) {
  if (!hint_.may_contain(descriptor)) return std::nullopt;
  const Inside inside;
  const std::lock_guard lock(mutex_);
  const auto opening = openings_.find(descriptor);
  if (opening == openings_.end()) return std::nullopt;
  const std::string name = opening->second.name;
  const Copy& copy = copies_.at(name);
  if (is_rewritten(name) || !leads_to(descriptor, copy.in_memory)) {
    if (opening->second.shows_writes) forget(opening);
    return std::nullopt;
  }
  switch_to_original(descriptor, name, O_CREAT);
  return name;
}

std::optional<std::string> KeptInputs::find_changed() {
  if (!may_change_unseen_) return std::nullopt;
  const Inside inside;
  const std::lock_guard lock(mutex_);
  std::map<std::string, bool> is_open;
  for (auto at = openings_.begin(); at != openings_.end();) {
    const auto& [name, shows_writes] = at->second;
    const bool stays = shows_writes || leads_to(at->first, copies_.at(name).in_memory);
    if (!shows_writes) is_open[name] |= stays;
    at = stays ? std::next(at) : forget(at);
  }
  may_change_unseen_ = !is_open.empty();
  for (const auto& [name, is_still_open] : is_open) {
    Copy& copy = copies_.at(name);
    const Version now = version_of(copy.in_memory);
    if (now == copy.version || (is_still_open && is_rewritten(name))) continue;
    if (hash_of_file(copy.in_memory) != hash_of_file(copy.in_job)) return name;
    copy.version = now;
  }
  return std::nullopt;
}

void KeptInputs::leave_private_copies() {
  const Inside inside;
  const std::lock_guard lock(mutex_);
  for (const auto& [descriptor, opening] : openings_) {
    if (!opening.shows_writes && leads_to(descriptor, copies_.at(opening.name).in_memory))
      switch_to_original(descriptor, opening.name, 0);
  }
}

void KeptInputs::switch_to_original(int descriptor, const std::string& name, int flags) const {
  flags |= O_RDWR | O_CLOEXEC | (fcntl(descriptor, F_GETFL) & O_APPEND);
  int original = open(name.c_str(), flags, 0666);
  // Then a write fails, as it would have on the original.
  if (original < 0) original = open(copies_.at(name).in_memory.c_str(), O_RDONLY | O_CLOEXEC);
  lseek(original, lseek(descriptor, 0, SEEK_CUR), SEEK_SET);
  dup3(original, descriptor, O_CLOEXEC);
  close(original);
}

KeptInputs::Openings::iterator KeptInputs::forget(Openings::iterator opening) {
  if (opening->first >= 0) hint_.remove(opening->first);
  return openings_.erase(opening);
}

}  // namespace bellows::node
