#include "base/lazy_blob.hpp"

#include <cstring>
#include <new>

#include "base/stream_copy.hpp"
#include "base/knob.hpp"

namespace bellows {

void LazyBlob::read(char* place) const {
  // Less than this is no burden on the cache, and may well be read again from there.
  constexpr std::uint64_t kLeastStreamed = 128 << 10;
  RunningHash hash;
  lender_.read([&](std::string_view part) {
    if (place != nullptr && size_ >= kLeastStreamed && KNOB("COPY", 0) == 1) {
      stream_copy(part, place);
      place += part.size();
      return hash.add(part);
    }
    if (place != nullptr && size_ >= kLeastStreamed && KNOB("COPY", 0) == 2) {
      hash.add(part);
      for (std::size_t at = 0; at < part.size(); at += 4096) {
        const auto some = part.substr(at, 4096);
        for (std::size_t i = 0; i < 4096; i += 64) __builtin_prefetch(some.data() + 16384 + i, 0, 2);
        stream_copy(some, place + at);
      }
      place += part.size();
      return;
    }
    hash.add(part);
    if (place == nullptr) return;
    size_ >= kLeastStreamed ? stream_copy(part, place) : void(part.copy(place, part.size()));
    place += part.size();
  });
  if (!is_hashed_) {
    hash_ = hash.value();
    is_hashed_ = true;
  } else if (hash.value() != hash_) {
    note_damage();
    lender_.has_changed();
  }
}

Buffer LazyBlob::copy() const {
  Buffer bytes = Buffer::in_turn(size_);
  read(bytes.chars());
  return bytes;
}

std::uint64_t LazyBlob::hash() const {
  if (is_hashed_) return hash_;
  const std::lock_guard lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  if (is_hashed_) return hash_;
  if (is_borrowed_) {
    read(nullptr);
  } else {
    hash_ = hash_bytes(own_.text());
    is_hashed_ = true;
  }
  return hash_;
}

Buffer LazyBlob::fetch() const {
  const std::lock_guard lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  return is_borrowed_ ? copy() : own_;
}

void LazyBlob::detach() const {
  const std::lock_guard lock(mutex_);
  if (!is_borrowed_) return;
  try {
    own_ = copy();
  } catch (const std::bad_alloc&) {
    if (is_hashed_) return;
    failure_ = std::current_exception();
  }
  lender_ = {};
  is_borrowed_ = false;
}

}  // namespace bellows
