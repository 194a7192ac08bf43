#pragma once

#include <cstdint>
#include <optional>

namespace bellows::node {

/// A limit on what a process may map, touched or not. Grid Engine, Torque and Slurm's VSizeFactor
/// limit memory so.
struct SpaceLimit {
  std::uint64_t bytes = 0;
  const char* name = "";  ///< Such as "`ulimit -v`".
};

/// The tighter of `ulimit -v` and `ulimit -d`, if either is set. Safe in a signal handler.
std::optional<SpaceLimit> space_limit();

/// The `--memory` that fits under it, for a node with so many threads that compute or carry tiles.
std::uint64_t memory_within(const SpaceLimit& limit, std::uint32_t threads);

/// Under such a limit, has malloc and the buffer pool map little more than they use. To be called
/// before the node starts its threads.
void spare_address_space();

}  // namespace bellows::node
