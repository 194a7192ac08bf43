#pragma once

#include <map>
#include <string>

#include "wire/job.pb.h"

namespace bellows::wire {

/// By the names that `--move-by` takes.
inline const std::map<std::string, MoveBy> kWaysToMove{{"shadows", MOVE_BY_SHADOWS},
                                                       {"stopping", MOVE_BY_STOPPING},
                                                       {"storm", MOVE_BY_STORM},
                                                       {"handover", MOVE_BY_HANDOVER}};

}  // namespace bellows::wire
