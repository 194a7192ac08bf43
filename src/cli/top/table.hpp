#pragma once

#include <string>
#include <vector>

#include "cli/show/json.hpp"
#include "cli/top/listing.hpp"

namespace bellows::cli::top {

/// A line for each job, and one for all together.
std::string table_of(const std::vector<Listing>& listings);

Json json_of(const Listing& listing);

}  // namespace bellows::cli::top
