#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "store/disk/disk.hpp"
#include "wire/summary.pb.h"

namespace bellows::node {

/// Works out the job's summary and writes it, to JOB and to the board, on a thread of its own. So
/// a disk that hangs or fails costs only the summary.
class Publisher {
 public:
  struct Places {
    std::filesystem::path job;
    std::shared_ptr<store::Disk> disk;
    std::filesystem::path board;  ///< Empty if there is none.
    std::string job_id;
  };

  explicit Publisher(Places places);

  /// Returns at once. Of those that are offered while another is written, only the last counts.
  void offer(std::function<wire::JobSummary()> summarise);

  /// For a node that is about to exit: waits a moment for what has been offered.
  void finish() const;

 private:
  class Outbox;

  std::shared_ptr<Outbox> outbox_;  ///< Shared with the thread, which may outlive this.
};

}  // namespace bellows::node
