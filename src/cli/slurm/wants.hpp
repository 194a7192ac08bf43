#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/slurm/request.hpp"
#include "cli/slurm/submission.hpp"
#include "wire/client.pb.h"
#include "wire/summary.pb.h"

// How many nodes a submitted job asks for. That is what it was submitted with, unless a limit has
// been set, nodes have been taken from it, or its extras have gained nothing. Times are Unix
// seconds, since they pass from one leader to the next.
namespace bellows::cli::slurm {

/// Long enough for a scheduler to give the machines to another job.
inline constexpr Seconds kRestAfterTaking = 600;
/// The program may come to a stage that does gain.
inline constexpr Seconds kRestAfterVainGrow = 3600;

/// Takes over those that are new. Each also ends the rests of its kind of node.
void heed_limits(Submission& submission, const Limits& limits);

/// For `submit`: the limits of an earlier submission still bound this one.
void keep_within_limits(Submission& submission, const Limits& limits, bool names_extras);

/// These nodes have been released by hand. `requests` includes those that have just ended.
void note_taken(Submission& submission, const std::vector<std::string>& nodes,
                const std::vector<Request>& requests, Seconds now);

/// Returns whether the job now wants fewer extras, because they make it no faster.
bool note_speeds(Submission& submission, const wire::JobSummary& summary, Seconds now);

std::uint32_t wanted_core(const Submission& submission, Seconds now);
std::uint32_t wanted_extras(const Submission& submission, Seconds now);

/// Those of one kind that are more than `wanted`: first what waits, then what is leaving anyway or
/// has not joined, then the newest, and last the coordinator's and the allocation `own`.
std::vector<Request> surplus_of(std::vector<Request> requests, bool of_core, std::uint32_t wanted,
                                const wire::JobStatus& status, const std::string& own);

}  // namespace bellows::cli::slurm
