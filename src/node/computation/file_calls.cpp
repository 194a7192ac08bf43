// The C library's calls that open or ask for a file by name, those that read, lseek(), dup() and
// those for threads. Defined in the program itself, these are found before the library's own, by
// C++'s streams, Fortran's OPEN and HDF5 too. Each passes its call on, having asked Inputs which
// file is meant. Most are weak, so a program may define its own.

#include "node/computation/file_calls.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <memory>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "node/computation/draft_folders.hpp"
#include "node/computation/fence.hpp"
#include "node/computation/watched_call.hpp"

// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::weak]] void __sanitizer_symbolize_pc();

namespace bellows::node {
namespace {

bool wants_more(int rights) {
  return (rights & (W_OK | X_OK)) != 0;
}
bool wants_more(void* /*status*/) {
  return false;
}

void before_reading_on(int descriptor) {
  Inputs* const inputs = programs_inputs();
  if (inputs != nullptr && !inputs->is_in_main())
    report([&] { inputs->left_open().reading_on(descriptor); });
}

template <class Seek>
off_t seek_watched(int descriptor, off_t offset, int whence, Seek seek) {
  if (Inputs* const inputs = Inputs::of_process()) {
    report([&] {
      // One who is told that a file is at its start may skip the seek there.
      if (inputs->may_place() && (whence != SEEK_CUR || (offset == 0 && seek() == 0)))
        inputs->left_open().placing(descriptor);
      if (inputs->may_place() && whence == SEEK_CUR) inputs->left_open().telling(descriptor);
    });
  }
  // A search for a hole, or for data, has errors of its own.
  return whence <= SEEK_END ? read_watched(descriptor, seek) : seek();
}

/// A link that main() only follows must agree with the copy that it comes to, as in its size.
const char* place_to_ask(Inputs& inputs, int folder, const char* path) {
  const char* const place = inputs.kept().substitute(folder, path);
  const RealName* const real =
      place == path && inputs.is_in_main() ? inputs.real_name(folder, path) : nullptr;
  return real == nullptr ? place : inputs.kept().substitute(AT_FDCWD, real->path.c_str());
}

/// `ask` takes the path to ask about. `detail` is where its answer goes, if not a number.
template <class Detail, class Ask>
int ask_watched(int folder, const char* path, Detail detail, Ask ask) {
  Inputs* const inputs = path == nullptr ? nullptr : Inputs::of_process();
  if (inputs == nullptr) return ask(path);
  const char* const place = place_to_ask(*inputs, folder, path);
  const int outcome =
      call_watched({folder, path, place, wants_more(detail)}, [&] { return ask(place); });
  if (outcome == 0 && place != path) {
    inputs->found_copy(folder, path);
  } else if (outcome == 0 || errno == ENOENT) {
    inputs->asked(folder, path, outcome == 0, std::is_pointer_v<Detail>);
  }
  return outcome;
}

const RealName* real_name(int folder, const char* path) {
  Inputs* const inputs = path == nullptr ? nullptr : Inputs::of_process();
  return inputs == nullptr ? nullptr : inputs->real_name(folder, path);
}

/// The same, for a call that gives the program another name for the file.
const RealName* follow(int folder, const char* path) {
  Inputs* const inputs = path == nullptr ? nullptr : Inputs::of_process();
  if (inputs != nullptr) inputs->following(folder, path);
  return real_name(folder, path);
}

/// Allocators call readlink() before main(), when they cannot yet give the memory that Inputs
/// needs.
template <class Call>
ssize_t read_link(int folder, const char* path, char* to, std::size_t bytes, Call call) {
  const RealName* const real = own_work() != Work::kRuntime ? follow(folder, path) : nullptr;
  if (real == nullptr) return call();
  if (!real->link.empty() && bytes > 0) return static_cast<ssize_t>(real->link.copy(to, bytes));
  errno = EINVAL;
  return -1;
}

/// For a question that does not follow links, and has had the `outcome`. It is about the
/// original: a copy is no link.
int tell_of_link(int outcome, int folder, const char* path, void* status) {
  const RealName* const real = outcome == 0 ? real_name(folder, path) : nullptr;
  if (real == nullptr) return outcome;
  auto* const file = static_cast<struct stat*>(status);
  if (real->link.empty()) return S_ISLNK(file->st_mode) ? fstatat(folder, path, file, 0) : outcome;
  file->st_mode = S_IFLNK | ACCESSPERMS;
  file->st_size = static_cast<off_t>(real->link.size());
  return outcome;
}
int tell_of_link(int outcome, int /*folder*/, const char* /*path*/, int /*rights*/) {
  return outcome;
}

int note_copy(int descriptor, int copy) {
  if (Inputs* const inputs = copy < 0 ? nullptr : programs_inputs())
    inputs->duplicated(descriptor, copy);
  return copy;
}

struct ThreadStart {
  void* (*function)(void*);
  void* argument;
  bool inherits_filter;
  LeftOpen::Placed placed = {};
};

void* start_thread(void* given) {
  const ThreadStart start = *std::unique_ptr<ThreadStart>(static_cast<ThreadStart*>(given));
  set_own_work(Work::kProgram);
  LeftOpen::inherit(start.placed);
  fence::watch_reads(start.inherits_filter);
  return start.function(start.argument);
}

int descriptor_of(int file) {
  return file;
}
int descriptor_of(FILE* file) {
  return file == nullptr ? -1 : fileno(file);
}
FILE* stream_of(int /*file*/) {
  return nullptr;
}
FILE* stream_of(FILE* file) {
  return file;
}
template <class File>
File failure() {
  if constexpr (std::is_pointer_v<File>)
    return nullptr;
  else
    return -1;
}

int discard(int file) {
  close(file);
  return -1;
}
FILE* discard(FILE* file) {
  std::fclose(file);
  return nullptr;
}

/// Plus one. In a stripped program, one that began other than zero would seem a constant of main().
thread_local int last_opened = 0;

bool is_in_library_that_keeps_places(const void* code) {
  Dl_info place{};
  if (code == nullptr || dladdr(code, &place) == 0 || place.dli_fname == nullptr) return false;
  const std::string library = std::filesystem::path(place.dli_fname).filename();
  const auto is = [&](const char* name) { return library.starts_with(name); };
  return is("libhdf5") || is("libnetcdf") || is("libcfitsio");
}

/// It reads files for a report, on a thread that may hold any lock of ours, and with another heap.
bool is_in_sanitizer(const void* code) {
  Dl_info place{};
  return __sanitizer_symbolize_pc != nullptr && dladdr(code, &place) != 0 &&
         std::strstr(place.dli_fname, "san.so") != nullptr;
}

/// The search is slow, and takes the loader's lock.
bool keeps_places(const void* code) {
  thread_local const void* last = nullptr;
  thread_local bool found = false;
  if (std::exchange(last, code) != code) found = is_in_library_that_keeps_places(code);
  return found;
}

/// `open` takes the path to open.
template <class Open>
auto open_watched(int folder, const char* path, int flags, Open open,
                  const void* caller = nullptr) {
  if (is_in_sanitizer(caller)) return pass_on([&] { return open(path); });
  Inputs* const inputs = path == nullptr ? nullptr : Inputs::of_process();
  if (inputs == nullptr) return open(path);
  const bool only_reads = (flags & fence::kWritingFlags) == 0 || fence::MayOnlyRead::is_so();
  const char* const place =
      only_reads && !only_writes(flags) ? inputs->kept().substitute(folder, path) : path;
  // The fence judges an opening that may write, and must know it for the program's.
  const bool may_write = (flags & fence::kWritingFlags) != 0;
  // A copy is never written, not even in the process that has no fence.
  if (may_write && place != path) {
    errno = EROFS;
    return failure<decltype(open(path))>();
  }
  auto file = may_write ? open(place)
                        : call_watched({folder, path, place, (flags & O_NOATIME) != 0},
                                       [&] { return open(place); });
  if (descriptor_of(file) < 0) {
    if (!only_writes(flags)) inputs->could_not_open(folder, path, flags, errno);
    return file;
  }
  const bool is_librarys = own_work() == Work::kProgram && keeps_places(caller);
  if (!inputs->opened({folder, path, flags, descriptor_of(file), stream_of(file), is_librarys})) {
    file = discard(file);
    errno = ESTALE;
  }
  last_opened = descriptor_of(file) + 1;
  return file;
}

template <class Reopen>
FILE* reopen_watched(const char* path, int flags, FILE* file, Reopen reopen) {
  before_closing(file);
  return open_watched(AT_FDCWD, path, flags, reopen);
}

int flags_of(std::string_view mode) {
  const int making = mode.starts_with('r')                      ? 0
                     : mode.starts_with('a')                    ? O_CREAT | O_APPEND
                     : mode.find('x') != std::string_view::npos ? O_CREAT | O_EXCL
                                                                : O_CREAT | O_TRUNC;
  if (mode.find('+') != std::string_view::npos) return making | O_RDWR;
  return making | (making == 0 ? O_RDONLY : O_WRONLY);
}

/// In that section it allocates as the program does: see src/hooks/bellows.ld.in.
[[gnu::noinline, gnu::section(".text.for_program")]] char* copy_for_program(const char* text,
                                                                            void* to) {
  const std::size_t bytes = std::strlen(text) + 1;
  if (to == nullptr) to = std::malloc(bytes);
  return to == nullptr ? nullptr : static_cast<char*>(std::memcpy(to, text, bytes));
}

bool takes_mode(int flags) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses, bugprone-reserved-identifier, cert-dcl50-cpp)
#define BELLOWS_TAKE_MODE                                           \
  va_list rest;                                                     \
  va_start(rest, flags);                                            \
  const mode_t mode = takes_mode(flags) ? va_arg(rest, mode_t) : 0; \
  va_end(rest)

#define BELLOWS_OPENS(suffix)                                                                      \
  BELLOWS_STANDS_IN(open##suffix, int, const char* path, int flags, ...) {                         \
    BELLOWS_TAKE_MODE;                                                                             \
    return open_watched(                                                                           \
        AT_FDCWD, path, flags,                                                                     \
        [&](const char* at) { return next_open##suffix()(at, flags, mode); },                      \
        __builtin_return_address(0));                                                              \
  }                                                                                                \
  BELLOWS_STANDS_IN(openat##suffix, int, int folder, const char* path, int flags, ...) {           \
    BELLOWS_TAKE_MODE;                                                                             \
    return open_watched(folder, path, flags, [&](const char* at) {                                 \
      return next_openat##suffix()(folder, at, flags, mode);                                       \
    });                                                                                            \
  }                                                                                                \
  BELLOWS_STANDS_IN(__open##suffix##_2, int, const char* path, int flags) {                        \
    return open_watched(                                                                           \
        AT_FDCWD, path, flags,                                                                     \
        [&](const char* at) { return next___open##suffix##_2()(at, flags); },                      \
        __builtin_return_address(0));                                                              \
  }                                                                                                \
  BELLOWS_STANDS_IN(__openat##suffix##_2, int, int folder, const char* path, int flags) {          \
    return open_watched(folder, path, flags, [&](const char* at) {                                 \
      return next___openat##suffix##_2()(folder, at, flags);                                       \
    });                                                                                            \
  }                                                                                                \
  BELLOWS_ALWAYS_STANDS_IN(fopen##suffix, FILE*, const char* path, const char* mode) {             \
    return open_watched(                                                                           \
        AT_FDCWD, path, flags_of(mode),                                                            \
        [&](const char* at) { return next_fopen##suffix()(at, mode); },                            \
        __builtin_return_address(0));                                                              \
  }                                                                                                \
  BELLOWS_STANDS_IN(freopen##suffix, FILE*, const char* path, const char* mode, FILE* file) {      \
    return reopen_watched(path, flags_of(mode), file,                                              \
                          [&](const char* at) { return next_freopen##suffix()(at, mode, file); }); \
  }

// A program that asks for a file's size, or whether it exists, must hear of the one that it reads.
#define BELLOWS_ASKS(name, following, Detail, follows_links)                        \
  BELLOWS_STANDS_IN(name, int, const char* path, Detail detail) {                   \
    if (is_in_sanitizer(__builtin_return_address(0)))                               \
      return pass_on([&] { return next_##name()(path, detail); });                  \
    const int outcome = ask_watched(AT_FDCWD, path, detail, [&](const char* at) {   \
      return (at == path ? next_##name() : next_##following())(at, detail);         \
    });                                                                             \
    return follows_links ? outcome : tell_of_link(outcome, AT_FDCWD, path, detail); \
  }
#define BELLOWS_ASKS_AT(name, Detail)                                                              \
  BELLOWS_STANDS_IN(name, int, int folder, const char* path, Detail detail, int flags) {           \
    const int outcome = ask_watched(folder, path, detail, [&](const char* at) {                    \
      return next_##name()(folder, at, detail, at == path ? flags : flags & ~AT_SYMLINK_NOFOLLOW); \
    });                                                                                            \
    return (flags & AT_SYMLINK_NOFOLLOW) == 0 ? outcome                                            \
                                              : tell_of_link(outcome, folder, path, detail);       \
  }

BELLOWS_OPENS()
BELLOWS_OPENS(64)
BELLOWS_ASKS(access, access, int, true)
BELLOWS_ASKS(stat, stat, void*, true)
BELLOWS_ASKS(stat64, stat64, void*, true)
BELLOWS_ASKS(lstat, stat, void*, false)
BELLOWS_ASKS(lstat64, stat64, void*, false)
BELLOWS_ASKS_AT(faccessat, int)
BELLOWS_ASKS_AT(fstatat, void*)
BELLOWS_ASKS_AT(fstatat64, void*)

BELLOWS_STANDS_IN(statx, int, int folder, const char* path, int flags, unsigned wanted, void* to) {
  return ask_watched(folder, path, to, [&](const char* at) {
    return next_statx()(folder, at, at == path ? flags : flags & ~AT_SYMLINK_NOFOLLOW, wanted, to);
  });
}

BELLOWS_STANDS_IN(readlink, ssize_t, const char* path, char* to, std::size_t bytes) {
  return read_link(AT_FDCWD, path, to, bytes, [&] { return next_readlink()(path, to, bytes); });
}

BELLOWS_STANDS_IN(readlinkat, ssize_t, int folder, const char* path, char* to, std::size_t bytes) {
  return read_link(folder, path, to, bytes,
                   [&] { return next_readlinkat()(folder, path, to, bytes); });
}

BELLOWS_STANDS_IN(__readlink_chk, ssize_t, const char* path, char* to, std::size_t bytes,
                  std::size_t room) {
  return bytes <= room ? stand_in_readlink(path, to, bytes)
                       : next___readlink_chk()(path, to, bytes, room);
}

BELLOWS_STANDS_IN(__readlinkat_chk, ssize_t, int folder, const char* path, char* to,
                  std::size_t bytes, std::size_t room) {
  return bytes <= room ? stand_in_readlinkat(folder, path, to, bytes)
                       : next___readlinkat_chk()(folder, path, to, bytes, room);
}

BELLOWS_STANDS_IN(realpath, char*, const char* path, char* to) {
  std::array<char, PATH_MAX> found{};  // An old version of the library's cannot do without.
  const RealName* const real = follow(AT_FDCWD, path);
  const char* const name = real != nullptr
                               ? real->path.c_str()
                               : next_realpath()(path, to != nullptr ? to : found.data());
  Inputs* const inputs = real == nullptr && path != nullptr ? programs_inputs() : nullptr;
  if (inputs != nullptr && !inputs->is_in_main()) inputs->asked(AT_FDCWD, path, name != nullptr);
  if (name == nullptr || name == to) return name == nullptr ? nullptr : to;
  return copy_for_program(name, to);
}

BELLOWS_STANDS_IN(__realpath_chk, char*, const char* path, char* to, std::size_t bytes) {
  return bytes >= PATH_MAX ? stand_in_realpath(path, to) : next___realpath_chk()(path, to, bytes);
}

BELLOWS_STANDS_IN(read, ssize_t, int descriptor, void* to, std::size_t bytes) {
  before_reading_on(descriptor);
  before_writing(to, bytes);
  return read_watched(descriptor, [&] { return next_read()(descriptor, to, bytes); });
}

BELLOWS_STANDS_IN(__read_chk, ssize_t, int descriptor, void* to, std::size_t bytes,
                  std::size_t room) {
  return bytes <= room ? stand_in_read(descriptor, to, bytes)
                       : next___read_chk()(descriptor, to, bytes, room);
}

BELLOWS_STANDS_IN(readv, ssize_t, int descriptor, const void* parts, int count) {
  before_reading_on(descriptor);
  return read_watched(descriptor, [&] { return next_readv()(descriptor, parts, count); });
}

#define BELLOWS_READS(suffix)                                                                    \
  BELLOWS_STANDS_IN(pread##suffix, ssize_t, int descriptor, void* to, std::size_t bytes,         \
                    off_t from) {                                                                \
    before_writing(to, bytes);                                                                   \
    return read_watched(descriptor,                                                              \
                        [&] { return next_pread##suffix()(descriptor, to, bytes, from); });      \
  }                                                                                              \
  BELLOWS_STANDS_IN(__pread##suffix##_chk, ssize_t, int descriptor, void* to, std::size_t bytes, \
                    off_t from, std::size_t room) {                                              \
    return bytes <= room ? stand_in_pread##suffix(descriptor, to, bytes, from)                   \
                         : next___pread##suffix##_chk()(descriptor, to, bytes, from, room);      \
  }                                                                                              \
  BELLOWS_STANDS_IN(preadv##suffix, ssize_t, int descriptor, const void* parts, int count,       \
                    off_t from) {                                                                \
    return read_watched(descriptor,                                                              \
                        [&] { return next_preadv##suffix()(descriptor, parts, count, from); });  \
  }                                                                                              \
  BELLOWS_STANDS_IN(fstat##suffix, int, int descriptor, void* status) {                          \
    return read_watched(descriptor, [&] { return next_fstat##suffix()(descriptor, status); });   \
  }

BELLOWS_READS()
BELLOWS_READS(64)

BELLOWS_STANDS_IN(lseek, off_t, int descriptor, off_t offset, int whence) {
  return seek_watched(descriptor, offset, whence,
                      [&] { return next_lseek()(descriptor, offset, whence); });
}

BELLOWS_STANDS_IN(lseek64, off_t, int descriptor, off_t offset, int whence) {
  return seek_watched(descriptor, offset, whence,
                      [&] { return next_lseek64()(descriptor, offset, whence); });
}

BELLOWS_STANDS_IN(dup, int, int descriptor) {
  return note_copy(descriptor, next_dup()(descriptor));
}

BELLOWS_STANDS_IN(dup2, int, int descriptor, int copy) {
  return note_copy(descriptor, next_dup2()(descriptor, copy));
}

BELLOWS_STANDS_IN(dup3, int, int descriptor, int copy, int flags) {
  return note_copy(descriptor, next_dup3()(descriptor, copy, flags));
}

#define BELLOWS_CONTROLS(name)                                                   \
  BELLOWS_STANDS_IN(name, int, int descriptor, int command, ...) {               \
    va_list rest;                                                                \
    va_start(rest, command);                                                     \
    const int outcome = next_##name()(descriptor, command, va_arg(rest, void*)); \
    va_end(rest);                                                                \
    const bool copies = command == F_DUPFD || command == F_DUPFD_CLOEXEC;        \
    return copies ? note_copy(descriptor, outcome) : outcome;                    \
  }
BELLOWS_CONTROLS(fcntl)
BELLOWS_CONTROLS(fcntl64)

BELLOWS_STANDS_IN(pthread_create, int, pthread_t* thread, const pthread_attr_t* attributes,
                  void* (*function)(void*), void* argument) {
  Inputs* const inputs = programs_inputs();
  if (inputs == nullptr) return next_pthread_create()(thread, attributes, function, argument);
  auto start =
      std::make_unique<ThreadStart>(ThreadStart{function, argument, fence::watches_reads()});
  if (inputs->may_place()) report([&] { start->placed = inputs->left_open().placed(); });
  const int error = next_pthread_create()(thread, attributes, start_thread, start.get());
  if (error == 0) std::ignore = start.release();
  return error;
}

BELLOWS_STANDS_IN(pthread_join, int, pthread_t thread, void** result) {
  const int error = next_pthread_join()(thread, result);
  if (error == 0) draft_folders::note_join(thread);
  return error;
}

BELLOWS_STANDS_IN(dlclose, int, void* handle) {
  link_map* library = nullptr;
  Inputs* const inputs = Inputs::of_process();
  if (inputs != nullptr && handle != nullptr &&
      dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&library)) == 0)
    inputs->closing_library(library->l_name);
  return next_dlclose()(handle);
}
// NOLINTEND(bugprone-macro-parentheses, bugprone-reserved-identifier, cert-dcl50-cpp)

int last_opened_descriptor() {
  return last_opened - 1;
}

Inputs* watched_inputs() {
  link_process_calls();
  link_listing_calls();
  link_zlib_calls();
  link_aio_calls();
  return Inputs::of_process();
}

}  // namespace bellows::node
