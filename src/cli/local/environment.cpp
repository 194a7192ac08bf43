#include "cli/local/environment.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <sstream>

#include "base/check.hpp"
#include "cli/client/ownership.hpp"
#include "cli/os/process.hpp"
#include "node/options.hpp"
#include "node/state/vouching.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::cli {
namespace {

constexpr std::uint32_t kFirstFormatWithRecord = 5;
constexpr std::array kOfLoading{"LD_", "PYTHON", "BELLOWS_"};

std::string record_path(const wire::Settings& settings) {
  return settings.computation().folder() + "/environment";
}

std::string name_of(const std::string& entry) {
  return entry.substr(0, entry.find('='));
}

/// Only a whole name counts, so that a pattern for files frees no variable. TMPDIR is a place on
/// the node's own disk.
bool may_differ(const std::string& entry, const wire::Settings& settings) {
  const std::string name = name_of(entry);
  const auto is_freed_as = [&](std::string_view kind) {
    return std::ranges::count(settings.unchecked(), std::string(kind) + name) > 0;
  };
  return name == "TMPDIR" || is_freed_as("") || is_freed_as(node::kOfEnvironment) ||
         is_freed_as(node::kDeclared);
}

std::vector<std::string> read_record(const store::Folder& job, const wire::Settings& settings) try {
  const std::string path = record_path(settings);
  std::istringstream text(store::without_checksum(read_own_file(job, path), path));
  std::vector<std::string> entries;
  for (std::string entry; std::getline(text, entry, '\0');) entries.push_back(entry);
  return entries;
} catch (const Error& error) {
  throw Error(
      "the job's environment cannot be used ({}); mend that, or record it anew with "
      "`bellows amend {} -- PROGRAM ARGS...`",
      error.what(), job.path().string());
}

}  // namespace

std::vector<std::string> amended_environment(const store::Folder& job,
                                             const wire::Settings& settings) try {
  std::vector<std::string> entries = own_environment();
  if (settings.computation().folder().empty()) return entries;
  for (const std::string& entry : read_record(job, settings)) {
    const auto begins_it = [&](const char* start) { return entry.starts_with(start); };
    if (std::ranges::none_of(kOfLoading, begins_it) &&
        std::ranges::count(entries, name_of(entry), name_of) == 0)
      entries.push_back(entry);
    if (const std::string empty = name_of(entry) + '='; entry != empty) std::erase(entries, empty);
  }
  return entries;
} catch (const Error&) {
  return own_environment();  // See changed_variables().
}

void record_environment(const store::Folder& job, const wire::Settings& settings,
                        const std::vector<std::string>& entries) {
  std::string text;
  for (const std::string& entry : entries) {
    const bool is_runtimes = std::ranges::count(node::kRuntimesVariables, name_of(entry)) > 0;
    if (!is_runtimes && !may_differ(entry, settings)) text += entry + '\0';
  }
  const std::string path = record_path(settings);
  const mode_t usual = umask(S_IRWXG | S_IRWXO);
  const std::shared_ptr<void> restore(nullptr, [usual](void*) { umask(usual); });
  store::write_verified(*store::posix_disk(job), path, "new", store::with_checksum(text, path));
}

std::vector<std::string> program_environment(const store::Folder& job,
                                             const wire::Settings& settings) {
  if (settings.format() < kFirstFormatWithRecord) return own_environment();
  std::vector<std::string> entries = read_record(job, settings);
  std::ranges::copy_if(own_environment(), std::back_inserter(entries),
                       [&](const std::string& entry) { return may_differ(entry, settings); });
  return entries;
}

std::vector<std::string> changed_variables(const store::Folder& job, const wire::Settings& before,
                                           const wire::Settings& after) try {
  if (before.format() < kFirstFormatWithRecord) return {};
  std::map<std::string, int> balance;
  for (const std::string& entry : read_record(job, before)) --balance[entry];
  for (const std::string& entry : read_record(job, after)) ++balance[entry];
  std::set<std::string> names;
  for (const auto& [entry, count] : balance) {
    if (count != 0) names.insert(name_of(entry));
  }
  return {names.begin(), names.end()};
} catch (const Error&) {
  return {"(the earlier ones are lost)"};
}

}  // namespace bellows::cli
