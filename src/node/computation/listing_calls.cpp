// Stand-ins for the calls that list a folder: see file_calls.cpp.

#include <dirent.h>
#include <fcntl.h>
#include <ftw.h>
#include <glob.h>

#include <algorithm>
#include <cstring>
#include <tuple>
#include <utility>
#include <vector>

#include "node/computation/file_calls.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

void before_walking(const char* path) {
  if (Inputs* const inputs = programs_inputs()) inputs->walking(path);
}

/// Only `errno` tells an error from the end of the folder.
template <class Read>
void* read_entry(DIR* folder, Read read) {
  if (own_work() == Work::kRuntime) return read();
  if (Inputs* const inputs = Inputs::of_process()) {
    if (const auto kept = inputs->next_entry(dirfd(folder))) return const_cast<void*>(*kept);
  }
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

using Pick = int(const dirent*);
using Order = int(const dirent**, const dirent**);

/// The library's own scandir() would pass readdir() by.
int scan(const char* path, dirent*** to, Pick* pick, Order* order) {
  DIR* const folder = opendir(path);
  if (folder == nullptr) return -1;
  std::vector<const dirent*> found;
  while (const dirent* const entry = readdir(folder)) {
    if (pick != nullptr && pick(entry) == 0) continue;
    void* const copy = std::memcpy(std::malloc(entry->d_reclen), entry, entry->d_reclen);
    found.push_back(static_cast<dirent*>(copy));
  }
  closedir(folder);  // An error has been reported, and this process is no longer trusted.
  if (order != nullptr)
    std::ranges::stable_sort(found,
                             [&](auto* one, auto* other) { return order(&one, &other) < 0; });
  *to = static_cast<dirent**>(std::calloc(found.size() + 1, sizeof(dirent*)));
  std::ranges::copy(found, const_cast<const dirent**>(*to));
  return static_cast<int>(found.size());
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
    before_walking(root);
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
    before_walking(std::get<0>(std::tie(args...)));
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
  DIR* const folder = call_watched({AT_FDCWD, path, path}, [&] { return next_opendir()(path); });
  if (Inputs* const inputs = programs_inputs()) inputs->asked(AT_FDCWD, path, folder != nullptr);
  return folder;
}

// NOLINTBEGIN(bugprone-macro-parentheses)
#define BELLOWS_LISTS(suffix)                                                                    \
  BELLOWS_STANDS_IN(readdir##suffix, void*, DIR* folder) {                                       \
    return read_entry(folder, [&] { return next_readdir##suffix()(folder); });                   \
  }                                                                                              \
  BELLOWS_STANDS_IN(scandir##suffix, int, const char* path, dirent*** to, Pick* pick,            \
                    Order* order) {                                                              \
    return programs_inputs() != nullptr ? scan(path, to, pick, order)                            \
                                        : next_scandir##suffix()(path, to, pick, order);         \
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

void link_listing_calls() {}

}  // namespace bellows::node
