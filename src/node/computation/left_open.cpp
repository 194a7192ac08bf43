#include "node/computation/left_open.hpp"

#include <stdio_ext.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "node/computation/placing.hpp"

namespace bellows::node {
namespace {

thread_local LeftOpen::Placed inherited;
thread_local Placing inheritance;  ///< It lasts for the thread's first turn.

}  // namespace

/// What all descriptors share that come from one opening.
struct LeftOpen::File {
  std::string name;
  ino_t inode;
  bool keeps_places;
  Placing placing = {};
  std::optional<bool> unit_is_at_start = {};
};

std::optional<off_t> LeftOpen::Handle::position() const {
  if (file->unit_is_at_start) return *file->unit_is_at_start ? 0 : 1;
  if (stream == nullptr) return lseek(descriptor, 0, SEEK_CUR);
  if (ftrylockfile(stream) != 0) return std::nullopt;
  errno = 0;
  off_t position = __fwriting(stream) != 0 ? -1 : ftello(stream);
  // A pipe is never back at its start.
  if (position < 0 && errno == ESPIPE) position = 1 + (stream->_IO_read_ptr - stream->_IO_buf_base);
  funlockfile(stream);
  if (position < 0) return std::nullopt;
  return position;
}

bool LeftOpen::Handle::is_open() const {
  struct stat status{};
  return fstat(descriptor, &status) == 0 && status.st_ino == file->inode;
}

bool LeftOpen::Handle::is_unplaced() const {
  if (inheritance.has_lapsed()) inherited.clear();
  return !file->keeps_places && !file->placing.holds() &&
         std::ranges::count(inherited, file) == 0 && is_open();
}

void LeftOpen::look(Handle& handle) {
  if (handle.file->keeps_places) return;
  if (handle.file->placing.has_lapsed()) {
    for (auto& [descriptor, other] : handles_) {
      if (other.file == handle.file && other.stream != nullptr) other.resting = other.position();
    }
  } else if (handle.stream != nullptr && !handle.file->placing.holds()) {
    const std::optional<off_t> now = handle.position();
    if (!now || now == handle.resting) return;
    if (!handle.read_on_from && handle.is_open()) handle.read_on_from = handle.resting;
    handle.resting = now;
  }
}

template <class Edit>
void LeftOpen::edit(int descriptor, const Edit& edit) {
  if (!hint_.may_contain(descriptor)) return;
  const std::lock_guard lock(mutex_);
  if (const auto found = handles_.find(descriptor); found != handles_.end()) edit(found->second);
}

void LeftOpen::insert(Handle handle) {
  hint_.add(handle.descriptor);
  handles_.emplace(handle.descriptor, std::move(handle));
  is_empty_ = false;
}

void LeftOpen::add(int descriptor, const std::string& name, ino_t inode, FILE* stream,
                   bool keeps_places) {
  if (keeps_places && stream == nullptr) return;
  const std::lock_guard lock(mutex_);
  insert({descriptor, stream, std::make_shared<File>(File{name, inode, keeps_places})});
}

void LeftOpen::duplicated(int descriptor, int copy) {
  remove(copy);
  edit(descriptor, [&](const Handle& handle) {
    if (handle.is_open()) insert({copy, copy == STDIN_FILENO ? stdin : nullptr, handle.file});
  });
}

void LeftOpen::wrapped(FILE* stream) {
  edit(fileno(stream), [&](Handle& handle) {
    handle.stream = stream;
    handle.resting = handle.position();
  });
}

void LeftOpen::remove(int descriptor) {
  edit(descriptor, [&](const Handle& handle) {
    // Its position lives on in the other descriptors.
    for (auto& [number, other] : handles_) {
      if (other.file == handle.file && !other.read_on_from)
        other.read_on_from = handle.read_on_from;
    }
    handles_.erase(descriptor);
    hint_.remove(descriptor);
    is_empty_ = handles_.empty();
  });
}

void LeftOpen::closing(FILE* stream) {
  check(stream);
  edit(fileno(stream), [&](Handle& handle) { look(handle); });
  remove(fileno(stream));
}

void LeftOpen::check(FILE* stream, bool has_failed) {
  edit(fileno(stream), [&](const Handle& handle) {
    if (handle.stream == stream && (has_failed || handle.has_failed())) failed_(handle.file->name);
  });
}

void LeftOpen::placing(int descriptor) {
  edit(descriptor, [&](Handle& handle) {
    look(handle);
    handle.file->placing.add();
  });
}

void LeftOpen::reading_on(int descriptor) {
  edit(descriptor, [&](Handle& handle) {
    look(handle);
    if (!handle.read_on_from && handle.is_unplaced()) handle.read_on_from = handle.position();
  });
}

void LeftOpen::telling(int descriptor) {
  edit(descriptor, [&](Handle& handle) {
    look(handle);
    if (!handle.told && handle.is_unplaced()) handle.told = handle.position();
  });
}

void LeftOpen::unit_moves(int descriptor, bool is_to_start) {
  edit(descriptor, [&](Handle& handle) { handle.file->unit_is_at_start = is_to_start; });
}

LeftOpen::Placed LeftOpen::placed() {
  const std::lock_guard lock(mutex_);
  Placed files;
  for (auto& [descriptor, handle] : handles_) {
    look(handle);
    if (handle.file->placing.holds()) files.push_back(handle.file);
  }
  return files;
}

void LeftOpen::inherit(Placed files) {
  inherited = std::move(files);
  if (!inherited.empty()) inheritance.add();
}

void LeftOpen::end_main() {
  const std::lock_guard lock(mutex_);
  for (auto& [descriptor, handle] : handles_) {
    if (handle.has_failed()) failed_(handle.file->name);
    look(handle);
    handle.read_on_from = handle.told = std::nullopt;
  }
}

void LeftOpen::begin_iteration() {
  const std::lock_guard lock(mutex_);
  for (auto& [descriptor, handle] : handles_) {
    if (handle.file->placing.holds()) look(handle);
  }
}

std::vector<std::string> LeftOpen::take_read_on() {
  if (is_empty_) return {};
  std::vector<std::string> names;
  const std::lock_guard lock(mutex_);
  for (auto& [descriptor, handle] : handles_) {
    if (handle.has_failed()) failed_(handle.file->name);
    look(handle);
    const std::optional<off_t> from = std::exchange(handle.read_on_from, std::nullopt);
    const std::optional<off_t> told = std::exchange(handle.told, std::nullopt);
    // A unit's position is not known well enough to see that it is back.
    const bool has_moved_on =
        told > 0 && (handle.file->unit_is_at_start || handle.position() != told);
    const bool has_read_on = from && (from != 0 || handle.position() != 0);
    if ((has_moved_on || has_read_on) && is_open(*handle.file)) names.push_back(handle.file->name);
  }
  return names;
}

bool LeftOpen::is_open(const File& file) const {
  return std::ranges::any_of(handles_, [&](const auto& entry) {
    return entry.second.file.get() == &file && entry.second.is_open();
  });
}

}  // namespace bellows::node
