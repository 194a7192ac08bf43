#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/os/process.hpp"
#include "wire/job.pb.h"

// What may be a job's program. Every node starts it, so it must have the runtime in it from its
// first instruction: it is either linked with Bellows, or an interpreter into which that is
// preloaded. A launch script is neither. All of these throw Error.
namespace bellows::cli {

/// The paths of what an interpreter loads first, beginning with the runtime. None for a binary.
using Preloads = std::vector<std::filesystem::path>;

/// Refuses any other command, without running it. Its first word becomes the whole path of a
/// binary, so a script that names its interpreter in its first line becomes that one's argument.
Preloads admit_command(wire::Settings& settings);

/// For the program that a job already has, at `binary`. An older Bellows admitted any command.
void refuse_launch_script(const std::filesystem::path& binary, const wire::Settings& settings);

Preloads preloads_of(const wire::Computation& computation);

/// Folders that are to be searched before the runtime's own must be in `launch` already.
void preload(Launch& launch, const Preloads& preloads);

}  // namespace bellows::cli
