// The C library's calls that take a file's name, lseek(), dup(), those that read or write, and
// pthread_create(). Defined in the program itself, these are found before the library's own, by
// C++'s streams, Fortran's OPEN and HDF5 too. Each passes its call on, having asked Inputs which
// file is meant. Most are weak, so a program may define its own.

#include "node/computation/file_calls.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "grid/call.hpp"
#include "node/computation/call_filter.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/name_changes.hpp"
#include "node/computation/repeated_commands.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

bool wants_more(int rights) {
  return (rights & (W_OK | X_OK)) != 0;
}
bool wants_more(void* /*status*/) {
  return false;
}

void before_reading(int descriptor) {
  Inputs* const inputs = programs_inputs();
  if (inputs == nullptr) return;
  inputs->streams().bypassed(descriptor);
  inputs->reading(descriptor);
}

void before_reading_on(int descriptor) {
  before_reading(descriptor);
  Inputs* const inputs = programs_inputs();
  if (inputs != nullptr && !inputs->is_in_main())
    report([&] { inputs->left_open().reading_on(descriptor); });
}

[[maybe_unused]] void before_mapping(int descriptor, bool writes) {
  Inputs* const inputs = programs_inputs();
  if (inputs == nullptr) return;
  if (writes) inputs->mapping(descriptor);
  inputs->streams().mapped(descriptor);
  inputs->reading(descriptor);
}

/// On any thread, since a library empties its buffers as the process ends.
void before_writing(int descriptor) {
  Inputs* const inputs = Inputs::of_process();
  if (inputs == nullptr) return;
  inputs->streams().bypassed(descriptor);
  inputs->writing(descriptor);
}

using Parts = std::span<const iovec>;

Parts parts_of(const void* parts, int count) {
  return {static_cast<const iovec*>(parts), static_cast<std::size_t>(std::max(count, 0))};
}

std::array<iovec, 1> one_part(const void* from, std::size_t bytes) {
  return {{{const_cast<void*>(from), bytes}}};
}

ssize_t bytes_in(Parts parts) {
  std::size_t bytes = 0;
  for (const iovec& part : parts) bytes += part.iov_len;
  return static_cast<ssize_t>(bytes);
}

ssize_t swallow(int descriptor, Parts parts) {
  for (const iovec& part : parts) {
    const std::string_view bytes(static_cast<const char*>(part.iov_base), part.iov_len);
    if (Repeat::for_writes()->swallow(descriptor, bytes))
      report([&] { lseek(descriptor, std::ssize(bytes), SEEK_CUR); });
  }
  return bytes_in(parts);
}

template <class Write>
ssize_t write_watched(int descriptor, Parts parts, Write write) {
  Inputs* const inputs = Inputs::of_process();
  if (inputs == nullptr) return write();
  before_writing(descriptor);
  const bool swallows = is_write_swallowed(descriptor);
  report([&] {
    const auto begun = inputs->logs().writing(descriptor, swallows);
    if (begun && grid::own_call() && Repeat::for_writes() == nullptr)
      inputs->retries().beginning(*begun);
  });
  const ssize_t bytes = swallows ? swallow(descriptor, parts) : write();
  report([&] { inputs->logs().wrote(descriptor, bytes); });
  return bytes;
}

/// Linux sends even these to the end of a file that appends.
template <class Write>
ssize_t write_at_place(int descriptor, Parts parts, Write write) {
  if (is_write_swallowed(descriptor)) return bytes_in(parts);
  std::optional<int> other;
  if (Inputs* const inputs = Inputs::of_process())
    report([&] { other = inputs->logs().for_chosen_place(descriptor); });
  const ssize_t bytes = write(other.value_or(descriptor));
  if (other) report([&] { close(*other); });
  return bytes;
}

template <class Truncate>
int truncate_watched(int descriptor, off_t size, Truncate truncate) {
  before_writing(descriptor);
  if (is_write_swallowed(descriptor)) {
    Repeat::for_writes()->swallow_cut(descriptor, size);
    return 0;
  }
  Inputs* const inputs = Inputs::of_process();
  return inputs == nullptr || inputs->truncating(descriptor, size) ? truncate() : 0;
}

template <class Seek>
off_t seek_watched(int descriptor, off_t offset, int whence, Seek seek_by) {
  const auto seek = [&] { return seek_by(offset); };
  if (Inputs* const inputs = Inputs::of_process()) {
    inputs->streams().bypassed(descriptor);
    report([&] {
      offset += inputs->logs().seeking(descriptor, offset, whence, nullptr);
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
  if (const char* const first = inputs->asking(folder, path))
    return pass_on([&] { return ask(first); });
  if (const char* const draft = name_changes::asking(folder, path))
    return pass_on([&] { return ask(draft); });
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
/// original: a copy is no link, except that a private one always is.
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

int as_result(int error) {
  if (error != 0) errno = error;
  return error != 0 ? -1 : 0;
}

template <class Call>
int make_watched(int folder, const char* path, const char* target, Call call) {
  Inputs* const inputs = path == nullptr ? nullptr : programs_inputs();
  const bool seems_absent = inputs != nullptr && inputs->making(folder, path, /*is_afresh=*/false);
  const name_changes::Outcome spared = name_changes::making(folder, path, target);
  const int outcome = spared ? as_result(*spared) : pass_on(call);
  return outcome != 0 && errno == EEXIST && seems_absent ? 0 : outcome;
}

bool is_left_out(int folder, const char* path) {
  Inputs* const inputs = path == nullptr ? nullptr : Inputs::of_process();
  return inputs != nullptr && inputs->is_left_out(folder, path);
}

template <class Call>
int remove_watched(int folder, const char* path, Call call) {
  if (is_left_out(folder, path)) return 0;
  Inputs* const inputs = path == nullptr ? nullptr : programs_inputs();
  if (inputs == nullptr) return call();
  const std::optional<int> spared = inputs->removing(folder, path);
  const int outcome = spared ? as_result(*spared) : call();
  if (outcome == 0) inputs->removed(folder, path);
  return outcome;
}

template <class Call>
int unlink_watched(int folder, const char* path, Call call) {
  return remove_watched(folder, path, [&] {
    const name_changes::Outcome spared = name_changes::removing(folder, path);
    return spared ? as_result(*spared) : call();
  });
}

template <class Call>
int rename_watched(int source, const char* from, int folder, const char* to, Call call) {
  if (is_left_out(folder, to)) return 0;
  if (Inputs* const any = from == nullptr || to == nullptr ? nullptr : Inputs::of_process())
    any->taking(source, from);
  Inputs* const inputs = to == nullptr ? nullptr : programs_inputs();
  const bool may_replace = inputs == nullptr || inputs->replacing(folder, to);
  if (inputs != nullptr && from != nullptr && inputs->confines_children()) {
    report([&] {
      inputs->first_main().renaming(name_of(source, from), name_of(folder, to), may_replace);
    });
  }
  return remove_watched(source, from, [&] {
    if (const auto spared = name_changes::renaming(source, from, folder, to))
      return as_result(*spared);
    if (may_replace) return pass_on(call);
    pass_on([&] { unlinkat(source, from, 0); });
    return 0;
  });
}

template <class Call>
int make_scratch(const char* pattern, Call call) {
  const int outcome = pass_on(call);
  if (outcome < 0) return outcome;
  name_changes::made_scratch(pattern);
  if (Inputs* const inputs = programs_inputs()) inputs->made_scratch(pattern);
  return outcome;
}

int note_copy(int descriptor, int copy) {
  if (Repeat* const repeat = Repeat::for_names()) repeat->opened(copy);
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
  call_filter::watch_programs_thread(start.inherits_filter);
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
int discard(int file) {
  close(file);
  return -1;
}
FILE* discard(FILE* file) {
  std::fclose(file);
  return nullptr;
}

[[gnu::alias("write")]] ssize_t our_write(int, const void*, std::size_t);

thread_local bool is_in_fortran_open = false;
thread_local const char* units_path = nullptr;
/// Plus one. In a stripped program, one that began other than zero would seem a constant of main().
thread_local int last_opened = 0;

/// libgfortran and libstdc++ write by write(), writev() and ftruncate() alone. That helps unless
/// the program or a sanitizer has defined its own.
Opener plain_writer() {
  static const bool is_ours = dlsym(RTLD_DEFAULT, "write") == reinterpret_cast<void*>(our_write);
  return is_ours ? Opener::kShowsWrites : Opener::kOther;
}
/// So that no call of the program's sets that variable: see BELLOWS_OWN_DATA.
[[maybe_unused]] const Opener kAskedEarly = plain_writer();

Opener find_opener(const void* code) {
  Dl_info place{};
  if (code == nullptr || dladdr(code, &place) == 0 || place.dli_fname == nullptr)
    return Opener::kOther;
  const std::string library = std::filesystem::path(place.dli_fname).filename();
  const auto is = [&](const char* name) { return library.starts_with(name); };
  if (is("libhdf5") || is("libnetcdf") || is("libcfitsio")) return Opener::kKeepsPlaces;
  return is("libgfortran") || is("libstdc++") ? plain_writer() : Opener::kOther;
}

/// The search is slow, and takes the loader's lock.
Opener opener_of(const void* code) {
  if (is_in_fortran_open) return plain_writer();
  thread_local const void* last = nullptr;
  thread_local Opener found = Opener::kOther;
  if (std::exchange(last, code) != code) found = find_opener(code);
  return found;
}

/// Whatever takes a file's place is there already, and may be a link.
int flags_for(const char* place, const char* path, int flags) {
  return place == path ? flags : flags & ~(O_EXCL | O_NOFOLLOW);
}
std::string mode_for(const char* place, const char* path, std::string mode) {
  if (place != path) std::erase(mode, 'x');
  return mode;
}

/// `open` takes the path to open.
template <class Open>
auto open_watched(int folder, const char* path, int flags, Open open,
                  const void* caller = nullptr) {
  Inputs* const inputs = path == nullptr ? nullptr : Inputs::of_process();
  if (inputs == nullptr) return open(path);
  const bool wants_more = (flags & (O_ACCMODE | O_CREAT | O_NOATIME)) != O_RDONLY;
  const bool is_programs = inputs->is_in_main() || own_work() == Work::kProgram;
  const Opener opener = is_programs ? pass_on([&] { return opener_of(caller); }) : Opener::kOther;
  const char* const place =
      name_changes::opening(folder, path, inputs->opening(folder, path, flags), flags, opener);
  const auto call = [&] { return open(place); };
  const bool is_answered = place == FirstMain::kNoFile;
  auto file = only_writes(flags) || is_answered
                  ? pass_on(call)
                  : call_watched({folder, path, place, wants_more}, call);
  if (descriptor_of(file) < 0) {
    if (!only_writes(flags) && !is_answered) inputs->could_not_open(folder, path, flags, errno);
  } else if (!inputs->opened({folder, path, flags, descriptor_of(file), stream_of(file), opener})) {
    file = discard(file);
    errno = ESTALE;
  }
  if (Repeat* const repeat = Repeat::for_names()) repeat->opened(descriptor_of(file));
  last_opened = descriptor_of(file) + 1;
  return file;
}

template <class Reopen>
FILE* reopen_watched(const char* path, int flags, FILE* file, Reopen reopen) {
  if (Inputs* const inputs = Inputs::of_process()) inputs->closing(file);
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
    if (units_path != nullptr && !Inside::flag()) path = units_path;                               \
    return open_watched(                                                                           \
        AT_FDCWD, path, flags,                                                                     \
        [&](const char* at) { return next_open##suffix()(at, flags_for(at, path, flags), mode); }, \
        __builtin_return_address(0));                                                              \
  }                                                                                                \
  BELLOWS_STANDS_IN(openat##suffix, int, int folder, const char* path, int flags, ...) {           \
    BELLOWS_TAKE_MODE;                                                                             \
    return open_watched(folder, path, flags, [&](const char* at) {                                 \
      return next_openat##suffix()(folder, at, flags_for(at, path, flags), mode);                  \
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
        [&](const char* at) {                                                                      \
          return next_fopen##suffix()(at, mode_for(at, path, mode).c_str());                       \
        },                                                                                         \
        __builtin_return_address(0));                                                              \
  }                                                                                                \
  BELLOWS_STANDS_IN(freopen##suffix, FILE*, const char* path, const char* mode, FILE* file) {      \
    return reopen_watched(path, flags_of(mode), file, [&](const char* at) {                        \
      return next_freopen##suffix()(at, mode_for(at, path, mode).c_str(), file);                   \
    });                                                                                            \
  }                                                                                                \
  BELLOWS_STANDS_IN(creat##suffix, int, const char* path, mode_t mode) {                           \
    return open_watched(AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC,                              \
                        [&](const char* at) { return next_creat##suffix()(at, mode); });           \
  }                                                                                                \
  BELLOWS_STANDS_IN(mkstemp##suffix, int, char* pattern) {                                         \
    return make_scratch(pattern, [&] { return next_mkstemp##suffix()(pattern); });                 \
  }                                                                                                \
  BELLOWS_STANDS_IN(mkostemps##suffix, int, char* pattern, int tail, int flags) {                  \
    return make_scratch(pattern, [&] { return next_mkostemps##suffix()(pattern, tail, flags); });  \
  }                                                                                                \
  BELLOWS_STANDS_IN(mkostemp##suffix, int, char* pattern, int flags) {                             \
    return make_scratch(pattern, [&] { return next_mkostemp##suffix()(pattern, flags); });         \
  }                                                                                                \
  BELLOWS_STANDS_IN(mkstemps##suffix, int, char* pattern, int ending) {                            \
    return make_scratch(pattern, [&] { return next_mkstemps##suffix()(pattern, ending); });        \
  }

// A program that asks for a file's size, or whether it exists, must hear of the one that it reads.
#define BELLOWS_ASKS(name, following, Detail, follows_links)                        \
  BELLOWS_STANDS_IN(name, int, const char* path, Detail detail) {                   \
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
  // A copy in memory is reached through a link.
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
  return to != nullptr ? static_cast<char*>(std::memcpy(to, name, std::strlen(name) + 1))
                       : strdup(name);
}

BELLOWS_STANDS_IN(__realpath_chk, char*, const char* path, char* to, std::size_t bytes) {
  return bytes >= PATH_MAX ? stand_in_realpath(path, to) : next___realpath_chk()(path, to, bytes);
}

// A sanitizer calls these before any code that it watches can run.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
BELLOWS_STANDS_IN(mkdir, int, const char* path, mode_t mode) {
  return make_watched(AT_FDCWD, path, /*target=*/nullptr, [&] { return next_mkdir()(path, mode); });
}

#define BELLOWS_MAPS(name)                                                                 \
  BELLOWS_STANDS_IN(name, void*, void* at, std::size_t bytes, int rights, int flags,       \
                    int descriptor, off_t from) {                                          \
    if ((flags & MAP_ANONYMOUS) == 0)                                                      \
      before_mapping(descriptor, (flags & MAP_SHARED) != 0 && (rights & PROT_WRITE) != 0); \
    return next_##name()(at, bytes, rights, flags, descriptor, from);                      \
  }
BELLOWS_MAPS(mmap)
BELLOWS_MAPS(mmap64)
#endif

BELLOWS_STANDS_IN(mkdtemp, char*, char* pattern) {
  const auto make = [&] { return next_mkdtemp()(pattern) == nullptr ? -1 : 0; };
  return make_scratch(pattern, make) == 0 ? pattern : nullptr;
}

// One who is told that a file is absent may touch it, and make it only if that fails.
BELLOWS_STANDS_IN(utimensat, int, int folder, const char* path, const void* times, int flags) {
  Inputs* const inputs = path == nullptr ? nullptr : programs_inputs();
  const bool seems_absent = inputs != nullptr && inputs->asking(folder, path) == FirstMain::kNoFile;
  if (const char* const draft = inputs == nullptr ? nullptr : name_changes::asking(folder, path))
    return next_utimensat()(folder, draft, times, 0);
  return next_utimensat()(folder, seems_absent ? FirstMain::kNoFile : path, times, flags);
}

BELLOWS_STANDS_IN(chmod, int, const char* path, mode_t mode) {
  return name_changes::asking(AT_FDCWD, path) != nullptr ? 0 : next_chmod()(path, mode);
}

BELLOWS_STANDS_IN(mkdirat, int, int folder, const char* path, mode_t mode) {
  return make_watched(folder, path, /*target=*/nullptr,
                      [&] { return next_mkdirat()(folder, path, mode); });
}

BELLOWS_STANDS_IN(rename, int, const char* from, const char* to) {
  return rename_watched(AT_FDCWD, from, AT_FDCWD, to, [&] { return next_rename()(from, to); });
}

BELLOWS_STANDS_IN(renameat, int, int source, const char* from, int folder, const char* to) {
  return rename_watched(source, from, folder, to,
                        [&] { return next_renameat()(source, from, folder, to); });
}

BELLOWS_STANDS_IN(renameat2, int, int source, const char* from, int folder, const char* to,
                  unsigned flags) {
  return rename_watched(source, from, folder, to,
                        [&] { return next_renameat2()(source, from, folder, to, flags); });
}

BELLOWS_STANDS_IN(unlink, int, const char* path) {
  return unlink_watched(AT_FDCWD, path, [&] { return next_unlink()(path); });
}

BELLOWS_STANDS_IN(remove, int, const char* path) {
  return unlink_watched(AT_FDCWD, path, [&] { return next_remove()(path); });
}

BELLOWS_STANDS_IN(rmdir, int, const char* path) {
  return unlink_watched(AT_FDCWD, path, [&] { return next_rmdir()(path); });
}

BELLOWS_STANDS_IN(unlinkat, int, int folder, const char* path, int flags) {
  return unlink_watched(folder, path, [&] { return next_unlinkat()(folder, path, flags); });
}

BELLOWS_STANDS_IN(link, int, const char* from, const char* to) {
  return make_watched(AT_FDCWD, to, from, [&] { return next_link()(from, to); });
}

BELLOWS_STANDS_IN(linkat, int, int source, const char* from, int folder, const char* to,
                  int flags) {
  return make_watched(folder, to, from,
                      [&] { return next_linkat()(source, from, folder, to, flags); });
}

BELLOWS_STANDS_IN(symlinkat, int, const char* target, int folder, const char* path) {
  const int outcome =
      make_watched(folder, path, target, [&] { return next_symlinkat()(target, folder, path); });
  Inputs* const inputs = outcome == 0 ? programs_inputs() : nullptr;
  if (inputs != nullptr && inputs->is_in_main())
    report([&] { inputs->first_main().linked(name_of(folder, path), target); });
  return outcome;
}

BELLOWS_STANDS_IN(symlink, int, const char* target, const char* path) {
  return stand_in_symlinkat(target, AT_FDCWD, path);
}

BELLOWS_STANDS_IN(mkfifo, int, const char* path, mode_t mode) {
  return make_watched(AT_FDCWD, path, "/dev/null", [&] { return next_mkfifo()(path, mode); });
}

BELLOWS_STANDS_IN(read, ssize_t, int descriptor, void* to, std::size_t bytes) {
  before_reading_on(descriptor);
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
    before_reading(descriptor);                                                                  \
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
    before_reading(descriptor);                                                                  \
    return read_watched(descriptor,                                                              \
                        [&] { return next_preadv##suffix()(descriptor, parts, count, from); });  \
  }                                                                                              \
  BELLOWS_STANDS_IN(fstat##suffix, int, int descriptor, void* status) {                          \
    return read_watched(descriptor, [&] { return next_fstat##suffix()(descriptor, status); });   \
  }

BELLOWS_READS()
BELLOWS_READS(64)

BELLOWS_STANDS_IN(write, ssize_t, int descriptor, const void* from, std::size_t bytes) {
  return write_watched(descriptor, one_part(from, bytes),
                       [&] { return next_write()(descriptor, from, bytes); });
}

BELLOWS_STANDS_IN(writev, ssize_t, int descriptor, const void* parts, int count) {
  return write_watched(descriptor, parts_of(parts, count),
                       [&] { return next_writev()(descriptor, parts, count); });
}

#define BELLOWS_WRITES(suffix)                                                                     \
  BELLOWS_STANDS_IN(pwrite##suffix, ssize_t, int descriptor, const void* from, std::size_t bytes,  \
                    off_t at) {                                                                    \
    return write_at_place(descriptor, one_part(from, bytes),                                       \
                          [&](int file) { return next_pwrite##suffix()(file, from, bytes, at); }); \
  }                                                                                                \
  BELLOWS_STANDS_IN(pwritev##suffix, ssize_t, int descriptor, const void* parts, int count,        \
                    off_t at) {                                                                    \
    return write_at_place(descriptor, parts_of(parts, count), [&](int file) {                      \
      return next_pwritev##suffix()(file, parts, count, at);                                       \
    });                                                                                            \
  }                                                                                                \
  BELLOWS_STANDS_IN(truncate##suffix, int, const char* path, off_t size) {                         \
    if (programs_inputs() == nullptr && !is_left_out(AT_FDCWD, path))                              \
      return next_truncate##suffix()(path, size);                                                  \
    const int file = stand_in_open(path, O_WRONLY | O_CLOEXEC | O_NONBLOCK);                       \
    if (file < 0) return -1;                                                                       \
    const int outcome = ftruncate(file, size);                                                     \
    report([&] { close(file); });                                                                  \
    return outcome;                                                                                \
  }                                                                                                \
  BELLOWS_STANDS_IN(ftruncate##suffix, int, int descriptor, off_t size) {                          \
    return truncate_watched(descriptor, size,                                                      \
                            [&] { return next_ftruncate##suffix()(descriptor, size); });           \
  }

BELLOWS_WRITES()
BELLOWS_WRITES(64)

BELLOWS_STANDS_IN(lseek, off_t, int descriptor, off_t offset, int whence) {
  return seek_watched(descriptor, offset, whence,
                      [&](off_t by) { return next_lseek()(descriptor, by, whence); });
}

BELLOWS_STANDS_IN(lseek64, off_t, int descriptor, off_t offset, int whence) {
  return seek_watched(descriptor, offset, whence,
                      [&](off_t by) { return next_lseek64()(descriptor, by, whence); });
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
  auto start = std::make_unique<ThreadStart>(
      ThreadStart{function, argument, call_filter::is_installed_here()});
  if (inputs->may_place()) report([&] { start->placed = inputs->left_open().placed(); });
  const int error = next_pthread_create()(thread, attributes, start_thread, start.get());
  if (error == 0) std::ignore = start.release();
  return error;
}

BELLOWS_STANDS_IN(system, int, const char* command) {
  if (Inputs* const programs = programs_inputs()) programs->turns().note_change();
  if (command == nullptr) return next_system()(command);
  if (Inputs::leaves_out_closing_command() || is_left_out(AT_FDCWD, ".")) return 0;
  return repeated_commands::system(command, [&] {
    Inputs* const inputs = programs_inputs();
    return inputs == nullptr ? next_system()(command) : inputs->run_command(command, next_system());
  });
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

void set_in_fortran_open(bool is_in, const char* path) {
  units_path = path;
  is_in_fortran_open = is_in;
}

int last_opened_descriptor() {
  return last_opened - 1;
}

bool is_write_swallowed(int descriptor) {
  Inputs* const inputs = descriptor >= 0 && grid::own_call() ? Inputs::of_process() : nullptr;
  if (inputs != nullptr && grid::repeat_watch != nullptr &&
      (descriptor > STDERR_FILENO || pass_on([&] { return inputs->logs().has(descriptor); })))
    inputs->turns().note_change();
  if (inputs != nullptr && grid::repeat_watch != nullptr && inputs->logs().may_have(descriptor))
    inputs->turns().note_output(descriptor);
  const Repeat* const repeat = Repeat::for_writes();
  return repeat != nullptr && repeat->swallows(descriptor);
}

Inputs* watched_inputs() {
  link_child_calls();
  link_listing_calls();
  link_print_calls();
  link_stream_calls();
  link_zlib_calls();
  return Inputs::of_process();
}

}  // namespace bellows::node
