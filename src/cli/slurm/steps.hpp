#pragma once

#include <filesystem>
#include <list>
#include <optional>
#include <set>
#include <string>

#include "cli/client/job.hpp"
#include "cli/os/process.hpp"
#include "cli/slurm/attendance.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli::slurm {

/// The `srun`s that run an allocation's nodes. There is one, unless the allocation has several
/// machines: Slurm takes none of those back by itself, so a node that leaves one is started again.
class Steps {
 public:
  /// Starts the nodes. The job must outlive this.
  Steps(const Job& job, bool is_core);

  /// Call it often.
  void look_after();

  /// Or is about to be tried again.
  /// Passes a stop signal on, since Slurm can send one to the batch script alone.
  void give_notice();

  bool running();

  /// Whether a node exited with an error, as opposed to being killed, or never started.
  bool has_node_failed();

  /// Whether a signal has ended a node.
  bool was_node_killed();

  /// Throws Error if the nodes ended with one.
  void check();

 private:
  bool has_failed_to_start();
  void notice_early_failures();
  void end_srun_after_node();

  const Job& job_;
  const bool is_core_;
  const std::filesystem::path log_;
  const Seconds began_;
  Seconds next_try_;
  std::optional<Child> first_;
  bool has_given_notice_ = false;
  std::optional<pid_t> node_;  ///< Only with one machine.
  std::optional<Seconds> node_gone_since_;
  std::list<Child> later_;
  std::optional<store::HistoryReader> history_;  ///< Only with several machines.
  Attendance attendance_;
  std::set<std::string> known_;  ///< The nodes that have joined, or failed before that.
  Seconds next_reading_ = 0;     ///< Of the log.
};

}  // namespace bellows::cli::slurm
