#pragma once

#include "cli/os/process.hpp"
#include "wire/job.pb.h"

// Running a program only as far as program.run(), in one of the two ways of node/entry.hpp, which
// the launch's environment must name. Both throw Error, with the program's own complaint if any.
namespace bellows::cli {

/// What any command writes to the descriptor for answers.
std::string ask_program(const Launch& launch);

wire::Settings describe_program(const Launch& launch);
/// Gives what the program could repeat, if that was wanted.
wire::Computation verify_program(const Launch& launch, const wire::Candidacy& asked);

}  // namespace bellows::cli
