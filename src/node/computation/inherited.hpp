#pragma once

#include <span>

// A descriptor that the process was started with has passed no opening that the fence could judge.
namespace bellows::node::inherited {

/// Notes those that can write a file, other than where the program prints. Only the first call
/// counts, which should come before any library has opened one.
void note_descriptors();
std::span<const int> descriptors();

/// Whether `descriptor` leads to one of their files. It uses no heap.
bool is_reached_by(int descriptor);

}  // namespace bellows::node::inherited
