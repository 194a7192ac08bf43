#pragma once

namespace bellows::node {

inline constexpr const char* kOwnProgram = "/proc/self/exe";

/// Where `bellows` leaves a node's program open for it. Some network file systems forget a file's
/// pages whenever it is opened, and every node would read its program three times.
inline constexpr int kProgramDescriptor = 49;

/// As open() would, for reading. Its offset may be shared, so map it or use pread().
int open_own_program();

bool is_own_program(const char* path);

}  // namespace bellows::node
