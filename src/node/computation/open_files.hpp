#pragma once

#include <string>

// Who has a file open or mapped for writing. `path` has no links in it. If it is a folder, all that
// lies there counts.
namespace bellows::node {

bool is_written_here(const std::string& path);
/// It asks every other process on the machine.
bool is_written_elsewhere(const std::string& path);

}  // namespace bellows::node
