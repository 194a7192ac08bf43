#include "node/computation/input_watch.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/hash.hpp"
#include "node/computation/arithmetic.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/mapped_file.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;
using wire::Ingredient;

constexpr Seconds kWeedingGap = 1;
constexpr const char* kChangedInUse = "has changed while the program was using it";

Ingredient input_named(const std::string& name) {
  Ingredient input;
  input.set_kind(Ingredient::INPUT);
  input.set_name(name);
  return input;
}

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

}  // namespace

InputWatch::InputWatch(Inputs& inputs, std::shared_ptr<store::Disk> job, wire::Settings settings)
    : inputs_(inputs),
      job_(std::move(job)),
      settings_(std::move(settings)),
      loadings_seen_(library_loadings()),
      libraries_(library_paths(inputs.closed_libraries())),
      files_(inputs.not_kept()) {
  const Inside inside;
  for (const auto& [name, version] : files_) watch(name, version);
}

void InputWatch::check() {
  const std::uint64_t openings = inputs_.late_openings();
  const std::uint64_t loadings = library_loadings();
  const std::map<std::string, Version> opened_here = Inputs::take_opened_here();
  if (openings == openings_seen_ && loadings == loadings_seen_ && is_at_ease_ &&
      opened_here.empty())
    return;
  const Inside inside;
  const std::lock_guard lock(mutex_);
  if (!failure_.empty()) throw Error("{}", failure_);
  is_at_ease_ = false;
  if (loadings > loadings_seen_) take_libraries();
  loadings_seen_ = std::max<std::uint64_t>(loadings, loadings_seen_);
  for (const auto& [name, opened] : opened_here) {
    std::error_code unknown;  // If it is there by now, the kernel has made it.
    if (opened == kAbsent && !fs::exists(name, unknown)) pending_.emplace(name, opened);
  }
  pending_.merge(inputs_.take_opened_late());
  openings_seen_ = std::max<std::uint64_t>(openings, openings_seen_);
  for (auto file = pending_.begin(); file != pending_.end(); file = pending_.erase(file))
    take_file(file->first, file->second);
  // They may have been edited as they were read, and be closed by now.
  for (const auto& [name, opened] : opened_here) {
    struct stat now{};
    if (opened != kAbsent && stat(name.c_str(), &now) == 0 && version_of(now) != opened &&
        !is_exempt(input_named(name), settings_))
      fail(input_named(name), kChangedInUse);
  }
  look_at_watched();
  is_at_ease_ = watched_.empty();
}

void InputWatch::take_libraries() {
  const std::vector<std::string> closed = inputs_.closed_libraries();
  std::set<std::string> paths = library_paths(closed);
  if (std::ranges::includes(libraries_, paths)) return;
  const Libraries found = find_libraries(closed);
  for (const Ingredient& library : found.counted) {
    if (!libraries_.contains(library.path())) compare_with_record(library);
  }
  for (const std::string& library : found.self_tuning)
    compare_with_record(probe_processor(library));
  libraries_.merge(paths);
}

void InputWatch::take_file(const std::string& name, const Version& opened) {
  Ingredient input = input_named(name);
  if (is_exempt(input, settings_)) return;
  const auto known = files_.find(name);
  if (known == files_.end() || known->second != opened) {
    if (inputs_.not_kept().contains(name)) fail(input, "has changed since the job was created");
    if (opened == kAbsent) {
      input.set_modified_ns(kAbsent.modified_ns);
    } else if (!describe(opened, input)) {
      return;  // The kernel's own scratch.
    }
    compare_with_record(input);
    files_[name] = opened;
  }
  if (opened != kAbsent) watch(name, opened);
}

/// Gives false if the file has gone.
bool InputWatch::describe(const Version& opened, Ingredient& input) {
  struct stat now{};
  if (stat(input.name().c_str(), &now) != 0 && errno == ENOENT) return false;
  if (version_of(now) != opened) fail(input, kChangedInUse);
  const bool is_small = opened.size <= kMaxKeptFileBytes;
  input.set_hash(hash_of_input(MappedFile(input.name()).bytes(), is_small));
  input.set_size(opened.size);
  if (!is_small) input.set_modified_ns(opened.modified_ns);
  return true;
}

/// The record is a folder with an empty file for each version that a node has used. So two nodes
/// that come at once with different ones cannot both find theirs alone there.
void InputWatch::compare_with_record(const Ingredient& ingredient) {
  if (is_exempt(ingredient, settings_)) return;
  const std::string folder = fmt::format("{}/opened/{:016x}", settings_.computation().folder(),
                                         hash_bytes(ingredient.name(), ingredient.kind()));
  const std::vector<std::string> ours{
      fmt::format("{:016x}-{}-{}", ingredient.hash(), ingredient.size(), ingredient.modified_ns())};
  if (job_->list(folder).empty()) {
    const std::string path = folder + "/" + ours.front();
    if (const auto file = job_->create(path)) file->sync();
    store::sync_path(*job_, path);
  }
  if (job_->list(folder) != ours) fail(ingredient, "has changed since the job first used it");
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
  std::vector<std::string> changed;
  for (const auto& [name, file] : watched_) {
    struct stat now{};
    if (stat(name.c_str(), &now) == 0 && now.st_ino == file.inode &&
        version_of(now) != file.version)
      changed.push_back(name);
  }
  if (changed.empty() && !(may_watch_too_many_ && steady_seconds() >= next_weeding_)) return;
  forget_closed();
  for (const std::string& name : changed) {
    if (watched_.contains(name)) fail(input_named(name), kChangedInUse);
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
  failure_ = explain(ingredient, how);
  throw Error("{}", failure_);
}

}  // namespace bellows::node
