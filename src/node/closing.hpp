#pragma once

#include <cstdint>
#include <string>

#include "bellows/detail/definition.hpp"
#include "node/options.hpp"

// Every process of a job runs main() as far as run(), but what follows is meant once, and may
// change files and start commands. So the node that finishes the job starts the program one more
// time, from a thread that is older than its fence. Only in that *closing process* does run()
// return.
namespace bellows::node {

/// Before the fence is raised.
void prepare_for_closing();

/// On a node of a finished job: makes that attempt (see AfterRun), and waits for it. Gives the
/// node's exit code, having printed a line unless the attempt has succeeded. Throws Error.
int run_closing_process(const Options& options, std::uint32_t attempt);

/// In the closing process, at run(). Gives the job's final globals, and lets the program print from
/// now on. Throws Error.
std::string begin_closing(const grid::Definition& definition, const Options& options);

/// Ends any other process of a job at run(). Its exit handlers count as code after run() too.
[[noreturn]] void exit_without_returning(int exit_code);
/// Whether gprof has to write its file then.
inline bool is_profiled = false;

}  // namespace bellows::node
