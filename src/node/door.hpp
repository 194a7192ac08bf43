#pragma once

#include "bellows/detail/definition.hpp"
#include "node/options.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// Gives the job's settings if this process computes what they say. Otherwise it throws Error with
/// the difference, having told the coordinator if there is one. So a node that differs never even
/// meets the protocol, in which it might become the coordinator itself.
wire::Settings pass_the_door(const grid::Definition& definition, const Options& options);

}  // namespace bellows::node
