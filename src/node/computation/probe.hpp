#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/check.hpp"
#include "bellows/detail/definition.hpp"
#include "node/computation/sandbox.hpp"
#include "wire/job.pb.h"

// The ingredients are what is known to bear on an answer. The probe is for the rest, such as a
// library that is linked in and tunes itself: it runs the start, each phase and the first few
// supersteps of the loop on one tile.
namespace bellows::node {

using TileCounts = google::protobuf::RepeatedField<std::uint32_t>;

/// Runs some of the program's functions on a probe tile, and hashes what they give. Only for a
/// sandbox.
struct Trial {
  std::string code;  ///< Whose it is.
  std::function<Words()> run;

  std::string name() const;
};

/// They refer to both arguments.
std::vector<Trial> trials_of(const grid::Definition& definition, const TileCounts& tiles);

/// A kernel that does anything but compute, or takes long, has no result: made-up cells may rightly
/// upset it. The results that are `unlike` come out otherwise on any thread but that of main().
wire::Probe run_probe(const grid::Definition& definition, const TileCounts& tiles);
Error bound_to_main(const wire::Ingredient& result);

/// In a second process on the same machine. Gives the results that came out the same, and which
/// other machines can therefore be held to. Any that did not are `unlike`.
wire::Probe repeat_probe(const grid::Definition& definition, const wire::Probe& first);

/// Such a one is probed only for a reason: a fault of one node is for comparisons on real tiles to
/// find, which can tell whose it is.
bool is_machine_alike(const wire::Probe& job);

/// The first result that is not the job's.
std::optional<wire::Ingredient> find_other_result(const grid::Definition& definition,
                                                  const wire::Probe& job);

/// Whether each phase of an amended program is known to give what it gave before.
bool are_phases_alike(const wire::Probe& before, const wire::Probe& after);

}  // namespace bellows::node
