#pragma once

#include <string>

#include "cli/coordinator.hpp"
#include "cli/job.hpp"
#include "wire/client.pb.h"

namespace bellows::cli {

/// The best that can be learnt of a job within a second or two.
struct Sighting {
  wire::JobStatus status;
  std::string note;  ///< Empty unless the status is pieced together for want of a coordinator.
  bool nodes_answer = false;
};

Sighting look_at(const Job& job, Coordinator& coordinator);

}  // namespace bellows::cli
