#pragma once

#include <cstdint>
#include <string>

#include "base/types.hpp"
#include "node/options.hpp"

// What a process can learn of itself and its machine.

namespace bellows::node {

std::string host_name();

/// The same in all containers of one machine, until it restarts. Empty if it cannot be read.
std::string boot_id();

/// Those that this thread may run on.
std::uint32_t usable_cores();
/// The same, or fewer if its control group has a quota of processor time.
std::uint32_t granted_cores();

/// By default. Each carries about 4 Gbit/s both ways at once, and only a link that needs them
/// starts them.
inline constexpr std::uint32_t kMostLanes = 16;

/// Fills in the name, host, threads, memory and scratch, where they are not given. The memory is
/// never more than the control group allows.
Options with_defaults(Options options);

std::uint64_t resident_bytes();
/// Since the process was started, and so before its program was loaded. Zero if that is not known.
Seconds process_age();

/// The same for all processes that see the same pids, until the machine restarts. Zero if unknown.
std::uint64_t pid_space();
/// Also if its parent has yet to notice.
bool has_exited(std::uint32_t pid);

/// Lifts the limit on open files as far as is allowed: a coordinator hears from every newcomer.
void raise_file_limit();

}  // namespace bellows::node
