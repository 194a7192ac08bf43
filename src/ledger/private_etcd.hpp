#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "net/ports.hpp"

namespace bellows::ledger {

struct MemberOptions {
  std::filesystem::path job;
  std::string name = "first";
  std::string listen = "127.0.0.1";
  std::optional<net::PortRange> ports = std::nullopt;  ///< It takes two of them.
  std::filesystem::path folder = {};  ///< For its data and certificate. Default: JOB/ledger/NAME.
  bool may_move = false;              ///< As in Member.
  bool listens_on_files = false;      ///< In its working folder. Another process serves its ports.
  /// With its usual quota, which is much the same, etcd maps 10 GB and fails under `ulimit -v`.
  std::uint64_t quota_bytes = 2'000'000'000;
};

/// How to run one member of a job's private etcd. Give it an empty environment, so that no ETCD_
/// variable or proxy of the user's changes it.
struct MemberLaunch {
  std::vector<std::string> command;  ///< The first word is an absolute path.
  std::string endpoint;              ///< The URL at which clients will reach it.
  std::vector<std::string> doors;    ///< If it listens on files: an IP:PORT and its file, in turn.
};

std::filesystem::path data_folder(const MemberOptions& options);

/// Throws Error if the name is unfit, or that member is running and cannot be taken over.
void check_may_start(const MemberOptions& options);

/// Copies a member's data to `to`, which may be where it is now, and deletes the original. So an
/// etcd that still has the old files open cannot touch the new ones. Data that cannot be copied is
/// dropped.
void move_data(const MemberOptions& options, const std::filesystem::path& to);

/// Readies JOB/ledger for a member to start, and publishes its endpoint. The first name founds the
/// ledger; a known name restarts from its data; a new name, or one whose data is lost, is added to
/// the running members. The job's credentials must exist. Throws Error, also for what
/// check_may_start() refuses.
MemberLaunch prepare_member(const MemberOptions& options);

/// Blocks until that member of the job's private ledger answers a linearizable read, and so has
/// caught up. Throws Error after `timeout`, or as soon as `keep_waiting` says no.
void wait_until_healthy(
    const std::filesystem::path& job, const std::string& endpoint, Seconds timeout,
    const std::function<bool()>& keep_waiting = [] { return true; });

}  // namespace bellows::ledger
