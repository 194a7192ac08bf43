#pragma once

#include <memory>

#include "bellows/detail/definition.hpp"
#include "node/options.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// Gives the job's settings if this process computes what they say. Otherwise it throws Error with
/// the difference, having told the coordinator if there is one. So a node that differs never even
/// meets the protocol, in which it might become the coordinator itself.
wire::Settings pass_the_door(const grid::Definition& definition, const Options& options);

/// The same program, but a tile's start fails if a large input has changed since the door. A
/// rollback to the start may read one days later, through a descriptor that main() opened.
std::shared_ptr<const grid::Definition> with_input_checks(const grid::Definition& definition);

}  // namespace bellows::node
