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

/// The first crash, if there has been one. After a crash the process lives only for as long as this
/// keeps being called, which shows that the protocol's thread still runs.
std::optional<wire::Fault> caught_crash();

}  // namespace bellows::node
