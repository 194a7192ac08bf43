#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <unordered_map>
#include <vector>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

Seconds median(std::vector<Seconds> values);

/// Counts what the control plane costs, at whichever node it costs most.
class Meter : public Watcher {
 public:
  explicit Meter(Cluster& cluster) : cluster_(cluster) { cluster.add(*this); }

  /// The costs since the last call. Those that add up are divided by `per`.
  nlohmann::json take(double per = 1);

  void on_delivery(NodeId from, const Process& to, const wire::Message& message) override;
  void on_ledger_call(const Process& caller) override;
  void on_task_done(const protocol::Task& task) override;
  void on_timed(const Process& process, const char* task, Seconds took) override;
  void on_superstep(Step ended) override;
  void on_record(const wire::Record& before, const wire::Record& written) override;

 private:
  /// Sent and received. Control is all but faces and the bulk lane.
  struct Load {
    double messages = 0;
    double control_messages = 0;
    double control_bytes = 0;
  };
  struct Processor {
    Seconds longest_call = 0;
    std::map<std::pair<NodeId, int>, Seconds> by_second;
  };
  struct Costs {
    std::unordered_map<NodeId, Load> loads;
    double ledger_requests = 0;

    std::size_t record_bytes = 0;
    std::size_t news_bytes = 0;
    int accusations = 0;
    std::vector<Seconds> reductions;
    std::vector<Seconds> barriers;
    Processor coordinator;
    Processor member;
    Seconds longest_plan = 0;
  };

  Cluster& cluster_;
  Costs costs_;
  std::unordered_map<NodeId, Step> heard_step_;
  Seconds last_computed_ = 0;
  Seconds step_computed_ = 0;  ///< When the last tile of the superstep that has ended was done.
  Seconds last_told_ = 0;      ///< When the last node heard that it had.
};

}  // namespace bellows::sim
