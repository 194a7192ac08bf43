#pragma once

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

/// Throws Error unless the job has ended, or all its nodes are dead. `refusal` is for a job that
/// answers.
void refuse_if_running(const Job& job, CoordinatorClient& coordinator, std::string_view refusal);

}  // namespace bellows::cli
