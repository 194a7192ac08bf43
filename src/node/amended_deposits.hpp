#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "grid/engine.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

// What `amend` has the two programs do with the audit samples that no node has judged.
namespace bellows::node {

/// For the earlier program. Throws Error if none differs, but some could not be computed.
bool agrees_with_deposits(const grid::Engine& engine, store::Disk& job, std::uint32_t amendments);

/// For the new one. This machine may be the very one that the audit sample is of, so its agreement
/// proves only that the two compute alike. It therefore leaves an audit sample that the new program
/// can be held to: the same one if that gives the same result, or else the job's next superstep.
void hand_on_deposit(const grid::Engine& engine, const std::shared_ptr<store::Disk>& job,
                     const std::string& path, const wire::Candidacy& asked, bool is_alike);

}  // namespace bellows::node
