#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cli/client/job.hpp"

// A running job is copied one folder after another, and a backup may be unpacked over a job that
// has gone on since. JOB is then a mixture of several moments. Each `find` gives a sentence on what
// does not fit and what to do, or nothing.
namespace bellows::cli {

/// The history or a checkpoint is of a program that came after the one in the settings.
std::optional<std::string> find_later_program(const Job& job);

/// The history lacks what happened before a checkpoint or an amendment, and would never get it.
std::optional<std::string> find_gap_in_history(const Job& job);

/// For a job that is not running. It will not write them again, but they may be had from elsewhere,
/// or have been deleted on purpose. So this only warns, also in the history, and only of those
/// that came after its last such warning.
void warn_of_missing_snapshots(const Job& job);

/// The same, and of output that has been cut out of the history. It never throws.
void warn_of_missing_results(const Job& job);

bool history_has_amendment(const Job& job, std::uint32_t number);

}  // namespace bellows::cli
