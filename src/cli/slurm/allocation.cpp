#include "cli/slurm/allocation.hpp"

#include <cstdlib>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "cli/slurm/queue.hpp"

namespace bellows::cli::slurm {
namespace {

// "MACHINE ADDRESS". It is handed down to steps and jobs, which may run elsewhere.
constexpr const char* kAddressVariable = "BELLOWS_SLURM_ADDRESS";

std::uint64_t number(const char* name) {
  return std::strtoull(variable(name).c_str(), nullptr, 10);
}

/// The address runs from the top switch down to the node, as in "spine.leaf12.n345".
std::string leaf_switch() {
  if (!variable("SLURM_TOPOLOGY_ADDR_PATTERN").ends_with("switch.node")) return "";
  std::string switches = variable("SLURM_TOPOLOGY_ADDR");
  switches.resize(std::min(switches.size(), switches.rfind('.')));
  return switches.substr(switches.rfind('.') + 1);
}

/// Zero if Slurm sets no limit.
std::uint64_t memory_bytes() {
  const std::uint64_t mib = number("SLURM_MEM_PER_NODE");
  return (mib > 0 ? mib : number("SLURM_MEM_PER_CPU") * number("SLURM_CPUS_ON_NODE")) << 20;
}

}  // namespace

std::string allocation_id() {
  std::string id = variable("SLURM_JOB_ID");
  if (id.empty()) throw Error("this is not inside a Slurm job; use `bellows submit`");
  return id;
}

bool was_requeued() {
  return number("SLURM_RESTART_COUNT") > 0;
}

bool is_taken_back_for_good() {
  return is_taken_back_for_good(allocation_id(), number("SLURM_RESTART_COUNT"));
}

std::string machine_name() {
  std::string machine = variable("SLURMD_NODENAME");
  if (machine.empty()) throw Error("this is not on a Slurm node; start it with srun");
  return machine;
}

std::string node_name() {
  return node_name(machine_name(), allocation_id());
}

std::string machine_of(const std::string& node_name) {
  return node_name.substr(0, node_name.rfind('-'));
}

std::vector<Request> other_requests(const Job& job) {
  const std::string array = variable("SLURM_ARRAY_JOB_ID");
  const std::string own =
      array.empty() ? allocation_id() : array + "_" + variable("SLURM_ARRAY_TASK_ID");
  std::vector<Request> requests = list_requests(job);
  std::erase_if(requests, [&](const Request& request) { return request.id == own; });
  return requests;
}

std::string find_own_address() {
  const std::string prefix = machine_name() + " ";
  const std::string known = variable(kAddressVariable);
  if (known.starts_with(prefix)) return known.substr(prefix.size());
  std::string address;
  insist(kPatienceWithSlurm, [&] { address = address_of(machine_name()); });
  if (address.empty()) throw Error("sinfo gives no address for {}; give --listen", machine_name());
  setenv(kAddressVariable, (prefix + address).c_str(), 1);
  return address;
}

node::Options describe_node(node::Options node) {
  const std::string machine = machine_name();
  if (node.name.empty()) node.name = node_name();
  if (node.host_id.empty()) node.host_id = machine;
  if (node.rack.empty()) node.rack = leaf_switch();
  if (node.listen.empty()) node.listen = find_own_address();
  if (node.threads == 0) node.threads = static_cast<std::uint32_t>(number("SLURM_CPUS_ON_NODE"));
  if (node.memory_bytes == 0) node.memory_bytes = memory_bytes();
  if (node.scratch.empty()) node.scratch = variable("SLURM_TMPDIR");
  return node;
}

// A site's defaults may end the whole step when one task exits, which here is a mere release.
Launch srun_nodes(const Job& job, bool is_core, const std::string& machine) {
  Launch launch{{find_program("srun"), "--ntasks-per-node=1", "--kill-on-bad-exit=0", "--wait=0",
                 "--no-kill", "--mpi=none"},
                environment_with("SLURM_EXPORT_ENV", "ALL")};
  const auto node = command_for(job, is_core ? "core-node" : "extra-node");
  launch.command.insert(launch.command.end(), node.begin(), node.end());
  if (machine.empty()) return launch;
  // The first step still has that machine's cores, for as long as any of its tasks runs.
  launch.command.insert(launch.command.begin() + 1,
                        {"--overlap", "--nodes=1", "--ntasks=1", "--nodelist=" + machine});
  return launch;
}

}  // namespace bellows::cli::slurm
