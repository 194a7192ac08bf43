#include "node/computation/sequels.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <string_view>
#include <utility>

#include "node/computation/file_names.hpp"

namespace bellows::node {
namespace {

constexpr Outputs::Mark kHeld = Outputs::Mark::kHeld;
constexpr std::string_view kPrefix = "sequel of ";  ///< Before the path that main() opened.

/// Zero if there is none.
ino_t inode_of(int descriptor, const std::string& path = "") {
  struct stat status{};
  return fstatat(descriptor, path.c_str(), &status, AT_EMPTY_PATH) == 0 ? status.st_ino : 0;
}

constexpr auto kIsClosed = [](const auto& entry) {
  return inode_of(entry.second.descriptor) != entry.second.inode;
};

/// So that it holds when the working folder has been moved.
std::string relative(const std::string& name) {
  return moved(name, name_of(AT_FDCWD, "."), ".");
}

/// Takes the numbers out of a name.
std::vector<std::string> take_numbers(std::string& name) {
  constexpr const char* kDigits = "0123456789";
  std::vector<std::string> numbers;
  for (std::size_t at = 0; (at = name.find_first_of(kDigits, at)) != std::string::npos;) {
    numbers.push_back(name.substr(at, name.find_first_not_of(kDigits, at) - at));
    name.erase(at, numbers.back().size());
  }
  return numbers;
}

/// Nothing unless their names differ only in numbers. It is judged by their common beginning, then
/// by how many numbers are the same, their common end, and the descriptor.
std::optional<std::array<std::ptrdiff_t, 4>> likeness_of(const Sequels::File& log,
                                                         const Sequels::File& sequel) {
  std::string one = log.name;
  std::string other = sequel.name;
  const auto beginning = std::ranges::mismatch(one, other).in1 - one.begin();
  const auto end =
      std::mismatch(one.rbegin(), one.rend(), other.rbegin(), other.rend()).first - one.rbegin();
  const std::vector<std::string> ours = take_numbers(one);
  const std::vector<std::string> theirs = take_numbers(other);
  if (one != other) return std::nullopt;
  std::ptrdiff_t same = 0;
  for (std::size_t nth = 0; nth < std::min(ours.size(), theirs.size()); ++nth)
    same += ours[nth] == theirs[nth] ? 1 : 0;
  return {{beginning, same, end, log.descriptor == sequel.descriptor ? 1 : 0}};
}

}  // namespace

void Sequels::opened(int descriptor, const std::string& name) {
  File file{descriptor, name, inode_of(descriptor)};
  const std::lock_guard lock(mutex_);
  file.opened_at = first_step_;
  opened_[descriptor] = std::move(file);
}

void Sequels::switched(int descriptor) {
  const ino_t inode = inode_of(descriptor);
  const std::lock_guard lock(mutex_);
  if (opened_.contains(descriptor)) {
    if (File& file = opened_[descriptor]; inode == inode_of(AT_FDCWD, file.name))
      file.inode = inode;
    return;
  }
  for (auto& [mark, log] : logs_) {
    if (log.descriptor == descriptor && inode == inode_of(AT_FDCWD, log.name)) log.inode = inode;
  }
}

void Sequels::end_main() {
  const std::lock_guard lock(mutex_);
  std::erase_if(opened_, kIsClosed);
  for (const auto& [descriptor, file] : std::exchange(opened_, {})) {
    // Or else it is scratch, or the copy of an input.
    if (file.inode == inode_of(AT_FDCWD, file.name))
      logs_[std::string(kPrefix) + relative(file.name)] = file;
  }
}

void Sequels::begin_run() {
  const std::lock_guard lock(mutex_);
  is_new_run_ = true;
}

void Sequels::note_sequels() {
  std::erase_if(opened_, kIsClosed);
  for (auto& entry : logs_) {
    if (opened_.empty() || !kIsClosed(entry)) continue;
    File& log = entry.second;
    const auto likeness = [&](const auto& one) { return likeness_of(log, one.second); };
    const auto found = std::ranges::max_element(opened_, {}, likeness);
    if (!likeness(*found)) continue;
    if (found->second.name != log.name)
      outputs_.add_text(entry.first, kHeld, first_step_.value_or(0), relative(found->second.name));
    log = opened_.extract(found).mapped();
  }
  std::erase_if(logs_, kIsClosed);
}

std::vector<Sequels::File> Sequels::begin_iteration(Step first_step) {
  const std::lock_guard lock(mutex_);
  if (!logs_.empty() && !opened_.empty()) note_sequels();
  opened_.clear();
  first_step_ = first_step;
  if (!std::exchange(is_new_run_, false)) return {};
  std::vector<File> astray;
  std::erase_if(logs_, kIsClosed);
  for (auto& [mark, log] : logs_) {
    // The program knows that it has a later file open, and need not open that again.
    if (log.opened_at >= first_step) continue;
    const std::string first = name_of(AT_FDCWD, &mark[kPrefix.size()]);
    if (!outputs_.has(first) && !outputs_.is_marked(first, Outputs::Mark::kLog)) continue;
    const std::string name =
        name_of(AT_FDCWD, outputs_.text_at(mark, kHeld, first_step).value_or(first).c_str());
    const ino_t inode = inode_of(AT_FDCWD, name);
    if (inode != 0 && inode != log.inode) astray.push_back(log = {log.descriptor, name, inode});
  }
  return astray;
}

}  // namespace bellows::node
