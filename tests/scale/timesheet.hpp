#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "sim/world/cluster.hpp"

namespace bellows::sim {

/// Says where the node-seconds go, one superstep at a time. It takes each node for one thread.
class Timesheet : public Watcher {
 public:
  Timesheet(Cluster& cluster, bool verbose) : cluster_(cluster), verbose_(verbose) {
    cluster.add(*this);
  }

  void set_counting(bool counts) { counts_ = counts; }
  /// Shares of the time that nodes were held, which add up to one.
  nlohmann::json figures() const;

  void on_kernel(const Process& process, TileId tile, Seconds took) override;
  void on_record(const wire::Record& before, const wire::Record& written) override;
  void on_event(const wire::Event& event) override;

 private:
  struct Busy {
    Seconds own_s = 0;
    Seconds shadows_s = 0;
  };

  void close_superstep(const wire::Event& event);

  Cluster& cluster_;
  const bool verbose_;
  bool counts_ = false;
  std::map<std::uint64_t, wire::Layout> layouts_;
  std::map<std::pair<NodeId, TileId>, Seconds> kernels_;  ///< Of the superstep under way.
  Seconds began_at_ = 0;
  Step furthest_ = 0;
  std::map<std::string, double> node_s_;
};

}  // namespace bellows::sim
