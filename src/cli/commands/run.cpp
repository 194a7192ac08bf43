#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/client/foreign_parts.hpp"
#include "cli/client/home.hpp"
#include "cli/client/results.hpp"
#include "cli/client/sighting.hpp"
#include "cli/commands/commands.hpp"
#include "cli/local/closing.hpp"
#include "cli/local/crew.hpp"
#include "cli/local/ledger.hpp"
#include "cli/local/nodes.hpp"
#include "cli/local/opening.hpp"
#include "cli/local/program.hpp"
#include "cli/show/screen.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/marks.hpp"
#include "cli/slurm/queue.hpp"
#include "node/machine.hpp"
#include "store/history/history_reader.hpp"
#include "wire/record_codec.hpp"

namespace bellows::cli {
namespace {

constexpr Seconds kPollGap = 0.03;
constexpr Seconds kProgressGap = 0.25;
constexpr Seconds kExitPatience = 5;      // For nodes to exit by themselves once the job has ended.
constexpr Seconds kDesertedPatience = 3;  // For a node to be added once none is left.

/// Looks after a job on this machine, and tells its story.
class Supervisor {
 public:
  explicit Supervisor(const Job& job)
      : job_(job), coordinator_(job), history_(*job.disk), crew_(job) {
    history_.skip_to_end();
  }

  /// Starts the private ledger, unless it is served already.
  void ensure_ledger(const node::Options& node);

  /// Returns the final status. Throws Error if this is stopped without one, or runs out of nodes.
  wire::JobStatus run(const std::vector<std::string>& names, const node::Options& node);

 private:
  void watch();
  void pass_on_stop_signal();
  bool goes_on_stopping();
  void revive_ledger();
  void tell_events();
  void tell_progress();
  void look_after_processes(const node::Options& node);
  void replace(const Crew::Exit& exit, const node::Options& node);
  void give_up_if_deserted();
  bool is_main_at_work(const wire::JobStatus& last) const;

  const Job& job_;
  CoordinatorClient coordinator_;
  store::HistoryReader history_;
  Screen screen_;
  std::optional<LocalLedger> ledger_;
  Crew crew_;                     ///< After the ledger, so that it goes first.
  bool has_its_nodes_ = false;    ///< From then on, the job deals with one that fails.
  bool has_other_nodes_ = false;  ///< Than the crew's, when the coordinator last answered.
  bool is_blind_ = false;         ///< JOB could not be read just now.
  bool has_passed_it_on_ = false;
  bool is_stopping_ = false;
  std::string stop_trouble_;
  std::optional<std::string> ledger_news_;  ///< The latest, until it has been printed.
  std::optional<Child> suspender_;  ///< A process, since the ledger may need this one meanwhile.
  std::optional<wire::JobStatus> last_;
  std::uint32_t replaced_ = 0;
  Seconds asked_at_ = 0;
  Seconds alive_at_ = 0;
  std::string last_complaint_;
};

void Supervisor::ensure_ledger(const node::Options& node) {
  if (coordinator_.read_record()) return;
  if (!job_.settings.etcd().empty()) {
    throw Error("etcd is unreachable at {}; try again when it is back", job_.settings.etcd(0));
  }
  ledger::MemberOptions member;
  if (!node.listen.empty()) member.listen = node.listen;
  try {
    ledger_.emplace(job_, member, node.scratch);
  } catch (const Error&) {
    // One that was only stalled is running already.
    if (!coordinator_.read_record()) throw;
  }
}

wire::JobStatus Supervisor::run(const std::vector<std::string>& names, const node::Options& node) {
  if (stop_signal() == 0) crew_.start(names, node);
  const ChoreWhilePrinting chore([this] {
    pass_on_stop_signal();
    revive_ledger();
  });
  for (watch(); !last_; watch()) {
    if (stop_signal() != 0 && !goes_on_stopping()) {
      watch();
      if (last_) break;
      throw Error("interrupted{}",
                  has_other_nodes_ && !ledger_
                      ? "; the job goes on elsewhere"
                      : "; resume from the last checkpoint with " + job_.resume_command());
    }
    look_after_processes(node);
    give_up_if_deserted();
    sleep_for(kPollGap);
  }
  const Seconds deadline = steady_seconds() + kExitPatience;
  const auto may_stay = [&] { return steady_seconds() < deadline || is_main_at_work(*last_); };
  for (; !crew_.empty() && may_stay() && !was_interrupted_twice(); sleep_for(kPollGap)) {
    if (stop_signal() != 0) crew_.give_notice();
    crew_.take_roll();
  }
  return *last_;
}

/// The nodes get notice, and so leave their work to others or to a checkpoint by their deadline. A
/// job that is about to lose its ledger is suspended too. None of that waits for a line to be
/// printed.
void Supervisor::pass_on_stop_signal() {
  if (stop_signal() == 0) return;
  const bool is_first = !std::exchange(has_passed_it_on_, true);
  if (is_first && ledger_ && has_its_nodes_) {
    try {
      const Launch suspend{.command = {this_program(), "suspend", job_.path},
                           .environment = own_environment(),
                           .file = "/proc/self/exe"};
      suspender_.emplace(suspend, "/dev/null");
    } catch (const std::exception& error) {
      stop_trouble_ = fmt::format("\nwarning: {}", error.what());
    }
  }
  crew_.give_notice();
}

/// Gives false once there is no more to do.
bool Supervisor::goes_on_stopping() {
  pass_on_stop_signal();
  if (!std::exchange(is_stopping_, true))
    screen_.say("stopping once the work is saved; a second Ctrl-C stops at once" + stop_trouble_);
  return !was_interrupted_twice() &&
         (!crew_.empty() || (has_other_nodes_ && suspender_ && suspender_->running()));
}

/// The node that has finished the job does what main() has left to do, however long that takes.
bool Supervisor::is_main_at_work(const wire::JobStatus& last) const {
  const auto is_that_node = [&](const wire::NodeStatus& node) {
    const auto pid = static_cast<pid_t>(node.info().pid());
    return node.info().name() == last.coordinator() && crew_.includes(pid) && kill(pid, 0) == 0;
  };
  return last.state() == wire::FINISHED &&
         (crew_.runs(last.coordinator()) || std::ranges::any_of(last.nodes(), is_that_node));
}

/// The nodes die with this process, so no failure to read JOB may end it.
void Supervisor::watch() {
  is_blind_ = !or_warn([this] {
    last_ = job_.final_status();  // It is written after the last event, so this order misses none.
    tell_events();
    if (!last_) tell_progress();
  });
}

void Supervisor::tell_events() {
  LineBatch lines([this](std::string_view text) { screen_.say(text); });
  history_.read_new_events([&](const wire::Event& event) {
    if (event.event() == "restoring") has_its_nodes_ = true;
    if (const auto text = event_line(event)) lines.add(*text);
  });
}

void Supervisor::tell_progress() {
  if (steady_seconds() < asked_at_ + kProgressGap) return;
  const auto status = coordinator_.glance();
  asked_at_ = steady_seconds();
  if (!status) return;
  alive_at_ = asked_at_;
  // The history may be unable to say so.
  if (status->state() == wire::RUNNING) has_its_nodes_ = true;
  has_other_nodes_ = std::ranges::any_of(status->nodes(), [this](const wire::NodeStatus& node) {
    return !crew_.runs(node.info().name()) &&
           !crew_.includes(static_cast<pid_t>(node.info().pid()));
  });
  if (!has_ended(*status)) screen_.show_progress(*status);
}

void Supervisor::look_after_processes(const node::Options& node) {
  for (const Crew::Exit& exit : crew_.take_roll()) {
    watch();
    if (last_) return;
    if (!has_its_nodes_ && !is_blind_ && stop_signal() == 0) {
      replace(exit, node);
    } else if (!exit.was_killed) {
      last_complaint_ = fmt::format(" ({} said: {})", exit.name, exit.complaint);
      screen_.say(fmt::format("warning: {} exited: {}", exit.name, exit.complaint));
    }
  }
  revive_ledger();
  if (const auto news = std::exchange(ledger_news_, std::nullopt)) screen_.say("warning: " + *news);
}

void Supervisor::revive_ledger() {
  if (auto news = ledger_ ? ledger_->revive() : std::nullopt) ledger_news_ = std::move(news);
}

/// A job that is starting would wait for ever for its full count. One whose nodes are killed again
/// and again, for want of memory say, cannot start.
void Supervisor::replace(const Crew::Exit& exit, const node::Options& node) {
  if (!exit.was_killed || replaced_++ == job_.settings.nodes())
    throw Error("{} could not start: {}", exit.name, exit.complaint);
  screen_.say(fmt::format("warning: {} died as it started ({}), and is replaced", exit.name,
                          exit.complaint));
  crew_.start(reserve_names(job_, 1), node);
}

void Supervisor::give_up_if_deserted() {
  if (last_ || !crew_.empty() || (is_blind_ && has_other_nodes_)) alive_at_ = steady_seconds();
  const Seconds patience = has_other_nodes_ ? coordinator_.recovery_patience() : kDesertedPatience;
  if (steady_seconds() <= alive_at_ + patience) return;
  watch();  // The last look may have been so slow that the job has ended since it began.
  if (last_ || steady_seconds() <= alive_at_ + patience) return;
  throw Error("no node is left{}; resume from the last checkpoint with {}", last_complaint_,
              job_.resume_command());
}

// `suspend` returns a moment before the `run` that it ends has exited.
void wait_for_earlier_run(const Job& job) {
  const Seconds deadline = steady_seconds() + 2 * kExitPatience;
  while (job.final_status() && tether_is_held(job.path) && steady_seconds() < deadline) {
    sleep_for(kPollGap);
  }
}

/// A job that was once submitted may be run where there is no Slurm.
std::vector<slurm::Request> requests_if_known(const Job& job) try {
  if (!job.was_submitted() || !slurm::is_wanted(job)) return {};
  return slurm::list_requests(job);
} catch (const Error&) {
  return {};
}

/// Takes the job as it is now, unless it runs. Gives its final status if it is over.
std::optional<wire::JobStatus> take_over(Job& job, std::uint32_t nodes, const JobLock& lock) {
  const std::string tried = job.settings.computation().folder();
  job = reopen(job, lock);
  if (auto last = job.final_status(); last && is_over(*last)) {
    set_aside_snapshots_beyond_end(job);
    return last;
  }
  if (job.settings.computation().folder() != tried) check_program(job.folder, job.settings);
  CoordinatorClient coordinator(job);
  refuse_if_running(
      job, coordinator,
      fmt::format("{0} is still running; give it more nodes with `bellows add {0}`", job.name));
  slurm::refuse_if_queued(job, requests_if_known(job));
  settle_restore(job);
  job.settings.set_nodes(nodes);
  *job.settings.mutable_home() = home_of(job.path);
  return std::nullopt;
}

void commit_resume(const Job& job, const JobLock& lock) {
  lock.write_settings(job);
  store::clear_final_status(*job.disk);
  or_warn([&] { slurm::forget_bookmark(job); });  // From here on, this command tells the story.
  print_line(fmt::format("resuming {} on {}", job.name, counted(job.settings.nodes(), "node")));
  if (const auto note = spares_note(job, job.settings.nodes())) print_line(*note);
}

wire::JobStatus supervise(Job job, bool resuming, std::uint32_t nodes, node::Options node) {
  std::optional<JobLock> lock;
  if (resuming) {
    if (node.wrap.empty()) check_program(job.folder, job.settings);  // It may run only in there.
    wait_for_earlier_run(job);
    lock.emplace(job);
    if (const auto over = take_over(job, nodes, *lock)) return *over;
  }
  // It stands for its nodes, which may be minutes in main().
  const node::Presence presence(job.folder.way() / node::kRunnersFolder, job.settings,
                                node::Presence::IfAbsent::kMakeAgain);
  node::raise_file_limit();  // Each node from `add` costs a descriptor here.
  catch_stop_signals();
  share_machine(node, nodes);
  Supervisor supervisor(job);
  // A new job's first names are taken before a prompt `add` can have them.
  std::vector<std::string> names = reserve_names(job, resuming ? 0 : nodes);
  supervisor.ensure_ledger(node);
  if (lock) {
    names = reserve_names(job, nodes);
    commit_resume(job, *lock);
    lock.reset();
  }
  return supervisor.run(names, node);
}

/// What cannot be read now shows nothing, and should not hide the digest.
bool has_snapshots_beyond_end(const Job& job) try {
  return !find_snapshots_beyond_end(job).empty();
} catch (const Error&) {
  return false;
}

void report_end(const Job& job, const wire::JobStatus& last) {
  if (last.state() == wire::FINISHED) {
    print_line(fmt::format("finished at step {} with digest {}", last.step(), last.outcome()));
  } else if (last.state() == wire::SUSPENDED && last.cause() == wire::REQUESTED) {
    print_line(job.explain_end(last));
  } else {
    throw Error("{}", job.explain_end(last));
  }
}

}  // namespace

void run_job(const std::string& folder, JobOptions options, const node::Options& node) {
  check_node_options(node);
  const std::uint32_t nodes = options.settings.nodes();
  const bool resuming = options.settings.command().empty();
  Job job = resuming ? Job::open_to_run(folder) : create_job(folder, std::move(options));
  const auto last = job.final_status();
  if (last) refuse_foreign_checkpoints(job);
  if (has_snapshots_beyond_end(job)) {
    const JobLock lock(job);
    set_aside_snapshots_beyond_end(job = reopen(job, lock));
  }
  if (last && is_over(*last)) {
    if (last->state() == wire::FINISHED) see_to_files_of_backup(job);
    report_end(job, *last);
    if (job.after_run().is_owed())
      see_to_code_after_run(open_as_own(folder), node, /*may_repeat=*/true);
    return;
  }
  if (resuming) job = open_to_start(folder);
  // Then the job has finished, and has only lost its final status.
  const bool was_tried = job.after_run().attempts() > 0;
  const wire::JobStatus end = supervise(job, resuming, nodes, node);
  if (stop_signal() != 0 && end.state() == wire::SUSPENDED)
    throw Error("interrupted; {}", job.explain_end(end));
  report_end(job, end);
  if (end.state() == wire::FINISHED)
    see_to_code_after_run(Job::open_to_run(folder), node, was_tried);
}

}  // namespace bellows::cli
