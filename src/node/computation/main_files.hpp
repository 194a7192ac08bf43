#pragma once

#include <optional>
#include <string>
#include <vector>

#include "node/computation/inputs.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

// What the files that main() has used mean for the job: which are inputs as it is
// created, and whether a node has found the same.
namespace bellows::node {

/// Null if it is none.
const wire::Ingredient* find_input(const std::string& name, const wire::Computation& job);

/// Adds to `found` the files that main() has asked for or read, and those that are inputs of `job`.
/// That is null while the job is being created. Throws Error.
void describe_files(Inputs& inputs, const wire::Computation* job, wire::Computation& found);

/// The files that main() has so far read or found, and may not do without. What its other threads
/// have opened by now is a matter of timing.
std::vector<std::string> sought_by_main(Inputs& inputs);
/// Those of the job's that main() has not come upon here.
std::vector<std::string> missed_by_main(Inputs& inputs, const wire::Computation& job);

/// The names that main() has followed to a kept input or a folder above it, and that are no inputs.
std::vector<std::string> followed_to_inputs(Inputs& inputs);

/// The names for which main() has had another answer than when
/// the job was created. Throws Error.
std::vector<std::string> other_answers(Inputs& inputs, const wire::Computation& job,
                                       store::Disk& disk);

}  // namespace bellows::node
