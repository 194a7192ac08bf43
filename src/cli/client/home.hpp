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
/// For a command that gives the job a new home, and does not look at its results.
void remember_restore(const Job& job);
/// For one that has looked, and then writes the settings.
void forget_restore(Job& job);

/// 128 random bits.
std::string unique_name();

/// Makes a copy a job of its own, with another id and other credentials, which goes on from the
/// checkpoints that were copied. Throws Error if it turns out to be the running original.
void make_own(Job& copy, const JobLock& lock);

}  // namespace bellows::cli
