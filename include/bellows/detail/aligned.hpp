#pragma once

#include <cstddef>
#include <cstring>
#include <new>
#include <vector>

// A library's sum can depend on where its numbers lie, as Eigen's does. So all that a program is
// lent begins on a cache line, on every node and in every check.
namespace bellows::grid {

inline constexpr std::size_t kCacheLine = 64;

template <class T>
struct OnCacheLine {
  using value_type = T;  // NOLINT(readability-identifier-naming)

  OnCacheLine() = default;
  template <class Other>
  explicit OnCacheLine(const OnCacheLine<Other>&) {}

  T* allocate(std::size_t count) {
    return static_cast<T*>(operator new(count * sizeof(T), std::align_val_t{kCacheLine}));
  }
  void deallocate(T* items, std::size_t) { operator delete(items, std::align_val_t{kCacheLine}); }
  bool operator==(const OnCacheLine&) const = default;
};

using AlignedBytes = std::vector<std::byte, OnCacheLine<std::byte>>;

/// With an allocator of its own, a vector's insert() would copy byte by byte.
inline void append_bytes(AlignedBytes& to, const void* from, std::size_t bytes) {
  if (bytes == 0) return;
  to.resize(to.size() + bytes);
  std::memcpy(to.data() + to.size() - bytes, from, bytes);
}

}  // namespace bellows::grid
