#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/types.hpp"

namespace bellows::node {

using Words = std::vector<std::uint64_t>;
inline constexpr std::size_t kMaxWords = 4096;

/// Runs `code` in a copy of this process that can do nothing but compute, so that it leaves no
/// trace. Gives nothing if it throws, crashes, exits, sleeps, opens a file or starts a thread; if
/// it computes for longer than `limit`, or waits for several times that; or if this system has no
/// means to confine it. Words beyond kMaxWords are dropped.
std::optional<Words> run_in_sandbox(const std::function<Words()>& code, Seconds limit);

}  // namespace bellows::node
