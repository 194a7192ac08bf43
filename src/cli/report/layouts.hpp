#pragma once

#include "cli/show/json.hpp"
#include "store/disk/disk.hpp"

namespace bellows::cli::report {

/// `{names, kept, shown: [{number, runs}]}`. `runs` is pairs of an index into `names` and how many
/// tiles in a row that node owns. If all would make the page too large, those shown are evenly
/// spaced and end with the newest. One that cannot be read is passed over, and `unread` is told
/// why.
Json layouts_json(store::Disk& job, std::vector<std::string>& unread);

}  // namespace bellows::cli::report
