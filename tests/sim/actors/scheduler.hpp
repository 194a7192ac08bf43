#pragma once

#include <optional>

#include "sim/actors/client.hpp"
#include "sim/world/cluster.hpp"

namespace bellows::sim {

/// The cluster's scheduler and the job's owner: grants, reclaims, checkpoints and suspensions, at
/// random and with no regard for what is under way.
class Scheduler {
 public:
  Scheduler(Cluster& cluster, Client& client);

 private:
  void keep_acting();
  void keep_job_alive();
  void let_it_start_again();
  void grant(int count, Seconds over);
  void reclaim();
  int draw_count(int available);

  Cluster& cluster_;
  Client& client_;
  std::optional<wire::Request> last_release_;
};

}  // namespace bellows::sim
