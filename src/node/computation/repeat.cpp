#include "node/computation/repeat.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>

#include "grid/call.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/file_index.hpp"
#include "node/computation/file_names.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr Answer kMaxCopiedBytes = Answer{256} << 20;
constexpr off_t kTailBytes = 1 << 20;

thread_local Repeat* current = nullptr;

/// The node's own log, which takes all that is printed.
std::array<struct stat, 2> first_outputs{};

[[gnu::constructor(101)]] void note_first_outputs() {
  const Inside inside;
  fstat(STDOUT_FILENO, &first_outputs.front());
  fstat(STDERR_FILENO, &first_outputs.back());
}

bool are_one(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

bool is_within(const std::string& name, const std::string& folder) {
  return (name + '/').starts_with(folder + '/');
}

bool mentions(const std::string& command, const fs::path& name) {
  return command.find(name.filename()) != std::string::npos;
}

std::string read_from(const std::string& path, off_t start) {
  std::ifstream file(path, std::ios::binary);
  std::ostringstream bytes;
  bytes << file.seekg(std::max<off_t>(start, 0)).rdbuf();
  return bytes.str();
}

void copy_over(const std::string& from, const std::string& to) {
  std::ofstream(to, std::ios::binary) << std::ifstream(from, std::ios::binary).rdbuf();
}

/// Those lines of `added` that the file does not have near its end. Other bytes go as a whole,
/// unless they stand for records that the earlier program has written ahead.
void add_news(const std::string& name, const std::string& added, bool is_ahead) {
  const std::string tail = '\n' + read_from(name, answer_of(name) - std::ssize(added) - kTailBytes);
  std::string news;
  if (added.ends_with('\n') && added.find('\0') == std::string::npos) {
    std::istringstream old_lines(tail);
    std::set<std::string> known;
    for (std::string line; std::getline(old_lines, line);) known.insert(line);
    std::istringstream lines(added);
    for (std::string line; std::getline(lines, line);) {
      if (!known.contains(line)) news += line + '\n';
    }
    // The earlier program may have left that line unfinished.
    if (const std::string last = tail.substr(tail.rfind('\n') + 1); news.starts_with(last))
      news.erase(0, last.size());
  } else if (is_ahead ? tail.size() <= added.size() : tail.rfind(added) == std::string::npos) {
    news = added;
  }
  if (!news.empty()) std::ofstream(name, std::ios::app | std::ios::binary) << news;
}

}  // namespace

Repeat* Repeat::for_writes() {
  if (current == nullptr || Inside::flag()) return nullptr;
  return current->reach_ != Reach::kCalls || grid::own_call() ? current : nullptr;
}

Repeat* Repeat::for_names() {
  Repeat* const repeat = for_writes();
  return repeat != nullptr && repeat->reach_ != Reach::kOpenFiles ? repeat : nullptr;
}

Repeat* Repeat::enter(Repeat* repeat) {
  return std::exchange(current, repeat);
}

bool Repeat::is_own(const std::string& name) const {
  return std::ranges::any_of(own_, [&](const std::string& own) { return is_within(name, own); });
}

bool Repeat::is_real(const std::string& name) const {
  return !drafts_.contains(name) && (is_the_machines(name) || is_own(name) || is_exempt_(name));
}

/// If none can be made, the path fails to open, and the file is spared all the same.
const char* Repeat::draft(const std::string& name, Draft::Kind kind, off_t old_bytes) {
  drop(name);
  removed_.erase(name);
  const int descriptor = memfd_create("draft", MFD_CLOEXEC);
  std::error_code ignored;
  // The child of vfork() needs it too, when it has closed its own descriptors.
  const fs::path path = fs::canonical("/proc/self/fd", ignored) / std::to_string(descriptor);
  const Draft& made = drafts_[name] = {kind, descriptor, "/proc" / path, old_bytes, is_ahead_};
  fs::resize_file(made.path, old_bytes, ignored);
  if (kind == Draft::Kind::kCopy)
    fs::copy_file(name, made.path, fs::copy_options::overwrite_existing, ignored);
  return made.path.c_str();
}

bool Repeat::drop(const std::string& name) {
  rewrites_.erase(name);
  const auto entry = drafts_.extract(name);
  if (entry) close(entry.mapped().descriptor);
  return !entry.empty();
}

const char* Repeat::place_to_open(const std::string& name, int flags, bool is_resumed,
                                  bool is_librarys) {
  using enum Draft::Kind;
  // A library's file is exempt only so that the loop may reopen it.
  if ((flags & O_TMPFILE) == O_TMPFILE || (is_real(name) && !(is_librarys && is_exempt_(name))))
    return nullptr;
  if (is_resumed) return draft(name, kAddition, 0);
  const bool writes = (flags & O_ACCMODE) != O_RDONLY;
  if (const auto found = drafts_.find(name); found != drafts_.end()) {
    Draft& known = found->second;
    if ((flags & O_TRUNC) != 0) known = {kAfresh, known.descriptor, known.path, 0, is_ahead_};
    return writes || (known.old_bytes == 0 && !known.is_shown()) ? known.path.c_str() : nullptr;
  }
  if (has_removed(name))
    return (flags & O_CREAT) != 0 ? draft(name, kAfresh, 0) : FirstMain::kNoFile;
  if (!writes) return nullptr;
  const Answer size = answer_of(name);
  if (size == kNotFound) {
    if ((flags & O_CREAT) == 0 || !has_room_in(fs::path(name).parent_path())) return nullptr;
    return draft(name, (flags & O_APPEND) != 0 ? kAddition : kAfresh, 0);
  }
  if (size == kFoundFolder || (flags & O_EXCL) != 0) return nullptr;
  if ((flags & O_TRUNC) != 0) return draft(name, kAfresh, 0);
  if ((flags & O_APPEND) != 0) return draft(name, kAddition, size);
  if (!is_librarys) return nullptr;
  // It reads back what it writes.
  if (size <= kMaxCopiedBytes) return draft(name, kCopy, 0);
  own(target_of(name));
  return nullptr;
}

const char* Repeat::place_to_ask(const std::string& name) const {
  if (has_removed(name)) return FirstMain::kNoFile;
  if (drafts_.contains(name)) return drafts_.at(name).path.c_str();
  if (!likenesses_.contains(name) || answer_of(name) != kNotFound) return nullptr;
  const std::string& likeness = likenesses_.at(name);
  return (drafts_.contains(likeness) ? drafts_.at(likeness).path : likeness).c_str();
}

void Repeat::opened(int descriptor) {
  if (!drafts_.empty()) descriptors_.insert(descriptor);
}

bool Repeat::seems_there(const std::string& name) const {
  std::error_code absent;
  return !has_removed(name) && (drafts_.contains(name) || likenesses_.contains(name) ||
                                fs::exists(fs::symlink_status(name, absent)));
}

void Repeat::made(const std::string& name, const std::string& likeness) {
  removed_.erase(name);
  likenesses_[name] = likeness;
}

/// What it has made there for real goes for real.
bool Repeat::remove(const std::string& name) {
  const bool was_there = seems_there(name);
  drop(name);
  removed_.insert(name);
  if (shown_.contains(name) && shown_.at(name)) unlink(name.c_str());
  std::error_code ignored;
  std::erase_if(own_, [&](const std::string& own) {
    return is_within(own, name) && fs::remove_all(own, ignored) > 0;
  });
  for (auto folder = folders_.rbegin(); folder != folders_.rend(); ++folder) {
    if (is_within(*folder, name)) rmdir(folder->c_str());
  }
  return was_there;
}

bool Repeat::rename(const std::string& from, const std::string& to) {
  if (from == to || !seems_there(from)) return seems_there(from);
  std::map<std::string, Draft> renamed;
  std::erase_if(drafts_, [&](const auto& entry) {
    if (!is_within(entry.first, from)) return false;
    return renamed.emplace(to + entry.first.substr(from.size()), entry.second).second;
  });
  for (const auto& [name, likeness] : std::map(likenesses_)) {
    if (is_within(name, from)) made(to + name.substr(from.size()), likeness);
  }
  made(to, likenesses_.contains(from) ? likenesses_.at(from) : from);
  remove(from);
  drop(to);
  for (const auto& [name, draft] : renamed) {
    drop(name);
    removed_.erase(name);
    drafts_[name] = draft;
  }
  return true;
}

bool Repeat::swallows(int descriptor) const {
  const Inside inside;
  struct stat file{};
  return fstat(descriptor, &file) == 0 && S_ISREG(file.st_mode) && file.st_nlink > 0 &&
         !are_one(file, first_outputs.front()) && !are_one(file, first_outputs.back()) &&
         !is_real(name_of(descriptor, ""));
}

void Repeat::note_rewrite(int descriptor, std::string_view bytes, bool appends) {
  const std::string name = name_of(descriptor, "");
  const off_t size = answer_of(path_of(descriptor));
  off_t place = appends ? size : lseek(descriptor, 0, SEEK_CUR);
  if (!rewrites_.contains(name) && (place != 0 || size == 0)) return;
  Rewrite& rewrite = rewrites_[name];
  if (rewrite.is_whole && place == size) place = std::ssize(rewrite.bytes);
  if (place < 0 || place > std::ssize(rewrite.bytes)) return;
  rewrite.bytes.replace(place, bytes.size(), bytes);
  rewrite.is_ahead |= is_ahead_;
  rewrite.is_whole |= std::ssize(rewrite.bytes) >= size;
}

void Repeat::swallow_cut(int descriptor, off_t size) {
  if (rewrites_.empty()) return;
  const Inside inside;
  const auto found = rewrites_.find(name_of(descriptor, ""));
  if (found == rewrites_.end() || size < 0 || size > std::ssize(found->second.bytes)) return;
  found->second.bytes.resize(size);
  found->second.is_whole = true;
}

bool Repeat::swallow(int descriptor, std::string_view bytes) {
  const Inside inside;
  const bool appends = (fcntl(descriptor, F_GETFL) & O_APPEND) != 0;
  if (has_news_) note_rewrite(descriptor, bytes, appends);
  const bool is_kept = has_news_ || keeps_additions_;
  if (const auto behind = is_kept ? logs_.bytes_behind(descriptor) : std::nullopt) {
    std::string& added = news_[name_of(descriptor, "")];
    if (*behind >= 0 && *behind <= std::ssize(added))
      added.replace(added.size() - *behind, bytes.size(), bytes);
  } else if (is_kept &&
             (appends || lseek(descriptor, 0, SEEK_CUR) >= answer_of(path_of(descriptor)))) {
    news_[name_of(descriptor, "")] += bytes;
  }
  return !appends && logs_.has(descriptor);
}

Repeat::Writings Repeat::writings() const {
  constexpr Answer kMaxBytes = 64 << 20;
  Writings all;
  for (const auto& [name, added] : news_) all[name] = {added};
  for (const auto& [name, draft] : drafts_) {
    // One that stays open is handed in as it is.
    if (draft.kind == Draft::Kind::kCopy || draft.precedes_command || !openings_of(draft).empty())
      continue;
    const bool fits = answer_of(draft.path) - draft.old_bytes <= kMaxBytes;
    all[name] = {fits ? read_from(draft.path, draft.old_bytes) : "",
                 draft.kind == Draft::Kind::kAfresh};
  }
  return all;
}

void Repeat::hand_in(const std::string& name, const Draft& draft, bool is_open, End end) {
  const bool is_cut_back = shown_.contains(name) && answer_of(name) != kNotFound;
  if (draft.is_shown() || (draft.precedes_command && !is_open && !has_news_ && !is_cut_back))
    return;
  if (end != End::kKeepOpen && draft.kind == Draft::Kind::kAfresh && answer_of(name) != kNotFound &&
      logs_.is_filled_by_kernels(name))
    return;
  if (shown_.contains(name) && draft.kind == Draft::Kind::kAfresh)
    return copy_over(draft.path, name);
  if (end == End::kDrop || (end == End::kKeepOpen && !is_open)) return;
  const bool is_missing = answer_of(name) == kNotFound;
  const bool adds = draft.kind == Draft::Kind::kAddition;
  if (adds && has_news_) {
    news_[name] += read_from(draft.path, draft.old_bytes);
    return;
  }
  const bool is_newer =
      (draft.is_ahead || end == End::kFinish) && has_news_ && draft.kind == Draft::Kind::kAfresh;
  if (!is_missing && !(adds ? end == End::kKeepOpen : is_open || is_newer)) return;
  std::error_code ignored;
  if (const fs::path folder = fs::path(name).parent_path(); has_news_ && seems_there(folder))
    fs::create_directories(folder, ignored);
  std::ofstream(name, std::ios::binary | (adds ? std::ios::app : std::ios::trunc))
      << std::ifstream(draft.path, std::ios::binary).seekg(draft.old_bytes).rdbuf();
}

std::vector<int> Repeat::openings_of(const Draft& draft) const {
  std::vector<int> open;
  for (const int descriptor : descriptors_) {
    std::error_code closed;
    if (descriptor != draft.descriptor && fs::equivalent(path_of(descriptor), draft.path, closed))
      open.push_back(descriptor);
  }
  return open;
}

void Repeat::leave(const std::string& name, const Draft& draft, End end) {
  const std::vector<int> open = openings_of(draft);
  logs_.leave_draft(open, name, draft.kind == Draft::Kind::kAddition,
                    [&] { hand_in(name, draft, !open.empty(), end); });
  close(draft.descriptor);
}

void Repeat::show_drafts(const Exempt& is_wanted) {
  for (auto& [name, draft] : drafts_) {
    if (draft.kind != Draft::Kind::kAfresh || draft.is_shown() || !is_wanted(name)) continue;
    if (draft.is_finished || answer_of(draft.path) < 0 || logs_.is_filled_by_kernels(name))
      continue;
    draft.shown_bytes = answer_of(draft.path);
    shown_.try_emplace(name, answer_of(name) == kNotFound);
    copy_over(draft.path, name);
  }
}

std::vector<std::string> Repeat::begun() const {
  std::vector<std::string> names;
  for (const auto& [name, draft] : drafts_) {
    if (draft.kind == Draft::Kind::kAfresh && !draft.is_shown()) names.push_back(name);
  }
  return names;
}

void Repeat::settle(const std::string& name) {
  if (shown_.contains(name) && drafts_.contains(name))
    drafts_.at(name).shown_bytes = answer_of(drafts_.at(name).path);
}

bool Repeat::Draft::is_shown() const {
  return shown_bytes >= 0 && shown_bytes == answer_of(path);
}

void Repeat::put_off(const std::string& command) {
  commands_.push_back(command);
  for (auto& [name, draft] : drafts_) {
    draft.precedes_command = true;
    draft.is_finished |= mentions(command, name);
  }
}

std::vector<std::string> Repeat::take_commands(const std::string& name) {
  std::vector<std::string> taken;
  for (const std::string& command : std::exchange(commands_, {})) {
    (mentions(command, name) ? taken : commands_).push_back(command);
    for (auto& [other, draft] : drafts_)
      draft.is_finished &= !(mentions(command, name) && mentions(command, other));
  }
  return taken;
}

bool Repeat::must_finish(const std::string& command) const {
  return std::ranges::any_of(shown_, [&](const auto& one) { return mentions(command, one.first); });
}

void Repeat::made_folder(const std::string& name) {
  folders_.insert({name, target_of(name)});
}

void Repeat::remove_empty_folders() {
  const Inside inside;
  for (auto folder = folders_.rbegin(); folder != folders_.rend(); ++folder) rmdir(folder->c_str());
}

void Repeat::listing(const std::string& name) {
  for (const std::string& folder : folders_) {
    std::error_code absent;
    if (fs::equivalent(folder, name, absent)) make_missing_real(folder);
  }
}

void Repeat::make_missing_real(const std::string& folder) {
  std::erase_if(drafts_, [&](const auto& entry) {
    if (!entry.first.starts_with(folder + '/')) return false;
    if (entry.second.kind != Draft::Kind::kAfresh || entry.second.is_shown() ||
        answer_of(entry.first) != kNotFound)
      return false;
    if (entry.second.is_finished) return false;
    Draft draft = entry.second;
    draft.precedes_command = false;
    leave(entry.first, draft, End::kGoOn);
    shown_[entry.first] = true;
    own(entry.first);
    own(target_of(entry.first));
    return true;
  });
}

void Repeat::end(End end) {
  const Inside inside;
  for (const auto& [name, draft] : drafts_) leave(name, draft, end);
  if (end >= End::kGoOn) {
    for (const auto& [name, rewrite] : rewrites_) {
      if (!rewrite.is_whole || (!rewrite.is_ahead && end != End::kFinish)) continue;
      std::ofstream(name, std::ios::binary) << rewrite.bytes;
      news_.erase(name);
    }
    for (const auto& [name, added] : news_) add_news(name, added, is_ahead_);
  }
  drafts_.clear();
  descriptors_.clear();
  removed_.clear();
  likenesses_.clear();
  commands_.clear();
  news_.clear();
  own_.clear();
  folders_.clear();
  shown_.clear();
  rewrites_.clear();
  has_news_ = false;
}

}  // namespace bellows::node
