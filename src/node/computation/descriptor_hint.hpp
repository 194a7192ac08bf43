#pragma once

#include <array>
#include <atomic>

namespace bellows::node {

/// Tells with no lock that a descriptor is not in a set. The runtime's own reads and writes come
/// through the stand-ins too, and must never wait for the program.
class DescriptorHint {
 public:
  void add(int descriptor) { ++counts_[slot(descriptor)]; }
  void remove(int descriptor) { --counts_[slot(descriptor)]; }
  bool may_contain(int descriptor) const { return counts_[slot(descriptor)] > 0; }

 private:
  static constexpr unsigned kSlots = 1024;
  static unsigned slot(int descriptor) { return static_cast<unsigned>(descriptor) % kSlots; }

  std::array<std::atomic<int>, kSlots> counts_{};
};

}  // namespace bellows::node
