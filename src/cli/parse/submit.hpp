#pragma once

#include <CLI/CLI.hpp>

#include "cli/parse/arguments.hpp"

namespace bellows::cli {

/// `submit`, and the hidden command that its batch scripts run.
void add_slurm_commands(CLI::App& app, Arguments& args);

}  // namespace bellows::cli
