#pragma once

#include <filesystem>

#include "cli/client/job.hpp"
#include "cli/client/writer.hpp"
#include "wire/job.pb.h"

// A copy of a job's folder has its credentials and the addresses of its nodes, so it could steer
// the original by mistake. The settings say where the original is, which tells the two apart.
namespace bellows::cli {

wire::Home home_of(const std::filesystem::path& folder);

/// False for the original, also if it has been moved, or is seen through another mount.
bool is_copy(const std::filesystem::path& folder, const wire::Settings& settings);

/// Whether its files have been written anew since a command last found its results complete.
bool may_be_restored(const Job& job);
/// The same, unless its key is still the same file, as after `chmod -R`.
bool may_have_been_copied(const Job& job);
/// For a command that gives the job a new home, and does not look at its results.
void remember_restore(const Job& job);

/// A private ledger cannot be asked before it is started, and a backup may have met its data last.
/// True only once for each restore, since a node may have the id that was drawn then.
bool may_have_later_private_ledger(const Job& job);
/// Gives `next` another id, and with that an empty ledger.
void leave_ledger_behind(const Job& job, wire::Settings& next);

/// The ledger of a job that was restored in its own folder may tell of what came after the backup.
/// Then `next` gets another id, and with that an empty ledger. Only for a job that is not running.
void part_from_later_ledger(const Job& job, wire::Settings& next);

/// The same for the job's own settings, and also if only may_have_later_private_ledger() says so.
void part_from_any_later_ledger(Job& job);

/// Does that, unless it throws Error for results that are missing. For a command that is about to
/// resume the job, and writes the settings first.
void settle_restore(Job& job);

/// 128 random bits.
std::string unique_name();

/// Whether the job that it was copied from is still where it was.
bool is_original_there(const Job& copy);

/// An amendment that keeps a copy's working folder and arguments leaves its code after run() behind
/// the fence. One that keeps only the folder leaves it an overseer. Throws Error.
void go_on_sparing_original(const Job& job, const Job& amended);

/// Throws Error if the copy shares a folder, or turns out to be the running original.
void check_may_become_own(const Job& copy);

/// Makes a copy a job of its own, with another id and other credentials, which goes on from the
/// checkpoints that were copied. It checks that first.
void make_own(Job& copy, const JobLock& lock);

}  // namespace bellows::cli
