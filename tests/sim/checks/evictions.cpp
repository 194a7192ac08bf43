#include <algorithm>
#include <map>
#include <set>

#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

class EvictionCheck : public Watcher {
 public:
  explicit EvictionCheck(Cluster& cluster) : cluster_(cluster) {}

  /// Slow kernels, full links and a ledger in trouble make nobody suspect.
  void on_fault(const Fault& fault) override {
    using enum FaultKind;
    const bool cuts_off = fault.kind == kPause || fault.kind == kCutLink ||
                          fault.kind == kIsolation || fault.kind == kPartition;
    const Seconds timeout = cluster_.scenario().settings.failure_timeout_s();
    const Seconds over = cluster_.now() + fault.lasts + 2 * timeout;
    if (fault.kind == kIsolation || fault.kind == kPartition) {
      links_cut_until_ = std::max(links_cut_until_, over);
    }
    if (fault.kind == kLedgerAway || fault.kind == kLedgerFailing) {
      if (ledger_back_at_ < cluster_.now()) ledger_left_at_ = cluster_.now();
      ledger_back_at_ = std::max(ledger_back_at_, over);
    }
    // What was seen during the fault may be acted on a little after it.
    for (const Machine* machine : fault.machines) {
      if (fault.kind == kReset) reset_until_[machine] = over;
      // A working node goes only if its connections keep breaking.
      if (!cuts_off && !(fault.kind == kReset && ++resets_[machine] > 3)) continue;
      Seconds& until = suspect_until_[machine];
      until = std::max(until, over);
    }
  }

  void on_record(const wire::Record& before, const wire::Record& written) override {
    // Not all have a departure: a ledger that went back may have forgotten them.
    for (const wire::Member& member : before.members()) {
      if (cluster_.member(member.info().id()) == nullptr) evicted_.insert(member.info().id());
    }
    for (const wire::Departure& departure : written.departures()) evicted_.insert(departure.id());
    if (before.state() == wire::SUSPENDED || before.state() == wire::FINISHED) return;
    int healthy_lead = 0;
    int healthy_owners_lead = 0;
    for (const NodeId owner : before.layout().nodes())
      healthy_owners_lead += healthy(owner) ? 1 : -1;
    for (const wire::Member& member : before.members()) {
      if (member.working()) healthy_lead += healthy(member.info().id()) ? 1 : -1;
    }
    // Unless most are healthy, nobody can tell which side of a fault is the wrong one.
    if (healthy_lead <= 0 || healthy_owners_lead <= 0) return;
    for (const wire::Departure& departure : written.departures()) {
      const auto was = std::ranges::find(before.members(), departure.id(),
                                         [](auto& member) { return member.info().id(); });
      if (departure.why() == wire::Departure::RELEASED || was == before.members().end()) continue;
      // A newcomer that has lost messages starts again, which costs less than a rollback would.
      const Seconds reset_until = reset_until_[&cluster_.process(departure.id()).machine()];
      if (!was->working() && decided_since() < std::max(links_cut_until_, reset_until)) continue;
      if (healthy(departure.id())) cluster_.fail("evictions: {} was healthy", was->info().name());
    }
  }

  void on_exit(const Process& process, const protocol::Outcome& outcome) override {
    // An eviction has been judged already.
    if (outcome.kind == protocol::Outcome::Kind::kFailed && !evicted_.contains(process.id()) &&
        !suspect_until_.contains(&process.machine())) {
      cluster_.fail("evictions: {} was healthy, and failed: {}", process.machine().name,
                    outcome.why);
    }
  }

 private:
  /// A verdict waits for the ledger.
  Seconds decided_since() const {
    return cluster_.now() < ledger_back_at_ ? ledger_left_at_ : cluster_.now();
  }

  bool healthy(NodeId id) {
    const Process& process = cluster_.process(id);
    const auto suspect = suspect_until_.find(&process.machine());
    return process.alive() &&
           (suspect == suspect_until_.end() || suspect->second < decided_since());
  }

  Cluster& cluster_;
  std::map<const Machine*, Seconds> suspect_until_;
  std::map<const Machine*, int> resets_;
  std::map<const Machine*, Seconds> reset_until_;
  std::set<NodeId> evicted_;
  Seconds links_cut_until_ = -1;
  Seconds ledger_left_at_ = 0;
  Seconds ledger_back_at_ = -1;
};

}  // namespace

std::unique_ptr<Watcher> check_evictions(Cluster& cluster) {
  return std::make_unique<EvictionCheck>(cluster);
}

}  // namespace bellows::sim
