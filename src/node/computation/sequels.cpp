#include "node/computation/sequels.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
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

/// Zero unless they differ only in their numbers, and then the length of their common beginning.
std::ptrdiff_t likeness_of(std::string one, std::string other) {
  const std::ptrdiff_t common = std::ranges::mismatch(one, other).in1 - one.begin();
  for (std::string* const name : {&one, &other})
    std::erase_if(*name, [](char letter) { return letter >= '0' && letter <= '9'; });
  return one == other ? common : 0;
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
    const auto likeness = [&](const auto& one) { return likeness_of(log.name, one.second.name); };
    const auto found = std::ranges::max_element(opened_, {}, likeness);
    if (likeness(*found) == 0) continue;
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
