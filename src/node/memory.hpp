#pragma once

#include <cstdint>
#include <optional>

#include "base/types.hpp"

namespace bellows::node {

/// How much of --memory is for tiles and saved copies. The rest is for the process itself.
std::uint64_t tile_budget(std::uint64_t memory_bytes);

/// The --memory that gives such a budget.
std::uint64_t memory_for_budget(std::uint64_t budget_bytes);

/// Makes the process's size follow what it has allocated. While there is room to spare, malloc
/// keeps what is freed for reuse, which saves faulting its pages in again. Near the
/// limit they go back to the system at once.
class MemoryGovernor {
 public:
  explicit MemoryGovernor(std::uint64_t memory_bytes);

  /// To be called a few times a second, off the protocol's thread.
  void check();

 private:
  bool is_tight() const;

  const std::uint64_t memory_bytes_;
  bool tight_;
  Seconds trimmed_at_ = 0;
};

/// Says when the job's status is to be told of the process's size: rarely, and only of a change.
class MemoryReports {
 public:
  std::optional<std::uint64_t> take_due(Seconds now);

 private:
  Seconds gap_ = 0.1;  ///< It doubles at first, since a node grows fastest just after it joins.
  Seconds due_at_ = 0;
  std::uint64_t told_bytes_ = 0;
};

}  // namespace bellows::node
