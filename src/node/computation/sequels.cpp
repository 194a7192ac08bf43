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

}  // namespace

void Sequels::opened(int descriptor, const std::string& name) {
  File file{descriptor, name, inode_of(descriptor)};
  const std::lock_guard lock(mutex_);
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

/// It has the closed one's name, or else its descriptor, or is the only one that is left.
void Sequels::note_sequels() {
  std::erase_if(opened_, kIsClosed);
  std::map<std::string, File> closed;
  std::ranges::copy_if(logs_, std::inserter(closed, closed.end()), kIsClosed);
  const auto pair_by = [&](const auto& fits) {
    std::erase_if(closed, [&](const auto& log) {
      const auto found = std::ranges::find_if(
          opened_, [&](const auto& one) { return fits(log.second, one.second); });
      if (found == opened_.end()) return false;
      if (found->second.name != log.second.name && !is_new_run_)
        outputs_.add_text(log.first, kHeld, first_step_, relative(found->second.name));
      logs_[log.first] = found->second;
      opened_.erase(found);
      return true;
    });
  };
  pair_by([](const File& log, const File& file) { return log.name == file.name; });
  pair_by([](const File& log, const File& file) { return log.descriptor == file.descriptor; });
  pair_by([&](const File&, const File&) { return closed.size() == 1 && opened_.size() == 1; });
  for (const auto& [mark, log] : closed) logs_.erase(mark);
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
