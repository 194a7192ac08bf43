#include "cli/slurm/allocation.hpp"

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "cli/slurm/environment.hpp"
#include "cli/slurm/queue.hpp"
#include "node/machine.hpp"
#include "node/resources.hpp"

namespace bellows::cli::slurm {
namespace {

// "MACHINE MEMORY ADDRESS". It is handed down to steps and jobs, which may run elsewhere.
constexpr const char* kMachineVariable = "BELLOWS_SLURM_MACHINE";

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

/// Asks Slurm until it answers, and only once. Throws Error.
Machine own_machine() {
  Machine own;
  std::string name;
  std::istringstream(variable(kMachineVariable)) >> name >> own.memory_mib >> own.address;
  if (name == machine_name()) return own;
  name = machine_name();
  if (!insist(kPatienceWithSlurm, [&] { own = describe_machine(name); }))
    throw Error("sinfo does not tell of the machine {}", name);
  setenv(kMachineVariable, fmt::format("{} {} {}", name, own.memory_mib, own.address).c_str(), 1);
  return own;
}

/// Slurm sets neither variable if the allocation has all of the machine's memory.
std::uint64_t memory_bytes() {
  std::uint64_t mib = number("SLURM_MEM_PER_NODE");
  if (mib == 0) mib = number("SLURM_MEM_PER_CPU") * number("SLURM_CPUS_ON_NODE");
  return (mib > 0 ? mib : own_machine().memory_mib) << 20;
}

}  // namespace

std::string allocation_id() {
  std::string id = variable("SLURM_JOB_ID");
  if (id.empty()) throw Error("this is not inside a Slurm job; use `bellows submit`");
  return id;
}

bool has_several_machines() {
  return number("SLURM_JOB_NUM_NODES") > 1;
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

node::Options describe_node(node::Options node) {
  const std::string machine = machine_name();
  if (node.name.empty()) node.name = node_name();
  if (node.host_id.empty()) node.host_id = machine;
  if (node.rack.empty()) node.rack = leaf_switch();
  if (node.listen.empty()) node.listen = own_machine().address;
  if (node.listen.empty()) throw Error("sinfo gives no address for {}; give --listen", machine);
  if (node.threads == 0) {
    node.threads =
        std::min(static_cast<std::uint32_t>(number("SLURM_CPUS_ON_NODE")), node::granted_cores());
  }
  node.memory_allowance_bytes = memory_bytes();
  if (node.memory_bytes == 0) node.memory_bytes = node.memory_allowance_bytes;
  const std::string scratch = variable("SLURM_TMPDIR");
  if (node.scratch.empty() && !node::memory_file_system(scratch)) node.scratch = scratch;
  return node;
}

// A site's defaults may end the whole step when one task exits, which here is a mere release. They
// may also bind a task to one core. One that is not bound still has only its allocation's cores.
Launch srun_nodes(const Job& job, bool is_core, const std::string& machine) {
  Launch launch{{find_program("srun"), "--ntasks-per-node=1", "--kill-on-bad-exit=0", "--wait=0",
                 "--no-kill", "--mpi=none", "--cpu-bind=none"},
                environment_with("SLURM_EXPORT_ENV", "ALL")};
  std::erase_if(launch.environment, misleads_steps);
  const auto node = command_for(job, is_core ? "core-node" : "extra-node");
  launch.command.insert(launch.command.end(), node.begin(), node.end());
  if (machine.empty()) return launch;
  // The first step still has that machine's cores, for as long as any of its tasks runs.
  launch.command.insert(launch.command.begin() + 1,
                        {"--overlap", "--nodes=1", "--ntasks=1", "--nodelist=" + machine});
  return launch;
}

}  // namespace bellows::cli::slurm
