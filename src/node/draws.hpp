#pragma once

#include <cstdint>

namespace bellows::node {

/// How often this thread has called rand(), or another of the C library's generators whose state
/// belongs to the process. A kernel that does is most likely impure.
std::uint64_t own_draws();
/// Of those, the loop's, while no call on this thread had ever seeded a generator. What they
/// gave depends on all that this process has drawn before.
std::uint64_t own_unseeded_draws();
/// For a generator that is watched in another way.
void note_draw();

}  // namespace bellows::node
