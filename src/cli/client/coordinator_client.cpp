#include "cli/client/coordinator_client.hpp"

#include <algorithm>
#include <random>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/writer.hpp"
#include "store/history/history.hpp"
#include "wire/record_codec.hpp"

namespace bellows::cli {
namespace {

constexpr Seconds kAskTimeout = 1;
constexpr Seconds kProbeTimeout = 0.25;
constexpr Seconds kRetryGap = 0.05;
constexpr Seconds kStartUpPatience = 5;
constexpr int kProbes = 4;
constexpr int kCloseLooks = 60;

std::uint64_t new_request_id() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>(1)(source);
}

wire::Request status_request(bool with_layout) {
  wire::Request request;
  request.set_id(new_request_id());
  request.mutable_status()->set_with_layout(with_layout);
  return request;
}

wire::Peer peer_of(const wire::Member& member) {
  return {member.info().id(), member.info().address()};
}

}  // namespace

CoordinatorClient::CoordinatorClient(const Job& job) : job_(job) {
  if (job.is_copy) return;
  const net::Credentials credentials = job.credentials();
  client_.emplace(credentials, job.settings);
  etcd_.emplace(job.folder.way(), job.settings,
                ledger::load_secrets(job.folder.way(), job.settings, credentials));
  etcd_->hurry();  // `status` has 5 s, and two silent members of three are no ledger anyway.
}

void CoordinatorClient::refuse_if_copy(bool is_urgent) {
  if (job_.final_status()) return;
  const std::string& home = job_.settings.home().path();
  if (job_.is_copy) {
    throw Error("{} is a copy of {}, and is not running; {} makes it a job of its own", job_.name,
                home, job_.resume_command());
  }
  refuse_if_snapshot(is_urgent);
  // Where the original is out of sight, a snapshot of its volume looks like another mount of it.
  if (job_.path == home || !glance() || has_live_runner(job_) || job_.final_status()) return;
  throw Error("{} is a copy of {}, and is not running: the nodes that answer are the original's",
              job_.name, home);
}

/// Nodes that have no room for a file leave no sign either, so it takes one that they have left
/// behind, or a term of which this folder knows nothing. A disk that fails shows nothing.
bool CoordinatorClient::do_nodes_work_elsewhere(const node::Lookout& lookout, bool is_urgent) try {
  const std::optional<std::size_t> files = lookout.count_unlocked(is_urgent);
  const std::uint64_t term = job_.last_term();
  if (!files || term == 0) return false;
  if (*files > 0 && glance(/*with_nodes=*/false)) return true;
  const auto record = read_record();
  return record && (*files > 0 || record->term() > term) && any_member_answers(*record);
} catch (const Error&) {
  return false;
}

void CoordinatorClient::refuse_if_snapshot(bool is_urgent) {
  const node::Lookout lookout(job_.folder.way() / node::kRunnersFolder, job_.settings);
  if (!do_nodes_work_elsewhere(lookout, is_urgent) || !lookout.has_room() ||
      !lookout.stands_still() || !do_nodes_work_elsewhere(lookout, is_urgent))
    return;
  throw Error(
      "{0} is a copy, as in a snapshot of its volume: the nodes that answer are the original's, "
      "since none is alive in {0}/{1}; take the job out with `cp -a`",
      job_.name, node::kRunnersFolder);
}

std::optional<wire::Reply> CoordinatorClient::request(wire::Request request, Seconds began) {
  refuse_if_copy(request.has_release());
  request.set_id(new_request_id());
  // A checkpoint is answered only when it is durable, however long that takes.
  const Seconds timeout = request.has_checkpoint() ? recovery_patience() : 3 * kAskTimeout;
  if (request.has_checkpoint()) tell_if_starting();
  Seconds heard_at = steady_seconds();
  while (!job_.final_status()) {
    if (auto reply = request.has_release() ? ask_for_release(request, began, timeout)
                                           : find_and_ask(request, timeout)) {
      if (!reply->error().empty()) throw Refused("{}", reply->error());
      return reply;
    }
    if (request.has_checkpoint() && glance()) heard_at = steady_seconds();
    give_up_if_hopeless(heard_at);
    // Whoever asks is choosing among jobs, and one that hangs can give nothing back soon.
    if (request.has_dry_run() && steady_seconds() > heard_at + kStartUpPatience)
      throw Error("no coordinator answers now; see `bellows status {}`", job_.name);
    sleep_for(kRetryGap);
  }
  return std::nullopt;
}

void CoordinatorClient::tell_if_starting() {
  const auto status = glance();
  if (!status || status->state() != wire::STARTING) return;
  fmt::print(stderr,
             "bellows: waiting, since the job has not started: {} of {} nodes have joined\n",
             status->nodes_size(), job_.settings.nodes());
}

std::optional<wire::Reply> CoordinatorClient::follow_up(const wire::Reply& release) {
  wire::Request request;
  request.set_id(release.id());
  request.mutable_release();
  return ask_once(request, kAskTimeout);
}

/// Each try first reads the clock of the coordinator that it goes to, and tells it by that clock
/// when the command began. So no two clocks are compared, and no delay on the way puts off the
/// deadline.
std::optional<wire::Reply> CoordinatorClient::ask_for_release(wire::Request& request, Seconds began,
                                                              Seconds timeout) {
  const auto reply = find_and_ask(status_request(false), kAskTimeout);
  if (!reply) return std::nullopt;
  auto& release = *request.mutable_release();
  if (release.first_term() == 0) release.set_first_term(reply->status().term());
  release.set_asked_at(reply->status().now() - (steady_seconds() - began));
  return ask_once(request, timeout);
}

std::optional<wire::JobStatus> CoordinatorClient::status(Seconds patience, bool with_layout) {
  was_ledger_away_ = false;
  const Seconds deadline = steady_seconds() + patience;
  const Seconds timeout = with_layout ? 3 * kAskTimeout : kAskTimeout;
  while (true) {
    if (auto last = job_.final_status()) return last;
    if (auto reply = find_and_ask(status_request(with_layout), timeout)) return reply->status();
    if (steady_seconds() >= deadline) return job_.final_status();
    sleep_for(kRetryGap);
  }
}

std::optional<wire::JobStatus> CoordinatorClient::glance(bool with_nodes) {
  follow_history();
  wire::Request request = status_request(false);
  request.mutable_status()->set_without_nodes(!with_nodes);
  const auto reply = ask_once(request, kAskTimeout);
  return reply ? std::optional(reply->status()) : std::nullopt;
}

std::optional<wire::Record> CoordinatorClient::read_record() {
  const auto entry = etcd_ ? etcd_->read() : std::nullopt;
  was_ledger_away_ = !entry;
  if (!entry) return std::nullopt;
  return entry->stamp.empty() ? wire::Record() : wire::unpack_record(entry->value);
}

bool CoordinatorClient::any_member_answers(const wire::Record& record) {
  const int members = record.members_size();
  const int probes = std::min(members, kProbes);
  for (int probe = 1; probe <= probes; ++probe) {
    const wire::Member& member = record.members(probe * members / probes - 1);
    if (client_ && client_->ask(peer_of(member), status_request(false), kProbeTimeout)) return true;
  }
  return false;
}

Seconds CoordinatorClient::recovery_patience() const {
  return 3 * job_.settings.failure_timeout_s() + 15;
}

std::optional<wire::JobStatus> CoordinatorClient::look_closely() {
  for (int tries = 0, silences = 0; tries < kCloseLooks && silences < 2; ++tries) {
    was_told_to_retry_ = false;
    if (auto status = glance()) return status;
    silences += was_told_to_retry_ ? 0 : 1;
    sleep_for(kRetryGap);
  }
  return std::nullopt;
}

void CoordinatorClient::give_up_if_hopeless(Seconds heard_at) {
  const Seconds silence = steady_seconds() - heard_at;
  if (silence > recovery_patience()) {
    if (const auto status = look_closely(); status && status->ledger_away()) {
      throw Error(
          "the ledger of {} is away, and nothing is decided without it; the request may still be "
          "acted on once it is back",
          job_.name);
    }
    throw Error("no coordinator has answered for {:.0f} s; see `bellows status {}`", silence,
                job_.name);
  }
  if (silence > kStartUpPatience && !read_record() && !look_closely() && !job_.final_status()) {
    throw Error(
        "neither a coordinator nor the ledger answers; see `bellows status {}`, and if the job was "
        "stopped, resume it with {}",
        job_.name, job_.resume_command());
  }
}

void CoordinatorClient::follow_history() {
  if (const auto head = store::read_head(*job_.disk)) follow(head->term, head->coordinator);
}

void CoordinatorClient::follow(std::uint64_t term, wire::Peer coordinator) {
  if (term < term_) return;
  if (term > term_) peer_.reset();
  term_ = term;
  if (!coordinator.address.empty()) peer_ = std::move(coordinator);
}

std::optional<wire::Reply> CoordinatorClient::ask_once(const wire::Request& request,
                                                       Seconds timeout) {
  if (!peer_ || !client_) return std::nullopt;
  auto reply = client_->ask(*peer_, request, timeout);
  was_told_to_retry_ = reply && reply->retry();
  return reply && !reply->retry() ? reply : std::nullopt;
}

// The history comes first, because it answers while the ledger is away.
std::optional<wire::Reply> CoordinatorClient::find_and_ask(const wire::Request& request,
                                                           Seconds timeout) {
  follow_history();
  if (auto reply = ask_once(request, timeout)) return reply;
  const std::uint64_t asked_term = term_;
  follow_history();
  if (term_ == asked_term) {
    const wire::Record record = read_record().value_or(wire::Record());
    for (const wire::Member& member : record.members()) {
      if (member.info().id() == record.coordinator()) follow(record.term(), peer_of(member));
    }
  }
  return term_ > asked_term ? ask_once(request, timeout) : std::nullopt;
}

}  // namespace bellows::cli
