#include "node/process.hpp"
#include "node/address_space.hpp"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/explain.hpp"
#include "grid/program.hpp"
#include "hdf5/skeleton.hpp"
#include "ledger/directory.hpp"
#include "ledger/members.hpp"
#include "net/channel_set.hpp"
#include "net/socket_options.hpp"
#include "net/tcp.hpp"
#include "node/closing.hpp"
#include "node/crash.hpp"
#include "node/door.hpp"
#include "node/drafts.hpp"
#include "node/hosts.hpp"
#include "node/housekeeper.hpp"
#include "node/interim_beacon.hpp"
#include "node/job_folder.hpp"
#include "node/log.hpp"
#include "node/machine.hpp"
#include "node/network.hpp"
#include "node/presence.hpp"
#include "node/process_world.hpp"
#include "node/publisher.hpp"
#include "node/resources.hpp"
#include "node/scratch.hpp"
#include "node/signals.hpp"
#include "node/spot_checks.hpp"
#include "node/state/guard.hpp"
#include "node/timed_calls.hpp"
#include "node/watchdog.hpp"
#include "protocol/core/view.hpp"
#include "store/history/history_reader.hpp"
#include "store/job_summary.hpp"
#include "wire/promises.hpp"
#include "wire/record_codec.hpp"

namespace bellows::node {
namespace {

using protocol::Outcome;

constexpr Seconds kMetricsEvery = 0.5;
constexpr Seconds kWaitForTasksAtExit = 0.05;
constexpr Seconds kWaitForOthers = 5;
constexpr Seconds kWaitForExport = 300;  // For the one share that is being written.
constexpr Seconds kPatienceAtExit = 15;  // To clear up, before the watchdog ends the process.
constexpr double kTimeoutsForRoom = 6;   // In JOB, for a large file of the program's.
constexpr Seconds kPatienceWithJob = 2;  // For a look at JOB that the node can do without.

// A fenced node lets its tasks end before it rejoins, so that it never holds two sets of tiles.
// Meanwhile it looks in the ledger, which may come to say that it is sick.
constexpr Seconds kWaitForTasksToRejoin = 3600;
constexpr Seconds kLedgerGapToRejoin = 2;

// Nodes and their ledger may be started in any order, but a node that waits holds a machine.
constexpr Seconds kWaitForFirstLedger = 30;
constexpr Seconds kLedgerGapAtStart = 0.05;

const char* const kInterrupted = "interrupted again, so this node left without being released";
const char* const kHangsWhenFenced = "fenced off, and a kernel or a disk hangs; restart the node";
const char* const kBlindWhenFenced =
    "fenced off, and unable to read the job's folder, so this node cannot rejoin; check its mount";

int exit_code_of(const Outcome& outcome) {
  return outcome.kind == Outcome::Kind::kDone ? EXIT_SUCCESS : EXIT_FAILURE;
}

/// The node has left the job, and nothing but a last copy is worth its machine.
void watch_exit(const Outcome& outcome) {
  if (outcome.may_be_missed) {
    return watchdog::must_move_on(kWaitForTasksToRejoin, protocol::tuning::kLongestHolding,
                                  EXIT_FAILURE, kHangsWhenFenced);
  }
  if (outcome.kind == Outcome::Kind::kFenced)
    return watchdog::must_move_on(kWaitForTasksToRejoin, EXIT_FAILURE, kHangsWhenFenced);
  watchdog::must_move_on(outcome.linger_s + kPatienceAtExit, exit_code_of(outcome), outcome.why);
}

/// What a node keeps from one incarnation to the next.
class Process {
 public:
  Process(std::shared_ptr<const grid::Definition> definition,
          const std::shared_ptr<StateGuard>& guard, const Options& options)
      : doorbell_(catch_signals()),
        options_(with_defaults(options)),
        job_(find_job_folder(options.job, options.computation)),
        credentials_(net::load_credentials(job_.way())),
        settings_(pass_the_door(*definition, options_, job_)),
        folder_(job_, settings_),
        presence_(job_.way() / kRunnersFolder, settings_, Presence::IfAbsent::kMakeAgain),
        engine_(grid::make_engine(with_all_checks(std::move(definition), guard), settings_.schema(),
                                  loop_check_by(guard, proved_slip_))),
        log_(make_log(options_.name, STDERR_FILENO)),
        scratch_(options_.scratch),
        housekeeper_(options_, settings_.job_id()) {
    shelf_->sleep_by(sleep_for);
    if (const auto limit = scratch_limit(options)) shelf_->limit_disk(limit->bytes, limit->why);
    for (const std::string& what : shortcomings(options)) log_->info("warning: {}", what);
    if (!net::can_retransmit_quickly())
      log_->info("this Linux is older than 6.15, so a lost packet can cost a superstep 200 ms");
  }

  int run() {
    wait_for_first_ledger();
    // Once, since the node may have to join again while its link is down.
    listen_ = address_to_listen_on(options_.listen, job_);
    bulk_listen_ = address_to_listen_on(options_.bulk_listen, job_);
    housekeeper_.look_after(shelf_);
    for (bool is_rejoining = false;; is_rejoining = true) {
      if (const std::optional<int> code = live_once(is_rejoining)) return *code;
    }
  }

  bool has_finished_job() const { return has_finished_job_; }

 private:
  std::shared_ptr<const grid::Definition> with_all_checks(
      std::shared_ptr<const grid::Definition> plain,
      const std::shared_ptr<StateGuard>& guard) const {
    guard->start({settings_.unchecked().begin(), settings_.unchecked().end()});
    return with_input_checks(*with_spot_checks(std::move(plain), steady_seconds, proved_slip_),
                             folder_.disk(), settings_);
  }

  DraftStage::Waiting waiting_for_job() const {
    return {.for_room_s = kTimeoutsForRoom * settings_.failure_timeout_s(),
            .warn = [log = log_](const std::string& what) { log->info("warning: {}", what); }};
  }

  /// Once a job has run, its ledger is waited for as long as it takes.
  void wait_for_first_ledger() const {
    if (!settings_.etcd().empty()) return;
    const Seconds give_up = steady_seconds() + kWaitForFirstLedger;
    while (ledger_members_->update(ledger::read_members(job_.way())).empty() &&
           !release_demanded_at() && !has_run()) {
      if (steady_seconds() > give_up)
        throw Error("the job has no ledger; start one with `bellows ledger`, and then its nodes");
      sleep_for(kLedgerGapAtStart);
    }
  }

  bool has_run() const try {
    return store::read_head(*folder_.disk()).has_value();
  } catch (const Error&) {
    return true;
  }

  /// One incarnation. Gives an exit code, unless there is to be another.
  std::optional<int> live_once(bool is_rejoining) {
    watchdog::must_not_hang(options_.patience_s);
    if (!may_be_missed_) check_mtu(options_.name, job_, settings_, credentials_, job_calls_);
    net::TcpOptions tcp = net::tcp_options(credentials_, settings_);
    tcp.listen = listen_;
    tcp.bulk_listen = bulk_listen_;
    tcp.doorbell = &doorbell_;
    tcp.lanes = options_.lanes;
    tcp.compute_threads = options_.threads;
    tcp.host = host_id_;
    catch_crashes(job_.way(), tcp.id);
    std::unique_ptr<net::Transport> transport = net::make_tcp_transport(tcp);
    protocol::NodeConfig config{settings_, introduce(tcp.id, transport->address()),
                                engine_,   folder_.disk(),
                                shelf_,    transport->carrier()};
    config.channels = transport->channels();
    config.snapshot_format = hdf5::lay_out;
    config.resumes_term = options_.resumes_term;
    config.resumes_holds = options_.resumes_holds;
    config.is_rejoining = is_rejoining;
    config.may_be_missed = may_be_missed_;
    config.age_s = process_age();
    // BELLOWS_SKEW=off spares a node its trials of skewing, which took the elastic example 170 to
    // 277 ms a superstep for seven stretches, against 100. Unset, as skewing took Kestrel from 60
    // ms to 31. Set it to measure that gain, or for a short job that is known to gain nothing.
    // BELLOWS_SKEW=on skews even small jobs, in tiny boxes. That is slow, so it is only for testing
    // a phase with any_box(). See journal/skewing.md.
    if (variable("BELLOWS_SKEW") == "off") config.skew = protocol::Skew::kNever;
    if (variable("BELLOWS_SKEW") == "on") config.skew = protocol::Skew::kAlways;
    ProcessWorld world(
        {doorbell_, *log_, housekeeper_.trace(), options_.threads, exports_, *proved_slip_},
        std::move(transport), make_etcd());
    // For when it is fenced off. JOB is read for these, and may hang by then.
    const auto etcd = make_etcd();
    auto beacons_etcd = make_etcd();
    protocol::Node node(world, std::move(config), std::exchange(legacy_, {}));
    interim_beacon_.reset();

    watchdog::may_be_needed();
    Outcome outcome = drive(world, node);
    watch_exit(outcome);
    if (outcome.kind == Outcome::Kind::kFenced && outcome.may_be_missed)
      interim_beacon_.emplace(beacon_of(node, tcp.id), folder_.disk(), std::move(beacons_etcd));
    world.shut_down();
    std::this_thread::sleep_for(std::chrono::duration<Seconds>(outcome.linger_s));
    if (outcome.kind == Outcome::Kind::kFenced) {
      log_->info("fenced off: {}; joining again as a newcomer", outcome.why);
      const std::optional<std::string> obstacle = wait_to_rejoin(world, *etcd, tcp.id, outcome);
      may_be_missed_ = outcome.may_be_missed;
      legacy_ = node.legacy();
      if (!obstacle) return std::nullopt;
      interim_beacon_.reset();
      outcome = {Outcome::Kind::kFailed, *obstacle};
      watch_exit(outcome);
    }
    vacate_site_etcd();
    return leave(world, outcome);
  }

  std::unique_ptr<ledger::Etcd> make_etcd() const {
    return std::make_unique<ledger::Etcd>(job_.way(), settings_, ledger_secrets_, ledger_members_);
  }

  wire::Beacon beacon_of(const protocol::Node& node, NodeId id) const {
    wire::Beacon beacon;
    beacon.set_name(options_.name);
    *beacon.mutable_inventory() = node.copies().inventory();
    beacon.mutable_inventory()->set_node(id);
    return beacon;
  }

  /// The last coordinator does it. If it cannot, the keys expire by themselves.
  void vacate_site_etcd() const try {
    if (settings_.etcd().empty()) return;
    const auto last = final_status();
    if (!last || !wire::is_over(*last) || last->coordinator() != options_.name) return;
    ledger::Etcd(job_.way(), settings_, ledger_secrets_).erase();
  } catch (const Error& error) {
    log_->info("the job's keys are left in etcd: {}", error.what());
  }

  /// A full disk is no reason to turn a node away.
  std::string find_host_id() const try {
    return options_.host_id.empty() ? default_host_id(*folder_.disk()) : options_.host_id;
  } catch (const Error& error) {
    log_->info("warning: {}; if other containers share this machine, give all one --host-id",
               error.what());
    return host_name();
  }

  wire::NodeInfo introduce(NodeId id, const std::string& address) const {
    wire::NodeInfo info;
    info.set_id(id);
    info.set_name(options_.name);
    info.set_address(address);
    info.set_host(host_id_);
    if (options_.host_id.empty()) info.set_boot_id(boot_id());
    info.set_rack(options_.rack);
    info.set_pid(getpid());
    info.set_pid_space(pid_space());
    info.set_threads(options_.threads);
    info.set_memory_bytes(tile_budget(options_.memory_bytes));
    std::error_code unknown;
    const auto space = std::filesystem::space(scratch_.path(), unknown);
    if (!unknown) info.set_scratch_bytes(space.available);
    info.set_link_bytes_per_s(options_.link_mbit * 1e6 / 8);
    info.set_preemptible(options_.preemptible);
    return info;
  }

  Outcome drive(ProcessWorld& world, protocol::Node& node) try {
    Metrics* const metrics = housekeeper_.metrics();
    Seconds metrics_due = 0;
    Seconds summary_due = 0;
    MemoryReports memory;
    bool demanded = false;
    while (!world.outcome()) {
      folder_.check_not_replaced();
      if (interrupted_twice()) return {Outcome::Kind::kFailed, kInterrupted};
      if (const auto at = release_demanded_at(); at && !std::exchange(demanded, true)) {
        node.demand_release(
            std::max(Seconds{0}, *at + wire::release_within(settings_) - world.now()));
        continue;
      }
      if (const auto bytes = memory.take_due(world.now())) node.report_memory(*bytes);
      const Seconds deadline = node.advance();
      if (metrics != nullptr && (world.now() >= metrics_due || world.outcome())) {
        metrics->update(node.gauges(), node.phases(), node.speeds(), *shelf_);
        metrics_due = world.now() + kMetricsEvery;
      }
      if (world.now() >= summary_due && publish_summary(node))
        summary_due = world.now() + store::kSummaryEvery;
      // The shared disk may be behind the same link as a move or a save, and those come first.
      if (exports_.can_write_share() && node.gauges().transfers == 0) exports_.write_share();
      if (!world.outcome()) world.deliver(node, deadline);
    }
    if (world.outcome()->kind == Outcome::Kind::kDone) publish_summary(node);
    return *world.outcome();
  } catch (const std::bad_alloc&) {
    die_for_want_of_memory();
  } catch (const std::exception& error) {
    return {Outcome::Kind::kFailed, message_for(error)};
  }

  /// Returns whether this node coordinates.
  bool publish_summary(const protocol::Node& node) {
    auto summary = node.summary();
    if (!summary) return false;
    publisher_.offer(std::move(summary));
    return true;
  }

  /// Gives the reason not to, if there is one. It keeps `fenced` up to date.
  std::optional<std::string> wait_to_rejoin(ProcessWorld& world, ledger::Etcd& etcd, NodeId id,
                                            Outcome& fenced) const {
    std::optional<Seconds> blind_since;
    while (!world.wait_for_tasks(kLedgerGapToRejoin)) {
      if (caught_crash()) return "fenced off after a crash";
      if (interrupted_twice()) return kInterrupted;
      if (release_demanded_at() && !fenced.may_be_missed)
        return "this node was counted as lost before it could be released";
      const auto entry = etcd.read();
      const auto record = entry ? wire::unpack_record(entry->value) : std::nullopt;
      if (record && !protocol::is_taking_stock(*record) &&
          std::exchange(fenced.may_be_missed, false))
        watch_exit(fenced);
      const auto* retirement = record ? protocol::retirement_of(*record, id) : nullptr;
      if (retirement != nullptr && !retirement->has_on_trial())
        return "this node was retired: " + retirement->evidence();
      if (has_job_ended()) return kHangsWhenFenced;
      blind_since =
          can_read_job() ? std::nullopt : std::optional(blind_since.value_or(world.now()));
      // It gives up as any joiner does, but only once the job is known to do without its copies.
      if (blind_since && world.now() > *blind_since + wire::joiners_patience(settings_) && record &&
          !protocol::is_taking_stock(*record))
        return kBlindWhenFenced;
      // One that is on trial gets its verdict from the coordinator.
      const auto call = world.watch_calls();
      if (call && record && retirement == nullptr && hangs_only_here(*call)) return confess(*call);
    }
    return std::nullopt;
  }

  /// A call may only be long, so it is given up once others have got through its superstep.
  bool hangs_only_here(const wire::Fault& call) const try {
    const Seconds chosen = settings_.kernel_timeout_s();
    if (call.running_s() < (chosen > 0 ? chosen : protocol::tuning::kKernelTimeout)) return false;
    const auto history = std::make_shared<store::Summary>();
    job_calls_([history, disk = folder_.disk()] { *history = store::summarise(*disk); });
    return history->reached > call.step();
  } catch (const Error&) {
    return false;
  }

  /// The job does not watch a node that it has lost. Gives what the node exits with.
  std::string confess(const wire::Fault& call) const {
    wire::Request::Unfit unfit;
    unfit.set_node(options_.name);
    unfit.set_why(call.what() + ", which did not happen on another node");
    unfit.set_is_sick(true);
    std::string why = "this node is sick: " + unfit.why();
    watchdog::must_move_on(settings_.failure_timeout_s() + kPatienceAtExit, EXIT_FAILURE, why);
    try {
      tell_coordinator(job_, settings_, unfit);
    } catch (const Error& error) {
      log_->info("the job cannot be told that this node is sick: {}", error.what());
    }
    return why;
  }

  /// Throws Error if JOB fails or hangs.
  std::optional<wire::JobStatus> final_status() const {
    const auto last = std::make_shared<std::optional<wire::JobStatus>>();
    job_calls_([last, disk = folder_.disk()] { *last = store::read_final_status(*disk); });
    return *last;
  }

  bool has_job_ended() const try { return final_status().has_value(); } catch (const Error&) {
    return false;
  }

  /// By reading a file, since a listing may come from a cache.
  bool can_read_job() const try {
    job_calls_([disk = folder_.disk()] { store::read_head(*disk); });
    return true;
  } catch (const Error&) {
    return false;
  }

  void wait_for_export(const Outcome& outcome) const {
    const Seconds give_up = steady_seconds() + kWaitForExport;
    for (; exports_.is_writing() && steady_seconds() < give_up && !release_demanded_at();
         sleep_for(kWaitForTasksAtExit))
      watch_exit(outcome);
  }

  int leave(ProcessWorld& world, const Outcome& outcome) {
    const bool done = outcome.kind == Outcome::Kind::kDone;
    const int code = exit_code_of(outcome);
    has_finished_job_ = outcome.has_finished_job;
    // No other process does what main() has left to do.
    if (has_finished_job_) wait_for_export(outcome);
    const Seconds patience = has_finished_job_ ? kWaitForOthers : kWaitForTasksAtExit;
    const bool idle = world.wait_for_tasks(patience) && !exports_.is_writing();
    if (done) {
      publisher_.finish();
      log_->info(outcome.why);
    } else {
      log_->set_pattern("bellows: %v");
      log_->critical(outcome.why);
    }
    log_->flush();
    if (idle) return code;
    housekeeper_.finish();
    scratch_.remove();
    exit_without_returning(has_finished_job_ ? run_closing_process(options_, 1) : code);
  }

  const net::Doorbell& doorbell_;
  const Options options_;
  const store::Folder job_;
  const net::Credentials credentials_;
  const wire::Settings settings_;
  const ledger::Secrets ledger_secrets_ = ledger::load_secrets(job_.way(), settings_, credentials_);
  const std::shared_ptr<ledger::KnownMembers> ledger_members_ =
      std::make_shared<ledger::KnownMembers>();
  const JobFolder folder_;
  const Presence presence_;
  const std::shared_ptr<ProvedSlip> proved_slip_ = std::make_shared<ProvedSlip>();
  const TimedCalls job_calls_{"the job's folder", kPatienceWithJob};
  const std::shared_ptr<const grid::Engine> engine_;
  const std::shared_ptr<spdlog::logger> log_;
  DraftStage stage_{folder_.disk(), {}, waiting_for_job()};
  const std::string host_id_ = find_host_id();
  const ScratchFolder scratch_;
  Housekeeper housekeeper_;
  const std::shared_ptr<store::Shelf> shelf_ = std::make_shared<store::Shelf>(
      scratch_.disk(), tile_budget(options_.memory_bytes), scratch_.calls());
  Publisher publisher_{{job_.path(), folder_.disk(), options_.board, settings_.job_id()}};
  std::string listen_;
  std::string bulk_listen_;
  bool may_be_missed_ = false;  ///< See Outcome.
  bool has_finished_job_ = false;
  protocol::Node::Legacy legacy_;  ///< Between incarnations.
  std::optional<InterimBeacon> interim_beacon_;
  ExportWriter exports_{folder_.disk(), doorbell_, *log_};
};

}  // namespace

int run_node(std::shared_ptr<const grid::Definition> definition,
             const std::shared_ptr<StateGuard>& guard, const Options& options) {
  watch_tls_allocations();
  raise_file_limit();
  spare_address_space();
  watchdog::holds_nothing(EXIT_SUCCESS, "released before it had joined");
  watchdog::must_not_hang(options.patience_s);
  for (const auto& [name, value] : options.variables) setenv(name.c_str(), value.c_str(), 1);
  auto process = std::make_unique<Process>(std::move(definition), guard, options);
  const int exit_code = process->run();
  const bool has_finished_job = process->has_finished_job();
  process.reset();  // The code after run() may need its memory.
  return has_finished_job ? run_closing_process(options, 1) : exit_code;
}

}  // namespace bellows::node
