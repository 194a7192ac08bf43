#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/job.hpp"
#include "cli/os/process.hpp"
#include "node/options.hpp"

// What `run`, `add` and `node` have in common: starting nodes on this machine.
namespace bellows::cli {

std::filesystem::path log_path(const Job& job, const std::string& name);

/// Names of the form n1, n2, ... that no node of the job has had, and that no other process can
/// now be given.
std::vector<std::string> reserve_names(const Job& job, std::uint32_t count);

/// Keeps reserve_names() from giving out a name that the user has chosen for a node.
void claim_name(const Job& job, const std::string& name);

/// Where threads and memory are not given, divides this machine's between so many nodes.
void share_machine(node::Options& node, std::uint32_t nodes);

/// Throws Error for options that the node itself would trip over later, in a log that nobody reads.
void check_node_options(const node::Options& node);

/// For nodes that start in another folder than this command.
node::Options with_absolute_paths(node::Options node);

Launch node_launch(const Job& job, node::Options node);

/// A line for the user, if so many nodes are more than the job has tiles.
std::optional<std::string> spares_note(const Job& job, std::uint64_t nodes);

}  // namespace bellows::cli
