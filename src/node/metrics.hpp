#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "protocol/core/gauges.hpp"
#include "store/shelf/shelf.hpp"
#include "wire/summary.pb.h"

namespace prometheus {
class Exposer;
}

namespace bellows::node {

/// A node's Prometheus metrics: served at http://HOST:PORT/metrics, or kept in a file for the node
/// exporter's text file collector. Thread-safe.
class Metrics {
 public:
  /// `target` is HOST:PORT or a path. Throws Error.
  Metrics(const std::string& target, const std::string& job_id, const std::string& node);
  ~Metrics();

  void update(const protocol::NodeGauges& gauges, const std::vector<wire::PhaseStatus>& phases,
              const wire::Speeds& speeds, const store::Shelf& shelf);

  /// Replaces the file atomically, if there is one, and says whether all went well. May block.
  bool flush();

 private:
  class Latest;

  std::shared_ptr<Latest> latest_;
  std::filesystem::path file_;
  std::unique_ptr<prometheus::Exposer> server_;
};

}  // namespace bellows::node
