#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace kestrel {

/// FNV-1a, of the bytes of all that is added.
class Fingerprint {
 public:
  template <class Values>
  void add(const Values& values) {
    for (const std::byte byte : std::as_bytes(std::span(values)))
      hash_ = (hash_ ^ std::to_integer<std::uint32_t>(byte)) * 16777619U;
  }

  std::uint32_t value() const { return hash_; }

 private:
  std::uint32_t hash_ = 2166136261U;
};

}  // namespace kestrel
