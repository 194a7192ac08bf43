#include "node/computation/inputs.hpp"

#include <dirent.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "base/own_data.hpp"
#include "grid/call.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/placing.hpp"
#include "node/computation/private_files.hpp"
#include "node/computation/private_folder.hpp"
#include "node/computation/scratch_claims.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxNames = 20'000;

/// What this thread has done in its present call. In a thread of the program's, the scratch is of
/// all time, since its uses are judged at any moment.
struct OwnUses {
  FileUses by_call;
  std::set<std::string> made_scratch;
  std::map<int, std::string> written_scratch;  ///< They may have been closed.
};
thread_local OwnUses own;

[[BELLOWS_OWN_DATA]] std::atomic<bool> is_off = false;

/// For the time of one report.
class Reporting {
 public:
  Reporting() = default;
  Reporting(const Reporting&) = delete;
  Reporting& operator=(const Reporting&) = delete;
  ~Reporting() { errno = error_; }

 private:
  const int error_ = errno;
  const Inside inside_;
};

void note_read(FileUse& use, const Version& version, bool is_copy) {
  if (use.is_made) return;
  if (!use.read || (!is_copy && !use.has_read_original)) use.read = version;
  use.has_read_original |= !is_copy;
}

std::optional<ForkedReads::Use> weightiest_of(const FileUse& use) {
  using enum ForkedReads::Use;
  if (use.read) return kRead;
  if (use.is_listed) return kListed;
  return use.answers.empty() ? std::nullopt : std::optional(kAsked);
}

bool is_watched(const std::string& name) {
  return name.starts_with('/') && !is_the_machines(name) && !fence::is_allowed(name) &&
         !is_draft(name) && !scratch_claims::is_apart(name);
}

/// Another thread's next scratch may get the same descriptor, inode and name. So each opening is
/// marked, as if its thread were to get signals from it.
void note_open_scratch(int descriptor, const std::string& name) {
  const f_owner_ex owner{F_OWNER_TID, gettid()};
  if (fcntl(descriptor, F_SETOWN_EX, &owner) == 0) own.written_scratch[descriptor] = name;
}

/// The scratch that this thread has opened for writing since the last time, and not closed.
std::vector<std::string> take_open_scratch() {
  std::vector<std::string> names;
  for (const auto& [descriptor, name] : std::exchange(own.written_scratch, {})) {
    f_owner_ex owner{};
    if (fcntl(descriptor, F_GETOWN_EX, &owner) == 0 && owner.pid == gettid()) names.push_back(name);
  }
  return names;
}

}  // namespace

Inputs* Inputs::of_process() {
  if (Inside::flag() || is_off) return nullptr;
  const Inside inside;
  // Never destroyed: files are opened until the very end of a process.
  static Inputs* const inputs = [] {
    const char* const kept_folder = std::getenv(kKeptInputsVariable);
    return kept_folder == nullptr ? nullptr : new Inputs(kept_folder);
  }();
  return inputs;
}

void Inputs::switch_off() {
  is_off = true;
}

Inputs::Inputs(const std::string& kept_folder)
    : kept_(kept_folder),
      listings_(fs::path(kept_folder).parent_path()),
      left_open_([this](const std::string& name) { could_not_read(AT_FDCWD, name.c_str(), EIO); }),
      process_(getpid()) {}

std::optional<std::string> Inputs::counted_name(int folder, const char* path) const {
  if (!is_in_main_ && own_work() == Work::kRuntime) return std::nullopt;
  std::string name = name_of(folder, path);
  return is_watched(name) ? std::optional(std::move(name)) : std::nullopt;
}

template <class Edit>
void Inputs::note(const std::string& name, const Edit& edit) {
  if (is_in_main_ && is_scratch(name)) return;  // Every process makes its own.
  if (!is_in_main_ && grid::own_call()) return edit(own.by_call[name]);
  const std::lock_guard lock(mutex_);
  FileUse& use = (is_in_main_ ? uses_by_main_ : uses_by_threads_)[name];
  if (!is_in_main_) has_uses_by_threads_ = true;
  use.is_on_first_thread |= gettid() == getpid();
  use.is_made |= !is_in_main_ && is_scratch(name) && own.made_scratch.contains(name);
  const auto before = weightiest_of(use);
  edit(use);
  if (const auto now = weightiest_of(use); is_in_main_ && now != before && getpid() != process_)
    forked_reads_.add(now.value_or(ForkedReads::Use::kAsked), name);
}

bool Inputs::opened(const Opened& file) {
  const Reporting reporting;
  left_open_.remove(file.descriptor);
  const auto name = only_writes(file.flags) ? std::nullopt : counted_name(file.folder, file.path);
  struct stat status{};
  if (!name || fstat(file.descriptor, &status) != 0) return true;
  if (!S_ISREG(status.st_mode)) {
    note(*name, [](FileUse& use) { use.answers.insert(kFoundFolder); });
    return true;
  }
  left_open_.add(file.descriptor, *name, status.st_ino, file.stream, file.keeps_places);
  if (may_place()) left_open_.placing(file.descriptor);

  const Version version = version_of(status);
  const bool has_changed = !find_not_kept(*name).value_or(version).looks_like(version);
  // Even one that is denied is noted, since the program may carry on without it.
  note(*name, [&](FileUse& use) { note_read(use, version, kept_.has(*name)); });
  if (has_changed)
    fmt::print(stderr, "bellows: the input file {} has changed, and may not be read\n", *name);
  return !has_changed;
}

/// Another thread of main()'s may be in the middle of a file as run() begins.
bool Inputs::may_place() const {
  return own_work() == Work::kProgram && (!is_in_main_ || gettid() != getpid());
}

void Inputs::duplicated(int descriptor, int copy) {
  // A child of fork() may find any lock held.
  if (copy == descriptor || getpid() != process_) return;
  const Reporting reporting;
  left_open_.duplicated(descriptor, copy);
}

void Inputs::could_not_open(int folder, const char* path, int flags, int error) {
  const Reporting reporting;
  if (error == ENOENT && (flags & O_CREAT) == 0) asked(folder, path, false);
  if (error != EACCES || is_in_main_ || (flags & O_ACCMODE) != O_RDONLY) return;
  if (const std::optional<std::string> name = counted_name(folder, path))
    note(*name, [](FileUse& use) { note_read(use, kAbsent, false); });
}

void Inputs::asked(int folder, const char* path, bool is_found, bool sees_size) {
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(folder, path);
  if (!name || path[0] == '\0') return;
  // The way may have failed at a folder that `name` leaves out, as in "missing/../deck".
  if (const auto up = std::string_view(path).rfind("/../"); !is_found && up != std::string::npos) {
    const std::string way(path, up);
    if (faccessat(folder, way.c_str(), F_OK, 0) != 0) return asked(folder, way.c_str(), false);
  }
  if (!is_found) could_not_reach(folder, path, ENOENT);
  Answer answer = is_found ? answer_of(*name) : kNotFound;
  std::error_code gone;
  const bool has_just_gone = is_found && answer == kNotFound && !fs::is_symlink(*name, gone);
  if (has_just_gone || (answer >= 0 && !sees_size)) answer = kFound;
  note(*name, [&](FileUse& use) {
    // main() may wait for a file, so there only its last answer counts.
    if (is_in_main_ && use.answers.contains(kNotFound) == is_found) use.answers.clear();
    use.answers.insert(answer);
  });
}

void Inputs::found_copy(int folder, const char* path) {
  const Reporting reporting;
  if (const auto name = is_in_main_ ? counted_name(folder, path) : std::nullopt)
    note(*name, [](FileUse&) {});
}

std::optional<const void*> Inputs::next_entry(int folder) {
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(folder, "");
  if (!name || is_installed(*name)) return std::nullopt;
  note(*name, [](FileUse& use) { use.is_listed = true; });
  return is_scratch(*name) ? std::nullopt : listings_.next(*name, folder, is_in_main_);
}

void Inputs::walking(const char* path) {
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(AT_FDCWD, path);
  if (std::error_code unknown; !name || !fs::is_directory(*name, unknown)) return;
  const std::string real = target_of(*name);
  note(real, [](FileUse& use) { use.is_listed = true; });
  if (!is_scratch(real)) listings_.compare(real);
}

void Inputs::caught(fence::ReadingCall::Kind kind, int folder, const char* path) {
  using enum fence::ReadingCall::Kind;
  const Reporting reporting;
  // Those of main()'s own thread are not seen either.
  const auto name = is_in_main_ ? std::nullopt : counted_name(folder, path);
  if (!name) return;
  const std::optional<struct stat> status = fence::status_of(*name);
  const Answer answer = status ? answer_of(*status) : kNotFound;
  note(*name, [&](FileUse& use) {
    if (kind == kList) {
      use.is_listed = true;
    } else if (kind == kOpen && status && answer >= 0) {
      note_read(use, version_of(*status), false);
    } else {
      use.answers.insert(answer);
    }
  });
}

void Inputs::changed(const fence::Change& change, bool existed, long outcome) {
  const Reporting reporting;
  const bool is_nameless = (change.flags & O_TMPFILE) == O_TMPFILE;
  const int descriptor = change.deed == fence::Deed::kOpen ? static_cast<int>(outcome) : -1;
  const auto name =
      is_nameless ? counted_name(descriptor, "") : counted_name(change.folder, change.path);
  if (!name || !(is_nameless || is_scratch(*name))) return;
  if (descriptor >= 0) note_open_scratch(descriptor, *name);
  if (is_nameless || is_in_main_) return;

  const bool is_afresh =
      !existed || (change.flags & O_TRUNC) != 0 || change.deed == fence::Deed::kRemove;
  if (own.made_scratch.size() >= kMaxNames) own.made_scratch.erase(own.made_scratch.begin());
  if (is_afresh) own.made_scratch.insert(*name);
  note(*name, [&](FileUse& use) {
    use.is_changed = true;
    use.is_made |= is_afresh;
  });
}

/// To hand on an earlier call's scratch is to read it, though that shows only under its new name.
void Inputs::named_anew(const fence::Change& source, const fence::Change& change) {
  bool is_earlier = false;
  {
    const Reporting reporting;
    const auto from = is_in_main_ ? std::nullopt : counted_name(source.folder, source.path);
    const std::string to = name_of(change.folder, change.path);
    is_earlier =
        from && is_scratch(*from) && !own.made_scratch.contains(*from) && !is_mains_scratch(*from);
    if (is_earlier && (is_draft(to) || own.made_scratch.contains(to)))
      note(*from, [](FileUse& use) { note_read(use, kAbsent, false); });
  }
  changed(change, /*existed=*/is_earlier, 0);
  if (change.deed == fence::Deed::kRename) changed(source, /*existed=*/false, 0);
}

const RealName* Inputs::real_name(int folder, const char* path) const {
  const auto* const entry = kept_.real_name(folder, path);
  return entry != nullptr && (kept_.has(entry->first) || is_in_main_) ? &entry->second : nullptr;
}

void Inputs::following(int folder, const char* path) {
  if (!is_in_main_ || own_work() == Work::kRuntime) return;
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(folder, path);
  if (!name) return;
  const std::lock_guard lock(mutex_);
  if (followed_by_main_.size() < kMaxNames) followed_by_main_.insert(*name);
}

void Inputs::could_not_reach(int folder, const char* path, int error) {
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(folder, path);
  if (name && (kept_.has(*name) || find_not_kept(*name))) could_not_read(folder, path, error);
}

void Inputs::could_not_read(int folder, const char* path, int error) {
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(folder, path);
  if (!name) return;
  const std::lock_guard lock(mutex_);
  if (unreadable_.size() < kMaxNames) unreadable_.emplace(*name, error);
  has_unreadable_ = true;
}

void Inputs::closing_library(const char* path) {
  if (!(is_in_main_ || own_work() != Work::kRuntime) || path[0] == '\0') return;
  const Reporting reporting;
  const std::string name = name_of(AT_FDCWD, path);
  const std::lock_guard lock(mutex_);
  closed_libraries_.insert(name);
}

void Inputs::begin_iteration() {
  const Reporting reporting;
  Placing::end_iteration();
  left_open_.begin_iteration();
}

/// What a worker has found, main() may have been told.
void Inputs::note_forked_reads() {
  using enum ForkedReads::Use;
  const auto theirs = forked_reads_.uses();
  FileUses mains = theirs.empty() ? FileUses() : uses_by_main();
  for (const auto& [name, how] : theirs) {
    if (weightiest_of(mains[name]) >= how) continue;
    // These two are taken for main()'s own.
    std::error_code gone;
    if (how == kAsked) std::ignore = access(name.c_str(), F_OK);
    if (how == kListed) std::ignore = fs::directory_iterator(name, gone);
    const Reporting reporting;
    struct stat status{};
    if (how != kRead || stat(kept_.substitute(AT_FDCWD, name.c_str()), &status) != 0) continue;
    const bool is_copy = kept_.has(name);
    note(name, [&](FileUse& use) {
      note_read(use, version_of(status), is_copy);
      use.is_read_by_worker = true;
    });
  }
}

void Inputs::end_main() {
  if (!is_in_main_) return;
  note_forked_reads();
  const Inside inside;
  left_open_.end_main();
  mains_scratch_ = all_scratch();
  const std::vector<std::string> open_scratch = take_open_scratch();
  std::unique_lock lock(mutex_);
  is_in_main_ = false;
  set_own_work(Work::kRuntime);
  lock.unlock();
  if (private_files::failures() > 0)
    throw Error("{}", private_files::explain_failure("a scratch file of main()"));
  if (open_scratch.empty()) return;
  throw Error(
      "main() leaves the scratch file {} open for writing, and no save would hold what is written "
      "there; close it before run()",
      open_scratch.front());
}

FileUses Inputs::uses_by_main() {
  const std::lock_guard lock(mutex_);
  return uses_by_main_;
}

std::set<std::string> Inputs::followed_by_main() {
  const std::lock_guard lock(mutex_);
  return followed_by_main_;
}

void Inputs::set_not_kept(std::map<std::string, Version> inputs) {
  const std::lock_guard lock(mutex_);
  not_kept_ = std::move(inputs);
}

std::map<std::string, Version> Inputs::not_kept() {
  const std::lock_guard lock(mutex_);
  return not_kept_;
}

std::optional<Version> Inputs::find_not_kept(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto found = not_kept_.find(name);
  return found == not_kept_.end() ? std::nullopt : std::optional(found->second);
}

FileUses Inputs::take_uses_by_call() {
  Placing::end_kernel();
  for (const std::string& name : left_open_.take_read_on()) own.by_call[name].is_read_on = true;
  for (const std::string& name : take_open_scratch()) own.by_call[name].is_left_open = true;
  own.made_scratch.clear();
  return std::exchange(own.by_call, {});
}

FileUses Inputs::take_uses_by_threads() {
  const std::lock_guard lock(mutex_);
  has_uses_by_threads_ = false;
  return std::exchange(uses_by_threads_, {});
}

std::map<std::string, int> Inputs::unreadable() {
  const std::lock_guard lock(mutex_);
  return unreadable_;
}

std::vector<std::string> Inputs::closed_libraries() {
  const std::lock_guard lock(mutex_);
  return {closed_libraries_.begin(), closed_libraries_.end()};
}

}  // namespace bellows::node
