#include "cli/slurm/steps.hpp"

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <string>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/local/nodes.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/allocation.hpp"
#include "cli/slurm/marks.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr Seconds kRetryGap = 8;
constexpr Seconds kPatienceWithSrun = 15;  // To report a node that has exited.
constexpr int kFirstSignalCode = 128;      // As srun reports a task that was killed.

/// srun fails alike whether its task did, or the controller. Only its words tell.
bool tells_of_a_task(const std::filesystem::path& log) {
  std::ifstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("srun: ") && line.find(": task") != std::string::npos) return true;
  }
  return false;
}

/// Slurm's lists of the machines on which srun says that a task has failed.
std::set<std::string> places_of_failed_tasks(const std::filesystem::path& log) {
  constexpr std::string_view kStart = "srun: error: ";
  std::set<std::string> lists;
  std::ifstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    const std::size_t end = line.find(": task", kStart.size());
    if (line.starts_with(kStart) && end != std::string::npos)
      lists.insert(line.substr(kStart.size(), end - kStart.size()));
  }
  return lists;
}

}  // namespace

Steps::Steps(const Job& job, bool is_core)
    : job_(job),
      is_core_(is_core),
      log_(log_path(job, "nodes-" + allocation_id())),
      began_(steady_seconds()),
      next_try_(began_ + kRetryGap) {
  take_process(job_, node_name());  // From before a requeue.
  if (has_several_machines()) history_.emplace(*job.disk).skip_to_end();
  first_.emplace(srun_nodes(job_, is_core_), log_);
}

void Steps::look_after() {
  if (steady_seconds() >= next_try_ && has_failed_to_start() && running()) {
    print_line("warning: srun is tried again: " + first_->last_words());
    next_try_ = steady_seconds() + kRetryGap;
    take_process(job_, node_name());
    node_.reset();
    node_gone_since_.reset();
    first_.emplace(srun_nodes(job_, is_core_), log_);
  }
  if (!history_) return end_srun_after_node();
  later_.remove_if([](Child& step) { return !step.running(); });
  history_->read_new_events([this](const wire::Event& event) {
    if (event.event() == "joined") known_.insert(event.node());
    attendance_.hear(event, steady_seconds());
  });
  notice_early_failures();
  for (const std::string& node : attendance_.take_absent(steady_seconds())) {
    const std::string machine = machine_of(node);
    if (node != fmt::format("{}-{}", machine, allocation_id())) continue;
    if (stop_signal() != 0 || !is_wanted(job_) || !is_gate_open(job_)) continue;
    if (std::ranges::count(sick_machines(job_), machine) > 0) continue;
    bool is_ours = true;
    or_warn([&] { is_ours = has_machine(allocation_id(), machine); });
    if (!is_ours) continue;  // The leader asks for another.
    print_line(fmt::format("the node on {} has left, and is started again", machine));
    later_.emplace_back(srun_nodes(job_, is_core_, machine), log_);
  }
}

/// The history never tells of a node that has failed before it joined. It gets one more try.
void Steps::notice_early_failures() {
  const Seconds now = steady_seconds();
  if (now < next_reading_ || now > began_ + kJoinPatience) return;
  next_reading_ = now + kRetryGap;
  for (const std::string& list : places_of_failed_tasks(log_)) {
    for (const std::string& machine : machines_in(list)) {
      const std::string node = node_name(machine, allocation_id());
      if (known_.insert(node).second) attendance_.note_absent(node, now);
    }
  }
}

/// One stray connection to a port of srun's holds it up for minutes. See journal/slurm.md.
void Steps::end_srun_after_node() {
  if (!node_) node_ = take_process(job_, node_name());
  if (!node_ || *node_ <= 0 || !first_->running()) return;
  if (!node_gone_since_ && kill(*node_, 0) != 0 && errno == ESRCH)
    node_gone_since_ = steady_seconds();
  if (!node_gone_since_ || steady_seconds() < *node_gone_since_ + kPatienceWithSrun) return;
  print_line(
      fmt::format("warning: srun has outlived the node on {}, and is ended", machine_name()));
  first_->kill();
}

void Steps::give_notice() {
  if (has_given_notice_ || !node_ || *node_ <= 0 || node_gone_since_) return;
  has_given_notice_ = true;
  kill(*node_, SIGTERM);
}

bool Steps::running() {
  if (first_->running() || std::ranges::any_of(later_, &Child::running)) return true;
  const bool has_time = stop_signal() == 0 && steady_seconds() < began_ + kPatienceWithSlurm;
  bool is_needed = true;
  if (!has_time || !has_failed_to_start()) return false;
  or_warn([&] { is_needed = is_wanted(job_) && is_gate_open(job_); });
  return is_needed;
}

bool Steps::has_node_failed() {
  return first_->gave_up() && first_->exit_code() < kFirstSignalCode && tells_of_a_task(log_);
}

bool Steps::was_node_killed() {
  return first_->gave_up() && first_->exit_code() >= kFirstSignalCode;
}

bool Steps::has_failed_to_start() {
  return first_->gave_up() && first_->exit_code() < kFirstSignalCode && !tells_of_a_task(log_);
}

void Steps::check() {
  if (first_->gave_up()) throw Error("the node failed; see {}", log_.string());
}

}  // namespace bellows::cli::slurm
