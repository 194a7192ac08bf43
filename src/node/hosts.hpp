#pragma once

#include <string>

#include "store/disk/disk.hpp"

namespace bellows::node {

/// The default of `--host-id`: the host name of the job's first node under this running kernel.
/// Containers of one machine have names of their own, but fail together. The name is noted in JOB,
/// by the kernel's boot id. Throws Error if it can be neither read nor written there.
std::string default_host_id(store::Disk& job);

}  // namespace bellows::node
