#include "node/computation/inputs.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <sstream>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "base/own_data.hpp"
#include "grid/call.hpp"
#include "grid/user_code.hpp"
#include "node/computation/children.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/late_lines.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/placing.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxNames = 20'000;

thread_local FileUses uses_by_call;
/// Of the code after run().
thread_local const Repeat* rehearsal = nullptr;

/// The one that runs the code after run() in earnest.
[[BELLOWS_OWN_DATA]] std::atomic<pid_t> closing_thread = 0;
/// The process in which run() has returned, and what it gave.
[[BELLOWS_OWN_DATA]] std::atomic<pid_t> ended_process = 0;
[[BELLOWS_OWN_DATA]] std::atomic<int> runs_exit_code = 0;
[[BELLOWS_OWN_DATA]] std::atomic<bool> has_left_out_command = false;

/// A rehearsal of the code after run() may fail for want of a command's answer, and that says
/// nothing of the node.
void forgive_rehearsal(int status, void* /*unused*/) {
  if (status == 0 || !has_left_out_command || runs_exit_code != 0 || ended_process != getpid())
    return;
  std::fflush(nullptr);
  std::_Exit(EXIT_SUCCESS);
}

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
  if (!use.read || (!is_copy && !use.has_read_original)) use.read = version;
  use.has_read_original |= !is_copy;
  ++use.readers;
}

std::optional<ForkedReads::Use> weightiest_of(const FileUse& use) {
  using enum ForkedReads::Use;
  if (use.is_made || use.is_written) return kWritten;
  if (use.read || use.opened_both_ways) return kRead;
  return use.answers.empty() ? std::nullopt : std::optional(kAsked);
}

/// To open a log and close it unread, before writing to it, is only to ask whether it exists.
FileUses without_idle_reads(FileUses uses) {
  for (auto& [name, use] : uses) {
    if (use.readers != 0 || !use.is_mixed) continue;
    use.read.reset();
    use.has_read_original = use.is_mixed = false;
  }
  return uses;
}

bool holds_an_output(const FileUses& uses) {
  const auto in_use = names_in_use();
  return std::ranges::any_of(uses, [&](const auto& entry) {
    return (entry.second.is_written || entry.second.opened_both_ways) &&
           (!in_use || in_use->contains(fs::path(target_of(entry.first)).filename()));
  });
}

}  // namespace

Inputs* Inputs::of_process() {
  if (Inside::flag()) return nullptr;
  const Inside inside;
  // Never destroyed: files are opened until the very end of a process.
  static Inputs* const inputs = []() -> Inputs* {
    const char* const kept_folder = std::getenv(kKeptInputsVariable);
    if (kept_folder == nullptr) return nullptr;
    // A command that has inherited the runtime must hide nothing from main()'s judge.
    if (!is_the_program() && children::is_confined()) return nullptr;
    const std::string folder = fs::path(kept_folder).parent_path();
    on_exit(forgive_rehearsal, nullptr);
    // What main() has logged must not be lost if it never gets to run().
    std::atexit([] {
      if (Inputs* const made = of_process()) {
        made->leave_drafts();
        made->hand_in_late_lines();
      }
      exiting();
    });
    std::at_quick_exit(exiting);
    return new Inputs(kept_folder, folder.empty() ? variable(kEarlierFolderVariable) : folder);
  }();
  return inputs;
}

Inputs::Inputs(const std::string& kept_folder, const std::string& folder)
    : is_plain_(kept_folder.empty()),
      has_original_(!variable(kOriginalVariable).empty()),
      sink_(has_original_ ? path_of(memfd_create("sink", MFD_CLOEXEC)) : ""),
      began_ns_(file_time_ns()),
      kept_(kept_folder),
      outputs_(folder),
      streams_(std::bind_front(&Inputs::note_stream, this)),
      first_main_(folder, is_plain_, outputs_),
      commands_(folder, is_plain_, first_main_, outputs_),
      logs_(outputs_, first_main_),
      closing_work_(is_plain_ ? "" : folder),
      process_(forked_reads_.main_process()) {
  if (!is_plain_) outputs_.keep_list();
}

std::optional<std::string> Inputs::counted_name(int folder, const char* path) const {
  if (!is_in_main_ && own_work() == Work::kRuntime) return std::nullopt;
  std::string name = name_of(folder, path);
  if (!name.starts_with('/') || is_the_machines(name)) return std::nullopt;
  return name;
}

template <class Edit>
void Inputs::note(const std::string& name, const Edit& edit) {
  if (!is_in_main_ && grid::own_call()) return edit(uses_by_call[name]);
  const std::lock_guard lock(mutex_);
  FileUse& use = (is_in_main_ ? uses_by_main_ : uses_by_threads_)[name];
  if (!is_in_main_) has_uses_by_threads_ = true;
  use.is_on_first_thread |= gettid() == getpid();
  const auto before = weightiest_of(use);
  edit(use);
  if (const auto now = weightiest_of(use); is_in_main_ && now && now != before && is_child())
    forked_reads_.add(*now, name);
  if (scratch_of_threads_.contains({gettid(), name})) use.is_made = use.is_removed = true;
}

const char* Inputs::opening(int folder, const char* path, int flags) {
  const Reporting reporting;
  const bool only_reads = (flags & O_ACCMODE) == O_RDONLY && !only_writes(flags);
  const std::optional<std::string> name =
      only_reads && !is_in_main_ ? std::nullopt : counted_name(folder, path);
  if ((flags & O_TMPFILE) == O_TMPFILE) return path;
  if (!only_writes(flags) && (flags & O_DIRECTORY) == 0) taking(folder, path);
  if (only_reads && epilogue_.has_begun()) note_late_reading(name_of(folder, path));
  if (!only_reads && epilogue_.has_begun()) epilogue_.writing(name_of(folder, path), flags);
  if (epilogue_.has_begun() && is_left_out(folder, path, !only_reads)) {
    if (const char* const draft = epilogue_.place_to_open(name_of(folder, path), flags)) {
      outputs_.mark_as_writer();
      return draft;
    }
  }
  if (name && is_in_main_) {
    note_first_answer(*name);
    if (const char* const place = first_main_.place_to_open(*name, flags, kept_.has(*name))) {
      outputs_.asking(*name);
      note(*name, [](FileUse&) {});
      if (!only_reads && place != FirstMain::kNoFile)
        note_written(*name, (flags & (O_TRUNC | O_EXCL)) != 0);
      return place;
    }
  }
  if (only_reads) return kept_.substitute(folder, path);
  if (!name) return path;
  if ((only_writes(flags) || !kept_.has(*name)) && spares_original(*name)) return sink_.c_str();
  if (!is_in_main_) outputs_.mark_as_writer();
  // The next process may be the first to ask for it. An exclusive one is marked by Retries.
  if (const auto call = grid::own_call(); call && !call->tile && (flags & O_EXCL) == 0)
    outputs_.asking(*name);
  const bool is_resumed = !is_in_main_ && logs_.is_resumed(*name, flags);
  if (only_writes(flags)) {
    note_written(*name, (flags & (O_TRUNC | O_EXCL)) != 0);
    if (is_resumed) return "/dev/null";
  } else if (kept_.has(*name)) {
    if (kept_.make_private(*name)) return kept_.substitute(folder, path);
    could_not_read(folder, path, errno);
  } else if ((flags & O_CREAT) != 0 && !find_not_kept(*name)) {
    // It counts as written, since its lines may wait long in a buffer. But one that main() finds
    // with something in it may be a large input.
    const bool is_empty = version_of(*name).size == 0;
    if (!is_empty && is_in_main_) return path;
    outputs_.writing(*name);
    note(*name, [&](FileUse& use) { use.is_made |= is_empty && !use.read; });
  }
  return path;
}

bool Inputs::opened(const Opened& file) {
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(file.folder, file.path);
  struct stat status{};
  left_open_.remove(file.descriptor);
  logs_.remove(file.descriptor);
  if (!name || fstat(file.descriptor, &status) != 0) return true;
  note_opened(*name, file, status);
  if (has_open_both_ways_) {
    const std::lock_guard lock(mutex_);
    const auto earlier = open_both_ways_.find({status.st_dev, status.st_ino});
    if (earlier != open_both_ways_.end()) {
      earlier->second.is_written = false;
      if (only_writes(file.flags) || earlier->second.name != *name) open_both_ways_.erase(earlier);
    }
  }
  if (only_writes(file.flags)) return true;
  if (!S_ISREG(status.st_mode)) {
    note(*name, [](FileUse& use) { use.answers.insert(kFoundFolder); });
    return true;
  }
  const bool is_writable = (file.flags & O_ACCMODE) != O_RDONLY;
  if (is_writable) note_both_ways(*name, file, status);
  if (file.stream != nullptr) streams_.add({file.stream, *name, is_writable});
  const Version version = version_of(status);
  const bool has_changed = !find_not_kept(*name).value_or(version).looks_like(version);
  // Even one that is denied is noted, since the program may carry on without it.
  if (!is_writable || has_changed)
    note(*name, [&](FileUse& use) { note_read(use, version, kept_.has(*name)); });
  if (has_changed)
    fmt::print(stderr, "bellows: the input file {} has changed, and may not be read\n", *name);
  return !has_changed;
}

void Inputs::note_first_answer(const std::string& name) {
  if (!is_plain_ || !is_in_main_) return;
  const Answer answer = answer_of(name);
  bool is_first_use = false;
  note(name, [&](FileUse& use) {
    if (use.is_made || use.is_written || use.is_replaced) return;
    is_first_use = std::exchange(use.first_answer, answer) != answer;
  });
  if (is_first_use) commands_.note_use(name);
}

/// Begins to follow its position.
void Inputs::note_opened(const std::string& name, const Opened& file, const struct stat& status) {
  const bool writes = (file.flags & O_ACCMODE) != O_RDONLY;
  if (writes && has_original_ && !is_in_main_) return;  // It is the sink.
  if (file.opener == Opener::kKeepsPlaces) {
    if (is_in_main_ && writes) note(name, [](FileUse& use) { use.is_written_by_library = true; });
    return;
  }
  if (writes && (file.flags & O_TMPFILE) != O_TMPFILE) {
    logs_.opened(file.descriptor, name, file.flags, file.stream);
    const std::lock_guard lock(mutex_);
    if (is_plain_ && is_in_main_) written_by_main_[{status.st_dev, status.st_ino}] = name;
  }
  if (only_writes(file.flags) || !S_ISREG(status.st_mode)) return;
  left_open_.add(file.descriptor, name, status.st_ino, file.stream);
  if (may_place()) left_open_.placing(file.descriptor);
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
  logs_.duplicated(descriptor, copy);
}

void Inputs::note_both_ways(const std::string& name, const Opened& file,
                            const struct stat& status) {
  const bool shows_writes = file.opener == Opener::kShowsWrites;
  if (kept_.has(name)) kept_.opened_private(file.descriptor, name, shows_writes);
  // Even if it is never read, such an opening has told the program that the file is there.
  if (!kept_.has(name) && (file.flags & O_CREAT) == 0) asked(file.folder, file.path, true);
  std::optional<std::uint64_t> hash;
  try {
    if (is_plain_) hash = hash_of_file(name);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is met again, if it is an input.
  }
  note(name, [&](FileUse& use) {
    if (use.opened_both_ways) return;
    use.opened_both_ways = version_of(status);
    use.shows_writes = shows_writes;
    use.first_hash = hash;
  });
  const std::lock_guard lock(mutex_);
  open_both_ways_[{status.st_dev, status.st_ino}] = {name, kept_.has(name)};
  has_open_both_ways_ = true;
}

void Inputs::could_not_open(int folder, const char* path, int flags, int error) {
  const Reporting reporting;
  if (error == ENOENT && (flags & O_CREAT) == 0) asked(folder, path, false);
  if (error != EACCES || is_in_main_ || (flags & O_ACCMODE) != O_RDONLY) return;
  if (const std::optional<std::string> name = counted_name(folder, path))
    note(*name, [](FileUse& use) { note_read(use, kAbsent, false); });
}

void Inputs::wrapped(FILE* stream) {
  const Reporting reporting;
  left_open_.wrapped(stream);
  logs_.wrapped(stream);
  struct stat status{};
  if (__freadable(stream) != 0 && fstat(fileno(stream), &status) == 0 && S_ISREG(status.st_mode))
    streams_.add({stream, name_of(fileno(stream), ""), __fwritable(stream) != 0});
}

void Inputs::writing_too_late(const std::string& name) {
  note(name, [](FileUse& use) { use.is_too_late = true; });
}

void Inputs::compressing(const char* path) {
  const Reporting reporting;
  if (const auto name = is_in_main_ ? counted_name(AT_FDCWD, path) : std::nullopt)
    note(*name, [](FileUse& use) { use.is_compressed = true; });
}

void Inputs::note_stream(const Streams::Stream& stream, Streams::Event event) {
  if (event == Streams::Event::kFailed) could_not_read(AT_FDCWD, stream.name.c_str(), EIO);
  if (event == Streams::Event::kRead) reading(fileno(stream.file));
  if (event == Streams::Event::kWritten) writing(fileno(stream.file));
}

void Inputs::reading(int descriptor) {
  if (!has_open_both_ways_) return;
  const Reporting reporting;
  struct stat status{};
  if (fstat(descriptor, &status) != 0) return;
  std::unique_lock lock(mutex_);
  const auto found = open_both_ways_.find({status.st_dev, status.st_ino});
  // One with no name is scratch, which may have been given the inode of a file that has gone.
  if (found == open_both_ways_.end() || (status.st_nlink == 0 && !found->second.is_copy)) return;
  const OpenBothWays file = found->second;
  lock.unlock();
  note(file.name, [&](FileUse& use) {
    note_read(use, version_of(status), file.is_copy);
    use.is_mixed |= file.is_written;
  });
}

bool Inputs::truncating(int descriptor, off_t size) {
  const Reporting reporting;
  struct stat status{};
  if (is_plain_ && is_in_main_ && fstat(descriptor, &status) == 0) {
    const std::lock_guard lock(mutex_);
    const auto file = written_by_main_.find({status.st_dev, status.st_ino});
    if (file != written_by_main_.end()) uses_by_main_[file->second].is_replaced = true;
  }
  return logs_.truncating(descriptor, size);
}

void Inputs::mapping(int descriptor) {
  const Reporting reporting;
  struct stat status{};
  if (!is_in_main_ || fstat(descriptor, &status) != 0) return;
  const std::lock_guard lock(mutex_);
  const auto file = written_by_main_.find({status.st_dev, status.st_ino});
  if (file != written_by_main_.end()) uses_by_main_[file->second].is_mapped = true;
}

void Inputs::closing(FILE* stream) {
  const Reporting reporting;
  if (stream == nullptr) return;
  left_open_.closing(fileno(stream));
  logs_.remove(fileno(stream));
  const std::optional<Streams::Stream> closed = streams_.take(stream);
  if (closed && !closed->is_writable && !closed->may_have_been_read && feof(stream) == 0 &&
      ftello(stream) == 0)
    note(closed->name, [](FileUse& use) { --use.readers; });
}

void Inputs::writing(int descriptor) {
  const Reporting reporting;
  const std::optional<std::string> original = kept_.writing(descriptor);
  if (original) logs_.switched(descriptor);
  left_open_.remove(descriptor);  // To read it now is worse than to read on.
  struct stat status{};
  if (!has_open_both_ways_ || own_work() == Work::kRuntime || fstat(descriptor, &status) != 0)
    return;
  std::unique_lock lock(mutex_);
  if (original) open_both_ways_[{status.st_dev, status.st_ino}] = {*original};
  const auto found = open_both_ways_.find({status.st_dev, status.st_ino});
  if (found == open_both_ways_.end() || found->second.is_copy) return;
  found->second.is_written = true;
  const std::string name = found->second.name;
  lock.unlock();
  if (is_in_main_) spare_contents(descriptor, name, status);
  note_written(name, false);
}

/// An opening for both reading and writing shows only now that it is to replace what is there.
void Inputs::spare_contents(int descriptor, const std::string& name, const struct stat& status) {
  const bool adds = (fcntl(descriptor, F_GETFL) & O_APPEND) != 0 ||
                    lseek(descriptor, 0, SEEK_CUR) >= status.st_size;
  if (adds || status.st_nlink == 0 || first_main_.may_change(name)) return;
  if (const char* const draft = first_main_.place_to_open(name, O_WRONLY | O_CREAT, false)) {
    reopen(descriptor, draft);
    logs_.switched(descriptor);
  }
}

void Inputs::note_written(const std::string& name, bool is_afresh) {
  if (is_in_main_) first_main_.making(name);
  // What main() makes and then reads is an input, which it may make again on every node.
  if (!is_in_main_ || !kept_.has(name)) outputs_.writing(name);
  // Any node that reads an input has to know that it has been written.
  if (kept_.has(name)) outputs_.asking(name);
  if (is_afresh && !is_in_main_ && !grid::own_call()) {
    const std::lock_guard lock(mutex_);
    if (scratch_of_threads_.size() >= kMaxNames)
      scratch_of_threads_.erase(scratch_of_threads_.begin());
    scratch_of_threads_.emplace(gettid(), name);
  }
  note(name, [&](FileUse& use) {
    use.is_made |= is_afresh && !use.read;
    use.is_mixed |= use.read.has_value();
    use.is_written = true;
    use.is_removed = false;
  });
}

const char* Inputs::asking(int folder, const char* path) {
  if (!is_in_main_ || path[0] == '\0') return nullptr;
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(folder, path);
  if (!name) return nullptr;
  note_first_answer(*name);
  const char* const place = first_main_.place_to_ask(*name);
  if (place == nullptr || (kept_.has(*name) && place != FirstMain::kNoFile)) return nullptr;
  outputs_.asking(*name);
  note(*name, [](FileUse&) {});
  return place;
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
  outputs_.asking(*name);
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

void Inputs::listing(int folder, const char* path) {
  const Reporting reporting;
  if (const auto name = is_in_main_ ? std::nullopt : counted_name(folder, path))
    note(*name, [](FileUse& use) { use.is_listed = true; });
}

bool Inputs::making(int folder, const char* path, bool is_afresh) {
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(folder, path);
  if (!name) return false;
  note_first_answer(*name);
  if (is_in_main_) first_main_.claim(*name);
  const bool seems_absent = first_main_.making(*name);
  note_written(*name, is_afresh);
  return (confines_children() && children::take_removed(*name)) || seems_absent;
}

void Inputs::made_scratch(const char* path) {
  const Reporting reporting;
  if (is_in_main_) first_main_.own(name_of(AT_FDCWD, path));
  making(AT_FDCWD, path, /*is_afresh=*/true);
}

bool Inputs::is_child() const {
  return getpid() != process_;
}

/// A shell that has merely inherited Python's preloaded runtime is a child of the program.
bool Inputs::is_the_program() {
  return variable("LD_PRELOAD").find(kSharedRuntime) == std::string::npos ||
         dlsym(RTLD_DEFAULT, "Py_Initialize") != nullptr;
}

/// A child is confined already.
bool Inputs::confines_children() const {
  return is_in_main_ && first_main_.is_later() && !is_child() && is_the_program();
}

std::optional<int> Inputs::removing(int folder, const char* path) {
  const Reporting reporting;
  const auto name = is_in_main_ ? counted_name(folder, path) : std::nullopt;
  if (!name) return std::nullopt;
  note_first_answer(*name);
  note(*name, [](FileUse& use) { use.is_replaced = true; });
  outputs_.asking(*name);
  const std::optional<int> outcome = first_main_.spare(*name);
  if (!outcome) first_main_.making(*name);
  return outcome;
}

bool Inputs::replacing(int folder, const char* path) {
  const Reporting reporting;
  const auto name = is_in_main_ ? counted_name(folder, path) : std::nullopt;
  const bool stays = name && first_main_.is_irreplaceable(*name);
  making(folder, path, /*is_afresh=*/false);
  if (name) note(*name, [](FileUse& use) { use.is_replaced = true; });
  return !stays;
}

void Inputs::removed(int folder, const char* path) {
  const Reporting reporting;
  if (const auto name = counted_name(folder, path))
    note(*name, [](FileUse& use) { use.is_removed = true; });
}

bool Inputs::is_left_out(int folder, const char* path, bool changes) {
  if (!epilogue_.has_begun() && !has_original_) return false;
  const Reporting reporting;
  if (!epilogue_.has_begun()) {
    const auto name = changes ? counted_name(folder, path) : std::nullopt;
    return name && spares_original(*name);
  }
  const std::string name = name_of(folder, path);
  return !is_the_machines(name) && leaves_out(name, changes);
}

bool Inputs::spares_original(const std::string& name) {
  if (!has_original_ || is_in_main_) return false;
  outputs_.mark_as_writer();
  note(name, [](FileUse& use) { use.is_the_originals = true; });
  return true;
}

bool Inputs::leaves_out(const std::string& name, bool changes) {
  const bool is_left_out = epilogue_.leaves_out(name);
  if (changes && (is_left_out || closing_thread != 0) && !has_closing_effect_.exchange(true))
    closing_work_.note_effect();
  if (changes && is_left_out && has_original_) outputs_.mark_as_writer();
  return is_left_out;
}

void Inputs::taking(int folder, const char* path) {
  if (closing_thread == 0) return;
  const Reporting reporting;
  const std::string name = name_of(folder, path);
  if (!is_the_machines(name) && !is_installed(name)) closing_work_.note_taking(name);
}

bool Inputs::leaves_out_closing_command() {
  Inputs* const inputs = ended_process != 0 ? of_process() : nullptr;
  if (inputs == nullptr) return false;
  if (inputs->is_left_out(AT_FDCWD, ".")) {
    has_left_out_command = true;
    return true;
  }
  const Reporting reporting;
  if (closing_thread != 0) inputs->closing_work_.note_taking(ClosingWork::kAnyFile);
  return false;
}

std::map<std::string, std::string> Inputs::late_lines() {
  std::map<std::string, std::string> added = rehearsal->news();
  for (const auto& [name, draft] : epilogue_.additions())
    added[name] += (std::ostringstream() << std::ifstream(draft).rdbuf()).str();
  return added;
}

/// What a rehearsal writes once it has read an output may be made from half of that.
void Inputs::note_late_reading(const std::string& name) {
  if (rehearsal == nullptr || lines_before_reading_ || is_the_machines(name) || is_installed(name))
    return;
  if (answer_of(name) >= 0 && (outputs_.has(name) || outputs_.listed().contains(name)))
    lines_before_reading_ = late_lines();
}

/// What a rehearsal adds to a file may be a closing line, or lines from a buffer of the program's.
/// The process that `create` tries computes nothing, so all that it adds are closing lines.
void Inputs::hand_in_late_lines() {
  if (ended_process != getpid() || rehearsal == nullptr || runs_exit_code != 0) return;
  const Inside inside;
  for (const auto& [name, bytes] : late_lines()) {
    if (bytes.empty()) continue;
    const auto closing_lines = outputs_.number_of(name, Outputs::Mark::kClosing);
    if (grid::call_watch == nullptr) {
      if (closing_lines) continue;
      outputs_.mark(name, Outputs::Mark::kFooter, footer_hash(bytes));
      outputs_.mark(name, Outputs::Mark::kClosing,
                    std::count(bytes.begin(), bytes.end() - 1, '\n') + 1);
      continue;
    }
    std::string_view records;
    if (bytes.find('\0') == std::string::npos) {
      records = records_among(bytes, name, closing_lines.value_or(0));
    } else if (!closing_lines && answer_of(name) >= 0) {
      records = bytes;
    }
    if (lines_before_reading_) records = records.substr(0, (*lines_before_reading_)[name].size());
    if (!records.empty()) std::ofstream(name, std::ios::app) << records;
    const std::string rest = bytes.substr(records.size());
    if (rest.empty() || outputs_.number_of(name, Outputs::Mark::kFooter) == footer_hash(rest))
      continue;
    const std::string aside = name + kLeftOutEnding;
    if (std::ofstream(aside, std::ios::app) << rest << std::flush) {
      closing_work_.note_left_out(aside);
      fmt::print(stderr, "bellows: warning: {}\n", ClosingWork::explain_left_out(aside));
    } else {
      fmt::print(stderr, "bellows: warning: cannot add this to {}: {}\n", aside, rest);
    }
  }
}

void Inputs::exiting() {
  Inputs* const inputs = closing_thread != 0 && closing_thread == gettid() ? of_process() : nullptr;
  if (inputs == nullptr) return;
  const Inside inside;
  inputs->closing_work_.note_end();
}

void Inputs::becoming_another_program() {
  if (ended_process != getpid()) return;
  if (leaves_out_closing_command()) std::_Exit(runs_exit_code);
  exiting();
}

int Inputs::run_command(const char* command, int (*system)(const char*)) {
  const Inside inside;
  const int status = is_in_main_ && !is_child() ? commands_.run(command, system) : system(command);
  const Reporting reporting;
  for (const auto& [name, use] : is_in_main_ ? uses_by_main() : uses_by_call) {
    if (use.answers.contains(kNotFound) && answer_of(name) == kFoundFolder)
      note_written(name, false);
  }
  return first_main_.ran_command() ? 0 : status;
}

void Inputs::note_caught(const call_filter::Call& call, FileUses& uses) {
  using enum call_filter::Call::Kind;
  const std::string name = name_of(AT_FDCWD, call.path.c_str());
  if (is_the_machines(name)) return;
  FileUse& use = uses[name];
  const Answer answer = call.status ? answer_of(*call.status) : kNotFound;
  const bool is_made = (call.flags & (O_TRUNC | O_EXCL)) != 0;
  if (call.kind == kMake || (call.kind == kOpen && only_writes(call.flags))) {
    if ((call.flags & O_TMPFILE) != O_TMPFILE) outputs_.writing(name);
    use.is_made |= is_made;
  } else if (call.kind == kOpen && answer >= 0) {
    note_read(use, version_of(*call.status), false);
  } else if (call.kind == kOpen || call.kind == kAsk) {
    outputs_.asking(name);
    use.answers.insert(answer);
  }
  use.is_listed |= call.kind == kList;
  use.is_removed |= call.kind == kRemove && call.status;
}

const RealName* Inputs::real_name(int folder, const char* path) {
  const auto* const entry = kept_.real_name(folder, path);
  if (entry == nullptr) return nullptr;
  const Reporting reporting;
  const auto& [name, real] = *entry;
  return kept_.has(name) || (is_in_main_ && !outputs_.has(name)) ? &real : nullptr;
}

void Inputs::following(int folder, const char* path) {
  if (!is_in_main_ || own_work() == Work::kRuntime) return;
  const Reporting reporting;
  const std::optional<std::string> name = counted_name(folder, path);
  if (!name) return;
  outputs_.asking(*name);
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

void Inputs::leave_drafts() {
  if (getpid() != process_ || has_left_drafts_.exchange(true)) return;
  logs_.flush_all();
  const Reporting reporting;
  for (const auto& [descriptor, name] : logs_.end_main()) {
    struct stat status{};
    fstat(descriptor, &status);
    const std::lock_guard lock(mutex_);
    if (uses_by_main_[name].opened_both_ways)
      open_both_ways_[{status.st_dev, status.st_ino}] = {name};
  }
}

void Inputs::begin_iteration(Step first_step) {
  turns_.begin_iteration(first_step);
  const Reporting reporting;
  retries_.begin_iteration(first_step);
  Placing::end_iteration();
  left_open_.begin_iteration();
  logs_.begin_iteration(first_step);
}

/// What a worker has found, main() may have been told.
void Inputs::note_forked_reads() {
  using enum ForkedReads::Use;
  const auto theirs = forked_reads_.uses();
  FileUses own = theirs.empty() ? FileUses() : uses_by_main();
  for (const auto& [name, how] : theirs) {
    if (weightiest_of(own[name]) >= std::min(how, kRead)) continue;
    if (how == kAsked) {
      std::ignore = access(name.c_str(), F_OK);  // Its stand-in takes it for main()'s question.
      continue;
    }
    const Reporting reporting;
    struct stat status{};
    if (stat(kept_.substitute(AT_FDCWD, name.c_str()), &status) != 0) continue;
    const bool is_copy = kept_.has(name), is_read = how == kRead;
    note(name, [&](FileUse& use) {
      if (is_read) note_read(use, version_of(status), is_copy);
      use.is_read_by_worker = is_read;
      use.is_written_by_worker = !is_read;
    });
  }
}

void Inputs::end_main() {
  if (!is_in_main_) return;
  note_forked_reads();
  streams_.report_all();
  leave_drafts();
  {
    const Inside inside;
    left_open_.end_main();
    children::end_main();
    if (holds_an_output(uses_by_main())) outputs_.mark_as_writer();
  }
  call_filter::take_threads();  // main()'s own bare calls are not seen either.
  const std::lock_guard lock(mutex_);
  is_in_main_ = false;
  set_own_work(Work::kRuntime);
}

void Inputs::end_run(int exit_code, std::function<void()> wait_for_others) {
  runs_exit_code = exit_code;
  ended_process = getpid();
  std::atexit([] {
    if (Inputs* const inputs = of_process()) inputs->epilogue_.begin_exit();
  });
  if (wait_for_others && !has_original_) {
    const Inside inside;
    claim_ = closing_work_.claim();
    closing_work_.note_outputs(outputs_.listed());
    closing_thread = gettid();
    return epilogue_.perform(std::move(wait_for_others));
  }
  std::set<std::string> own;
  for (const auto& [name, use] : is_plain_ ? FileUses() : uses_by_main()) {
    if (use.is_written && !first_main_.has_met(name)) own.insert(name);
  }
  epilogue_.rehearse(std::move(own));
  const auto is_own = [this](const std::string& name) { return !leaves_out(name, true); };
  // Never destroyed: libraries write until the very end.
  auto* const repeat = new Repeat(logs_, is_own, Repeat::Reach::kOpenFiles);
  repeat->expect_news();
  rehearsal = repeat;
  Repeat::enter(repeat);
}

FileUses Inputs::uses_by_main() {
  if (is_in_main_) streams_.report_all();
  const std::lock_guard lock(mutex_);
  return without_idle_reads(uses_by_main_);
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
  streams_.report_all();
  for (const call_filter::Call& call : call_filter::take_own()) note_caught(call, uses_by_call);
  Placing::end_kernel();
  for (const std::string& name : logs_.take_misplaced()) uses_by_call[name].is_misplaced = true;
  for (const std::string& name : Logs::take_stray()) uses_by_call[name].is_stray = true;
  for (const std::string& name : children::take_lost()) uses_by_call[name].is_a_childs = true;
  for (const std::string& name : left_open_.take_read_on()) uses_by_call[name].is_read_on = true;
  return without_idle_reads(std::exchange(uses_by_call, {}));
}

FileUses Inputs::take_uses_by_threads() {
  std::unique_lock lock(mutex_);
  FileUses uses = std::exchange(uses_by_threads_, {});
  has_uses_by_threads_ = false;
  lock.unlock();
  for (const call_filter::Call& call : call_filter::take_threads()) note_caught(call, uses);
  return uses;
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
