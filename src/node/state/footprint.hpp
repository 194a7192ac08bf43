#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

namespace bellows::node {

/// Measures all that a call leaves behind in a process: what it changes in the memory that was in
/// use before, and the descriptors that stay open. A new block counts by the pointer that leads to
/// it. What the languages' libraries keep for themselves does not count.
///
/// It wastes memory, and turns all printing off for good. So it is only for a copy of the process.
class Footprint {
 public:
  struct Range {
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
  };

  /// Before the copy is confined.
  Footprint();

  /// Gives a hash, which is the same in two copies whose calls have left the same. Gives nothing if
  /// there is too much memory to look at. `call` must not write to its callers' frames.
  std::optional<std::uint64_t> measure(const std::function<void()>& call);

  /// After that: whether `word` leads to memory that the call has been given.
  bool is_new_address(std::uintptr_t word) const;

 private:
  std::uint64_t hash(std::uintptr_t frame) const;

  std::vector<Range> mapped_;    ///< Without the heap.
  std::vector<Range> writable_;  ///< Without the heap and the stack.
  Range heap_;
  Range stack_;
};

}  // namespace bellows::node
