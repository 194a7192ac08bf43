// The C library's calls to itself do not come to the stand-ins of file_calls.cpp. So the faults
// that it meets inside fread(), fscanf() or a listing of a folder are caught here.

#include "node/computation/inner_calls.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <glob.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <span>
#include <utility>

#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

ssize_t (*library_read)(FILE*, void*, ssize_t) = nullptr;
off64_t (*library_seek)(FILE*, off64_t, int) = nullptr;

ssize_t read_stream(FILE* file, void* to, ssize_t bytes) {
  return read_watched(file->_fileno, [&] { return library_read(file, to, bytes); });
}

off64_t seek_stream(FILE* file, off64_t offset, int whence) {
  return read_watched(file->_fileno, [&] { return library_seek(file, offset, whence); });
}

/// Whether the loader has made this page read-only.
bool is_sealed(void* page) {
  const auto holds_it = [](dl_phdr_info* module, std::size_t, void* place) {
    const std::uintptr_t at = reinterpret_cast<std::uintptr_t>(place) - module->dlpi_addr;
    const auto seals = [&, bytes = static_cast<std::uintptr_t>(getpagesize())](const auto& part) {
      return part.p_type == PT_GNU_RELRO && at + bytes > part.p_vaddr &&
             at + bytes <= part.p_vaddr + part.p_memsz;
    };
    return std::ranges::any_of(std::span(module->dlpi_phdr, module->dlpi_phnum), seals) ? 1 : 0;
  };
  return dl_iterate_phdr(holds_it, page) != 0;
}

/// Every FILE of a descriptor points to one of two tables of functions, which old binaries rely on.
/// The library checks where a table lies, so it cannot be given another.
template <class Function>
void replace_in_tables(Function* theirs, Function* ours) {
  constexpr std::size_t kEntries = 21;
  for (const char* const name : {"_IO_file_jumps", "_IO_wfile_jumps"}) {
    auto* const table = next<Function*>(name);
    if (table == nullptr || theirs == nullptr) return;
    Function** const entry = std::find(table, table + kEntries, theirs);
    if (entry == table + kEntries) continue;
    char* const page =
        reinterpret_cast<char*>(entry) - reinterpret_cast<std::uintptr_t>(entry) % getpagesize();
    if (mprotect(page, getpagesize(), PROT_READ | PROT_WRITE) != 0) continue;
    *entry = ours;
    if (is_sealed(page)) mprotect(page, getpagesize(), PROT_READ);
  }
}

/// Only `errno` tells an error from the end of the folder.
template <class Read>
void* read_entry(DIR* folder, Read read) {
  if (own_work() == Work::kRuntime) return read();
  const int before = errno;
  void* entry = nullptr;
  const int outcome = read_watched(dirfd(folder), [&] {
    errno = 0;
    entry = read();
    return entry == nullptr && errno != 0 ? -1 : 0;
  });
  if (outcome == 0) errno = before;
  return entry;
}

/// As in the library's own glob(), the question is about the original, and is not put on record.
template <int kFlags>
int ask_for_glob(const char* path, struct stat* status) {
  return call_watched({AT_FDCWD, path, path}, [&] {
    const Inside inside;
    return fstatat(AT_FDCWD, path, status, kFlags);
  });
}

/// glob() passes over any error, but it can be told which functions to list with.
template <class Glob>
int glob_watched(int flags, glob_t* found, Glob glob) {
  if (found == nullptr || (flags & GLOB_ALTDIRFUNC) != 0 || Inputs::of_process() == nullptr)
    return glob(flags);
  found->gl_opendir = [](const char* path) -> void* { return opendir(path); };
  found->gl_readdir = [](void* folder) { return readdir(static_cast<DIR*>(folder)); };
  found->gl_closedir = [](void* folder) { closedir(static_cast<DIR*>(folder)); };
  found->gl_stat = ask_for_glob<0>;
  found->gl_lstat = ask_for_glob<AT_SYMLINK_NOFOLLOW>;
  const int outcome = glob(flags | GLOB_ALTDIRFUNC);
  found->gl_flags &= ~GLOB_ALTDIRFUNC;
  return outcome;
}

/// ftw() and nftw() take an error for the end of a folder, and it shows only in `errno`. That is
/// the library's as long as the program's function does not run.
template <class... Args>
class Walk {
 public:
  using Visit = int(Args...);

  Walk(const char* root, Visit* visit)
      : root_{AT_FDCWD, root, root}, visit_(visit), outer_(std::exchange(innermost, this)) {
    errno = 0;
  }
  Walk(const Walk&) = delete;
  Walk& operator=(const Walk&) = delete;
  ~Walk() {
    if (!is_stopped_) heed_error();
    innermost = outer_;
  }

  static int visit(Args... args) {
    Walk& walk = *innermost;
    walk.heed_error();
    walk.is_stopped_ = true;  // If it throws.
    const int outcome = walk.visit_(args...);
    walk.is_stopped_ = outcome != 0;
    if (outcome == 0 || outcome == FTW_SKIP_SUBTREE || outcome == FTW_SKIP_SIBLINGS) errno = 0;
    return outcome;
  }

 private:
  void heed_error() const {
    const int error = errno;
    if (error != 0 && !may_be_true(error, root_) && own_work() != Work::kRuntime)
      calls_for_retry(error, root_, false);
    errno = error;
  }

  static inline thread_local Walk* innermost = nullptr;

  Subject root_;
  Visit* visit_;
  Walk* outer_;
  bool is_stopped_ = false;
};
using OldWalk = Walk<const char*, const void*, int>;
using NewWalk = Walk<const char*, const void*, int, void*>;

}  // namespace

BELLOWS_STANDS_IN(opendir, DIR*, const char* path) {
  return call_watched({AT_FDCWD, path, path}, [&] { return next_opendir()(path); });
}

// NOLINTBEGIN(bugprone-macro-parentheses)
#define BELLOWS_LISTS(suffix)                                                                    \
  BELLOWS_STANDS_IN(readdir##suffix, void*, DIR* folder) {                                       \
    return read_entry(folder, [&] { return next_readdir##suffix()(folder); });                   \
  }                                                                                              \
  BELLOWS_STANDS_IN(scandir##suffix, int, const char* path, void* to, void* pick, void* order) { \
    return call_watched({AT_FDCWD, path, path},                                                  \
                        [&] { return next_scandir##suffix()(path, to, pick, order); });          \
  }                                                                                              \
  BELLOWS_STANDS_IN(glob##suffix, int, const char* pattern, int flags, void* warn, glob_t* to) { \
    return glob_watched(flags, to,                                                               \
                        [&](int all) { return next_glob##suffix()(pattern, all, warn, to); });   \
  }                                                                                              \
  BELLOWS_STANDS_IN(ftw##suffix, int, const char* root, OldWalk::Visit* visit, int most) {       \
    Call_ftw##suffix* const call = next_ftw##suffix();                                           \
    OldWalk walk(root, visit);                                                                   \
    return call(root, OldWalk::visit, most);                                                     \
  }                                                                                              \
  BELLOWS_STANDS_IN(nftw##suffix, int, const char* root, NewWalk::Visit* visit, int most,        \
                    int flags) {                                                                 \
    Call_nftw##suffix* const call = next_nftw##suffix();                                         \
    NewWalk walk(root, visit);                                                                   \
    return call(root, NewWalk::visit, most, flags);                                              \
  }
// NOLINTEND(bugprone-macro-parentheses)

BELLOWS_LISTS()
BELLOWS_LISTS(64)

void watch_stdio() {
  library_read = next<decltype(read_stream)>("_IO_file_read");
  library_seek = next<decltype(seek_stream)>("_IO_file_seek");
  replace_in_tables(library_read, read_stream);
  replace_in_tables(library_seek, seek_stream);
}

}  // namespace bellows::node
