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

/// Throws Error if snapshots or output that were reported are no longer in JOB. Nothing tells a bad
/// restore from a user who made room, so it takes the user's word, and then notes them as lost in
/// the history. For a job that is not running, under its lock. It reads the whole history.
void refuse_missing_results(const Job& job);

/// The same, but it changes nothing, and so needs no lock.
void check_for_missing_results(const Job& job);

bool history_has_amendment(const Job& job, std::uint32_t number);

}  // namespace bellows::cli
