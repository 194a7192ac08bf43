#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "cli/client/job.hpp"
#include "cli/slurm/submission.hpp"
#include "ledger/private_etcd.hpp"
#include "node/options.hpp"
#include "wire/job.pb.h"
#include "wire/promises.hpp"

// What each command does, once its arguments are parsed. All throw Error when they fail.
namespace bellows::cli {

struct JobOptions {
  wire::Settings settings;  ///< As far as the user chooses them.
  std::vector<std::int64_t> tile;
  std::uint32_t max_nodes = 0;  ///< That tiles are cut for. Zero if it is not known.
  std::string etcd_password_file;
};

struct ExportOptions {
  std::vector<std::string> fields;
  std::optional<std::uint32_t> member;
  bool anywhere = false;
  bool replaces = false;  ///< Whatever is there.
  std::string launcher;
};

struct ReleaseOptions {
  std::uint32_t any = 0;
  std::vector<std::string> names;
  std::optional<Seconds> within_s;  ///< Unset: the job's own.
  bool wait = false;
  bool is_dry_run = false;
  bool json = false;
};

/// What is unset stays as it is.
struct LimitOptions {
  std::optional<std::uint32_t> core;
  std::optional<std::uint32_t> extras;
  std::optional<bool> keeps_extras;
  bool json = false;
};

struct EstimateOptions {
  std::uint64_t state_bytes = 0;
  std::uint64_t frame_bytes = 0;
  std::uint32_t nodes = 0;
  double link_mbit = 0;
  double lanes_mbit = 0;
  double oversubscription = 1;
  std::uint64_t memory_bytes = 0;
  Seconds step_s = 0;
  Seconds within_s = wire::kReleaseWithin;
  std::uint32_t release = 0;
  bool json = false;
};

// Starting.
Job create_job(const std::string& folder, JobOptions options);
void run_job(const std::string& folder, JobOptions options, const node::Options& node);
void amend_job(const std::string& folder, const JobOptions& options);
void accept_losses(const std::string& folder);
void add_nodes(const std::string& folder, std::uint32_t count, node::Options node, bool json);
void serve_ledger(const Job& job, ledger::MemberOptions options);
/// Until this process becomes a node, it ends by itself if JOB hangs or it is asked back.
void watch_over_node_start();
[[noreturn]] void start_node(const std::string& folder, node::Options node);
/// As start_node(), but it leaves alone a job that a user or a fault has stopped.
[[noreturn]] void become_node(const Job& job, node::Options node);
/// The inner side of --wrap, for the job with that id.
[[noreturn]] void start_wrapped_node(const std::string& folder, const std::string& id,
                                     node::Options node);
void submit_job(const std::string& folder, JobOptions options, slurm::Submission submission,
                bool names_extras);
/// What the batch scripts run: "core" or "extra", which run "core-node", "extra-node" and
/// "suspend". Given an `id`, they refuse any other job that they find in the folder.
void play_slurm_role(const std::string& folder, const std::string& id, const std::string& role);

// Steering.
void release_nodes(const std::string& folder, const ReleaseOptions& options);
void limit_job(const std::string& folder, const LimitOptions& options);
void checkpoint_job(const Job& job);
void suspend_job(const Job& job);
/// The same, but what waits in Slurm's queue stays there.
void suspend_running_job(const Job& job);
void cancel_job(const Job& job);

// Looking.
void show_top(const std::vector<std::string>& folders, bool json, bool watch);
void show_status(const Job& job, bool json, bool watch);
void show_layout(const Job& job, bool json);
void show_events(const Job& job, bool follow);
void export_job(const Job& job, const std::string& out, const ExportOptions& options);
/// What ExportOptions::launcher starts.
void join_export(const Job& job, const std::string& folder);
void verify_job(const Job& job);
void write_report(const Job& job, const std::string& out);
void print_estimate(const EstimateOptions& options);

}  // namespace bellows::cli
