#include <algorithm>
#include <map>
#include <set>

#include "protocol/core/tuning.hpp"
#include "protocol/member/exit.hpp"
#include "sim/checks/checks.hpp"
#include "wire/record_codec.hpp"

namespace bellows::sim {
namespace {

class EvictionCheck : public Watcher {
 public:
  explicit EvictionCheck(Cluster& cluster) : cluster_(cluster) {}

  /// Slow kernels, full links, broken connections and a ledger in trouble make nobody suspect.
  void on_fault(const Fault& fault) override {
    using enum FaultKind;
    if (is_sickness(fault.kind)) sickened_.insert(fault.machines[0]->name);
    for (const Machine* machine : fault.machines) {
      if (fault.kind == kLostChunks) sickened_.insert(machine->name);
    }
    if (fault.kind == kFullScratch) out_of_scratch_.insert(fault.machines[0]->process);
    const Workload& workload = cluster_.scenario().workload;
    const bool has_frames = workload.engine().frame_bytes(0) > 0;
    if (fault.kind == kSpillDamage && (workload.takes_snapshots() || has_frames)) ++spoilt_copies_;
    // A frame in the scratch is live state, so a node whose disk damages one is not healthy.
    if (fault.kind == kSpillDamage && has_frames)
      with_bad_frames_.insert(fault.machines[0]->process);
    // It takes a node this long to find that a call hangs, and the coordinator to hold a trial.
    const Seconds to_decide = 6 * cluster_.scenario().settings.failure_timeout_s();
    if (fault.kind == kDiskFull || fault.kind == kSickMount)
      may_halt_until_ = std::max(may_halt_until_, cluster_.now() + fault.lasts + to_decide);
    const bool upsets_ledger = fault.kind == kLedgerAway || fault.kind == kLedgerFailing ||
                               fault.kind == kLedgerRestored || fault.kind == kLedgerWiped;
    const bool cuts_ledger = std::ranges::any_of(fault.machines, &Machine::ledger_cuts);
    if (upsets_ledger || cuts_ledger) {
      if (cluster_.now() > ledger_upset_until_) upset_since_ = cluster_.now();
      ledger_upset_until_ = std::max(ledger_upset_until_, cluster_.now() + fault.lasts + to_decide);
    }
    if (fault.kind != kPause && fault.kind != kCutLink && fault.kind != kIsolation &&
        fault.kind != kPartition && fault.kind != kCrawlingLink && fault.kind != kRefusal &&
        fault.kind != kLostChunks) {
      return;
    }
    // What was seen during the fault may be acted on a little after it.
    const Seconds timeout = cluster_.scenario().settings.failure_timeout_s();
    const int timeouts = 2 + (fault.kind == kLostChunks ? protocol::tuning::kChunkLossMemory : 0);
    for (const Machine* machine : fault.machines) {
      Seconds& until = suspect_until_[machine];
      until = std::max(until, cluster_.now() + fault.lasts + timeouts * timeout);
    }
  }

  void on_record(const wire::Record& before, const wire::Record& written) override {
    if (needs_mending(written) && !needs_mending(before) && written.state() == wire::SUSPENDED) {
      // Whether all checkpoints were damaged is for their own check to judge.
      has_halted_ =
          cluster_.now() <= may_halt_until_ || written.cause() == wire::NO_CHECKPOINT_LEFT;
    }
    // Not all have a departure: a ledger that went back may have forgotten them.
    for (const wire::Member& member : before.members()) {
      if (cluster_.member(member.info().id()) == nullptr) evicted_.insert(member.info().id());
    }
    for (const auto& retirement : written.retirements()) {
      const Process& process = cluster_.process(retirement.id());
      if (process.is_sick() || with_bad_frames_.contains(&process))
        sickened_.insert(retirement.name());
      // A mount may be well again by the time that its node has been drained.
      if (sickened_.contains(retirement.name())) retired_.insert(retirement.id());
    }
    for (const wire::Departure& departure : written.departures()) evicted_.insert(departure.id());
    if (before.state() == wire::SUSPENDED || before.state() == wire::FINISHED) return;
    check_rollback(before, written);
    int healthy_lead = 0;
    for (const wire::Member& member : before.members()) {
      if (member.working()) healthy_lead += healthy(member.info().id()) ? 1 : -1;
    }
    // Unless most are healthy, nobody can tell which side of a fault is the wrong one.
    if (healthy_lead <= 0) return;
    for (const wire::Departure& departure : written.departures()) {
      const auto was = std::ranges::find(before.members(), departure.id(),
                                         [](auto& member) { return member.info().id(); });
      if (departure.why() == wire::Departure::RELEASED || was == before.members().end()) continue;
      if (retired_.contains(departure.id())) continue;
      if (healthy(departure.id())) cluster_.fail("evictions: {} was healthy", was->info().name());
    }
  }

  void on_event(const wire::Event& event) override {
    if (event.event() == "sick" && !sickened_.contains(event.node()))
      cluster_.fail("evictions: {} was called sick: {}", event.node(), event.why());
  }

  void on_exit(const Process& process, const protocol::Outcome& outcome) override {
    // The nodes of a job that its disk has halted exit with an error, to say so.
    const bool is_halted = outcome.why.starts_with("the job is suspended: ");
    // Whether the job had reason to fail is for the check of the answer to judge.
    if (cluster_.record().state() == wire::FAILED) return;
    if (is_halted && has_halted_) return;
    if (outcome.why == protocol::kLeftUnreleased) return;  // For the check of releases.
    // An eviction has been judged already.
    if (outcome.kind == protocol::Outcome::Kind::kFailed && !evicted_.contains(process.id()) &&
        !with_bad_frames_.contains(&process) && !sickened_.contains(process.machine().name) &&
        !suspect_until_.contains(&process.machine())) {
      cluster_.fail("evictions: {} was healthy, and failed: {}", process.machine().name,
                    outcome.why);
    }
  }

 private:
  /// A reset, a pause or a cut that costs no node costs no rollback either.
  void check_rollback(const wire::Record& before, const wire::Record& written) {
    const bool stops = before.state() == wire::RUNNING && written.state() == wire::RECOVERING;
    if (!stops || before.claims() > 0 || written.claims() > 0) return;
    // It stops, and writes its save, because a kernel on a sick node will not end.
    const auto is_sick = [&](const auto& member) {
      return cluster_.process(member.info().id()).is_sick();
    };
    if (written.has_halt() && std::ranges::any_of(before.members(), is_sick)) return;
    // Or because its snapshots have failed for minutes, and still do.
    if (written.halt().is_for_disk() && can_nobody_write(before)) return;
    const auto is_loss = [&](const wire::Event& event) {
      return (event.event() == "lost" || event.event() == "set_aside") &&
             event.version() == written.version();
    };
    if (std::ranges::any_of(written.events(), is_loss)) return;
    if (is_last_resort(before, written) || is_suspension_cut_short(before, written)) return;
    // A node that could have been evicted at once first hands over the save.
    const auto is_put_off = [&](const wire::Event& event) {
      if (event.event() != "last_copy" || event.version() != written.version()) return false;
      const NodeId id = protocol::member_named(before, event.node())->info().id();
      return retired_.contains(id) || !healthy(id);
    };
    if (std::ranges::any_of(written.events(), is_put_off)) return;
    if (has_a_verdict_lapsed(before, written)) return;
    // A frame, or the only copy of a tile for a snapshot, was spoilt.
    if (spoilt_copies_ > 0) return void(--spoilt_copies_);
    cluster_.fail("evictions: the job rolled back, and nobody was lost");
  }

  /// A node was rightly evicted, and the job stopped for that, but the ledger was away too long.
  bool has_a_verdict_lapsed(const wire::Record& before, const wire::Record& written) {
    const auto was_evicted = [&](const wire::Member& member) {
      const Process& process = cluster_.process(member.info().id());
      const auto suspect = suspect_until_.find(&process.machine());
      const bool was_silent = suspect != suspect_until_.end() && suspect->second >= upset_since_;
      const bool is_going = process.is_sick() && protocol::is_to_be_lost(written, process.id());
      return member.working() && (!process.alive() || was_silent || is_going);
    };
    return cluster_.now() < ledger_upset_until_ &&
           std::ranges::any_of(before.members(), was_evicted);
  }

  /// A superstep is given up, so that the save is on disk before leavers are killed with it.
  static bool is_suspension_cut_short(const wire::Record& before, const wire::Record& written) {
    constexpr Seconds kTimeToWrite = 60;
    const auto is_nearly_due = [&](const wire::Member& member) {
      return member.working() && member.has_deadline() &&
             member.last_deadline() < written.written_at() + kTimeToWrite;
    };
    return before.suspending() && !before.has_halt() && written.has_halt() &&
           written.halt().state() == wire::SUSPENDED &&
           std::ranges::any_of(written.members(), is_nearly_due);
  }

  bool can_nobody_write(const wire::Record& record) {
    const auto can_write = [&](const wire::Member& member) {
      const Process& process = cluster_.process(member.info().id());
      return member.working() && process.machine().mount.kind == MountHealth::kWell;
    };
    return cluster_.job_volume()->is_full() || std::ranges::none_of(record.members(), can_write);
  }

  bool healthy(NodeId id) {
    const Process& process = cluster_.process(id);
    const auto suspect = suspect_until_.find(&process.machine());
    return process.alive() && !process.is_sick() && !out_of_scratch_.contains(&process) &&
           (suspect == suspect_until_.end() || suspect->second < cluster_.now());
  }

  Cluster& cluster_;
  std::map<const Machine*, Seconds> suspect_until_;
  std::set<NodeId> retired_;
  std::set<NodeId> evicted_;
  std::set<const Process*> out_of_scratch_;
  std::set<const Process*> with_bad_frames_;
  std::set<std::string> sickened_;
  int spoilt_copies_ = 0;
  Seconds upset_since_ = 0;
  Seconds ledger_upset_until_ = 0;
  Seconds may_halt_until_ = 0;
  bool has_halted_ = false;
};

}  // namespace

std::unique_ptr<Watcher> check_evictions(Cluster& cluster) {
  return std::make_unique<EvictionCheck>(cluster);
}

}  // namespace bellows::sim
