#pragma once

#include <string>

#include "cli/show/json.hpp"
#include "wire/summary.pb.h"

// How well a job uses its nodes, for people and for scripts.
namespace bellows::cli {

std::string percent_text(double share);

/// "93% of the time on 4 nodes is computing".
std::string efficiency_text(const wire::Speed& speed);

/// What it gained, and where the time goes if that was nothing.
std::string grow_text(const wire::Grow& grow);

/// The fields `efficiency` and `last_grow`.
Json speeds_json(const wire::Speeds& speeds);

}  // namespace bellows::cli
