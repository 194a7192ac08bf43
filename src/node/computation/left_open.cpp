#include "node/computation/left_open.hpp"

#include <set>
#include <utility>

namespace bellows::node {
namespace {

thread_local std::set<int> read_on;

}  // namespace

void LeftOpen::add(int descriptor, const std::string& name, ino_t inode) {
  const std::lock_guard lock(mutex_);
  if (files_.insert_or_assign(descriptor, File{name, inode}).second) hint_.add(descriptor);
}

void LeftOpen::remove(int descriptor) {
  if (!hint_.may_contain(descriptor)) return;
  const std::lock_guard lock(mutex_);
  if (files_.erase(descriptor) > 0) hint_.remove(descriptor);
}

void LeftOpen::reading_on(int descriptor) {
  if (hint_.may_contain(descriptor)) read_on.insert(descriptor);
}

std::vector<std::string> LeftOpen::take_read_on() {
  std::vector<std::string> names;
  for (const int descriptor : std::exchange(read_on, {})) {
    struct stat status{};
    if (fstat(descriptor, &status) != 0) continue;
    const std::lock_guard lock(mutex_);
    const auto file = files_.find(descriptor);
    if (file != files_.end() && file->second.inode == status.st_ino)
      names.push_back(file->second.name);
  }
  return names;
}

}  // namespace bellows::node
