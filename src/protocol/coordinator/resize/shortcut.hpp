#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "protocol/coordinator/resize/controller.hpp"

// A drain takes a superstep or two at the new size to check its shadows. If those are so long that
// a leaver would be late, it takes a *shortcut*: the job stands at the next boundary until the
// shadows are level with it, and commits them as they are. That trusts nobody new: a working node
// has a hand in the answer already, and a newcomer that can be spared must have matched on every
// one of its tiles.
namespace bellows::protocol {

/// How the shadows are brought level. Unless it is barred, a drain only moves down this list.
enum class Shortcut : std::uint8_t {
  kNone,
  kBarred,  ///< It is time for one, but first the drain must do without some newcomers.
  kReplay,
  kSeedAgain,  ///< They stop computing, and are seeded anew at the boundary.
};

/// The one that is called for now, for a drain that has so far taken `taken`.
Shortcut choose_shortcut(const Conditions& job, std::span<const Follower> followers,
                         const Ruling& ruling, Shortcut taken,
                         const std::function<bool()>& can_spare_newcomers);

/// Amends the ruling to suit.
void take_shortcut(Shortcut shortcut, const Conditions& job, std::span<const Follower> followers,
                   Ruling& ruling);

/// Shadows may have been checked only while the loop read cells, which shows nothing of a node's
/// arithmetic. This puts their commit off until a kernel has run. A drain waits only for the sake
/// of newcomers, and only with time in hand for kernels of `kernel_s`: its leavers check
/// themselves.
void await_a_kernel(const Conditions& job, std::span<const Follower> followers, Seconds kernel_s,
                    const std::function<bool()>& can_spare_newcomers, Ruling& ruling);

}  // namespace bellows::protocol
