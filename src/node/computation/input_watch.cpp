#include "node/computation/input_watch.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "grid/slip.hpp"
#include "node/computation/arithmetic.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/libraries.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;
using wire::Ingredient;

constexpr Seconds kWeedingGap = 1;
/// A file server may keep whole seconds, by a clock of its own.
constexpr std::time_t kClockSlackS = 5;
constexpr const char* kChangedInUse = "has changed while the program was using it";
constexpr const char* kChangedSinceUse = "has changed since the job first used it";

/// Of the files that this process has open or mapped, without their folders. None if that cannot be
/// told. It touches no disk, which might hang.
std::optional<std::set<std::string>> names_in_use() {
  std::set<std::string> names;
  std::error_code error;
  for (fs::directory_iterator at("/proc/self/fd", error), end; !error && at != end;
       at.increment(error)) {
    std::error_code closed;
    names.insert(fs::read_symlink(*at, closed).filename());
  }
  std::ifstream maps("/proc/self/maps");
  if (error || !maps) return std::nullopt;
  for (std::string line; std::getline(maps, line);) {
    if (const auto slash = line.rfind('/'); slash != std::string::npos)
      names.insert(line.substr(slash + 1));
  }
  return names;
}

std::string explain_failure(const Ingredient& ingredient, std::string_view how) {
  const bool is_input = ingredient.kind() == Ingredient::INPUT;
  return explain(ingredient, how) +
         (is_input ? ", naming it with `--unchecked` if no result depends on it" : "");
}

/// Whether neither the file nor any link or folder on the way to it has been put there since. To
/// move a folder sets the time of its change alone, and a new entry in it sets both its times.
bool has_stood_since(const std::string& name, std::time_t time) {
  std::error_code gone;
  for (const fs::path& way : {fs::path(name), fs::canonical(name, gone)}) {
    for (fs::path part = way; part.has_relative_path(); part = part.parent_path()) {
      struct stat status{};
      if (lstat(part.c_str(), &status) != 0) return false;
      const bool is_only_busy = part != way && S_ISDIR(status.st_mode) &&
                                status.st_ctim.tv_sec == status.st_mtim.tv_sec &&
                                status.st_ctim.tv_nsec == status.st_mtim.tv_nsec;
      if (status.st_ctim.tv_sec >= time && !is_only_busy) return false;
    }
  }
  return !gone;
}

}  // namespace

InputWatch::InputWatch(Inputs& inputs, std::shared_ptr<store::Disk> job, wire::Settings settings)
    : inputs_(inputs),
      settings_(std::move(settings)),
      contents_(std::move(job), settings_.computation()),
      loadings_seen_(library_loadings()),
      libraries_(library_paths(inputs.closed_libraries())),
      files_(inputs.not_kept()) {
  const Inside inside;
  for (const auto& [name, version] : files_) watch(name, version);
}

void InputWatch::check() {
  const std::uint64_t openings = inputs_.late_openings();
  const std::uint64_t loadings = library_loadings();
  const std::map<std::string, Version> opened_here = inputs_.take_opened_here();
  if (openings == openings_seen_ && loadings == loadings_seen_ && is_at_ease_ &&
      opened_here.empty())
    return;
  const Inside inside;
  const std::lock_guard lock(mutex_);
  if (!failure_.empty()) throw Error("{}", failure_);
  is_at_ease_ = false;
  for (const auto& file : inputs_.take_opened_late()) pending_.insert(file);
  for (const auto& [name, outcome] : opened_here) take_outcome(name, outcome);
  if (const auto trouble = find_unreadable_file(inputs_, settings_)) throw Error("{}", *trouble);
  if (loadings > loadings_seen_) take_libraries();
  loadings_seen_ = std::max<std::uint64_t>(loadings, loadings_seen_);
  openings_seen_ = std::max<std::uint64_t>(openings, openings_seen_);
  for (auto file = pending_.begin(); file != pending_.end(); file = pending_.erase(file))
    take_file(file->first, file->second);
  // They may have been edited as they were read, and be closed by now.
  for (const auto& [name, opened] : opened_here) {
    if (!is_missed(opened) && !is_only_asked_for(opened))
      check_unchanged(name, opened, version_of(name));
  }
  look_at_watched();
  is_at_ease_ = watched_.empty();
}

/// If a file has come or gone by now, the kernel may have done that. But if it has been there all
/// along, the disk has denied it for a while.
void InputWatch::take_outcome(const std::string& name, const Version& outcome) {
  const bool has_come = (outcome == kAbsent || outcome == kNotFound) && version_of(name) != kAbsent;
  const bool has_gone = outcome == kFound && version_of(name) == kAbsent;
  if (has_come && has_stood_since(name, began_ - kClockSlackS))
    inputs_.could_not_read(AT_FDCWD, name.c_str(), ENOENT);
  if (!has_come && !has_gone) pending_.emplace(name, outcome);
}

std::optional<Answer> InputWatch::find_other_answer(const std::string& name, bool exists) try {
  if (is_exempt(input_named(name), settings_)) return std::nullopt;
  return contents_.find_other_answer(name, exists);
} catch (const Error&) {
  return std::nullopt;  // It cannot pass through the C library's callers. check() will meet it too.
}

bool InputWatch::contradicts(const std::string& name, bool exists) try {
  const std::lock_guard lock(mutex_);
  auto known = contradictions_.find({name, exists});
  if (known == contradictions_.end()) {
    const bool counts =
        !is_exempt(input_named(name), settings_) && contents_.contradicts(name, exists);
    known = contradictions_.emplace(std::pair(name, exists), counts).first;
  }
  return known->second;
} catch (const Error&) {
  return false;  // It cannot pass through the C library's callers. check() will meet it too.
}

void InputWatch::fail_for_presence(const std::string& name) {
  const std::lock_guard lock(mutex_);
  is_at_ease_ = false;
  fail(input_named(name), "has changed: it has come or gone, and the results differ with that");
}

void InputWatch::take_libraries() {
  const std::vector<std::string> closed = inputs_.closed_libraries();
  std::set<std::string> paths = library_paths(closed);
  if (std::ranges::includes(libraries_, paths)) return;
  const Libraries found = find_libraries(closed);
  for (const Ingredient& library : found.counted) {
    if (!libraries_.contains(library.path())) compare_with_record(library);
  }
  for (const Ingredient& choice : probe_choices(found)) compare_with_record(choice);
  libraries_.merge(paths);
}

void InputWatch::take_file(const std::string& name, const Version& opened) {
  const Ingredient input = input_named(name);
  if (is_exempt(input, settings_)) return;
  const auto known = files_.find(name);
  if (is_only_asked_for(opened)) {
    if (known != files_.end() && known->second == opened) return;
    if (!contents_.admit_presence(name, opened == kFound)) fail(input, kChangedSinceUse);
    std::error_code is_no_plain_file;
    const std::uint64_t size = fs::file_size(name, is_no_plain_file);
    if (opened == kFound && !is_no_plain_file) contents_.note_size(name, size);
    if (known == files_.end() || is_only_asked_for(known->second)) files_[name] = opened;
    // Another node may have put the other answer on record since this one looked.
    const auto asked = contradictions_.find({name, opened == kFound});
    if (asked != contradictions_.end() && !asked->second) contradictions_.erase(asked);
    return;
  }
  if (opened == kDenied) {
    if (known != files_.end() && known->second == opened) return;
    if (!contents_.admit_denial(name))
      fail(input, "may be read on some nodes, or at some times, and not on others");
  } else if (known == files_.end() || known->second != opened) {
    const auto large = inputs_.not_kept().find(name);
    if (large != inputs_.not_kept().end() && !large->second.looks_like(opened))
      fail(input, "has changed since the job was created");
    const auto found = opened == kAbsent ? absent_input(name) : contents_.describe(name, opened);
    if (!found && version_of(name) == kAbsent) return;  // The kernel's own scratch.
    if (!found) fail(input, kChangedInUse);
    compare_with_record(*found);
  }
  files_[name] = opened;
  if (!is_missed(opened)) watch(name, opened);
}

/// If only its stamp has changed, its bytes decide.
void InputWatch::check_unchanged(const std::string& name, const Version& was, const Version& now) {
  if (now == was || now == kAbsent || is_exempt(input_named(name), settings_)) return;
  if (!now.looks_like(was)) fail(input_named(name), kChangedInUse);
  take_file(name, now);
}

void InputWatch::compare_with_record(const Ingredient& ingredient) {
  if (is_exempt(ingredient, settings_) || contents_.admit(ingredient)) return;
  const bool is_found =
      ingredient.kind() == Ingredient::INPUT && ingredient.modified_ns() != kAbsent.modified_ns;
  if (!is_found || !contents_.has_done_without(ingredient.name()))
    fail(ingredient, kChangedSinceUse);
  // Those that missed it may have a bad mount, and would go on to the end without this node.
  failure_ = explain_failure(
      ingredient,
      "has changed: it is found here, and was missing or forbidden where the job first looked");
  throw grid::breach(failure_);
}

void InputWatch::watch(const std::string& name, const Version& version) {
  may_watch_too_many_ = true;
  if (watched_.contains(name) && watched_.at(name).version == version) return;
  struct stat status{};
  std::error_code gone;
  if (stat(name.c_str(), &status) == 0)
    watched_[name] = {version, status.st_ino, fs::canonical(name, gone).filename()};
}

/// One that has been deleted, or replaced by another file, stays as it was for whoever has it open.
void InputWatch::look_at_watched() {
  std::map<std::string, Version> changed;
  for (const auto& [name, file] : watched_) {
    struct stat now{};
    if (stat(name.c_str(), &now) == 0 && now.st_ino == file.inode &&
        version_of(now) != file.version)
      changed.emplace(name, version_of(now));
  }
  if (changed.empty() && !(may_watch_too_many_ && steady_seconds() >= next_weeding_)) return;
  forget_closed();
  for (const auto& [name, now] : changed) {
    if (watched_.contains(name)) check_unchanged(name, Version(watched_.at(name).version), now);
  }
}

void InputWatch::forget_closed() {
  may_watch_too_many_ = false;
  next_weeding_ = steady_seconds() + kWeedingGap;
  const std::optional<std::set<std::string>> in_use = names_in_use();
  if (!in_use) return;
  std::erase_if(watched_,
                [&](const auto& entry) { return !in_use->contains(entry.second.real_name); });
}

/// For good, since the program may have kept what it read.
void InputWatch::fail(const Ingredient& ingredient, std::string_view how) {
  failure_ = explain_failure(ingredient, how);
  throw Error("{}", failure_);
}

}  // namespace bellows::node
