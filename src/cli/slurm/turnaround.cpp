#include "cli/slurm/turnaround.hpp"

#include <algorithm>
#include <cstdlib>
#include <map>
#include <sstream>

#include "cli/slurm/queue.hpp"

namespace bellows::cli::slurm {
namespace {

/// For the batch script to end after its node, and for the next job's to be launched. That took 0.4
/// s on an idle machine: see journal/operators.md.
constexpr Seconds kEndAndLaunch = 1.5;
/// The controller looks for work this often.
constexpr Seconds kTick = 1;
constexpr Seconds kDefaultBatchDelay = 3;

Seconds batch_delay_in(const std::string& parameters) {
  constexpr std::string_view kName = "batch_sched_delay=";
  const std::size_t at = parameters.find(kName);
  return at == std::string::npos ? kDefaultBatchDelay
                                 : std::strtod(parameters.c_str() + at + kName.size(), nullptr);
}

}  // namespace

Turnaround turnaround_under(const std::vector<std::string>& config) {
  std::map<std::string, std::string> values;
  bool has_scripts = false;
  for (const std::string& line : config) {
    std::string name;
    std::string equals;
    std::string value;
    std::istringstream(line) >> name >> equals >> value;
    name = name.substr(0, name.find('['));  // Newer releases number several scripts.
    if (equals != "=" || value == "(null)") continue;
    has_scripts |= name == "Epilog" || name == "Prolog" || name == "EpilogSlurmctld" ||
                   name == "PrologSlurmctld";
    values[name] = value;
  }
  const Seconds to_schedule = std::max(kTick, batch_delay_in(values["SchedulerParameters"]));
  return {kEndAndLaunch + to_schedule, has_scripts};
}

std::optional<Turnaround> turnaround_of(const Job& job, const std::vector<std::string>& nodes) {
  if (!job.was_submitted()) return std::nullopt;
  const std::vector<Request> requests = list_requests(job);
  const auto has_own_allocation = [&](const std::string& node) {
    const auto request = std::ranges::find(requests, node, &Request::node);
    return request != requests.end() && request->machines == 1;
  };
  if (!std::ranges::all_of(nodes, has_own_allocation)) return std::nullopt;
  return turnaround_under(show_config());
}

}  // namespace bellows::cli::slurm
