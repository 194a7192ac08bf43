// The commands that ask something of the coordinator: release, checkpoint, suspend and cancel.

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/owners.hpp"
#include "cli/client/checkpoint_check.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/client/lost_end.hpp"
#include "cli/client/program_files.hpp"
#include "cli/client/repeated_release.hpp"
#include "cli/client/sighting.hpp"
#include "cli/client/writer.hpp"
#include "cli/commands/commands.hpp"
#include "cli/show/json.hpp"
#include "cli/show/text.hpp"
#include "cli/slurm/queue.hpp"
#include "cli/slurm/turnaround.hpp"
#include "protocol/coordinator/history/event_log.hpp"
#include "store/history/history_reader.hpp"
#include "wire/record_codec.hpp"

namespace bellows::cli {
namespace {

constexpr Seconds kPollGap = 0.02;
constexpr Seconds kPulseGap = 1;

using Pulse = std::function<void(const wire::JobStatus&)>;

/// Waits for as long as the job shows signs of life, and now and then gives `pulse` its status.
void wait_until(CoordinatorClient& coordinator, const std::function<bool()>& done,
                const Pulse& pulse = {}) {
  Seconds heard_at = steady_seconds();
  Seconds asked_at = heard_at;
  for (; !done(); sleep_for(kPollGap)) {
    if (steady_seconds() < asked_at + kPulseGap) continue;
    if (const auto status = coordinator.glance()) {
      if (pulse && !has_ended(*status)) pulse(*status);
      heard_at = steady_seconds();
    }
    coordinator.give_up_if_hopeless(heard_at);
    asked_at = steady_seconds();
  }
}

wire::JobStatus wait_for_end(const Job& job, CoordinatorClient& coordinator,
                             const Pulse& pulse = {}) {
  std::optional<wire::JobStatus> last;
  const auto has_status = [&] { return (last = job.final_status()).has_value(); };
  wait_until(coordinator, has_status, pulse);
  return *last;
}

void print_release(const wire::Reply& reply, bool json) {
  const std::vector<std::string> names(reply.names().begin(), reply.names().end());
  if (json) {
    print_json({{"names", names},
                {"estimate_s", reply.estimate_s()},
                {"warning", text_or_null(reply.warning())}});
    return;
  }
  print_line(
      fmt::format("releasing {}: estimate {:.1f} s", fmt::join(names, ","), reply.estimate_s()));
  if (!reply.warning().empty()) print_line("warning: " + reply.warning());
}

std::optional<slurm::Turnaround> turnaround_after(const Job& job, const wire::Reply& reply) try {
  if (reply.forecast().nodes_after() == 0) return std::nullopt;
  return slurm::turnaround_of(job, {reply.names().begin(), reply.names().end()});
} catch (const Error& error) {
  complain(fmt::format("warning: cannot tell when another job could start: {}", error.what()));
  return std::nullopt;
}

/// It has a request of its own, which no node could take for a release.
void print_forecast(const Job& job, const wire::Request::Release& release, bool json) {
  job.check_format();
  wire::Request request;
  *request.mutable_dry_run() = release;
  CoordinatorClient coordinator(job);
  const auto reply = coordinator.request(request);
  if (!reply)
    throw Error("no nodes to release: {}", job.explain_end(wait_for_end(job, coordinator)));
  const wire::Reply::Forecast& forecast = reply->forecast();
  const auto turnaround = turnaround_after(job, *reply);
  const Seconds next_job_s = turnaround ? reply->estimate_s() + turnaround->seconds : 0;
  if (json) {
    const auto if_known = [](Seconds time) { return time > 0 ? Json(time) : Json(); };
    return print_json({{"names", reply->names()},
                       {"estimate_s", reply->estimate_s()},
                       {"warning", text_or_null(reply->warning())},
                       {"next_job_s", if_known(next_job_s)},
                       {"nodes_after", forecast.nodes_after()},
                       {"step_s", if_known(forecast.step_s())},
                       {"step_s_after", if_known(forecast.step_s_after())}});
  }
  print_line(fmt::format("would release {}: estimate {:.1f} s", fmt::join(reply->names(), ","),
                         reply->estimate_s()));
  if (turnaround) {
    print_line(fmt::format("a job that waits for their machines would start within {:.1f} s{}",
                           next_job_s,
                           turnaround->has_scripts ? ", plus the site's epilog and prolog" : ""));
  }
  if (job.was_submitted() && !turnaround && !is_colleagues(job.folder.way()) &&
      slurm::read_submission(job).together)
    print_line("Slurm gets no machine of the core back, since that is one allocation");
  if (forecast.step_s_after() > 0) {
    print_line(fmt::format("on {} a superstep would take about {}, against {} now",
                           counted(forecast.nodes_after(), "node"),
                           duration_text(forecast.step_s_after()),
                           duration_text(forecast.step_s())));
  }
  if (!reply->warning().empty()) print_line("warning: " + reply->warning());
}

/// The leavers that `status` no longer lists, and whether each was released.
std::map<std::string, bool> ask_who_has_gone(CoordinatorClient& coordinator,
                                             const wire::Reply& release,
                                             const wire::JobStatus& status) {
  std::set<NodeId> absent(release.ids().begin(), release.ids().end());
  for (const wire::NodeStatus& node : status.nodes()) absent.erase(node.info().id());
  const auto now = absent.empty() ? std::nullopt : coordinator.follow_up(release);
  std::map<std::string, bool> gone;
  for (int index = 0; now && index < now->ids_size(); ++index) {
    const std::string& name = now->names(index);
    if (absent.contains(now->ids(index)))
      gone[name] = std::ranges::count(now->released(), name) > 0;
  }
  return gone;
}

void wait_for_leavers(const Job& job, CoordinatorClient& coordinator, store::HistoryReader& history,
                      const wire::Reply& reply) {
  std::set<std::string> leavers(reply.names().begin(), reply.names().end());
  for (const std::string& name : reply.released()) leavers.erase(name);
  std::vector<std::string> lost;
  // A history that lags may still tell of earlier nodes with these names.
  bool has_reached_request = false;
  const auto note = [&](const wire::Event& event) {
    has_reached_request |= event.event() == "receipt" && event.request() == reply.id();
    if (!has_reached_request) return;
    if (event.event() == "released") leavers.erase(event.node());
    if (event.event() == "lost" && leavers.erase(event.node()) > 0) lost.push_back(event.node());
  };
  std::optional<wire::JobStatus> last;
  const auto have_gone = [&] {
    last = job.final_status();
    history.read_new_events(note);
    return leavers.empty() || last;
  };
  // The history says nothing while its disk is full.
  wait_until(coordinator, have_gone, [&](const wire::JobStatus& status) {
    for (const auto& [name, was_released] : ask_who_has_gone(coordinator, reply, status)) {
      if (leavers.erase(name) > 0 && !was_released) lost.push_back(name);
    }
  });
  // A job that finishes or suspends lets go of all its nodes.
  if (!leavers.empty() && (last->state() == wire::FAILED || needs_mending(*last)))
    throw Error("{}", job.explain_end(*last));
  if (!lost.empty()) {
    throw Error("lost before the release: {}; the job recovers by itself", fmt::join(lost, ","));
  }
}

wire::JobStatus suspend_and_wait(const Job& job) {
  wire::Request request;
  request.mutable_suspend();
  CoordinatorClient coordinator(job);
  coordinator.request(request);
  wire::JobStatus last = wait_for_end(job, coordinator, [&](const wire::JobStatus& status) {
    if (status.suspending()) return;
    if (slurm::is_being_withdrawn(job)) {
      throw Error(
          "the job could not be suspended yet, and will be once it can write a checkpoint; no "
          "allocation is renewed meanwhile, and `bellows events {}` says why",
          job.name);
    }
    throw Error("the job could not be suspended, and goes on; `bellows events {}` says why",
                job.name);
  });
  if (last.state() != wire::SUSPENDED || needs_mending(last))
    throw Error("{}", job.explain_end(last));
  return last;
}

/// No coordinator will ever come to write its status.
bool has_left_queue_unstarted(const Job& job) try {
  return job.was_submitted() && job.last_term() == 0 && slurm::list_requests(job).empty() &&
         !find_runner(job);
} catch (const Error&) {
  return false;
}

/// For a job that had stopped before it heard the request, and that a node which is joining would
/// resume. Returns false if one has been quicker.
bool hold(const Job& job, wire::JobStatus last) try {
  const auto is_resumed = [&] {
    const auto now = job.final_status();
    return !now || now->term() != last.term();
  };
  last.set_holds(last.holds() + 1);
  store::hold_suspension(*job.disk, last);
  // A node that has read the earlier status shows in JOB until it has left or taken office.
  node::Lookout lookout(job.folder.way() / node::kRunnersFolder, job.settings);
  const Seconds give_up = steady_seconds() + job.settings.failure_timeout_s();
  for (;; sleep_for(kPollGap)) {
    const std::vector<node::Lookout::Other> others = lookout.look();
    if (is_resumed()) return false;
    if (others.empty()) return true;
    if (steady_seconds() > give_up) throw Error("{} has not left", others.front().who);
  }
} catch (const Error& error) {
  complain(
      fmt::format("warning: a node that is still joining could resume the job: {}", error.what()));
  return true;
}

/// For a job with no node or no ledger to ask. Taking the next term deposes a coordinator that was
/// only slow, and any node that comes later reads the final status and leaves.
/// Returns false if a node has just taken over, and can be asked.
bool cancel_in_history(const Job& job, wire::JobStatus status, const wire::Record& record) {
  const store::Head head = store::read_head(*job.disk).value_or(store::Head());
  status.set_term(std::max(status.term(), head.term) + 1);
  const auto history = store::open_history(job.disk, {.term = status.term()});
  if (!history) return false;
  // The job may have gone on since the status was taken, and only now is its history sealed.
  const store::Summary& sealed = history->inherited();
  status.set_step(std::max(status.step(), sealed.last_step.value_or(0)));
  status.set_saved_step(std::max(status.saved_step(), sealed.saved.value_or(0)));
  status.set_checkpoint_step(std::max(status.checkpoint_step(), sealed.checkpoint));
  set_end(status, wire::cancellation());
  // What the last coordinator could not write is in the ledger alone, and no successor will come.
  auto events = protocol::not_yet_logged({record.events().begin(), record.events().end()},
                                         history->inherited());
  std::erase_if(events, [](const wire::Event& left) { return left.event() == "failed"; });
  wire::Event& event = events.emplace_back();
  event.set_t(unix_seconds());
  event.set_event("failed");
  event.set_step(status.step());
  event.set_why(status.outcome());
  event.set_cause(wire::name_of(status.cause()));
  history->append(events, true);
  history->write_final_status(status);
  return true;
}

wire::JobStatus cancel_and_wait(const Job& job) {
  CoordinatorClient coordinator(job);
  const Sighting sighting = look_at(job, coordinator);
  if (const auto end = sighting.nodes_answer ? std::nullopt : find_lost_verdict(job)) return *end;
  // Without the ledger a coordinator would stop computing, but could let no node go.
  // And there is no way back, so nodes that may be another folder's are not asked.
  const bool can_ask = sighting.nodes_answer &&
                       ((coordinator.read_record() && has_live_runner(job)) || job.final_status());
  if (!can_ask && !is_over(sighting.status)) {
    // Of a job that has stopped, the history is whole. An earlier program's output is not the
    // job's.
    const bool may_lack_events = !has_ended(sighting.status) && !sighting.status.ledger_away();
    auto record = may_lack_events ? coordinator.read_record() : std::nullopt;
    if (!record || record->amendments() != job.settings.amendments()) record.emplace();
    if (cancel_in_history(job, sighting.status, *record) && !sighting.nodes_answer)
      ledger::Etcd(job.folder.way(), job.settings).erase();
  }
  wire::Request request;
  request.mutable_cancel();
  coordinator.request(request);
  // This is answered before it is in the ledger, so it can be lost with its coordinator.
  return wait_for_end(job, coordinator, [&](const auto&) { coordinator.request(request); });
}

/// Nodes may have exited without writing the end, which a second try then does for them. They do
/// not look for the mark, so that is left only if there is none.
wire::JobStatus cancel_even_on_a_full_disk(const Job& job) {
  for (int tries = 0; tries < 2; ++tries) {
    try {
      return cancel_and_wait(job);
    } catch (const Error&) {
      if (find_runner(job)) throw;
    }
  }
  if (const auto last = job.final_status(); last && is_over(*last)) return *last;
  job.mark_cancelled();
  return job.final_status().value();
}

}  // namespace

void release_nodes(const std::string& folder, const ReleaseOptions& options) {
  const Seconds began = steady_seconds();  // First, since the disk may be slow to open the job.
  const Job job = Job::open(folder);
  if (options.any == 0 && options.names.empty()) {
    throw Error("say which nodes to release, with --any N or --names A,B,...");
  }
  wire::Request request;
  request.mutable_release()->set_any(options.any);
  request.mutable_release()->mutable_names()->Assign(options.names.begin(), options.names.end());
  request.mutable_release()->set_within_s(
      options.within_s.value_or(wire::release_within(job.settings)));
  if (options.is_dry_run) return print_forecast(job, request.release(), options.json);

  // Earlier nodes may have had the same names.
  store::HistoryReader history(*job.disk);
  if (options.wait) history.skip_to_end();

  CoordinatorClient coordinator(job);
  const auto reply = request_release(job, coordinator, request, began);
  if (!reply)
    throw Error("no nodes to release: {}", job.explain_end(wait_for_end(job, coordinator)));
  print_release(*reply, options.json);
  if (!options.wait) return;
  wait_for_leavers(job, coordinator, history, *reply);
  if (!options.json) print_line(fmt::format("released after {:.1f} s", steady_seconds() - began));
}

void checkpoint_job(const Job& job) {
  wire::Request request;
  request.mutable_checkpoint();
  CoordinatorClient coordinator(job);
  const bool had_ended = job.final_status().has_value();
  store::HistoryReader history(*job.disk);
  history.skip_to_end();
  if (const auto reply = coordinator.request(request)) {
    print_line(fmt::format("checkpoint at step {}", reply->step()));
    return;
  }
  const wire::JobStatus last = wait_for_end(job, coordinator);
  if (last.state() == wire::FAILED || needs_mending(last)) throw Error("{}", job.explain_end(last));
  // A job that stops in a recovery is left with the checkpoint that it had before.
  bool is_new = false;
  history.read_new_events(
      [&](const wire::Event& event) { is_new |= event.event() == "checkpoint"; });
  if (!is_new && !had_ended && last.state() != wire::FINISHED) {
    throw Error("no new checkpoint was made: {}", job.explain_end(last));
  }
  require_checkpoint(job, last.checkpoint_step());
  print_line(fmt::format("checkpoint at step {}; the job is {}", last.checkpoint_step(),
                         state_name(last.state())));
}

void suspend_job(const Job& job) {
  // Its own nodes may suspend an older job, but this command writes no status for it.
  if (!job.is_of_this_format() && job.final_status()) job.check_format();
  slurm::withdraw(job);
  const std::optional<wire::JobStatus> before = job.final_status();
  if (!before && has_left_queue_unstarted(job)) {
    return print_line(
        fmt::format("the job had not started, and has left Slurm's queue; start it with {}",
                    job.resume_command()));
  }
  const auto has_heard = [&](const wire::JobStatus& last) {
    return wire::awaits_user(last) && !(before && before->term() == last.term());
  };
  wire::JobStatus last = suspend_and_wait(job);
  while (!has_heard(last) && job.is_of_this_format() && !hold(job, last))
    last = suspend_and_wait(job);
  if (before) require_checkpoint(job, last.checkpoint_step());
  if (last.state() == wire::SUSPENDED) require_published_files(job);
  print_line(job.explain_end(last));
}

void suspend_running_job(const Job& job) {
  print_line(job.explain_end(suspend_and_wait(job)));
}

void cancel_job(const Job& job) {
  slurm::withdraw(job);
  wire::JobStatus last = cancel_even_on_a_full_disk(job);
  // A suspension may have come first. Under Slurm, the withdrawal itself begins one.
  while (!is_over(last)) last = cancel_even_on_a_full_disk(job);
  if (last.cause() != wire::CANCELLED) throw Error("nothing to cancel: {}", job.explain_end(last));
  print_line(fmt::format("{} (at step {})", last.outcome(), last.step()));
}

}  // namespace bellows::cli
