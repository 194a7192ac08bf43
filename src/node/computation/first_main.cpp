#include "node/computation/first_main.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <ranges>
#include <sstream>
#include <utility>

#include "base/environment.hpp"
#include "base/hash.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/file_use.hpp"
#include "node/computation/main_files.hpp"
#include "node/computation/pretences.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFile = "/main-files";
constexpr const char* kAFolder = "/proc/self/";

/// The lines that `draft` adds to `old_bytes`, from the first that `log` does not have in the same
/// place. None if it is no text.
std::string new_lines(const std::string& draft, const std::string& log, off_t old_bytes) {
  std::ifstream ours(draft);
  std::ifstream theirs(log);
  ours.seekg(old_bytes);
  theirs.seekg(old_bytes);
  std::string lines;
  for (std::string line, old; std::getline(ours, line);) {
    if (ours.eof() || line.find('\0') != std::string::npos) return "";
    if (!lines.empty() || !std::getline(theirs, old) || old != line) lines += line + '\n';
  }
  return lines;
}

bool is_absent(const std::string& name) {
  struct stat status{};
  return lstat(name.c_str(), &status) != 0 && (errno == ENOENT || errno == ENOTDIR);
}

}  // namespace

std::string read_main_record(const std::string& path, bool may_be_absent) {
  std::ifstream file(path, std::ios::binary);
  // A wrapper may have closed the descriptor that leads to JOB. What exists is spared all the same.
  if (!file && errno == ENOENT && (may_be_absent || path.starts_with("/proc/self/fd/"))) return "";
  std::string bytes;
  for (char byte = 0; file.get(byte);) bytes += byte;
  if (file.eof() && !file.bad()) return bytes;
  const char* why = std::strerror(errno);
  if (is_absent(fs::path(path).parent_path())) why = "the job has been amended or removed";
  fmt::print(stderr,
             "bellows: cannot read {}, without which main() might undo the job's work: {}\n", path,
             why);
  std::_Exit(EXIT_FAILURE);
}

const char* const FirstMain::kNoFile = "/proc/self/absent";

void FirstMain::write(store::Disk& job, const wire::Computation& computation) {
  std::string text;
  for (const wire::MainFiles::File& file : computation.main_files().files()) {
    const std::string& name = file.name();
    text += fmt::format("{} {:d} {:d} {:d} {} {}{}", file.first_answer(), file.is_begun(),
                        file.is_written(), find_input(name, computation) != nullptr,
                        file.has_grown() ? 0 : version_of(name).modified_ns, name, '\0');
  }
  store::replace_file(job, computation.folder() + kFile, "new", text);
}

FirstMain::FirstMain(const std::string& folder, bool is_amended, Outputs& outputs)
    : outputs_(outputs), is_later_(!folder.empty()), is_amended_(is_amended) {
  if (folder.empty()) return;
  std::istringstream text(read_main_record(folder + kFile, is_amended));
  const std::string from = variable(kMovedFromVariable);
  const std::string to = variable(kMovedToVariable);
  File file;
  std::int64_t modified_ns = 0;
  for (std::string name;
       std::getline(text >> file.first_answer >> file.is_begun >> file.is_written >>
                        file.is_input >> modified_ns >> std::ws,
                    name, '\0');) {
    for (const std::string& now : {name, moved(name, from, to)}) {
      // `amend` adopts inputs as they are now, and its main() may make them anew.
      if (is_amended && file.is_input && !outputs.has(name)) {
        own(now);
        earlier_inputs_.insert(entry_of(now));
        has_edited_input_ |= !is_absent(now) && version_of(now).modified_ns != modified_ns;
        continue;
      }
      file.has_grown = !is_amended || version_of(now).modified_ns != modified_ns;
      files_[now] = file;
    }
  }
}

bool FirstMain::was_input(const std::string& name) const {
  return earlier_inputs_.contains(entry_of(name));
}

bool FirstMain::is_input(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return was_input(name) || (files_.contains(name) && files_.at(name).is_input);
}

void FirstMain::own(const std::string& name) {
  std::string entry = entry_of(name);
  const std::lock_guard lock(own_mutex_);
  own_.insert(std::move(entry));
}

bool FirstMain::has_begun(const std::string& name) {
  return is_later_ && answer_of(name) >= 0 && !was_input(name) && may_change(name);
}

void FirstMain::own_all_of(FirstMain& other) {
  const std::scoped_lock lock(own_mutex_, other.own_mutex_);
  own_.insert(other.own_.begin(), other.own_.end());
}

void FirstMain::remove_own() {
  const std::lock_guard lock(own_mutex_);
  std::error_code gone;
  for (auto name = own_.rbegin(); name != own_.rend(); ++name) fs::remove(*name, gone);
  own_.clear();
}

void FirstMain::renaming(const std::string& from, const std::string& to, bool is_real) {
  std::error_code absent;
  if (is_real) {
    const std::string before = entry_of(from) + '/';
    const std::string after = entry_of(to) + '/';
    const std::lock_guard lock(own_mutex_);
    std::set<std::string> inside;
    for (auto at = own_.lower_bound(before); at != own_.end() && at->starts_with(before); ++at)
      inside.insert(after + at->substr(before.size()));
    own_.merge(inside);
  } else if (fs::is_symlink(from, absent)) {
    linked(to, fs::read_symlink(from, absent));
  } else if (is_amendment() && !is_absent(from)) {
    const std::string place = pretences::place_of(target_of(from));
    pretences::wrote(target_of(to), open(place.c_str(), O_PATH | O_CLOEXEC));
  }
}

void FirstMain::linked(const std::string& name, const std::string& target) const {
  if (is_amendment()) pretences::linked(name, target);
}

bool FirstMain::may_change(const std::string& name) {
  if (!is_later_ || is_absent(name)) return true;
  const std::string entry = entry_of(name);
  const std::lock_guard lock(own_mutex_);
  return own_.contains(entry);
}

bool FirstMain::claim(const std::string& name) {
  if (is_later_ && is_absent(name)) own(name);
  return may_change(name);
}

/// From now on it is treated like an output that the first main() had found as it is now.
void FirstMain::protect(const std::string& name) {
  if (find_output(name) != nullptr || may_change(name)) return;
  File& file = files_.try_emplace(name, File{.is_on_record = false}).first->second;
  file.is_begun = file.is_written = file.has_grown = true;
}

/// For any other name, a node that gets another answer is refused.
FirstMain::File* FirstMain::find_output(const std::string& name) {
  const auto found = files_.find(name);
  if (found == files_.end()) return nullptr;
  File& file = found->second;
  // Any run of the script may fill Python's caches.
  if (file.first_answer == kNotFound && name.find("/__pycache__/") != std::string::npos)
    return &file;
  return file.is_written || file.is_begun || outputs_.has(name) ? &file : nullptr;
}

/// Whether what is there has to stay.
bool FirstMain::is_settled(const std::string& name, const File& file) {
  const Answer now = answer_of(name);
  return file.state != File::State::kReal && now != kNotFound &&
         (file.has_grown || now == kFoundFolder);
}

/// If no draft can be made, the path fails to open, and the original is spared all the same.
const char* FirstMain::draft_of(File& file) {
  if (file.draft.empty()) file.draft = path_of(memfd_create("draft", MFD_CLOEXEC));
  return file.draft.c_str();
}

const char* FirstMain::place_to_ask(const std::string& name) {
  const std::lock_guard lock(mutex_);
  File* const file = find_output(name);
  if (file == nullptr || file->state >= File::State::kMet) return nullptr;
  if (file->state == File::State::kDrafted) return draft_of(*file);
  if (file->seems_absent()) {
    file->is_denied = true;
    return kNoFile;
  }
  if (file->first_answer == kFound || file->first_answer == answer_of(name)) return nullptr;
  std::error_code ignored;
  if (file->first_answer == kFoundFolder) {
    if (file->is_written) fs::create_directories(name, ignored);
    if (!file->is_begun) return nullptr;
    return kAFolder;
  }
  fs::resize_file(draft_of(*file), file->first_answer, ignored);
  return draft_of(*file);
}

const char* FirstMain::place_to_open(const std::string& name, int flags, bool is_kept) {
  const bool writes = (flags & O_ACCMODE) != O_RDONLY;
  if (is_kept && !only_writes(flags)) {
    if ((flags & O_CREAT) != 0) making(name);
    return place_to_ask(name) == kNoFile ? kNoFile : nullptr;
  }
  if ((flags & O_CREAT) == 0) {
    const char* const place = place_to_ask(name);
    if (place == kNoFile || !writes) return place == kAFolder ? nullptr : place;
  }
  const std::lock_guard lock(mutex_);
  if ((flags & O_CREAT) != 0) claim(name);
  const bool overwrites = (flags & O_TRUNC) != 0 || (flags & (O_ACCMODE | O_APPEND)) == O_WRONLY;
  if (overwrites && answer_of(name) >= 0) protect(name);
  File* const file = find_output(name);
  if (file == nullptr) return nullptr;
  if (file->state != File::State::kDrafted) {
    const bool is_untouched = file->state == File::State::kUntouched;
    if ((flags & O_EXCL) != 0 && is_untouched && file->first_answer != kNotFound) return nullptr;
    const bool begins = file->first_answer == kNotFound || file->first_answer == 0 ||
                        file->state == File::State::kRemoved ||
                        (file->is_begun && (flags & O_APPEND) == 0);
    const bool adds = !begins && file->first_answer > 0 && !file->is_begun && !file->is_input;
    if (!adds && (!begins || answer_of(name) < 0 || !is_settled(name, *file))) {
      // It was said to be there, though it has been cleared away.
      if (file->first_answer >= 0 && answer_of(name) == kNotFound)
        std::ofstream(name, std::ios::app);
      if ((flags & O_EXCL) != 0 && !file->has_grown) unlink(name.c_str());
      if (begins) file->state = File::State::kReal;
      return nullptr;
    }
    std::error_code ignored;
    file->old_bytes = adds ? file->first_answer : 0;
    file->is_appended_to |= adds;
    fs::resize_file(draft_of(*file), file->old_bytes, ignored);
    file->state = File::State::kDrafted;
  }
  file->is_appended_to |= (flags & O_APPEND) != 0;
  return draft_of(*file);
}

std::optional<int> FirstMain::spare(const std::string& name) {
  const std::lock_guard lock(mutex_);
  protect(name);
  File* const file = find_output(name);
  if (file == nullptr || (file->state != File::State::kDrafted && may_change(name)))
    return std::nullopt;
  if (is_amended_ && file->is_written && !is_settled(name, *file)) return std::nullopt;
  const int outcome = file->seems_absent() ? ENOENT : 0;
  file->state = File::State::kRemoved;
  return outcome;
}

bool FirstMain::is_irreplaceable(const std::string& name) {
  const std::lock_guard lock(mutex_);
  protect(name);
  const File* const file = find_output(name);
  return file != nullptr && is_settled(name, *file);
}

bool FirstMain::making(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(name);
  if (found == files_.end() || found->second.state == File::State::kDrafted) return false;
  const bool was_absent = found->second.seems_absent();
  found->second.state = may_change(name) ? File::State::kReal : File::State::kMet;
  return was_absent;
}

bool FirstMain::ran_command() {
  const std::lock_guard lock(mutex_);
  bool has_met_folder = false;
  for (auto& [name, file] : files_) {
    if (!file.is_denied || file.state >= File::State::kMet || answer_of(name) != kFoundFolder)
      continue;
    file.state = File::State::kMet;
    has_met_folder = true;
  }
  return has_met_folder;
}

void FirstMain::left_out_maker_of(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(name);
  if (found != files_.end() && found->second.is_input && found->second.seems_absent())
    found->second.state = File::State::kMet;
}

bool FirstMain::has_drafts() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(files_, [](const auto& entry) { return !entry.second.draft.empty(); });
}

bool FirstMain::has_met(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return files_.contains(name);
}

bool FirstMain::was_absent(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return files_.contains(name) && files_.at(name).first_answer == kNotFound;
}

std::map<int, std::string> FirstMain::open_drafts() {
  const std::lock_guard lock(mutex_);
  std::map<int, std::string> open;
  std::error_code error;
  for (fs::directory_iterator at("/proc/self/fd", error), end; !error && at != end;
       at.increment(error)) {
    for (const auto& [name, file] : files_) {
      std::error_code closed;
      if (!file.draft.empty() && at->path() != file.draft &&
          fs::equivalent(*at, file.draft, closed))
        open[std::stoi(at->path().filename())] = name;
    }
  }
  return open;
}

/// Every process of an amended job has the new heading.
void FirstMain::add_once(const std::string& name, const std::string& lines) {
  constexpr Seconds kPatience = 5;
  if (lines.empty()) return;
  const std::string deed = fmt::format("{} {:x}", name, hash_bytes(lines));
  const auto held = outputs_.lock(deed, kPatience);
  if (outputs_.is_marked(deed, Outputs::Mark::kLog)) return;
  std::ofstream(name, std::ios::app) << lines;
  outputs_.mark(deed, Outputs::Mark::kLog);
}

void FirstMain::hand_in_drafts(const std::map<int, std::string>& still_open) {
  const std::lock_guard lock(mutex_);
  for (auto& [name, file] : files_) {
    if (file.draft.empty()) continue;
    const bool is_open = std::ranges::count(std::views::values(still_open), name) > 0;
    const bool is_log = file.state == File::State::kDrafted && (file.is_appended_to || is_open) &&
                        !outputs_.is_marked(name, Outputs::Mark::kPlaced);
    // An amendment may yet be refused, and that file be another job's.
    if (is_log && (file.is_on_record || !is_amended_))
      add_once(name, new_lines(file.draft, name, file.old_bytes));
    close(std::stoi(fs::path(std::exchange(file.draft, {})).filename()));
    if (file.state == File::State::kDrafted) file.state = File::State::kReal;
  }
}

bool FirstMain::carry_on(wire::MainFiles::File& file) {
  const std::lock_guard lock(mutex_);
  const File* const earlier = find_output(file.name());
  if (earlier == nullptr) return false;
  if (earlier->is_on_record) file.set_first_answer(earlier->first_answer);
  file.set_is_begun(file.is_begun() || earlier->is_begun);
  file.set_has_grown(earlier->has_grown);
  file.set_is_written(file.is_written() || earlier->is_written || outputs_.has(file.name()));
  return true;
}

}  // namespace bellows::node
