#include "node/computation/inputs.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "grid/call.hpp"
#include "node/computation/mapped_file.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

// Every node hashes what is kept, each time that it starts.
constexpr std::uint64_t kMaxKeptBytes = std::uint64_t{256} << 20;
constexpr std::size_t kMaxFiles = 20'000;
/// One INQUIRE is several questions. But a kernel that waits for a cue must soon hear the truth.
constexpr int kMostRepeats = 8;

/// These describe the machine, and rightly differ from one to the next.
constexpr std::array kMachineFolders{"/proc/",
                                     "/sys/",
                                     "/etc/",
                                     "/dev/",
                                     "/run/",
                                     "/usr/lib/ssl/",
                                     "/usr/lib/locale/",
                                     "/usr/share/locale/",
                                     "/usr/share/zoneinfo/"};
/// Within those, these hold a user's files, even while nothing is mounted there.
constexpr std::array kUsersFolders{"/dev/shm/", "/run/media/"};
/// And these are mounts that do not.
constexpr std::array kMachineMounts{"/run/lock/", "/run/secrets/", "/run/credentials/"};

thread_local bool is_inside = false;
thread_local std::map<std::string, Version> opened_here;
thread_local std::set<std::string> asked_here;
/// How often a first answer has been given again, in this run of a kernel.
thread_local std::map<std::string, int> repeats_here;
thread_local Work inherited_work = Work::kRuntime;

/// Threads that libraries have started before this, a profiler's for one, are not the program's.
[[gnu::constructor(101)]] void begin_main() {
  inherited_work = Work::kMain;
}

std::uint64_t bit_of(int descriptor) {
  return std::uint64_t{1} << (descriptor & 63);
}

/// To have opened a file says more than to have asked for it.
void note(std::map<std::string, Version>& files, const std::string& name, const Version& version) {
  Version& noted = files.try_emplace(name, version).first->second;
  if (is_only_asked_for(noted) && !is_only_asked_for(version)) noted = version;
}

/// Links are not followed, so that one which is pointed elsewhere is like a file that is edited.
/// But ".." after a link leads out of the link's target, which only the file system knows.
std::string normal(const fs::path& path) {
  fs::path name;
  for (const fs::path& part : path) {
    std::error_code unknown;
    if (part == ".." && fs::is_symlink(name, unknown)) name = fs::weakly_canonical(name, unknown);
    name = (name / part).lexically_normal();
    if (!name.has_filename()) name = name.parent_path();
  }
  return name;
}

std::string name_of(int folder, const char* path) {
  if (path[0] == '/') return normal(path);
  std::error_code ignored;
  const fs::path base = folder == AT_FDCWD
                            ? fs::current_path(ignored)
                            : fs::read_symlink(fmt::format("/proc/self/fd/{}", folder), ignored);
  return normal(base / path);
}

/// Compares last parts only, since the runtime's own calls come this way too, and must stay cheap.
template <class Names>
bool may_be_among(const Names& names, std::string_view path) {
  const std::string_view last = path.substr(path.rfind('/') + 1);
  return std::ranges::any_of(names, [&](const auto& entry) { return entry.first.ends_with(last); });
}

/// Whether it lies, or would lie, on a file system that is mounted or linked below /run.
bool is_mounted_in_run(fs::path name) {
  const Inside inside;
  struct stat run{};
  struct stat found{};
  if (stat("/run", &run) != 0) return false;
  for (; stat(name.c_str(), &found) != 0; name = name.parent_path()) {
    const bool has_failed = errno != ENOENT && errno != ENOTDIR && errno != EACCES;
    if (has_failed || !name.has_relative_path()) return has_failed;
  }
  return found.st_dev != run.st_dev;
}

bool is_the_machines(const std::string& name) {
  const std::string plain = name.starts_with("/var/run/") ? name.substr(4) : name;
  const auto holds_it = [&](const char* folder) { return plain.starts_with(folder); };
  if (std::ranges::none_of(kMachineFolders, holds_it) ||
      std::ranges::any_of(kUsersFolders, holds_it))
    return false;
  if (!holds_it("/run/") || std::ranges::any_of(kMachineMounts, holds_it)) return true;
  const int error = errno;
  const bool is_mounted = is_mounted_in_run(plain);
  errno = error;
  return !is_mounted;
}

/// Whether nothing that was in the file before can be read through this opening.
bool is_output(int flags) {
  return (flags & O_ACCMODE) == O_WRONLY || (flags & (O_TRUNC | O_EXCL)) != 0 ||
         (flags & O_TMPFILE) == O_TMPFILE;
}

bool leads_to(int descriptor, const std::string& name) {
  std::error_code closed;
  return fs::equivalent(fmt::format("/proc/self/fd/{}", descriptor), name, closed);
}

/// Gives the name of a file in memory, which lasts as long as the process.
std::string private_copy_of(const std::string& path) {
  const std::string copy = fmt::format("/proc/self/fd/{}", memfd_create("input", MFD_CLOEXEC));
  // If this fails, so does the program's opening, or the door finds the difference.
  std::ofstream(copy, std::ios::binary) << std::ifstream(path, std::ios::binary).rdbuf();
  set_modified(copy, version_of(path).modified_ns);
  return copy;
}

bool is_first_thread() {
  return gettid() == getpid();
}

/// That library gets at a file's bytes by read() alone.
bool is_in_libgfortran(const void* code) {
  Dl_info place{};
  return dladdr(code, &place) != 0 && place.dli_fname != nullptr &&
         fs::path(place.dli_fname).filename().native().starts_with("libgfortran");
}

}  // namespace

Inside::Inside() : was_(std::exchange(is_inside, true)) {}

Inside::~Inside() {
  is_inside = was_;
}

Work own_work() {
  if (const std::optional<grid::Call> call = grid::own_call())
    return call->tile ? Work::kKernel : Work::kLoop;
  return inherited_work;
}

void set_own_work(Work work) {
  inherited_work = work;
}

void forget_opened_here() {
  opened_here.clear();
  repeats_here.clear();
}

Version version_of(const struct stat& status) {
  const auto nanoseconds = [](const timespec& time) {
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  };
  return {static_cast<std::uint64_t>(status.st_size), nanoseconds(status.st_mtim),
          status.st_ino * 0x9e3779b97f4a7c15 + nanoseconds(status.st_ctim)};
}

Version version_of(const std::string& name) {
  struct stat status{};
  return stat(name.c_str(), &status) == 0 ? version_of(status) : kAbsent;
}

void set_modified(const std::string& name, std::int64_t modified_ns) {
  constexpr std::int64_t kBillion = 1'000'000'000;
  if (version_of(name).modified_ns == modified_ns) return;
  const std::int64_t rest = (modified_ns % kBillion + kBillion) % kBillion;
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {(modified_ns - rest) / kBillion, rest}}};
  utimensat(AT_FDCWD, name.c_str(), times.data(), 0);
}

std::uint64_t hash_of_input(std::string_view bytes, bool is_whole) {
  constexpr std::size_t kPieces = 16;
  constexpr std::size_t kPieceBytes = 4096;
  if (is_whole) return hash_bytes(bytes);
  std::uint64_t hash = 0;
  for (std::size_t piece = 0; piece < kPieces; ++piece) {
    hash = hash_bytes(bytes.substr(bytes.size() / kPieces * piece, kPieceBytes), hash);
  }
  return hash;
}

std::uint64_t hash_of_file(const std::string& path) {
  const MappedFile file(path);
  return hash_of_input(file.bytes(), file.bytes().size() <= kMaxKeptFileBytes);
}

bool is_input(const std::string& name, const wire::Computation& job) {
  return std::ranges::any_of(job.ingredients(), [&](const wire::Ingredient& one) {
    return one.kind() == wire::Ingredient::INPUT && one.name() == name;
  });
}

Inputs* Inputs::of_process() {
  if (is_inside) return nullptr;
  const Inside inside;
  // Never destroyed: files are opened until the very end of a process.
  static Inputs* const inputs = []() -> Inputs* {
    const char* const kept_folder = std::getenv(kKeptInputsVariable);
    return kept_folder == nullptr ? nullptr : new Inputs(kept_folder);
  }();
  return inputs;
}

Inputs::Inputs(const std::string& kept_folder)
    : is_plain_(kept_folder.empty()),
      first_answers_(fs::path(kept_folder).parent_path()),
      real_names_(read_real_names(fs::path(kept_folder).parent_path())) {
  std::error_code error;  // What cannot be listed is read from the original, and checked.
  for (fs::recursive_directory_iterator at(kept_folder, error), end; !error && at != end;
       at.increment(error)) {
    const std::string& copy = at->path();
    if (!at->is_directory(error)) kept_.emplace(copy.substr(kept_folder.size()), copy);
  }
  for (auto& [name, copy] : kept_) {
    if (is_private(name)) copy = private_copy_of(copy);
  }
}

bool Inputs::is_private(const std::string& name) const {
  return real_names_.contains(name) && real_names_.at(name).is_private;
}

const char* Inputs::substitute(int folder, const char* path, int flags) const {
  const Work work = own_work();
  if ((flags & O_ACCMODE) != O_RDONLY && work != Work::kMain && work != Work::kKernel) {
    if (const RealName* const real = real_name(folder, path); real != nullptr && real->is_private)
      return path;
  }
  return substitute(folder, path);
}

const char* Inputs::substitute(int folder, const char* path) const {
  if (!may_be_among(kept_, path)) return path;
  const Inside inside;
  const auto kept = kept_.find(name_of(folder, path));
  return kept == kept_.end() ? path : kept->second.c_str();
}

const RealName* Inputs::real_name(int folder, const char* path) const {
  if (!may_be_among(real_names_, path)) return nullptr;
  const Inside inside;
  const auto real = real_names_.find(name_of(folder, path));
  if (real == real_names_.end()) return nullptr;
  const std::string& name = real->first;
  // A name that is only followed is like one that is only asked for: see FirstAnswers.
  const bool holds = kept_.contains(name) || (is_noting_ && !first_answers_.is_owned(name));
  return holds ? &real->second : nullptr;
}

void Inputs::following(int folder, const char* path) {
  if (!is_noting_ || own_work() != Work::kMain) return;
  const Inside inside;
  const std::string name = name_of(folder, path);
  const std::lock_guard lock(mutex_);
  if (!is_the_machines(name) && followed_.size() < kMaxFiles) followed_.insert(name);
}

std::vector<std::string> Inputs::followed_to_inputs() {
  const Inside inside;
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const std::string& name : followed_) {
    std::error_code unknown;
    if (kept_.contains(name) || read_.contains(name) || changed_.contains(name)) continue;
    const std::string target = fs::canonical(name, unknown);
    if (kept_.contains(target) && !is_private(target)) names.push_back(name);
  }
  return names;
}

std::string Inputs::place_of(const std::string& name) const {
  return kept_.contains(name) ? kept_.at(name) : name;
}

void Inputs::stop_noting() {
  is_noting_ = false;
  set_own_work(Work::kRuntime);
}

bool Inputs::opened(int folder, const char* path, int flags, int descriptor, const void* caller) {
  const bool is_programs = own_work() != Work::kRuntime;
  // The program's threads go on while the node makes its way to the door.
  const bool is_late = is_closed_ || !is_noting_;
  if (is_late && !is_programs && !(is_closed_ && may_be_among(not_kept_, path))) return true;
  const Inside inside;
  struct stat status{};
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return true;
  const Version version = version_of(status);
  const std::string name = name_of(folder, path);
  const bool reads_and_writes = (flags & O_ACCMODE) == O_RDWR && !is_output(flags);
  const bool may_be_log =
      is_closed_ && reads_and_writes && !not_kept_.contains(name) && is_in_libgfortran(caller);
  const std::lock_guard lock(mutex_);
  made_to_append_.erase(descriptor);
  writable_.erase(descriptor);
  if (reads_and_writes && kept_.contains(name) && !is_private(name))
    note_copy(descriptor, {name, version.size == 0});
  if (may_be_log) {
    unread_[descriptor] = {name, status.st_ino};
    if (version.size == 0) written_.insert(name);
    return true;
  }
  if (is_late || is_closed_) return opened_late(name, version, flags);
  if (is_the_machines(name) || read_.size() + written_.size() > kMaxFiles) return true;
  // Fortran opens every file for both reading and writing, unless it is told otherwise.
  const bool writable = (flags & O_ACCMODE) != O_RDONLY;
  if (is_output(flags)) {
    written_.insert(name);
  } else if (!written_.contains(name)) {
    read_.try_emplace(name, version, writable);
    if (writable) note_writable(descriptor, name);
    if (is_first_thread()) met_by_main_.insert(name);
  }
  return true;
}

void Inputs::note_writable(int descriptor, const std::string& name) try {
  writable_[descriptor] = name;
  Read& read = read_.at(name);
  if (is_plain_ && !read.first_hash) read.first_hash = hash_of_file(name);
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): close() will meet it too.
}

std::optional<std::string> Inputs::looked_for(int folder, const char* path,
                                              const Version& outcome) {
  const Work work = own_work();
  if ((is_noting_ && !is_closed_) || work == Work::kRuntime || work == Work::kLoop ||
      path[0] == '\0')
    return std::nullopt;
  const Inside inside;
  const std::string name = name_of(folder, path);
  // The way may have failed at a folder that `name` leaves out, as in "missing/../deck".
  if (outcome != kFound && std::strstr(path, "/..") != nullptr && version_of(name) != kAbsent)
    return std::nullopt;
  const std::lock_guard lock(mutex_);
  const bool is_settled = kept_.contains(name) || not_kept_.contains(name);
  if (is_settled || is_the_machines(name + "/") || written_.contains(name)) return std::nullopt;
  note_here(name, outcome);
  if (asked_by_kernels_.size() < kMaxFiles) asked_by_kernels_.insert(name);
  return name;
}

Answer Inputs::answer_main(int folder, const char* path, const Answer& truth) {
  if (path[0] == '\0') return truth;
  const Inside inside;
  const std::string name = name_of(folder, path);
  if (is_the_machines(name + "/")) return truth;
  const std::lock_guard lock(mutex_);
  const Answer answer = changed_.contains(name)
                            ? truth
                            : first_answers_.find_other(name, truth.exists).value_or(truth);
  if (asked_by_main_.size() >= kMaxFiles) return answer;
  if (is_first_thread()) met_by_main_.insert(name);
  if (asked_by_main_.try_emplace(name, answer).first->second.exists != answer.exists)
    changed_.insert(name);
  return answer;
}

void Inputs::recall_with(Recall recall) {
  const std::lock_guard lock(mutex_);
  recall_ = std::move(recall);
}

std::optional<Answer> Inputs::answer_first_question(const std::string& name, bool exists) {
  const Inside inside;
  std::unique_lock lock(mutex_);
  auto& asked = grid::own_call() ? asked_here : asked_by_threads_;
  if (!recall_) return std::nullopt;
  const bool is_first = asked.size() < kMaxFiles && asked.insert(name).second;
  const auto repeats = repeats_here.extract(name);
  if (!is_first && (!repeats || repeats.mapped() == kMostRepeats)) return std::nullopt;
  const Recall recall = recall_;
  lock.unlock();
  const std::optional<Answer> first = recall(name, exists);
  if (!first || first_answers_.is_owned(name)) return std::nullopt;
  repeats_here[name] = repeats ? repeats.mapped() + 1 : 0;
  return first;
}

void Inputs::changing(int folder, const char* path) {
  if (own_work() == Work::kRuntime) return;
  const Inside inside;
  const std::string name = name_of(folder, path);
  std::unique_lock lock(mutex_);
  const bool may_be_replayed = first_answers_.has(name) || asked_by_kernels_.contains(name) ||
                               (real_names_.contains(name) && !kept_.contains(name));
  if (!may_be_replayed && !asked_by_main_.contains(name) && !followed_.contains(name)) return;
  const bool is_news = changed_.insert(name).second;
  lock.unlock();
  if (is_news && may_be_replayed) first_answers_.mark_as_owned(name);
}

std::map<std::string, bool> Inputs::asked_by_main() {
  const std::lock_guard lock(mutex_);
  std::map<std::string, bool> answers;
  for (const auto& [name, answer] : asked_by_main_) answers[name] = answer.exists;
  return answers;
}

std::map<std::string, Answer> Inputs::steady_answers() {
  const Inside inside;
  const std::lock_guard lock(mutex_);
  std::map<std::string, Answer> answers = asked_by_main_;
  std::erase_if(answers, [&](const auto& entry) {
    const auto& [name, answer] = entry;
    return changed_.contains(name) || written_.contains(name) || read_.contains(name) ||
           answer.exists != answer.is_plain_file || answer.exists == (version_of(name) == kAbsent);
  });
  return answers;
}

std::vector<std::string> Inputs::sought_by_main() {
  const std::map<std::string, Answer> steady = steady_answers();
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const std::string& name : met_by_main_) {
    // One that is empty and writable is a new log, whose name may well be this process's own.
    const auto read = read_.find(name);
    if (read != read_.end() ? !read->second.writable || read->second.version.size > 0
                            : steady.contains(name) && steady.at(name).exists)
      names.push_back(name);
  }
  return names;
}

std::vector<std::string> Inputs::missed_by_main(const wire::Computation& job) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const std::string& name : job.sought()) {
    if (read_.contains(name) || written_.contains(name)) continue;
    if (!asked_by_main_.contains(name) || is_input(name, job)) names.push_back(name);
  }
  return names;
}

std::vector<std::string> Inputs::files_read() {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (const auto& [name, read] : read_) {
    if (!read.writable || read.has_been_read) names.push_back(name);
  }
  return names;
}

void Inputs::note_here(const std::string& name, const Version& version) {
  if (grid::own_call()) return note(opened_here, name, version);
  note(opened_by_threads_, name, version);
  have_threads_opened_ = true;
}

void Inputs::forget_missed() {
  const Inside inside;
  const std::lock_guard lock(mutex_);
  for (auto* files : {&opened_here, &opened_by_threads_})
    std::erase_if(*files, [](const auto& file) {
      return is_missed(file.second) || file.second == kNotFound;
    });
}

void Inputs::could_not_reach(int folder, const char* path, int error) {
  if (own_work() == Work::kRuntime) return;
  const Inside inside;
  const std::string name = name_of(folder, path);
  if (kept_.contains(name) || (is_closed_ && not_kept_.contains(name)))
    note_unreadable(name, error);
}

void Inputs::could_not_read(int folder, const char* path, int error) {
  const Inside inside;
  const std::string name = name_of(folder, path);
  if (name.starts_with('/') && !is_the_machines(name + "/")) note_unreadable(name, error);
}

void Inputs::note_unreadable(const std::string& name, int error) {
  const std::lock_guard lock(mutex_);
  if (unreadable_.size() < kMaxFiles) unreadable_.emplace(name, error);
  ++late_openings_;
}

std::map<std::string, int> Inputs::unreadable() {
  const std::lock_guard lock(mutex_);
  return unreadable_;
}

void Inputs::reading(int descriptor) {
  const Inside inside;
  const std::lock_guard lock(mutex_);
  if (const auto own = writable_.find(descriptor); !is_closed_ && own != writable_.end())
    read_.at(own->second).has_been_read = true;
  const auto file = unread_.extract(descriptor);
  struct stat status{};
  if (!file || fstat(descriptor, &status) != 0 || status.st_ino != file.mapped().inode) return;
  if (status.st_size == 0) written_.erase(file.mapped().name);  // It is an empty deck.
  opened_late(file.mapped().name, version_of(status), O_RDONLY);
}

bool Inputs::opened_late(const std::string& name, const Version& version, int flags) {
  const auto input = not_kept_.find(name);
  if (input == not_kept_.end()) {
    if (own_work() == Work::kRuntime || is_the_machines(name) || kept_.contains(name)) return true;
    const bool is_new_log = (flags & O_ACCMODE) == O_RDWR && version.size == 0;
    if (is_output(flags) || is_new_log) written_.insert(name);
    if (written_.contains(name)) return true;
  }
  // Even one that is denied is noted, since the program may carry on without it.
  opened_late_.try_emplace(name, version);
  note_here(name, version);
  ++late_openings_;
  if (input == not_kept_.end() || input->second.looks_like(version)) return true;
  fmt::print(stderr, "bellows: the input file {} has changed, and may not be read\n", name);
  return false;
}

std::map<std::string, Version> Inputs::take_opened_late() {
  const std::lock_guard lock(mutex_);
  return std::exchange(opened_late_, {});
}

std::map<std::string, Version> Inputs::take_opened_here() {
  repeats_here.clear();
  if (opened_here.empty() && !have_threads_opened_) return {};
  const Inside inside;
  const std::lock_guard lock(mutex_);
  std::map<std::string, Version> files = std::exchange(opened_here, {});
  for (const auto& [name, version] : std::exchange(opened_by_threads_, {}))
    note(files, name, version);
  have_threads_opened_ = false;
  // A program looks for a file before it writes that, and Fortran's OPEN always does.
  std::erase_if(files, [&](const auto& file) {
    return (is_only_asked_for(file.second) || is_missed(file.second)) &&
           written_.contains(file.first);
  });
  return files;
}

void Inputs::closing_library(const char* path) {
  if (!(is_noting_ || own_work() != Work::kRuntime) || path[0] == '\0') return;
  const Inside inside;
  const std::lock_guard lock(mutex_);
  closed_libraries_.insert(name_of(AT_FDCWD, path));
}

std::vector<std::string> Inputs::closed_libraries() {
  const std::lock_guard lock(mutex_);
  return {closed_libraries_.begin(), closed_libraries_.end()};
}

void Inputs::check_unchanged() const {
  const Inside inside;
  for (const auto& [name, version] : not_kept_) {
    struct stat status{};
    if (stat(name.c_str(), &status) != 0) continue;  // Whoever has it open still has the right one.
    if (!version_of(status).looks_like(version))
      throw Error("the input file {} has changed; undo that, or use `bellows amend`", name);
  }
}

void Inputs::note_copy(int descriptor, const Copy& copy) {
  writable_copies_[descriptor] = copy;
  writable_bits_ |= bit_of(descriptor);
}

void Inputs::writing(int descriptor) {
  if ((writable_bits_ & bit_of(descriptor)) == 0) return;
  const Inside inside;
  const std::lock_guard lock(mutex_);
  leave_copy(descriptor);
}

void Inputs::seeking(int descriptor) {
  if (!has_made_to_append_) return;
  const Inside inside;
  const std::lock_guard lock(mutex_);
  const auto file = made_to_append_.extract(descriptor);
  if (file && leads_to(descriptor, file.mapped()))
    fcntl(descriptor, F_SETFL, fcntl(descriptor, F_GETFL) & ~O_APPEND);
}

/// What the program writes belongs in the original, and would spoil the job's copy. Other processes
/// may have added to the original, so what is written at the copy's end goes after that.
void Inputs::leave_copy(int descriptor) {
  const auto copy = writable_copies_.extract(descriptor);
  if (!copy) return;
  const std::string& name = copy.mapped().name;
  if (leads_to(descriptor, kept_.at(name))) {
    const off_t offset = lseek(descriptor, 0, SEEK_CUR);
    bool appends = (fcntl(descriptor, F_GETFL) & O_APPEND) != 0;
    if (!appends && static_cast<std::uint64_t>(offset) == version_of(kept_.at(name)).size) {
      made_to_append_[descriptor] = name;
      has_made_to_append_ = appends = true;
    }
    int original =
        open(name.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | (appends ? O_APPEND : 0), 0666);
    // Then the write fails, as it would have on the original.
    if (original < 0) original = open(kept_.at(name).c_str(), O_RDONLY | O_CLOEXEC);
    lseek(original, offset, SEEK_SET);
    dup3(original, descriptor, O_CLOEXEC);
    ::close(original);
  }
  std::uint64_t bits = 0;
  for (const auto& [other, unused] : writable_copies_) bits |= bit_of(other);
  writable_bits_ = bits;
}

/// A file that is still open may yet be written to in earnest.
void Inputs::note_rewriting(const Read& read, wire::Ingredient& input) const {
  if (!read.has_been_read || !read.first_hash || read.version.size == 0) return;
  input.set_first_hash(*read.first_hash);
  const auto is_open = [&](const auto& file) { return leads_to(file.first, input.name()); };
  input.set_is_private(input.kept() && input.hash() == input.first_hash() &&
                       !read.version.looks_like(version_of(input.name())) &&
                       std::ranges::none_of(writable_, is_open));
}

void Inputs::close(const wire::Computation* job, wire::Computation& found) {
  const Inside inside;
  const std::lock_guard lock(mutex_);
  if (read_.size() + written_.size() > kMaxFiles) {
    throw Error("the program opens over {} files before run(); put them into fewer", kMaxFiles);
  }
  found.mutable_outputs()->Assign(written_.begin(), written_.end());
  // Whether each is kept, if that has been settled. Nodes run no preflights, which read some.
  std::map<std::string, std::optional<bool>> names;
  for (const auto& [name, read] : read_) {
    // An empty one that is new to the job gave nothing. It is this process's own log, say.
    if (job == nullptr || !read.writable || read.version.size > 0) names[name];
  }
  const wire::Computation& expected = job != nullptr ? *job : wire::Computation::default_instance();
  for (const wire::Ingredient& input : expected.ingredients()) {
    if (input.kind() == wire::Ingredient::INPUT) names[input.name()] = input.kept();
  }
  std::uint64_t room = job != nullptr ? 0 : kMaxKeptBytes;
  for (const auto& [name, is_kept] : names) {
    struct stat status{};
    if (stat(place_of(name).c_str(), &status) != 0) continue;
    const MappedFile file(place_of(name));
    const auto read = read_.find(name);
    const Version now{file.bytes().size(), version_of(status).modified_ns,
                      version_of(status).stamp};
    wire::Ingredient& input = *found.add_ingredients();
    input.set_kind(wire::Ingredient::INPUT);
    input.set_name(name);
    input.set_kept(is_kept.value_or(now.size <= std::min(room, kMaxKeptFileBytes)));
    input.set_hash(hash_of_input(file.bytes(), input.kept()));
    // As it was when the program opened it, so that an edit since then shows as a difference.
    const Version then = read == read_.end() ? now : read->second.version;
    if (read != read_.end()) note_rewriting(read->second, input);
    if (!then.looks_like(now) && !input.is_private() && !is_private(name))
      input.set_hash(~input.hash());
    input.set_size(then.size);
    input.set_modified_ns(then.modified_ns);
    input.set_writable(read != read_.end() && (read->second.writable || input.has_first_hash()));
    if (input.kept()) room -= std::min(room, now.size);
    if (is_kept == false) not_kept_.emplace(name, then);
  }
  // An empty deck has nothing more to give. And the C library's own writes are not seen.
  for (const auto& [descriptor, copy] : std::map(writable_copies_)) {
    if (copy.is_empty) leave_copy(descriptor);
  }
  is_closed_ = true;
}

}  // namespace bellows::node
