// The commands that start one part of a job: add, node and ledger.

#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/launches.hpp"
#include "cli/client/sighting.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/launch_time.hpp"
#include "cli/local/ledger.hpp"
#include "cli/local/nodes.hpp"
#include "cli/local/opening.hpp"
#include "cli/local/program.hpp"
#include "cli/os/tether.hpp"
#include "cli/os/wrapping.hpp"
#include "cli/show/json.hpp"
#include "cli/show/text.hpp"
#include "node/hosts.hpp"
#include "node/machine.hpp"
#include "node/memory.hpp"
#include "node/watchdog.hpp"
#include "wire/promises.hpp"

namespace bellows::cli {
namespace {

constexpr Seconds kLedgerPatience = 5;
constexpr Seconds kLedgerPollGap = 0.25;

/// Nothing unless the job is known to be over.
std::optional<wire::JobStatus> end_of(const Job& job) try {
  auto last = job.final_status();
  return last && is_over(*last) ? last : std::nullopt;
} catch (const Error&) {
  return std::nullopt;  // The job needs its ledger most when its disk fails.
}

/// Only a job that is stopped may be moved. One that runs needs its ledger when it is back.
class MoveWatch {
 public:
  explicit MoveWatch(const Job& job) : job_(job) { note_state(); }

  void check() {
    if (is_there()) return note_state();
    if (!is_stopped_ || steady_seconds() < seen_at_ + job_.settings.failure_timeout_s()) return;
    throw Error("{} has been moved or deleted; if it was moved, start `bellows ledger` there",
                job_.name);
  }

 private:
  bool is_there() const { return access(job_.path.c_str(), F_OK) == 0 || errno != ENOENT; }

  void note_state() {
    seen_at_ = steady_seconds();
    const bool is_stopped = has_final_status();
    if (is_there()) is_stopped_ = is_stopped;  // A job that has just been moved shows no status.
  }

  bool has_final_status() const try {
    return job_.final_status().has_value();
  } catch (const Error&) {
    return false;
  }

  const Job& job_;
  bool is_stopped_ = false;
  Seconds seen_at_ = 0;
};

/// A scheduler gives notice to a job's ledger and nodes at once, and they need it to suspend the
/// job.
void outlast_leavers(const Job& job, LocalLedger& member) {
  CoordinatorClient coordinator(job);
  const node::Lookout runners(job.folder.way() / node::kRunnersFolder, job.settings);
  const auto is_leaving = [](const wire::NodeStatus& node) { return node.state() == "leaving"; };
  for (Seconds give_up = steady_seconds() + kLedgerPatience; steady_seconds() < give_up;
       sleep_for(kLedgerPollGap)) {
    if (was_interrupted_twice() || !runners.guess()) return;
    member.revive();
    const auto status = coordinator.glance();
    if (status && !has_ended(*status) &&
        (status->suspending() || std::ranges::all_of(status->nodes(), is_leaving)))
      give_up = steady_seconds() + kLedgerPatience;
  }
}

void let_resume(const wire::JobStatus& stop, node::Options& node) {
  node.resumes_term = stop.term();
  node.resumes_holds = stop.holds();
}

// Equal nodes get equal shares of the grid, which is what a user who adds some expects.
void imitate_local_node(const Job& job, const wire::JobStatus& status, node::Options& node) {
  std::string host = node.host_id.empty() ? node::host_name() : node.host_id;
  if (node.host_id.empty()) or_warn([&] { host = node::default_host_id(*job.disk); });
  const auto peer = std::ranges::find(status.nodes(), host,
                                      [](const auto& other) { return other.info().host(); });
  if (peer == status.nodes().end()) return;
  if (node.threads == 0) node.threads = peer->info().threads();
  if (node.memory_bytes == 0)
    node.memory_bytes = node::memory_for_budget(peer->info().memory_bytes());
  if (node.link_mbit == 0) node.link_mbit = peer->info().link_bytes_per_s() * 8 / 1e6;
}

/// Throws Error if new nodes would only wait in the background for a job that is not there.
wire::JobStatus status_for_joining(const Job& job) {
  CoordinatorClient coordinator(job);
  const Seconds deadline = steady_seconds() + kLedgerPatience;
  while (true) {
    const Sighting sighting = look_at(job, coordinator);
    const wire::JobStatus& status = sighting.status;
    const bool suspended = status.state() == wire::SUSPENDED;
    // The `run` of a suspended job is about to take its ledger away.
    if (is_over(status) || status.state() == wire::FAILED ||
        (suspended && (tether_is_held(job.path) || !coordinator.read_record()))) {
      throw Error("{}", job.explain_end(status));
    }
    if (sighting.nodes_answer || !status.ledger_away() || tether_is_held(job.path)) return status;
    if (steady_seconds() > deadline) throw Error("{}", sighting.note);
  }
}

}  // namespace

void add_nodes(const std::string& folder, std::uint32_t count, node::Options node, bool json) {
  Job job = Job::open_to_run(folder);
  if (!job.is_copy) job = open_to_join(job);  // A copy has no nodes to add to.
  job.check_format();
  check_node_options(node);
  if (node.wrap.empty()) check_program(job.folder, job.settings);  // It may run only in there.
  const wire::JobStatus status = status_for_joining(job);
  if (status.state() == wire::SUSPENDED) let_resume(status, node);
  imitate_local_node(job, status, node);
  share_machine(node, std::max(count, job.settings.nodes()));

  const bool tied = tether_is_held(job.path);
  Json started = Json::array();
  for (const std::string& name : reserve_names(job, count)) {
    node.name = name;
    const pid_t pid = spawn(node_launch(job, node), log_path(job, name), [&] {
      if (tied) tie_to_tether(job.path);
    });
    started.push_back({{"name", name}, {"pid", pid}});
    if (!json) print_line(fmt::format("started {} (pid {})", name, pid));
  }
  const auto note = spares_note(job, status.nodes().size() + std::uint64_t{count});
  if (json) print_json({{"nodes", started}, {"note", note ? Json(*note) : Json()}});
  if (!json && note) print_line(*note);
}

void watch_over_node_start() {
  node::watchdog::holds_nothing(EXIT_SUCCESS, "released before it had joined");
  node::watchdog::must_not_hang(wire::kReleaseWithin);
}

void start_node(const std::string& folder, node::Options node) {
  watch_over_node_start();
  const Job seen = Job::open_to_run(folder);
  if (seen.is_of_this_format() && !seen.is_copy) note_launch(seen, node.name);
  if (const auto stop = stop_at_launch(seen)) let_resume(*stop, node);
  const Job job = open_to_join(seen);
  const auto last = job.final_status();
  if (last && last->state() == wire::FAILED && is_over(*last))
    throw Error("{}", job.explain_end(*last));
  become_node(job, std::move(node));
}

void become_node(const Job& job, node::Options node) {
  check_node_options(node);
  job.credentials();
  claim_name(job, node.name);
  note_launch(job, node.name);
  const Launch launch = node_launch(job, std::move(node));
  node::watchdog::may_be_needed();  // If this process stays outside a wrapper, the node has its
                                    // own.
  become(launch);
}

void start_wrapped_node(const std::string& folder, const std::string& id, node::Options node) {
  watch_over_node_start();
  const Job job = Job::open_to_run(folder);
  job.check_format();
  if (job.settings.job_id() != id) throw Error("{} holds another job inside --wrap", job.name);
  const Launch launch = node_launch(job, std::move(node));
  node::watchdog::may_be_needed();
  run_inside_wrapper(launch);
}

void serve_ledger(const Job& job, ledger::MemberOptions options) {
  if (!job.settings.etcd().empty()) {
    throw Error("{} uses the etcd at {}, and needs no other", job.name, job.settings.etcd(0));
  }
  job.check_format();
  catch_stop_signals();
  // One that is started for a job that is over already is wanted for the amendment that comes next.
  const auto found = end_of(job);
  bool has_served = !found || is_cancelled(*found);
  LocalLedger member(job, std::move(options), "");
  if (stop_signal() != 0) return;
  MoveWatch watch(job);
  print_line(fmt::format("the ledger of {} is at {}", job.name, member.endpoint()));
  for (; stop_signal() == 0; sleep_for(kLedgerPollGap)) {
    watch.check();
    if (const auto news = member.revive()) print_line("warning: " + *news);
    const bool over = end_of(job).has_value();
    if (over && has_served) return print_line("the job is over, and needs no ledger any more");
    has_served = has_served || !over;
  }
  or_warn([&] { outlast_leavers(job, member); });
}

}  // namespace bellows::cli
