#pragma once

#include <filesystem>
#include <optional>

#include "base/types.hpp"
#include "wire/record.pb.h"

// What a node does when the program's code segfaults, aborts or exits. A fault of the program would
// strike every node that is given the tile, and perhaps all at once. So the node does not die: the
// thread stays where it is for good, while the others report the fault and can still write the last
// save to disk. The node computes nothing that counts after that.
namespace bellows::node {

/// From now on. A node that is too damaged to go on leaves its last words in `job`, and dies.
void catch_crashes(const std::filesystem::path& job, NodeId node);

/// For a node whose own threads cannot have the memory that they need. It leaves last words, so
/// that the job can name it, and exits.
[[noreturn]] void die_for_want_of_memory();

/// Has that happen when the TLS library cannot allocate. It would only fail each connection, and
/// the node would try to join for ever. To be called before that library is first used.
void watch_tls_allocations();

/// The first crash, if there has been one. After a crash the process lives only for as long as this
/// keeps being called, which shows that the protocol's thread still runs.
std::optional<wire::Fault> caught_crash();

}  // namespace bellows::node
