#pragma once

#include <CLI/CLI.hpp>

namespace bellows::cli {

void add_top_command(CLI::App& app);

}  // namespace bellows::cli
