#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bellows/detail/definition.hpp"
#include "wire/job.pb.h"

namespace bellows::grid {

/// Adds one to those of a superstep. Throws Error if the program has asked for what cannot be.
void add_snapshot(const Definition& definition, const Snapshot& options,
                  std::span<const std::uint32_t> fields, WhichMember member,
                  std::string_view globals, std::vector<wire::Snapshot>& snapshots);

/// The globals that go with the cells of a snapshot or a checkpoint. The cursor's are those of the
/// next superstep, and the body may have changed them on its way there.
std::string globals_of(const wire::Manifest& manifest);

}  // namespace bellows::grid
