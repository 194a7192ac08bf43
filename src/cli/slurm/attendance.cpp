#include "cli/slurm/attendance.hpp"

#include <algorithm>

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kExitPatience = 20;    // Its watchdog ends a released node sooner than this.
constexpr Seconds kReturnPatience = 60;  // A lost node that was only paused or cut off rejoins.
constexpr Seconds kMemory = 3600;

}  // namespace

void Attendance::hear(const wire::Event& event, Seconds now) {
  const std::string& kind = event.event();
  if (kind == "released") absences_[event.node()] = {now, now + kExitPatience};
  if (kind == "lost") absences_[event.node()] = {now, now + kReturnPatience};
  if (kind != "joined") return;
  std::erase_if(absences_, [&](const auto& entry) {
    return entry.first == event.node() || entry.second.since < now - kMemory;
  });
}

std::vector<std::string> Attendance::take_absent(Seconds now) {
  std::vector<std::string> nodes;
  for (const auto& [node, absence] : absences_) {
    if (now >= absence.overdue_at) nodes.push_back(node);
  }
  for (const std::string& node : nodes) absences_.erase(node);
  return nodes;
}

std::vector<Request> Attendance::idle(const std::vector<Request>& requests,
                                      const wire::JobStatus& status, Seconds open_for,
                                      Seconds now) const {
  std::vector<Request> found;
  // Until a recovery is over, the job may be waiting for nodes that have its save.
  if (status.state() != wire::STARTING && status.state() != wire::RUNNING) return found;
  for (const Request& request : requests) {
    const auto is_there = [&](const wire::NodeStatus& node) {
      return node.info().name() == request.node;
    };
    // A younger allocation is the same one, requeued.
    const auto has_left = [&](const auto& entry) {
      return entry.first == request.node && now >= entry.second.overdue_at &&
             request.time_used >= now - entry.second.since;
    };
    if (request.is_pending || request.is_preempted || request.machines > 1) continue;
    if (std::ranges::any_of(status.nodes(), is_there)) continue;
    const auto is_excused = [&](const auto& entry) {
      return entry.first == request.node && now < entry.second.overdue_at;
    };
    if (std::ranges::any_of(absences_, is_excused)) continue;
    if (std::ranges::any_of(absences_, has_left) ||
        std::min(request.time_used, open_for) > kJoinPatience)
      found.push_back(request);
  }
  return found;
}

}  // namespace bellows::cli::slurm
