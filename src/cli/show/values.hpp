#pragma once

#include <string>
#include <vector>

#include "cli/show/json.hpp"
#include "store/history/history.hpp"

// The latest of each series that the program records, in the order of their names.
namespace bellows::cli {

using LatestValues = std::vector<store::LatestValue>;

/// None if the history cannot be read now.
LatestValues latest_values(store::Disk& job);

Json values_json(const LatestValues& values);

/// Empty if there are none.
std::string values_table(const LatestValues& values);

}  // namespace bellows::cli
