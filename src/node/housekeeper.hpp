#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "node/memory.hpp"
#include "node/metrics.hpp"
#include "node/options.hpp"
#include "node/trace.hpp"
#include "store/shelf/shelf.hpp"

namespace bellows::node {

/// Threads for the chores that may block, and that the protocol does not know of: giving memory
/// and scratch space back, and writing the metrics and the trace.
class Housekeeper {
 public:
  /// Throws Error.
  Housekeeper(const Options& options, const std::string& job_id);
  ~Housekeeper();

  /// Null unless the options ask for them.
  Metrics* metrics() { return metrics_ ? &*metrics_ : nullptr; }
  Trace* trace() { return trace_ ? &*trace_ : nullptr; }

  /// Names the shelf of the current incarnation.
  void look_after(std::weak_ptr<store::Shelf> shelf);

  /// Ends the threads, and writes the files a last time.
  void finish();

 private:
  void sweep();
  void write_files();
  std::shared_ptr<store::Shelf> shelf();

  std::mutex shelf_mutex_;
  std::weak_ptr<store::Shelf> shelf_;
  MemoryGovernor memory_;
  std::optional<Metrics> metrics_;
  std::optional<Trace> trace_;
  std::jthread sweeper_;
  std::jthread writer_;  ///< Apart, since a folder that hangs must not hold up the sweeping.
};

}  // namespace bellows::node
