#pragma once

namespace bellows::cli {

/// The whole of `bellows`. Returns the exit code, having printed one line if that is not zero.
int run_command_line(int argc, char** argv);

}  // namespace bellows::cli
