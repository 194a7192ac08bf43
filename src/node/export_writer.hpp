#pragma once

#include <spdlog/logger.h>

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "net/doorbell.hpp"
#include "node/thread_pool.hpp"
#include "store/snapshot/export_folder.hpp"

namespace bellows::node {

/// Writes shares of the exports that `bellows export` invites this node to. It goes from disk to
/// disk, and the command makes up for whatever a node leaves undone. So the protocol does not know
/// of it. For the protocol's thread; the writing has one of its own.
class ExportWriter {
 public:
  ExportWriter(std::shared_ptr<store::Disk> job, const net::Doorbell& doorbell, spdlog::logger& log)
      : job_(std::move(job)), doorbell_(doorbell), log_(log) {}

  void invite(const std::string& folder);

  bool can_write_share() const { return !is_writing_ && !exports_.empty(); }
  /// Returns at once, and rings the doorbell when it can be called again.
  void write_share();
  bool is_writing() const { return is_writing_; }

 private:
  struct Export {
    std::string path;
    std::optional<store::ExportFolder> folder;
    std::unique_ptr<store::CheckpointReader> checkpoint;
    bool is_over = false;
  };

  void write_share_of(Export& one);

  const std::shared_ptr<store::Disk> job_;
  const net::Doorbell& doorbell_;
  spdlog::logger& log_;
  std::deque<Export> exports_;  ///< While it is writing, the first is the other thread's.
  std::atomic<bool> is_writing_ = false;
  ThreadPool pool_{"export", 1, kBackgroundNiceness};
};

}  // namespace bellows::node
