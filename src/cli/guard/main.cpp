// A library that is preloaded into a job's wrapper, such as `rm -rf out; mkdir out; exec model`,
// and into the wrapper's commands. Every node runs those, so a change that rules.hpp does not allow
// only seems to succeed. The runtime turns all that off in the program.
//
// A seccomp filter would miss no call, but would stay on the node that the wrapper becomes.

#include <dlfcn.h>
#include <ftw.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdarg>

#include "cli/guard/rules.hpp"

namespace bellows::cli::guard {
namespace {

/// A larger file is not made again in memory.
constexpr off_t kMaxDraftBytes = off_t{64} << 20;
constexpr int kOpenFolders = 8;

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

/// A rehearsal may well fail, for lack of outputs. That says nothing of the node.
bool is_forgiven(int status) {
  const Marks run = Marks::of_run();
  return status != 0 && stage_now() == Stage::kRehearsing && run.has(kSucceeded) &&
         run.process(kBegun) == getpid();
}

/// First, since after a setenv() bash finds no other variable until its main() has begun.
[[gnu::constructor(101)]] void watch_first_process() {
  if (!is_on()) return;
  if (!Marks::of_run().has(kBegun)) Marks::of_run().add(kBegun, getpid());
  const auto forgive = [](int status, void*) {
    if (!is_forgiven(status)) return;
    std::fflush(nullptr);
    std::_Exit(0);
  };
  on_exit(forgive, nullptr);
}

bool starts_with(const char* text, const char* start) {
  return std::strncmp(text, start, std::strlen(start)) == 0;
}

/// As `tee` does in `model | tee run.log`, however late it comes to open its file.
bool reads_from_program() {
  struct stat input{};
  return fstat(STDIN_FILENO, &input) == 0 && S_ISFIFO(input.st_mode) &&
         Marks::of_pipe(input.st_ino).has(kLive);
}

/// An amendment's script may not remove an unknown file, but it may put another in its place.
void catch_up(const Name& name, int folder, const char* path) {
  if (name.stage == Stage::kAmending && name.has(kPretended))
    syscall(SYS_unlinkat, folder, path, 0);
}

template <class Open>
auto open_draft(const Name& name, const char* real, int flags, Open open) {
  name.note_pretence();
  flags &= ~(O_EXCL | O_NOFOLLOW);
  if ((flags & O_WRONLY) != 0 && name.size > kMaxDraftBytes) return open("/dev/null", flags);
  int draft = memfd_create(Marks::text("%s%s", node::kGuardsDraft, real).data(), MFD_CLOEXEC);
  if (draft < 0) draft = memfd_create("draft", MFD_CLOEXEC);
  if ((flags & (O_WRONLY | O_TRUNC)) == 0) {
    const auto file = static_cast<int>(syscall(SYS_openat, AT_FDCWD, real, O_RDONLY | O_CLOEXEC));
    while (sendfile(draft, file, nullptr, kMaxDraftBytes) > 0) {
    }
    close(file);
  }
  const auto file = open(Marks::text("/proc/self/fd/%d", draft).data(), flags);
  close(draft);
  return file;
}

bool is_open(int file) {
  return file >= 0;
}

bool is_open(const FILE* file) {
  return file != nullptr;
}

template <class Open>
auto open_guarded(int folder, const char* path, int flags, Open open) {
  if (!is_on() || path == nullptr || (flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == 0)
    return open(path, flags);
  const Marks::Text real = Marks::real_name(folder, path);
  const int adding = (flags & ~O_TRUNC) | O_APPEND;
  if (starts_with(real.data(), "/proc/") || starts_with(real.data(), "/sys/"))
    return open(path, flags);
  if (starts_with(path, "/dev/std") || starts_with(path, "/dev/fd/") || starts_with(path, "/proc/"))
    return open(path, adding);
  const Name name = real[0] == '/' ? Name(AT_FDCWD, real.data()) : Name(folder, path);
  if (name.type != 0 && name.type != S_IFREG && name.type != S_IFLNK) return open(path, flags);

  const bool may_be_log = (flags & (O_WRONLY | O_EXCL)) == O_WRONLY;
  const Marks::Kind log = (flags & O_APPEND) != 0 ? kAddedTo : kStream;
  const bool is_fed = may_be_log && reads_from_program();
  if (is_fed) name.add(log);
  if (name.is_rehearsed() && !is_fed) return open_draft(name, real.data(), flags, open);
  if (is_fed || (may_be_log && name.stage != Stage::kFree && name.has(log)))
    return open(path, adding);
  if (real[0] == '\0' || name.may_be_written()) {
    const bool makes = name.type == 0 || (flags & O_TRUNC) != 0 || name.has(kPretended);
    if ((flags & O_CREAT) != 0) catch_up(name, folder, path);
    const auto file = open(path, flags);
    if (is_open(file) && makes) name.note_made();
    if (is_open(file) && may_be_log && reads_from_program()) name.add(log);
    return file;
  }
  if (name.has(kPretended)) return open_draft(name, real.data(), flags, open);
  const bool destroys = (flags & O_TRUNC) != 0 || (flags & (O_WRONLY | O_APPEND)) == O_WRONLY;
  if ((flags & O_EXCL) != 0 ? name.has(kCleared) : destroys && !name.holds_nothing())
    return open_draft(name, real.data(), flags, open);
  return open(path, flags & ~O_TRUNC);
}

int flags_of(const char* mode) {
  const int access = std::strchr(mode, '+') != nullptr ? O_RDWR : O_WRONLY;
  if (mode[0] == 'r') return access & O_RDWR;
  return access | O_CREAT | (mode[0] == 'a' ? O_APPEND : O_TRUNC) |
         (std::strchr(mode, 'x') != nullptr ? O_EXCL : 0);
}

/// `mode`, as far as it can follow what the guard has made of its flags.
Marks::Text mode_for(const char* mode, int flags) {
  Marks::Text now = Marks::text("%s", mode);
  if ((flags & O_APPEND) != 0) now[0] = 'a';
  if (char* const only_new = std::strchr(now.data(), 'x');
      only_new != nullptr && (flags & O_EXCL) == 0)
    *only_new = 'b';
  return now;
}

template <class Make>
int make_guarded(int folder, const char* path, Make make) {
  if (!is_on() || path == nullptr) return make();
  const Name name(folder, path);
  const bool seems_absent = name.type == 0 || name.has(kCleared) || name.has(kPretended);
  if (name.may_be_written()) {
    catch_up(name, folder, path);
  } else if (seems_absent) {
    name.note_pretence();
    return 0;
  }
  if (make() == 0) {
    name.note_made();
    return 0;
  }
  const int error = errno;
  if (error == EEXIST && name.has(kPretended) && Name(folder, path).type == S_IFDIR) return 0;
  errno = error;
  return -1;
}

void note_scratch(const char* path) {
  if (!is_on()) return;
  const Name name(AT_FDCWD, path);
  name.note_made();
  name.add(kScratch);
}

template <class Remove>
int remove_guarded(int folder, const char* path, Remove remove) {
  if (!is_on() || path == nullptr) return remove();
  const Name name(folder, path);
  if (name.stage == Stage::kFree) return remove();
  // Also if it is absent, since another node may make it first.
  if (!name.is_rehearsed()) name.add(kPretended);
  if (name.may_go()) {
    const int outcome = remove();
    if (outcome == 0) name.drop(kMade);
    if (outcome == 0 || errno != ENOTEMPTY) return outcome;
  }
  name.add(kCleared);
  return 0;
}

int remove_if_own(int folder, const char* path, int how) {
  return remove_guarded(folder, path,
                        [&] { return static_cast<int>(syscall(SYS_unlinkat, folder, path, how)); });
}

template <class Change>
int mode_guarded(int folder, const char* path, Change change) {
  return is_on() && path != nullptr && Name(folder, path).is_rehearsed() ? 0 : change();
}

bool holds_what_must_stay(int folder, const char* path) {
  const auto must_stay = [](const char* inside, const struct stat*, int, FTW*) {
    return Name(AT_FDCWD, inside).may_go() ? 0 : 1;
  };
  return nftw(Marks::real_name(folder, path).data(), must_stay, kOpenFolders, FTW_PHYS) != 0;
}

template <class Rename>
int rename_guarded(int source, const char* from, int folder, const char* to, Rename rename) {
  if (!is_on() || from == nullptr || to == nullptr) return rename();
  const Name old(source, from);
  const Name name(folder, to);
  if (old.type == 0) return rename();
  if (name.may_be_written() && (old.may_go() || old.holds_nothing()) &&
      (old.type != S_IFDIR || old.stage == Stage::kFree || !holds_what_must_stay(source, from))) {
    if (rename() != 0) return -1;
    old.drop(kMade);
    name.note_made();
    return 0;
  }
  // `mv` tries this first, to learn whether it is to move a file into a folder.
  if (name.type == S_IFDIR && (old.type != S_IFDIR || !name.has(kPretended))) {
    errno = EEXIST;
    return -1;
  }
  name.note_pretence();
  if (old.stage <= Stage::kPreparing || old.has(kScratch)) {
    if (old.type != S_IFDIR) return remove_if_own(source, from, 0);
    const auto clear = [](const char* inside, const struct stat*, int kind, FTW*) {
      return remove_if_own(AT_FDCWD, inside, kind == FTW_DP ? AT_REMOVEDIR : 0);
    };
    return nftw(Marks::real_name(source, from).data(), clear, kOpenFolders, FTW_PHYS | FTW_DEPTH);
  }
  old.add(kCleared);
  return 0;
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
  [[maybe_unused]] static Call_##name* next_##name() {                                        \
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
    return guarded_open##suffix(path, flags_of("w"), mode);                                      \
  }                                                                                              \
  BELLOWS_GUARDS(truncate##suffix, int, const char* path, off_t size) {                          \
    return open_guarded(AT_FDCWD, path, O_WRONLY,                                                \
                        [&](const char* at, int) { return next_truncate##suffix()(at, size); }); \
  }                                                                                              \
  BELLOWS_GUARDS(fopen##suffix, FILE*, const char* path, const char* mode) {                     \
    return open_guarded(AT_FDCWD, path, flags_of(mode), [&](const char* at, int how) {           \
      return next_fopen##suffix()(at, mode_for(mode, how).data());                               \
    });                                                                                          \
  }                                                                                              \
  BELLOWS_GUARDS(freopen##suffix, FILE*, const char* path, const char* mode, FILE* file) {       \
    return open_guarded(AT_FDCWD, path, flags_of(mode), [&](const char* at, int how) {           \
      return next_freopen##suffix()(at, mode_for(mode, how).data(), file);                       \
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

BELLOWS_GUARDS(mkdtemp, char*, char* pattern) {
  char* const made = next_mkdtemp()(pattern);
  if (made != nullptr) note_scratch(made);
  return made;
}

BELLOWS_GUARDS(_exit, void, int status) {
  next__exit()(is_forgiven(status) ? 0 : status);
}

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
BELLOWS_CHANGES(chmod, mode_guarded, (AT_FDCWD, path), (path, mode), Path path, mode_t mode)
BELLOWS_CHANGES(fchmodat, mode_guarded, (at, path), (at, path, mode, how), int at, Path path,
                mode_t mode, int how)
BELLOWS_CHANGES(link, make_guarded, (AT_FDCWD, to), (from, to), Path from, Path to)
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

}  // namespace bellows::cli::guard
