#pragma once

#include <optional>
#include <string>

#include "cli/client/coordinator_client.hpp"
#include "cli/client/job.hpp"
#include "wire/client.pb.h"

namespace bellows::cli {

/// The best that can be learnt of a job within a second or two.
struct Sighting {
  wire::JobStatus status;
  std::string note;  ///< Empty unless the status is pieced together for want of a coordinator.
  bool nodes_answer = false;
};

Sighting look_at(const Job& job, CoordinatorClient& coordinator);

/// The end that the history closes with, if the job is over and its final status has been lost.
std::optional<wire::JobStatus> find_purged_end(const Job& job);

/// Throws Error unless the job has ended, or all its nodes are dead. `refusal` is for a job that
/// answers.
void refuse_if_running(const Job& job, CoordinatorClient& coordinator, std::string_view refusal);

}  // namespace bellows::cli
