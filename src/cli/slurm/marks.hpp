#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "cli/client/job.hpp"
#include "store/history/history_reader.hpp"

// What a job's batch scripts tell each other, mostly as empty files under JOB/slurm. Each call
// throws Error if the disk fails.
namespace bellows::cli::slurm {

/// What the user wants: that the job run, from `submit` until `suspend`, `cancel` or an `scancel`
/// of its core. Only while it is wanted is anything asked of Slurm. To stop needs no room on the
/// disk.
bool is_wanted(const Job& job);
void mark_wanted(const Job& job);
void mark_unwanted(const Job& job);

/// To a script, a core that Slurm requeues looks like one that is cancelled. So the wish is then
/// only set aside, for a script that has been requeued to take up again.
void set_wish_aside(const Job& job);
bool is_wish_set_aside(const Job& job);
void take_wish_up(const Job& job);

/// The gate is opened once the core has gathered, and lets the batch scripts start their nodes.
/// To close it asks the leader to suspend the job.
bool is_gate_open(const Job& job);
void open_gate(const Job& job);
void close_gate(const Job& job);

/// From when a script has failed to start the ledger, until one succeeds.
bool is_leaderless(const Job& job);
void mark_leaderless(const Job& job);
void mark_led(const Job& job);

/// A machine whose node failed is not asked for again for a day, or until the next `submit`.
void mark_sick(const Job& job, const std::string& machine);
std::vector<std::string> sick_machines(const Job& job);
void forget_sick_machines(const Job& job);

/// A node tells the script of its allocation which process it is. That is taken once, and comes as
/// zero if the number means nothing here.
void mark_own_process(const Job& job, const std::string& node);
std::optional<pid_t> take_process(const Job& job, const std::string& node);

/// How far the leaders have told the job's story. It is no loss if it cannot be read or written, so
/// those two never throw.
std::optional<store::HistoryReader::Bookmark> read_bookmark(const Job& job);
void write_bookmark(const Job& job, const store::HistoryReader::Bookmark& bookmark);
void forget_bookmark(const Job& job);

}  // namespace bellows::cli::slurm
