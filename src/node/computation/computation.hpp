#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "bellows/detail/definition.hpp"
#include "node/computation/inputs.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

// What this process would compute: all that its results depend on, as far as that can be seen. Call
// one of these once, when main() has reached run(). Both throw Error.
namespace bellows::node {

/// For a job that is being created or amended. `settings` has the schema, and gets the binary's
/// hash and the computation.
void describe_computation(const grid::Definition& definition, wire::Settings& settings);

/// The door that every node comes through. Says in one line how this process differs from the job,
/// and what to do about it.
std::optional<std::string> find_difference(const grid::Definition& definition,
                                           const wire::Settings& job,
                                           std::shared_ptr<store::Disk> disk);

/// In a second process on the same machine. Gives as much of the probe, and of the files that
/// main() sought, as has come out the same.
wire::Computation repeat(const grid::Definition& definition, const wire::Computation& first);

/// For the process that settles the job's probe, once it has come through the door.
void note_what_main_found(const wire::Settings& job, std::shared_ptr<store::Disk> disk);

/// Says so, if the program has ever failed to read a file here. It need not have noticed.
std::optional<std::string> find_unreadable_file(Inputs& inputs, const wire::Settings& job);

std::uint64_t hash_of(const wire::Schema& schema);

/// Says so, and what to do, if the schema is not the one that the job was created with.
std::optional<std::string> find_edited_schema(const wire::Settings& job);

/// The line for an ingredient that differs. `how` completes a sentence about a file.
std::string explain(const wire::Ingredient& ingredient, std::string_view how);

/// Whether the job lets this differ from node to node.
bool is_exempt(const wire::Ingredient& ingredient, const wire::Settings& job);

}  // namespace bellows::node
