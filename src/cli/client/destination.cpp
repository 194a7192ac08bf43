#include "cli/client/destination.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <regex>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "node/computation/computation.hpp"
#include "store/job_summary.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

/// In JOB, all under these names is the job's. Elsewhere the user may keep files of their own.
constexpr auto kParts = std::to_array<std::string_view>({"audits",
                                                         "beacons",
                                                         "cache",
                                                         "cancelled",
                                                         "checkpoints",
                                                         "credentials",
                                                         "etcd-password",
                                                         "events",
                                                         "faults",
                                                         "files",
                                                         "final-status",
                                                         "hosts",
                                                         "launches",
                                                         "layouts",
                                                         "ledger",
                                                         "program",
                                                         "restored",
                                                         "runners",
                                                         "slurm",
                                                         "staged",
                                                         "summons",
                                                         "superseded-files",
                                                         "writers",
                                                         store::kSettingsFile,
                                                         store::kSummaryFile,
                                                         kSubmissionFile});

bool is_named_like_snapshot(const fs::path& file) {
  return std::regex_match(file.filename().native(), std::regex(R"(\d{12,}\.h5|movie\.xdmf)"));
}

bool holds_job(const fs::path& folder) {
  std::error_code absent;
  return fs::exists(folder / store::kSettingsFile, absent) &&
         fs::exists(folder / "credentials", absent);
}

bool is_part_by_its_path(const fs::path& file) {
  for (fs::path part = file; part.has_relative_path(); part = part.parent_path()) {
    const std::string name = part.filename();
    const bool is_reserved =
        name == "snapshots" ? is_named_like_snapshot(file) : std::ranges::count(kParts, name) > 0;
    if (is_reserved && holds_job(part.parent_path())) return true;
  }
  return false;
}

/// The snapshots, or one series of them, may be linked to another disk.
bool holds_snapshots_of(const Job& job, const fs::path& folder) {
  std::error_code absent;
  const fs::path snapshots = job.folder.way() / "snapshots";
  const auto is_it = [&](const fs::path& one) { return fs::equivalent(one, folder, absent); };
  const fs::directory_iterator series(snapshots, absent);
  return is_it(snapshots) || std::any_of(begin(series), end(series), is_it);
}

/// With every link followed. The file need not exist.
fs::path resolved(const fs::path& path) {
  std::error_code unknown;
  return fs::weakly_canonical(path, unknown);
}

/// By any name or link. One that is absent may only be away for a while, so its name counts too.
bool is_same_file(const fs::path& one, const fs::path& other) {
  std::error_code absent;
  return fs::equivalent(one, other, absent) ||
         (!resolved(one).empty() && resolved(one) == resolved(other));
}

using Identity = std::pair<dev_t, ino_t>;

std::optional<Identity> identity_of(const fs::path& path) {
  struct stat found{};
  if (stat(path.c_str(), &found) != 0) return std::nullopt;
  return Identity{found.st_dev, found.st_ino};
}

/// Any part may be linked to another disk, and one that is absent counts by its name. Every node
/// with a trace asks this as it starts, so each part is looked at once at most.
bool is_part_behind_a_link(const Job& job, const fs::path& file) {
  const auto is_part = [](const fs::path& path) {
    return std::ranges::count(kParts, path.filename().native()) > 0;
  };
  std::set<Identity> on_the_way;
  for (fs::path above = resolved(file); above.has_relative_path(); above = above.parent_path()) {
    if (is_part(above) && resolved(above.parent_path()) == resolved(job.folder.way())) return true;
    if (const auto identity = identity_of(above)) on_the_way.insert(*identity);
  }
  std::error_code error;
  for (fs::directory_iterator at(job.folder.way(), error), end; !error && at != end;
       at.increment(error)) {
    const auto identity = is_part(at->path()) ? identity_of(at->path()) : std::nullopt;
    if (identity && on_the_way.contains(*identity)) return true;
  }
  return false;
}

bool is_ingredient(const wire::Settings& job, const fs::path& file) {
  return std::ranges::any_of(job.computation().ingredients(), [&](const wire::Ingredient& one) {
    return (one.kind() == wire::Ingredient::INPUT && is_same_file(one.name(), file)) ||
           (one.kind() == wire::Ingredient::LIBRARY && is_same_file(one.path(), file));
  });
}

/// The program itself, and the inputs that the job was told not to keep track of.
bool is_named_by_the_user(const wire::Settings& job, const fs::path& file) {
  std::error_code absent;
  if (!fs::is_regular_file(file, absent)) return false;
  const auto is_it = [&](const std::string& word) {
    return fs::equivalent(fs::path(job.directory()) / word, file, absent);
  };
  const auto is_unchecked = [&](const fs::path& name) {
    wire::Ingredient input;
    input.set_kind(wire::Ingredient::INPUT);
    input.set_name(name);
    return node::is_exempt(input, job);
  };
  return std::ranges::any_of(job.command(),
                             [&](const std::string& word) {
                               return is_it(word) || is_it(word.substr(word.find('=') + 1));
                             }) ||
         is_unchecked(file.lexically_normal()) || is_unchecked(resolved(file));
}

}  // namespace

bool is_own_special_file(const fs::path& path) {
  struct stat found{};
  return lstat(path.c_str(), &found) == 0 && !S_ISREG(found.st_mode) &&
         (found.st_uid == geteuid() || found.st_uid == 0) &&
         !store::can_be_swapped(path.parent_path() / ".");
}

fs::path follow_own_links(fs::path path) {
  constexpr int kMaxLinks = 40;  // As in the kernel.
  for (int links = 0; links < kMaxLinks && is_own_special_file(path); ++links) {
    const fs::path folder = fs::canonical(path.parent_path());
    if (!fs::is_symlink(path) || folder.native().starts_with("/proc/")) break;
    path = folder / fs::read_symlink(path);
  }
  return path;
}

void refuse_file_of_a_job(const Job& job, const fs::path& file) {
  std::error_code unknown;
  const fs::path folder = fs::weakly_canonical(file.parent_path(), unknown);
  if (is_part_by_its_path(file.lexically_normal()) ||
      is_part_by_its_path(folder / file.filename()) || is_part_behind_a_link(job, file) ||
      (is_named_like_snapshot(file) && holds_snapshots_of(job, folder)))
    throw Error("{} is among a job's own files; choose another name", file.native());
  if (is_ingredient(job.settings, file) || is_named_by_the_user(job.settings, file))
    throw Error("{} is a file that {} needs; choose another name", file.native(), job.name);
}

}  // namespace bellows::cli
