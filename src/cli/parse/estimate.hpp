#pragma once

#include <CLI/CLI.hpp>

namespace bellows::cli {

/// `bellows estimate`. It stands apart from the other commands because it needs no job.
void add_estimate_command(CLI::App& app);

}  // namespace bellows::cli
