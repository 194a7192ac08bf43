#include "node/computation/remakes.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "base/hash.hpp"
#include "node/computation/command_words.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/version.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

constexpr Outputs::Mark kRemade = Outputs::Mark::kRemade;
constexpr std::uint64_t kInTheMaking = 0;
constexpr std::uint64_t kEdited = 1;  ///< By the user, which holds until it is made anew.
constexpr const char* kSourcesFile = "/main-sources";
constexpr int kMostInAFolder = 1000;
constexpr Answer kMostNotedBytes = 256 << 20;

/// Of the file or the link to it. Unlike the time of modification, it shows a renaming.
std::int64_t placed_ns(const std::string& name) {
  struct stat file{};
  struct stat link{};
  if (stat(name.c_str(), &file) != 0 || lstat(name.c_str(), &link) != 0 || !S_ISREG(file.st_mode))
    return -1;
  const auto ns = [](const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; };
  return std::max(ns(file.st_ctim), ns(link.st_ctim));
}

/// It outlasts a move of the working folder.
std::uint64_t key_of(const std::string& name, const std::string& home) {
  return hash_bytes(moved(name, home, "."));
}

std::optional<std::uint64_t> fingerprint_of(const std::string& name) try {
  if (version_of(name).size > kMostNotedBytes) return std::nullopt;
  return hash_of_file(name);
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

// Which files a command reads is not yet known, so these are those beside any that it names.
void Remakes::note_sources(store::Disk& job, const wire::Computation& computation) {
  namespace fs = std::filesystem;
  if (computation.main_files().commands().empty()) return;
  std::set<fs::path> files;
  std::set<fs::path> folders{fs::current_path()};
  for (const Command& command : computation.main_files().commands()) {
    for (const std::string& name : files_named_by(command.text()))
      folders.insert(files.emplace(name).first->parent_path());
  }
  std::error_code error;
  for (const fs::path& folder : folders) {
    int room = kMostInAFolder;
    for (fs::directory_iterator at(folder, error), end; !error && at != end && room > 0;
         at.increment(error), --room)
      files.insert(at->path());
  }
  std::multimap<Answer, fs::path> by_size;
  for (const fs::path& file : files) {
    if (fs::is_regular_file(file, error)) by_size.emplace(version_of(file).size, file);
  }
  std::string lines;
  for (Answer room = kMostNotedBytes; const auto& [size, file] : by_size) {
    room -= size;
    if (room < 0) break;
    if (const auto fingerprint = fingerprint_of(file))
      lines += fmt::format("{} {}\n", key_of(file, fs::current_path()), *fingerprint);
  }
  store::replace_file(job, computation.folder() + kSourcesFile, "new", lines);
}

std::optional<std::uint64_t> Remakes::noted_fingerprint_of(const std::string& source) const {
  const std::string home = variable(kMovedToVariable);
  const std::uint64_t own = key_of(source, home.empty() ? name_of(AT_FDCWD, ".") : home);
  std::ifstream noted(folder_ + kSourcesFile);
  for (std::uint64_t key = 0, hash = 0; noted >> key >> hash;) {
    if (key == own) return hash;
  }
  return std::nullopt;
}

bool Remakes::is_new(const std::string& source) const {
  if (placed_ns(source) < 0) return false;
  const std::int64_t at_ns = version_of(source).modified_ns;
  const bool is_touched = at_ns > recorded_ns_ && at_ns < began_ns_;
  const auto noted = noted_fingerprint_of(source);
  return noted ? is_touched || noted != fingerprint_of(source) : placed_ns(source) > recorded_ns_;
}

Remakes::Remakes(std::string folder, std::int64_t recorded_ns, FirstMain& main, Outputs& outputs)
    : folder_(std::move(folder)),
      recorded_ns_(recorded_ns),
      began_ns_(main.is_amendment() ? next_file_time_ns() : file_time_ns()),
      main_(main),
      outputs_(outputs) {}

bool Remakes::has_new_source(const Command& command, const std::set<std::string>& sources) {
  std::set<std::string> made;
  for (const std::string& path : command.made()) made.insert(name_of(AT_FDCWD, path.c_str()));
  bool has_one = false;
  for (const std::string& name : sources) {
    if (made.contains(name) || is_the_machines(name) || is_installed(name) || !is_new(name))
      continue;
    has_one = true;
    if (!is_fresh(name) || noted_fingerprint_of(name)) has_changed_source_ = true;
    if (const std::int64_t at_ns = version_of(name).modified_ns; at_ns < began_ns_)
      last_edit_ns_ = std::max<std::int64_t>(last_edit_ns_, at_ns);
  }
  return has_one;
}

std::set<std::string> Remakes::inputs_of(const Command& command) const {
  std::set<std::string> names;
  for (const std::string& path : command.made()) {
    std::string name = name_of(AT_FDCWD, path.c_str());
    if (main_.was_input(name)) names.insert(std::move(name));
  }
  return names;
}

bool Remakes::is_remade(const std::string& name) const {
  const std::int64_t at_ns = version_of(name).modified_ns;
  const auto noted = outputs_.number_of(name, kRemade);
  return at_ns > recorded_ns_ && noted && (*noted == kInTheMaking || std::cmp_equal(*noted, at_ns));
}

bool Remakes::is_as_kept(const std::string& name) const try {
  const std::string copy =
      folder_ + "/inputs" + moved(name, variable(kMovedToVariable), variable(kMovedFromVariable));
  return answer_of(copy) == answer_of(name) && hash_of_file(copy) == hash_of_file(name);
} catch (const Error&) {
  return false;
}

bool Remakes::is_fresh(const std::string& name) const {
  return version_of(name).modified_ns >= began_ns_;
}

bool Remakes::is_undone(const Command& command) const {
  return std::ranges::any_of(inputs_of(command),
                             [&](const auto& name) { return is_remade(name) || is_fresh(name); });
}

bool Remakes::is_overruled(const Command& command) const {
  bool is_so = false;
  for (const std::string& name : inputs_of(command)) {
    const std::int64_t at_ns = version_of(name).modified_ns;
    if (is_fresh(name) || is_remade(name)) continue;
    const bool was_edited = outputs_.number_of(name, kRemade) == kEdited && at_ns >= 0;
    if (!was_edited && (at_ns <= recorded_ns_ || is_as_kept(name))) continue;
    outputs_.mark(name, kRemade, kEdited);
    is_so = true;
    if (at_ns < last_edit_ns_ || (at_ns <= recorded_ns_ && has_changed_source_)) {
      fmt::print(stderr,
                 "bellows: {} has been edited, and after it a file from which `{}` makes it; "
                 "remove it to have it made anew, or `touch` it to keep it\n",
                 name, command.text());
      std::_Exit(EXIT_FAILURE);
    }
  }
  return is_so;
}

void Remakes::begin(const std::set<std::string>& inputs) const {
  for (const std::string& name : inputs) outputs_.mark(name, kRemade, kInTheMaking);
}

void Remakes::end(const std::set<std::string>& inputs) const {
  for (const std::string& name : inputs) outputs_.mark(name, kRemade, version_of(name).modified_ns);
}

}  // namespace bellows::node
