#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>

namespace bellows::node {

/// The runtime takes these from the command that starts a node, and not from the job's environment.
inline constexpr std::array kRuntimesVariables{"BELLOWS_SKEW", "ETCDCTL_CACERT", "ETCDCTL_CERT",
                                               "ETCDCTL_KEY"};

/// How one node runs. What is empty or zero gets its default when the node starts. Paths must be
/// absolute, since the program runs in the job's directory.
struct Options {
  std::string job;
  std::string computation;  ///< The folder of the one whose arguments this process was given.
  std::string name;         ///< Default: HOST-PID, and more in a container.
  std::string listen;       ///< A host name, IP address or interface. Default: loopback.
  std::string bulk_listen;  ///< The same, for the bulk lane. Default: as `listen`.
  std::string host_id;      ///< Default: see default_host_id().
  std::string rack;
  std::string scratch;             ///< Gets a private subfolder. Default: default_scratch().
  std::uint32_t threads = 0;       ///< Default: all the cores that the process may use.
  std::uint32_t lanes = 0;         ///< Threads that carry tiles. Default: see with_defaults().
  std::uint64_t memory_bytes = 0;  ///< Default: its whole allowance.
  /// Its share of the machine, files in memory included. Default: all, up to the cgroup's limit.
  std::uint64_t memory_allowance_bytes = 0;
  double link_mbit = 0;
  bool preemptible = false;
  std::string metrics;  ///< HOST:PORT to serve Prometheus metrics on, or a file or folder.
  std::string trace;    ///< A file or folder for a Chrome trace.
  std::string wrap;     ///< For `bellows`: the start of a shell command that starts the node.
  std::string board;    ///< A folder for a copy of the job's summary.
  std::map<std::string, std::string> variables;  ///< Those of kRuntimesVariables that are set.
  /// Above zero, the job has finished, and the process only makes that attempt: see AfterRun.
  std::uint32_t closing_attempt = 0;
  std::uint64_t resumes_term = 0;  ///< As in protocol::NodeConfig, and so is the next.
  std::uint64_t resumes_holds = 0;
  double patience_s = 0;  ///< wire::joiners_patience(), for before JOB has been read.
};

/// Whether Options::metrics is HOST:PORT, and not a path.
bool is_address(const std::string& metrics);

/// `path` if it has that extension. Otherwise it is a folder for many nodes, and is made if need
/// be.
std::filesystem::path own_file(const std::filesystem::path& path, const std::string& node,
                               const std::string& extension);

/// A program that finds this variable set to encode_options() runs as a node.
inline constexpr const char* kNodeVariable = "BELLOWS_NODE";

std::string encode_options(const Options& options);

/// Throws Error.
Options decode_options(std::string_view text);

}  // namespace bellows::node
