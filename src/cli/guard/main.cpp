// A library that is preloaded into a job's wrapper, such as `rm -rf out; mkdir out; exec model`,
// and into the wrapper's commands. Every node runs those, so they may remove or rename only what a
// wrapper has written, and write over nothing that the program has. Any other such change only
// seems to succeed. The runtime turns all that off in the program, and in the one wrapper whose
// program has finished the job.
//
// A seccomp filter would miss no call, but would stay on the node that the wrapper becomes.

#include <dlfcn.h>
#include <ftw.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdarg>

#include "node/computation/wrapper_marks.hpp"

namespace bellows::cli {
namespace {

using Marks = node::WrapperMarks;
using enum Marks::Kind;

bool is_on() {
  return std::getenv(node::kGuardVariable) != nullptr;
}

/// The wrapper may start its commands without the descriptor by which they would find this.
[[gnu::constructor]] void name_first_process() {
  const char* const preload = std::getenv("LD_PRELOAD");
  const Marks::Text own = Marks::text("/proc/self/fd/%d", node::kGuardDescriptor);
  const char* const at = preload == nullptr ? nullptr : std::strstr(preload, own.data());
  if (at == nullptr) return;
  const Marks::Text named =
      Marks::text("%.*s%s%s", static_cast<int>(at - preload), preload,
                  Marks::real_name(AT_FDCWD, "/proc/self").data(), at + std::strlen("/proc/self"));
  setenv("LD_PRELOAD", named.data(), 1);
}

enum class Stage : std::uint8_t { kCreate, kRunning, kFinishedHere, kFinishedElsewhere };

Stage current_stage() {
  const char* const end = std::getenv(node::kGuardUntilVariable);
  if (end == nullptr || access(end, F_OK) != 0) return Stage::kRunning;
  if (std::strcmp(end, node::kGuardAtCreate) == 0) return Stage::kCreate;
  return Marks::of_run(std::getenv(node::kGuardVariable)).has(kFinisher)
             ? Stage::kFinishedHere
             : Stage::kFinishedElsewhere;
}

/// As from `mktemp -d`. The finisher's wrapper cannot see to what is there.
bool is_within_own_folder(int folder, const char* path) {
  Marks::Text name = Marks::real_name(folder, path);
  while (char* const slash = std::strrchr(name.data(), '/')) {
    if (Marks(std::getenv(node::kGuardVariable), AT_FDCWD, name.data()).has(kOwnFolder))
      return true;
    *slash = '\0';
  }
  return false;
}

struct Name : Marks {
  Name(int folder, const char* path) : Marks(std::getenv(node::kGuardVariable), folder, path) {
    struct stat status{};
    if (fstatat(folder, path, &status, AT_SYMLINK_NOFOLLOW) == 0) type = status.st_mode & S_IFMT;
    is_token = type == S_IFREG && status.st_size == 0 && !has(kPrograms);
    written_at = status.st_mtim;
    const bool is_late = stage == Stage::kFinishedElsewhere;
    is_result = is_late && type == S_IFREG && !is_token && has(kResult);
    is_guarded =
        stage == Stage::kRunning || is_result || (is_late && !is_within_own_folder(folder, path));
  }

  bool is_at_stake() const {
    return (type == S_IFREG || type == S_IFDIR || type == S_IFLNK) && is_guarded;
  }
  bool is_output() const { return is_at_stake() && (has(kPrograms) || is_result); }
  /// Only `mkdir` can seem to make it anew: `cp -r` and `mv` would put theirs inside it.
  bool is_shared_working_folder() const {
    return type == S_IFDIR && has(kWorkedIn) && has(kByMkdir) && !has(kOwnFolder);
  }
  bool must_stay() const {
    return is_at_stake() && (is_output() || !has(kWrappers) || is_shared_working_folder());
  }
  /// A removal that only seemed to succeed says nothing of what has been written since.
  bool awaits_removal() const {
    return stage == Stage::kRunning && is_at_stake() && has_since(kCleared, written_at);
  }

  Stage stage = current_stage();
  mode_t type = 0;
  timespec written_at{};
  bool is_token = false;  ///< It is empty, and a wrapper may take it by a renaming.
  bool is_result = false;
  bool is_guarded = false;
};

/// Before the wrapper writes or makes a file that is no output.
void claim(const Name& name, int folder, const char* path) {
  if (name.type != 0 && name.type != S_IFREG && name.type != S_IFLNK) return;
  if (name.awaits_removal()) syscall(SYS_unlinkat, folder, path, 0);
  name.drop(kCleared);
  name.add(kWrappers);
  if (name.stage == Stage::kFinishedHere) {
    name.add(kResult);
  } else if (name.type == 0) {
    name.drop(kResult);
  }
  if (std::strcmp(program_invocation_short_name, "mkdir") == 0) {
    name.add(kByMkdir);
  } else {
    name.drop(kByMkdir);
  }
}

template <class Open>
auto open_guarded(int folder, const char* path, int flags, Open open) {
  if (!is_on() || path == nullptr || (flags & (O_WRONLY | O_CREAT | O_TRUNC)) == 0)
    return open(path, flags);
  const Marks::Text real = Marks::real_name(folder, path);
  if (real[0] != '/' || !Name(AT_FDCWD, real.data()).is_output()) {
    const Name name(folder, path);
    if (name.type == 0 || name.has(kCleared) || (flags & O_TRUNC) != 0) claim(name, folder, path);
    return open(path, flags);
  }
  const bool adds = (flags & O_APPEND) != 0 || (flags & O_WRONLY) == 0;
  if (adds && (flags & (O_TRUNC | O_EXCL)) == 0) return open(path, flags);
  const int draft = memfd_create("draft", MFD_CLOEXEC);
  const auto file =
      open(Marks::text("/proc/self/fd/%d", draft).data(), flags & ~(O_EXCL | O_NOFOLLOW));
  close(draft);
  return file;
}

int flags_of(const char* mode) {
  return mode[0] == 'r' ? O_RDONLY : O_WRONLY | O_CREAT | (mode[0] == 'a' ? O_APPEND : O_TRUNC);
}

template <class Make>
int make_guarded(int folder, const char* path, Make make) {
  if (!is_on() || path == nullptr) return make();
  const Name name(folder, path);
  if (name.has(kCleared) && (name.type == S_IFDIR || name.is_output())) return 0;
  if (name.type == 0 && !name.has(kWrappers)) name.add(kOwnFolder);
  if (name.type == 0 || name.has(kCleared)) claim(name, folder, path);
  return make();
}

void note_scratch(const char* path) {
  if (is_on()) Name(AT_FDCWD, path).add(kWrappers);
}

template <class Remove>
int remove_guarded(int folder, const char* path, Remove remove) {
  if (!is_on() || path == nullptr) return remove();
  const Name name(folder, path);
  if (!name.must_stay()) {
    const int outcome = remove();
    if (outcome == 0 || errno != ENOTEMPTY || !name.is_at_stake()) return outcome;
  }
  name.add(kCleared);
  return 0;
}

bool holds_what_must_stay(int folder, const char* path) {
  const auto must_stay = [](const char* inside, const struct stat*, int, FTW*) {
    return Name(AT_FDCWD, inside).must_stay() ? 1 : 0;
  };
  constexpr int kOpenFolders = 8;
  return nftw(Marks::real_name(folder, path).data(), must_stay, kOpenFolders, FTW_PHYS) != 0;
}

template <class Rename>
int rename_guarded(int source, const char* from, int folder, const char* to, Rename rename) {
  if (!is_on() || from == nullptr || to == nullptr) return rename();
  const Name old(source, from);
  const Name name(folder, to);
  // `mv` tries this first, to learn whether it is to move a file into a folder.
  if (old.type == 0 || name.type == S_IFDIR) {
    errno = EEXIST;
    return old.type != 0 && name.is_at_stake() && holds_what_must_stay(source, from) ? -1
                                                                                     : rename();
  }
  if ((old.must_stay() && !old.is_token) || name.is_output() ||
      (old.type == S_IFDIR && holds_what_must_stay(source, from))) {
    old.add(kCleared);
    return 0;
  }
  claim(name, folder, to);
  return rename();
}

}  // namespace

// Each gets its symbol by a label, since the headers may declare the name as a macro or inline.
// The next definition is found as the library is loaded, unless it is called even earlier.
// NOLINTBEGIN(bugprone-macro-parentheses, bugprone-reserved-identifier, cert-dcl50-cpp,
// readability-identifier-naming)
#define BELLOWS_GUARDS(name, Result, ...)                                                     \
  using Call_##name = Result(__VA_ARGS__);                                                    \
  [[gnu::visibility("default")]] Result guarded_##name(__VA_ARGS__) __asm__(#name);           \
  static void* const found_##name = dlsym(RTLD_NEXT, #name);                                  \
  static Call_##name* next_##name() {                                                         \
    return reinterpret_cast<Call_##name*>(found_##name != nullptr ? found_##name              \
                                                                  : dlsym(RTLD_NEXT, #name)); \
  }                                                                                           \
  Result guarded_##name(__VA_ARGS__)

#define BELLOWS_OPENS(name, place, call, ...)                                           \
  BELLOWS_GUARDS(name, int, __VA_ARGS__, int flags, ...) {                              \
    va_list rest;                                                                       \
    va_start(rest, flags);                                                              \
    const bool takes_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE; \
    const mode_t mode = takes_mode ? va_arg(rest, mode_t) : 0;                          \
    va_end(rest);                                                                       \
    return open_guarded(place, path, flags,                                             \
                        [&](const char* at, int how) { return next_##name() call; });   \
  }

#define BELLOWS_WRITES(suffix)                                                                   \
  BELLOWS_OPENS(open##suffix, AT_FDCWD, (at, how, mode), const char* path)                       \
  BELLOWS_OPENS(openat##suffix, folder, (folder, at, how, mode), int folder, const char* path)   \
  BELLOWS_GUARDS(creat##suffix, int, const char* path, mode_t mode) {                            \
    return open_guarded(AT_FDCWD, path, flags_of("w"),                                           \
                        [&](const char* at, int) { return next_creat##suffix()(at, mode); });    \
  }                                                                                              \
  BELLOWS_GUARDS(truncate##suffix, int, const char* path, off_t size) {                          \
    return open_guarded(AT_FDCWD, path, O_WRONLY,                                                \
                        [&](const char* at, int) { return next_truncate##suffix()(at, size); }); \
  }                                                                                              \
  BELLOWS_GUARDS(fopen##suffix, FILE*, const char* path, const char* mode) {                     \
    return open_guarded(AT_FDCWD, path, flags_of(mode),                                          \
                        [&](const char* at, int) { return next_fopen##suffix()(at, mode); });    \
  }                                                                                              \
  BELLOWS_GUARDS(freopen##suffix, FILE*, const char* path, const char* mode, FILE* file) {       \
    return open_guarded(AT_FDCWD, path, flags_of(mode), [&](const char* at, int) {               \
      return next_freopen##suffix()(at, mode, file);                                             \
    });                                                                                          \
  }                                                                                              \
  BELLOWS_GUARDS(mkstemp##suffix, int, char* pattern) {                                          \
    const int file = next_mkstemp##suffix()(pattern);                                            \
    if (file >= 0) note_scratch(pattern);                                                        \
    return file;                                                                                 \
  }                                                                                              \
  BELLOWS_GUARDS(mkostemp##suffix, int, char* pattern, int flags) {                              \
    const int file = next_mkostemp##suffix()(pattern, flags);                                    \
    if (file >= 0) note_scratch(pattern);                                                        \
    return file;                                                                                 \
  }
BELLOWS_WRITES()
BELLOWS_WRITES(64)

#define BELLOWS_UNPACK(...) __VA_ARGS__
#define BELLOWS_CHANGES(name, guard, names, call, ...)                      \
  BELLOWS_GUARDS(name, int, __VA_ARGS__) {                                  \
    return guard(BELLOWS_UNPACK names, [&] { return next_##name() call; }); \
  }
using Path = const char*;
BELLOWS_CHANGES(mkdir, make_guarded, (AT_FDCWD, path), (path, mode), Path path, mode_t mode)
BELLOWS_CHANGES(mkdirat, make_guarded, (at, path), (at, path, mode), int at, Path path, mode_t mode)
BELLOWS_CHANGES(symlink, make_guarded, (AT_FDCWD, to), (from, to), Path from, Path to)
BELLOWS_CHANGES(symlinkat, make_guarded, (at, to), (from, at, to), Path from, int at, Path to)
BELLOWS_CHANGES(linkat, make_guarded, (at, to), (in, from, at, to, how), int in, Path from, int at,
                Path to, int how)
BELLOWS_CHANGES(unlink, remove_guarded, (AT_FDCWD, path), (path), Path path)
BELLOWS_CHANGES(remove, remove_guarded, (AT_FDCWD, path), (path), Path path)
BELLOWS_CHANGES(rmdir, remove_guarded, (AT_FDCWD, path), (path), Path path)
BELLOWS_CHANGES(unlinkat, remove_guarded, (at, path), (at, path, how), int at, Path path, int how)
BELLOWS_CHANGES(rename, rename_guarded, (AT_FDCWD, from, AT_FDCWD, to), (from, to), Path from,
                Path to)
BELLOWS_CHANGES(renameat, rename_guarded, (in, from, at, to), (in, from, at, to), int in, Path from,
                int at, Path to)
BELLOWS_CHANGES(renameat2, rename_guarded, (in, from, at, to), (in, from, at, to, how), int in,
                Path from, int at, Path to, unsigned how)
// NOLINTEND(bugprone-macro-parentheses, bugprone-reserved-identifier, cert-dcl50-cpp,
// readability-identifier-naming)

}  // namespace bellows::cli
