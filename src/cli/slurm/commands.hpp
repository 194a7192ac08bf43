#pragma once

#include <CLI/CLI.hpp>

#include "cli/arguments.hpp"

namespace bellows::cli::slurm {

/// `submit`, and the hidden command that its batch scripts run.
void add_commands(CLI::App& app, Arguments& args);

}  // namespace bellows::cli::slurm
