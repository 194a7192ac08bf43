#include "node/computation/fence_rules.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <sstream>
#include <vector>

#include "base/environment.hpp"
#include "base/own_data.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/private_folder.hpp"

namespace bellows::node::fence {
namespace {

namespace fs = std::filesystem;
using enum Deed;

/// What gcov, gprof and clang's profiler write as a process ends.
constexpr std::array kProfiles{"*.gcda", "gmon.out*", "*.profraw"};

struct Rules {
  std::vector<std::string> patterns{kProfiles.begin(), kProfiles.end()};
  std::vector<std::string> words;
  std::string reason;                ///< In place of the usual ones.
  std::vector<std::string> reports;  ///< How the paths of the sanitizers' logs begin.
  bool is_upgrade = false;
};
struct Folder {
  std::string name;  ///< It ends in a slash.
  const Folder* next;
};

// Never freed: files are opened until the very end of a process.
[[BELLOWS_OWN_DATA]] Rules* rules = nullptr;
[[BELLOWS_OWN_DATA]] std::atomic<const Folder*> folders = nullptr;

/// A last link is followed even if it leads to nothing, since an opening would make that.
std::string real_name_of(const Change& change, const std::string& name) {
  constexpr int kMostLinks = 40;
  std::string real = entry_of(name);
  std::error_code is_no_link;
  for (int links = 0; change.follows_link && links < kMostLinks; ++links) {
    const fs::path next = fs::read_symlink(real, is_no_link);
    if (is_no_link) break;
    real = entry_of(name_of(AT_FDCWD, (fs::path(real).parent_path() / next).c_str()));
  }
  return real;
}

/// A device, a file that has no name, or by a name such as /dev/stdout, where the program prints.
bool holds_no_data(const Change& change, const std::string& name) {
  struct stat file{};
  if ((change.flags & O_TMPFILE) == O_TMPFILE) return true;
  if (!change.follows_link || fstatat(change.folder, change.path, &file, AT_EMPTY_PATH) != 0)
    return false;
  if (file.st_nlink == 0 || (S_ISCHR(file.st_mode) && change.deed == kOpen)) return true;
  const auto is_open_as = [&](int descriptor) {
    struct stat own{};
    return fstat(descriptor, &own) == 0 && own.st_dev == file.st_dev && own.st_ino == file.st_ino;
  };
  return (name.starts_with("/dev/") || name.starts_with("/proc/")) &&
         (S_ISFIFO(file.st_mode) || is_open_as(STDOUT_FILENO) || is_open_as(STDERR_FILENO));
}

/// As shm_open() and sem_open() use that folder. Any other file there is the user's.
bool is_shared_memory(const Change& change, const fs::path& real) {
  return real.parent_path() == target_of("/dev/shm") &&
         ((change.flags & O_NOFOLLOW) != 0 || change.deed == kRemove ||
          real.filename().native().starts_with("sem."));
}

bool is_unchecked(const Change& change, const std::string& name) {
  const bool may_be_folder = change.deed == kMakeFolder || change.deed == kRemove;
  return std::ranges::any_of(rules->patterns, [&](const std::string& pattern) {
    return matches(pattern, name) ||
           (may_be_folder && pattern.ends_with("/*") && matches(pattern, name + '/'));
  });
}

/// A file that holds nothing yet is the new program's from now on.
std::string refusal_in_upgrade(const Change& change, const std::string& real) {
  const bool only_adds =
      change.deed == kMakeFolder ||
      (change.deed == kOpen && (change.flags & (O_APPEND | O_TRUNC)) == O_APPEND);
  const auto is_it = [&](const char* profile) { return matches(profile, real); };
  if (only_adds || std::ranges::any_of(kProfiles, is_it)) return "";
  std::error_code absent;
  if (fs::is_empty(real, absent) || absent) {
    allow(real);
    return "";
  }
  return fmt::format(
      "the program would change {}, which may hold the older job's results, and with `--unchecked` "
      "every start of main() would now do so; move that file to safety first, and write results to "
      "the path that append() or replace() gives",
      real);
}

}  // namespace

bool read_rules(bool is_alone) {
  auto* const found = new Rules;
  std::istringstream words(variable(is_alone ? "BELLOWS_UNCHECKED" : kUncheckedVariable));
  for (std::string word; std::getline(words, word, is_alone ? ',' : '\n');)
    found->patterns.push_back(found->words.emplace_back(word));
  for (const char* name : {"ASAN_OPTIONS", "LSAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"}) {
    constexpr std::string_view kKey = "log_path=";
    const std::string options = variable(name);
    if (const auto at = options.rfind(kKey); at != std::string::npos) {
      const std::string rest = options.substr(at + kKey.size());
      found->reports.push_back(rest.substr(0, rest.find_first_of(" :,")) + '.');
    }
  }
  found->is_upgrade = !is_alone && !variable(kUpgradeVariable).empty();
  rules = found;
  // BELLOWS_UNCHECKED=fence lets a program that is in no job write and start what it likes. Off,
  // as a job would then refuse what has worked alone. Turn it on for a mode of the program that
  // only makes files, and under valgrind. See journal/fence.md.
  return !is_alone || std::ranges::count(found->patterns, "fence") == 0;
}

std::vector<std::string> unchecked_words() {
  return rules != nullptr ? rules->words : list_in_variable("BELLOWS_UNCHECKED");
}

void forget_pattern(const std::string& word) {
  if (rules != nullptr) std::erase(rules->patterns, word);
}

void set_reason(std::string reason) {
  rules->reason = std::move(reason);
}

bool matches(const std::string& pattern, const std::string& name) {
  if (pattern.find('/') == std::string::npos)
    return fnmatch(pattern.c_str(), name.c_str() + (name.rfind('/') + 1), 0) == 0;
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0 ||
         fnmatch(("*/" + pattern).c_str(), name.c_str(), 0) == 0;
}

void allow(const std::string& folder) {
  const Inside inside;
  const std::string name = name_of(AT_FDCWD, folder.c_str());
  for (const std::string& one : {name, target_of(name)}) {
    auto* const entry = new Folder{one + '/', folders};
    while (!folders.compare_exchange_weak(entry->next, entry)) {
    }
  }
}

bool is_allowed(std::string_view name) {
  for (const Folder* folder = folders; folder != nullptr; folder = folder->next) {
    if (name.starts_with(folder->name) || name == folder->name.substr(0, folder->name.size() - 1))
      return true;
  }
  return false;
}

bool is_sanitizers(std::string_view path) {
  return std::ranges::any_of(rules->reports,
                             [&](const std::string& start) { return path.starts_with(start); });
}

std::string refusal_of(const Change& change) {
  const std::string name = name_of(change.folder, change.path);
  if (holds_no_data(change, name)) return "";
  const std::string real = real_name_of(change, name);
  if (is_allowed(real) || is_scratch(real) || real.starts_with("/proc/") ||
      is_shared_memory(change, real))
    return "";
  if (is_unchecked(change, name) || is_unchecked(change, real))
    return rules->is_upgrade ? refusal_in_upgrade(change, real) : "";
  constexpr std::array kVerbs{"write", "cut",  "make the folder", "make", "remove", "rename",
                              "link",  "alter"};
  const bool may_only_read = change.deed == kOpen && (change.flags & O_ACCMODE) == O_RDWR &&
                             (change.flags & (O_TRUNC | O_APPEND | O_EXCL)) == 0;
  return explain_change(kVerbs.at(static_cast<int>(change.deed)),
                        is_scratch(name) || is_the_machines(name) ? real : name) +
         (may_only_read ? "; if it is only read, open it for reading only" : "");
}

std::string explain_change(std::string_view verb, const std::string& name) {
  if (!rules->reason.empty())
    return fmt::format("the program would {} {}, but {}", verb, name, rules->reason);
  return fmt::format(
      "the program would {0} {1}, but a job repeats its code; write to the path that append() or "
      "replace() gives, keep scratch in $TMPDIR, do it after run(), or pass `--unchecked {1}` if "
      "no "
      "result depends on it",
      verb, name);
}

bool is_inquiry(const char* const* words) {
  using Pair = std::pair<std::string_view, std::string_view>;
  // Of matplotlib, platform, ctypes.util and numpy.testing. Each has how its first option begins.
  constexpr auto kInquiries = std::to_array<Pair>({{"fc-list", "--"},
                                                   {"uname", "-p"},
                                                   {"file", "-b"},
                                                   {"ldconfig", "-p"},
                                                   {"gcc", "-Wl,-t"},
                                                   {"cc", "-Wl,-t"},
                                                   {"ld", "-t"},
                                                   {"lscpu", ""}});
  if (words == nullptr || words[0] == nullptr) return false;
  const std::string_view path = words[0];
  const std::string_view option = words[1] == nullptr ? "" : words[1];
  return std::ranges::any_of(kInquiries, [&](const Pair& one) {
    return path.substr(path.rfind('/') + 1) == one.first && option.starts_with(one.second);
  });
}

void explain_command(const char* path, const char* const* words, char* line, std::size_t room) {
  const auto word = [&](int nth) {
    for (int before = 0; words != nullptr && words[before] != nullptr; ++before) {
      if (before == nth) return std::string_view(words[nth]);
    }
    return std::string_view();
  };
  const bool is_shell = word(0).ends_with("sh") && word(1) == "-c";
  const std::string_view command = is_shell          ? word(word(2) == "--" ? 3 : 2)
                                   : word(0).empty() ? path
                                                     : word(0);
  constexpr std::string_view kUsual =
      "a job repeats its code; start it before `bellows run`, or after run()";
  *fmt::format_to_n(line, room - 1, "the program would start the command `{:.300}`, but {}",
                    command, rules->reason.empty() ? kUsual : rules->reason)
       .out = '\0';
}

}  // namespace bellows::node::fence
