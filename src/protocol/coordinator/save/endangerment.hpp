#pragma once

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// Whether the kept save's last copies are to leave the leavers ahead of their seeds. That makes
/// the release later. So it begins only once the seeds are seen to be too slow for the notice, and
/// the time that is left is needed for those copies. It lasts until the disk has the save.
bool is_kept_save_endangered(const CoordinatorState& state, double link_bytes_per_s);

}  // namespace bellows::protocol
