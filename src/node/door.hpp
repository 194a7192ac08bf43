#pragma once

#include <memory>

#include "bellows/detail/definition.hpp"
#include "node/options.hpp"
#include "store/disk/disk.hpp"
#include "store/disk/folder.hpp"
#include "wire/client.pb.h"
#include "wire/job.pb.h"

namespace bellows::node {

/// For a node that is no member. It tries for a while, as there may be no coordinator yet. Throws
/// Error if JOB fails.
void tell_coordinator(const store::Folder& folder, const wire::Settings& settings,
                      const wire::Request::Unfit& unfit);

/// Gives the job's settings if this process computes what they say. Otherwise it throws Error with
/// the difference, having told the coordinator if there is one. So a node that differs never even
/// meets the protocol, in which it might become the coordinator itself.
wire::Settings pass_the_door(const grid::Definition& definition, const Options& options,
                             const store::Folder& folder);

/// The same program, but a kernel or the loop fails if what it reads is not what other nodes do:
/// see InputWatch. A tile's start also fails if any large input has changed since the door.
std::shared_ptr<const grid::Definition> with_input_checks(const grid::Definition& definition,
                                                          std::shared_ptr<store::Disk> job,
                                                          const wire::Settings& settings);

}  // namespace bellows::node
