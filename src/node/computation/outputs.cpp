#include "node/computation/outputs.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "base/hash.hpp"
#include "node/computation/file_index.hpp"
#include "node/computation/file_names.hpp"

namespace bellows::node {
namespace {

constexpr const char* kMarksFolder = "/outputs";
constexpr const char* kAnyFile = "*";
constexpr std::size_t kMaxNames = 1'000'000;
constexpr std::array kMarkEndings{
    "log",    "placed", "held",  "joined",  "made",  "removed", "gone",   "received",   "dump",
    "answer", "filled", "stale", "closing", "ahead", "remade",  "listed", "introduced", "footer"};
constexpr int kMostListedByOne = 5000;
constexpr Answer kMaxListBytes = 1 << 20;
constexpr std::size_t kMostOwed = 100'000;
constexpr Seconds kRetryGap = 0.1;
constexpr useconds_t kPollUs = 2000;

}  // namespace

bool Outputs::has(const std::string& name) {
  if ((add_uses(name, 0) & kWritten) != 0) return true;
  std::error_code unknown;
  if (folder_.empty() ||
      (!std::filesystem::exists(mark_of(name), unknown) && !is_marked(name, Mark::kMade)))
    return false;
  add_uses(name, kMarked);
  return true;
}

void Outputs::written_by_command(const std::string& name) {
  if (home_.empty() || (add_uses(name, kOnList) & kOnList) != 0) return;
  add_to_list(name);
}

void Outputs::keep_list() {
  if (!folder_.empty()) home_ = name_of(AT_FDCWD, ".");
}

void Outputs::add_to_list(const std::string& name) {
  if (names_listed_ >= kMostListedByOne) return;
  ++names_listed_;
  if (answer_of(mark_of(kAnyFile, Mark::kListed)) < kMaxListBytes)
    add_text(kAnyFile, Mark::kListed, 0, moved(name, home_, "."));
}

std::map<std::string, std::uint64_t> Outputs::listed() const {
  std::map<std::string, std::uint64_t> sizes;
  for (const auto& [step, path] : texts(kAnyFile, Mark::kListed)) {
    const std::string name = (std::filesystem::path(home_) / path).lexically_normal();
    if (const Answer size = sizes.contains(name) ? 0 : answer_of(name); size > 0)
      sizes[name] = size;
  }
  return sizes;
}

void Outputs::mark_as_writer() {
  if (!is_writer_.exchange(true)) mark(kAnyFile, Mark::kLog);
}

bool Outputs::is_marked_as_writer() const {
  return is_marked(kAnyFile, Mark::kLog);
}

void Outputs::note(const std::string& name, std::uint8_t use) {
  const std::uint8_t before = add_uses(name, use) & kMarked;
  if (use == kWritten && !home_.empty() && (add_uses(name, kOnList) & kOnList) == 0)
    add_to_list(name);
  if (before != kMarked && (before | use) == kMarked) make(mark_of(name));
}

void Outputs::mark(const std::string& name, Mark mark) {
  if (!is_marked(name, mark)) this->mark(name, mark, 0);
}

void Outputs::move_marks(const std::string& from, const std::string& to) const {
  namespace fs = std::filesystem;
  const std::vector<fs::path> marks(fs::directory_iterator(fs::path(folder_) / kLastingFolder), {});
  for (const fs::path& path : marks) {
    std::ifstream text(path);
    std::uint64_t number = 0;
    std::string name;
    if (!std::getline(text >> number >> std::ws, name, '\0')) continue;
    for (std::size_t kind = 0; kind < kMarkEndings.size(); ++kind) {
      if (path == mark_of(name, static_cast<Mark>(kind)))
        mark(moved(name, from, to), static_cast<Mark>(kind), number);
    }
  }
}

bool Outputs::is_marked(const std::string& name, Mark mark) const {
  std::error_code unknown;
  return !folder_.empty() &&
         (owed(name, mark) || std::filesystem::exists(mark_of(name, mark), unknown));
}

void Outputs::mark(const std::string& name, Mark mark, std::uint64_t number) const {
  if (folder_.empty()) return;
  set_owed(name, mark, std::nullopt);
  if (!write_mark(name, mark, number)) set_owed(name, mark, number);
}

std::optional<std::uint64_t> Outputs::owed(const std::string& name, Mark mark) const {
  if (!owes_marks_) return std::nullopt;
  const std::lock_guard lock(owed_mutex_);
  const auto found = owed_.find({name, mark});
  return found == owed_.end() ? std::nullopt : std::optional(found->second);
}

void Outputs::set_owed(const std::string& name, Mark mark,
                       std::optional<std::uint64_t> number) const {
  if (!number && !owes_marks_) return;
  const std::lock_guard lock(owed_mutex_);
  owed_.erase({name, mark});
  if (number && owed_.size() < kMostOwed) owed_[{name, mark}] = *number;
  owes_marks_ = !owed_.empty();
}

void Outputs::make_owed_marks() const {
  if (!owes_marks_) return;
  const std::unique_lock lock(owed_mutex_, std::try_to_lock);
  if (!lock || steady_seconds() < next_try_) return;
  auto at = owed_.begin();
  while (at != owed_.end() && write_mark(at->first.first, at->first.second, at->second))
    at = owed_.erase(at);
  owes_marks_ = !owed_.empty();
  next_try_ = steady_seconds() + kRetryGap;
}

/// In place, so that nobody finds it empty meanwhile.
bool Outputs::write_mark(const std::string& name, Mark mark, std::uint64_t number) const {
  std::fstream file(mark_of(name, mark));
  if (!file) {
    make(mark_of(name, mark));
    file.open(mark_of(name, mark));
  }
  file << fmt::format("{:20} {}", number, name);
  file.close();
  return !file.fail();
}

void Outputs::add_text(const std::string& name, Mark mark, Step step,
                       const std::string& text) const {
  make(mark_of(name, mark));
  if (!folder_.empty())
    std::ofstream(mark_of(name, mark), std::ios::app) << fmt::format("{} {}{}", step, text, '\0');
}

std::multimap<Step, std::string> Outputs::texts(const std::string& name, Mark mark) const {
  std::ifstream file(folder_.empty() ? "" : mark_of(name, mark));
  std::multimap<Step, std::string> all;
  Step step = 0;
  for (std::string text; std::getline((file >> step).ignore(), text, '\0').good();)
    all.emplace(step, text);
  return all;
}

std::optional<std::string> Outputs::text_at(const std::string& name, Mark mark, Step step) const {
  const auto all = texts(name, mark);
  const auto next = all.lower_bound(step);
  return next == all.begin() ? std::nullopt : std::optional(std::prev(next)->second);
}

void Outputs::unmark(const std::string& name, Mark mark) const {
  set_owed(name, mark, std::nullopt);
  if (!folder_.empty()) unlink(mark_of(name, mark).c_str());
}

std::optional<std::uint64_t> Outputs::number_of(const std::string& name, Mark mark) const {
  if (const auto own = owed(name, mark)) return own;
  std::uint64_t number = 0;
  if (folder_.empty() || !(std::ifstream(mark_of(name, mark)) >> number)) return std::nullopt;
  return number;
}

std::optional<std::shared_ptr<void>> Outputs::lock(const std::string& name,
                                                   Seconds patience) const {
  if (folder_.empty()) return nullptr;
  const std::string path = fmt::format("{}{}/locks", folder_, kMarksFolder);
  if (access(path.c_str(), F_OK) != 0) make(path);
  const int file = open(path.c_str(), O_WRONLY | O_CLOEXEC);
  if (file < 0) return nullptr;
  const auto set = [file, byte = static_cast<off_t>(hash_bytes(name) >> 34)](short type) {
    struct flock range{
        .l_type = type, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1, .l_pid = 0};
    return fcntl(file, F_OFD_SETLK, &range) == 0;
  };
  std::shared_ptr<void> held(nullptr, [=](void*) {
    set(F_UNLCK);  // A child of fork() would keep it.
    close(file);
  });
  for (const Seconds end = steady_seconds() + patience; !set(F_WRLCK) && errno == EAGAIN;
       usleep(kPollUs)) {
    if (steady_seconds() >= end) return std::nullopt;
  }
  return held;
}

void Outputs::make(const std::filesystem::path& mark) const {
  if (folder_.empty()) return;
  std::error_code ignored;
  std::filesystem::create_directory(mark.parent_path(), folder_, ignored);
  const std::ofstream file(mark, std::ios::app);
}

std::uint8_t Outputs::add_uses(const std::string& name, std::uint8_t uses) {
  const std::lock_guard lock(mutex_);
  if (uses_.size() >= kMaxNames) uses_.clear();
  std::uint8_t& known = uses_[hash_bytes(name)];
  return std::exchange(known, known | uses);
}

std::string Outputs::mark_of(const std::string& name) const {
  return fmt::format("{}{}/{:016x}", folder_, kMarksFolder, hash_bytes(name));
}

std::string Outputs::mark_of(const std::string& name, Mark mark) const {
  return fmt::format("{}/{}/{:016x}.{}", folder_, kLastingFolder, hash_bytes(name),
                     kMarkEndings.at(static_cast<std::size_t>(mark)));
}

}  // namespace bellows::node
