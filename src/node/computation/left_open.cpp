#include "node/computation/left_open.hpp"

#include <stdio_ext.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "grid/call.hpp"
#include "node/computation/file_buffers.hpp"

namespace bellows::node {
namespace {

constexpr off_t kUnknown = -1;

}  // namespace

std::optional<off_t> LeftOpen::File::position() const {
  if (unit_is_at_start) return *unit_is_at_start ? 0 : 1;
  if (stream == nullptr) return lseek(descriptor, 0, SEEK_CUR);
  if (ftrylockfile(stream) != 0) return std::nullopt;
  const off_t position = __fwriting(stream) != 0 ? kUnknown : ftello(stream);
  funlockfile(stream);
  if (position == kUnknown) return std::nullopt;
  return position - file_buffers::unread(stream);
}

void LeftOpen::File::look() {
  if (stream == nullptr || placings > 0) return;
  const off_t now = position().value_or(resting);
  const off_t before = std::exchange(resting, now);
  if (now != before && before != kUnknown && !read_on_from) read_on_from = before;
}

template <class Edit>
void LeftOpen::edit(int descriptor, const Edit& edit) {
  if (!hint_.may_contain(descriptor)) return;
  const std::lock_guard lock(mutex_);
  if (const auto found = files_.find(descriptor); found != files_.end()) edit(found->second);
}

void LeftOpen::add(int descriptor, const std::string& name, ino_t inode, FILE* stream) {
  remove(descriptor);
  const std::lock_guard lock(mutex_);
  files_[descriptor] = std::make_shared<File>(File{descriptor, name, inode, stream, 0, kUnknown});
  hint_.add(descriptor);
  is_empty_ = false;
}

void LeftOpen::wrapped(FILE* stream) {
  edit(fileno(stream), [&](const auto& file) { file->stream = stream; });
}

void LeftOpen::remove(int descriptor) {
  edit(descriptor, [&](const auto& file) {
    file->stream = nullptr;  // It may still be among those that are placed.
    files_.erase(descriptor);
    hint_.remove(descriptor);
    is_empty_ = files_.empty();
  });
}

void LeftOpen::placing(int descriptor) {
  edit(descriptor, [&](const auto& file) {
    file->look();
    const auto call = grid::own_call();
    // The work of the program's own threads has no end that could be seen.
    if (!call) {
      file->placings |= 1 << 30;
      return;
    }
    Placed& placed = call->tile ? placed_by_kernel() : placed_by_loop_;
    std::erase_if(placed, [](const auto& closed) { return closed.use_count() == 1; });
    if (std::ranges::count(placed, file) > 0) return;
    placed.push_back(file);
    ++file->placings;
  });
}

void LeftOpen::reading_on(int descriptor) {
  edit(descriptor, [](const auto& file) {
    file->look();
    if (file->placings == 0 && !file->read_on_from) file->read_on_from = file->position();
  });
}

void LeftOpen::telling(int descriptor) {
  edit(descriptor, [](const auto& file) {
    if (file->placings == 0 && !file->told) file->told = file->position();
  });
}

void LeftOpen::unit_moves(int descriptor, bool is_to_start) {
  edit(descriptor, [&](const auto& file) { file->unit_is_at_start = is_to_start; });
}

void LeftOpen::end_main() {
  const std::lock_guard lock(mutex_);
  for (const auto& [descriptor, file] : files_) file->look();
}

void LeftOpen::begin_iteration() {
  const std::lock_guard lock(mutex_);
  release(placed_by_loop_);
}

std::vector<std::string> LeftOpen::take_read_on() {
  if (is_empty_) return {};
  std::vector<File> read_on;
  std::unique_lock lock(mutex_);
  for (const auto& [descriptor, file] : files_) {
    file->look();
    const std::optional<off_t> from = std::exchange(file->read_on_from, std::nullopt);
    const std::optional<off_t> told = std::exchange(file->told, std::nullopt);
    // A unit's position is not known well enough to see that it is back.
    const bool has_moved_on = told > 0 && (file->unit_is_at_start || file->position() != told);
    if (has_moved_on || (from && (from != 0 || file->position() != 0))) read_on.push_back(*file);
  }
  release(placed_by_kernel());
  lock.unlock();
  std::vector<std::string> names;
  for (const File& file : read_on) {
    struct stat status{};
    if (fstat(file.descriptor, &status) == 0 && status.st_ino == file.inode)
      names.push_back(file.name);
  }
  return names;
}

LeftOpen::Placed& LeftOpen::placed_by_kernel() {
  thread_local Placed placed;
  return placed;
}

void LeftOpen::release(Placed& placed) {
  for (const auto& file : std::exchange(placed, {})) {
    if (--file->placings > 0) continue;
    file->resting = kUnknown;
    file->look();
  }
}

}  // namespace bellows::node
