#include "node/computation/file_index.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <filesystem>
#include <set>
#include <sstream>
#include <vector>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "node/computation/file_names.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* kIndexFile = "/index";
// Each entry costs `create` a trip to the file server.
constexpr std::size_t kMaxEntriesInFolder = 5'000;
constexpr std::size_t kMaxEntries = 20'000;

/// The most useful come first. Some are no folders, and some come twice.
std::vector<fs::path> folders_of(const wire::Settings& settings) {
  std::vector<fs::path> folders{settings.directory()};
  const auto add = [&](const std::string& path) {
    const fs::path name = name_of(AT_FDCWD, (folders.front() / path).c_str());
    folders.insert(folders.end(), {name.parent_path(), name});
  };
  for (const std::string& word : settings.command()) add(word.substr(word.find('=') + 1));
  for (const wire::Ingredient& input : settings.computation().ingredients()) {
    if (input.kind() == wire::Ingredient::INPUT) add(input.name());
  }
  // Libraries look there for settings, as NetCDF does at its first call.
  if (const std::string home = variable("HOME"); !home.empty())
    folders.emplace_back(name_of(AT_FDCWD, home.c_str()));
  return folders;
}

void add_whole_folder(const fs::path& folder, std::set<std::string>& names) {
  std::vector<std::string> entries{folder / ""};
  std::error_code error;
  for (fs::directory_iterator at(folder, error), end; !error && at != end; at.increment(error)) {
    entries.push_back(at->path());
    if (entries.size() > kMaxEntriesInFolder) return;
  }
  if (!error) names.insert(entries.begin(), entries.end());
}

}  // namespace

Answer answer_of(const struct stat& status) {
  return S_ISREG(status.st_mode) ? status.st_size : kFoundFolder;
}

Answer answer_of(const std::string& name) {
  struct stat status{};
  return stat(name.c_str(), &status) == 0 ? answer_of(status) : kNotFound;
}

bool agrees(Answer answer, Answer at_create) {
  return answer == at_create || (answer == kFound && at_create >= 0);
}

void FileIndex::write(store::Disk& job, const wire::Settings& settings) {
  std::set<std::string> names;
  std::set<fs::path> tried;
  for (const fs::path& folder : folders_of(settings)) {
    if (names.size() < kMaxEntries && tried.insert(folder).second) add_whole_folder(folder, names);
  }
  const wire::Computation& computation = settings.computation();
  names.insert(computation.asked().begin(), computation.asked().end());
  for (const wire::Ingredient& input : computation.ingredients()) {
    if (input.kind() == wire::Ingredient::INPUT) names.insert(input.name());
  }
  std::string text;
  for (const std::string& name : names) text += fmt::format("{} {}", answer_of(name), name) + '\0';
  const std::string path = computation.folder() + kIndexFile;
  store::replace_file(job, path, "new", store::with_checksum(text, kIndexFile));
}

FileIndex::FileIndex(store::Disk& job, const wire::Computation& computation) {
  const std::string path = computation.folder() + kIndexFile;
  const std::optional<Bytes> bytes = store::read_file(job, path);
  if (!bytes) throw Error("{} is missing from the job; `bellows amend` makes it again", path);
  std::istringstream text(store::without_checksum(*bytes, kIndexFile));
  Answer answer = 0;
  for (std::string name; std::getline(text >> answer >> std::ws, name, '\0');)
    answers_[name] = answer;
}

std::optional<Answer> FileIndex::find(const std::string& name) const {
  if (answers_.contains(name)) return answers_.at(name);
  for (fs::path folder = name; folder.has_relative_path();) {
    folder = folder.parent_path();
    if (answers_.contains(folder / "")) return kNotFound;
    if (answers_.contains(folder))
      return answers_.at(folder) == kFoundFolder ? std::nullopt : std::optional(kNotFound);
  }
  return std::nullopt;
}

}  // namespace bellows::node
