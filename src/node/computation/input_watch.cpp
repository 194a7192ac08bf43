#include "node/computation/input_watch.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <stdio_ext.h>
#include <algorithm>
#include <filesystem>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "grid/slip.hpp"
#include "node/computation/arithmetic.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/main_files.hpp"
#include "node/computation/private_files.hpp"
#include "node/computation/private_folder.hpp"
#include "node/computation/scratch_claims.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;
using wire::Ingredient;

constexpr Seconds kWeedingGap = 1;
constexpr const char* kChangedInUse = "has changed while the program was using it";
constexpr const char* kChangedSinceCreate = "has changed since the job was created";
constexpr const char* kChangedSinceUse = "has changed since the job first used it";

thread_local std::uint64_t failures_before_call = 0;

std::string explain_failure(const Ingredient& ingredient, std::string_view how) {
  const bool is_input = ingredient.kind() == Ingredient::INPUT;
  return explain(ingredient, how) +
         (is_input ? ", naming it with `--unchecked` if no result depends on it" : "");
}

/// `use` is a verb, and `cure` what would make the file an input.
std::string explain_undeclared(std::string_view use, const std::string& name, std::string_view cure,
                               const std::string& pattern) {
  return fmt::format(
      "the program {} {}, which is no input of the job and may differ between nodes or runs; {}, "
      "or pass `--unchecked {}` if no result depends on it",
      use, name, cure, pattern);
}

std::string explain_reading_on(const std::string& name) {
  return fmt::format(
      "the program reads {0} from where it left off, which differs between nodes; seek, rewind "
      "or open it again in each iteration or kernel that reads it, or pass `--unchecked {0}` if "
      "no result depends on it",
      name);
}

}  // namespace

InputWatch::InputWatch(Inputs& inputs, const std::shared_ptr<store::Disk>& job,
                       wire::Settings settings)
    : inputs_(inputs),
      settings_(std::move(settings)),
      contents_(job, settings_.computation()),
      index_(*job, settings_.computation()),
      loadings_seen_(library_loadings()),
      libraries_(library_paths(inputs.closed_libraries())),
      files_(inputs.not_kept()) {
  const Inside inside;
  for (const auto& [name, version] : files_) watch(name, version);
}

void InputWatch::begin() {
  scratch_claims::begin_call();
  failures_before_call = private_files::failures();
  // The first thread goes on to run the protocol, and to start the runtime's other threads.
  if (!fence::watches_reads() && grid::own_call()->tile && gettid() != getpid())
    fence::watch_reads();
}

void InputWatch::end() {
  if (__fpending(stdout) > 0) std::fflush(stdout);  // A node may be killed at any time.
  fence::heed_children();
  const Inside inside;
  scratch_claims::end_call();
  FileUses uses = inputs_.take_uses_by_call();
  if (private_files::failures() != failures_before_call)
    throw Error("{}", private_files::explain_failure("a draft or a scratch file"));
  // Whoever takes the threads' uses has cleared `is_at_ease_` before, so that is read later.
  if (!uses.empty() || inputs_.may_have_uses_by_threads() || inputs_.has_unreadable() ||
      library_loadings() != loadings_seen_ || !is_at_ease_ || has_watched_changed())
    check(std::move(uses));
}

void InputWatch::begin_iteration(Step /*first_step*/) {
  inputs_.begin_iteration();
}

void InputWatch::check(FileUses uses) {
  const std::uint64_t loadings = library_loadings();
  const std::lock_guard lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  is_at_ease_ = false;
  pending_.merge(uses);
  pending_.merge(inputs_.take_uses_by_threads());
  if (const auto trouble = find_unreadable_file(inputs_, settings_)) throw Error("{}", *trouble);
  if (loadings > loadings_seen_) take_libraries();
  loadings_seen_ = std::max<std::uint64_t>(loadings, loadings_seen_);
  for (auto file = pending_.begin(); file != pending_.end(); file = pending_.erase(file))
    judge(file->first, file->second);
  look_at_watched();
  if (may_watch_too_many_ && !watched_.empty()) return;
  last_watched_ = std::make_shared<WatchedFiles>(watched_);
  is_watching_ = !watched_.empty();
  is_at_ease_ = true;
}

void InputWatch::judge(const std::string& name, const FileUse& use) {
  if (is_exempt(input_named(name), settings_)) return;
  if (use.is_left_open || is_scratch(name)) return judge_scratch(name, use);
  if (const Ingredient* const input = find_input(name, settings_.computation()))
    return judge_input(*input, use);
  if (is_installed(name)) {
    if (use.read && *use.read != kAbsent) take_file(name, *use.read);
  } else if (use.read) {
    fail_for_breach(explain_undeclared("reads", name, "open it in main() too", name));
  } else if (use.is_listed && inputs_.listings().lacks(name)) {
    if (!is_exempt(input_named(name + '/'), settings_))
      fail_for_breach(explain_undeclared("lists", name, "do that in main() too", name));
  } else {
    for (const Answer answer : use.answers) judge_answer(name, answer);
  }
}

/// Another process may make the next call, and has other scratch.
void InputWatch::judge_scratch(const std::string& name, const FileUse& use) {
  const bool is_mains = inputs_.is_mains_scratch(name);
  if (is_mains && use.is_read_on) fail_for_breach(explain_reading_on(name));
  const auto is_file = [](Answer answer) { return answer != kNotFound && answer != kFoundFolder; };
  const bool has_met = use.is_listed || std::ranges::any_of(use.answers, is_file);
  if (!use.is_left_open && !(is_mains ? use.is_changed : use.read || (has_met && !use.is_made)))
    return;
  fail_for_breach(fmt::format(
      "the program uses the scratch file {} from one call to the next, which no save holds; let "
      "each call make and close its own, and keep what lasts in the globals or a field",
      name));
}

void InputWatch::judge_input(const Ingredient& input, const FileUse& use) {
  const std::string& name = input.name();
  if (use.is_read_on) fail_for_breach(explain_reading_on(name));
  const auto is_as_then = [&](Answer answer) { return agrees(answer, input.size()); };
  if (!std::ranges::all_of(use.answers, is_as_then)) fail(input, kChangedSinceCreate);
  if (!use.has_read_original) return;
  if (!use.read->looks_like({input.size(), input.modified_ns()})) fail(input, kChangedSinceCreate);
  if (input.kept() && !files_.contains(name) && hash_of_file(name) != input.hash())
    fail(input, kChangedSinceCreate);
  take_file(name, *use.read);
}

/// Each name has at most one answer that is allowed, so no two calls can go on from different ones.
void InputWatch::judge_answer(const std::string& name, Answer answer) {
  const std::optional<Answer> at_create = index_.find(name);
  if (at_create ? agrees(answer, *at_create) : answer == kFoundFolder) return;
  if (!at_create) fail_for_breach(explain_undeclared("looks for", name, "do that in main()", name));
  fail_for_breach(fmt::format(
      "the program looks for {0}, which has changed, come or gone since the job was created, so "
      "results may differ; undo that, or pass `--unchecked {0}` if no result depends on it",
      name));
}

bool InputWatch::is_part_of_known_library(const std::string& path) const {
  const auto is_beside = [&](const fs::path& known) {
    return path.starts_with((known.parent_path() / "").native());
  };
  return is_installed(path) || std::ranges::any_of(libraries_, is_beside);
}

void InputWatch::take_libraries() {
  const std::vector<std::string> closed = inputs_.closed_libraries();
  std::set<std::string> paths = library_paths(closed);
  if (std::ranges::includes(libraries_, paths)) return;
  const Libraries found = find_libraries(closed);
  for (const Ingredient& library : found.counted) {
    if (libraries_.contains(library.path()) || is_exempt(library, settings_)) continue;
    if (!is_part_of_known_library(library.path())) {
      fail_for_breach(
          explain_undeclared("loads", library.path(), "call dlopen() in main()", library.name()));
    }
    compare_with_record(library);
  }
  for (const Ingredient& choice : probe_choices(found)) compare_with_record(choice);
  libraries_.merge(paths);
}

void InputWatch::take_file(const std::string& name, const Version& opened) {
  if (const auto known = files_.find(name); known == files_.end() || known->second != opened) {
    const std::optional<Ingredient> found = contents_.describe(name, opened);
    if (!found && version_of(name) == kAbsent) return;  // It was whole for whoever had it open.
    if (!found) fail(input_named(name), kChangedInUse);
    compare_with_record(*found);
  }
  files_[name] = opened;
  watch(name, opened);
  // It may have been edited as it was read, and be closed by now.
  check_unchanged(name, opened, version_of(name));
}

void InputWatch::check_large_inputs() {
  const Inside inside;
  for (const auto& [name, version] : inputs_.not_kept()) {
    // Whoever has one open that has been deleted still has the right one.
    if (const Version now = version_of(name); now != kAbsent && !now.looks_like(version))
      throw Error("the input file {} has changed; undo that, or use `bellows amend`", name);
  }
}

/// If only its stamp has changed, its bytes decide.
void InputWatch::check_unchanged(const std::string& name, const Version& was, const Version& now) {
  if (now == was || now == kAbsent || is_exempt(input_named(name), settings_)) return;
  if (!now.looks_like(was)) fail(input_named(name), kChangedInUse);
  take_file(name, now);
}

void InputWatch::compare_with_record(const Ingredient& ingredient) {
  if (!is_exempt(ingredient, settings_) && !contents_.admit(ingredient))
    fail(ingredient, kChangedSinceUse);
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
std::map<std::string, Version> InputWatch::changed_among(const WatchedFiles& files) {
  std::map<std::string, Version> changed;
  for (const auto& [name, file] : files) {
    const auto now = fence::status_of(name);
    if (now && now->st_ino == file.inode && version_of(*now) != file.version)
      changed.emplace(name, version_of(*now));
  }
  return changed;
}

/// Every call ends in this, so threads must not take turns at the disk. See journal/skewing.md.
bool InputWatch::has_watched_changed() {
  if (!is_watching_) return false;
  std::unique_lock lock(mutex_);
  const auto files = last_watched_;
  lock.unlock();
  return !changed_among(*files).empty();
}

void InputWatch::look_at_watched() {
  const std::map<std::string, Version> changed = changed_among(watched_);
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
  failure_ = std::make_exception_ptr(Error("{}", explain_failure(ingredient, how)));
  std::rethrow_exception(failure_);
}

/// The loop runs ahead of the kernels, so one of those may well be the first to report its breach.
void InputWatch::fail_for_breach(std::string_view what) {
  const bool is_loops = grid::own_call() && !grid::own_call()->tile;
  const std::string cause = is_loops ? "the loop is the cause: " : "";
  failure_ = std::make_exception_ptr(grid::breach(cause + std::string(what)));
  throw grid::breach(what);
}

}  // namespace bellows::node
