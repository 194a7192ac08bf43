#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <optional>
#include <set>

#include "protocol/core/view.hpp"
#include "protocol/member/exit.hpp"
#include "sim/checks/checks.hpp"
#include "wire/promises.hpp"

namespace bellows::sim {
namespace {

/// Shorter deadlines may be out of reach of the wire, and in a few scenarios this one is.
constexpr Seconds kPromised = 120;
/// For a silence to be noticed, and a successor chosen.
constexpr Seconds kTimeToRecover = 20;

/// Whether a released node held a sole copy shows in the check of saves.
class ReleaseCheck : public Watcher {
 public:
  ReleaseCheck(Cluster& cluster, const DrainClock& drains) : cluster_(cluster), drains_(drains) {}

  void on_sigterm(const Process& process, Seconds within) override {
    on_demand(process.id(), cluster_.now(), within);
  }

  void on_reply(const wire::Request& asked, const wire::Reply& reply, Seconds asked_at) override {
    if (!asked.has_release() || !reply.error().empty()) return;
    const auto& release = asked.release();
    const std::vector<NodeId> ids(reply.ids().begin(), reply.ids().end());
    if (ids.size() != release.any() + release.names_size()) {
      cluster_.fail("releases: {} nodes for {}", ids.size(), release.ShortDebugString());
    }
    if (!granted_.contains(asked.id())) note_who_was_named(reply.names());
    if (granted_.try_emplace(asked.id(), ids).first->second != ids) {
      cluster_.fail("releases: a repeated request was granted again");
    }
    for (const NodeId id : ids) on_demand(id, asked_at, release.within_s());
  }

  void on_record(const wire::Record& before, const wire::Record& written) override {
    for (const wire::Member& member : written.members()) {
      if (!member.has_deadline()) continue;
      note_leaver(member.info().id());
      if (faults_end_at_ + kTimeToRecover > leavers_.at(member.info().id()))
        heard_at_.try_emplace(member.info().id(), cluster_.now());
    }
    check_exposure(before, written);
    for (const wire::Receipt& receipt : written.receipts()) {
      for (const NodeId id : receipt.ids()) note_leaver(id);
      if (receipts_.insert(receipt.request()).second) note_who_was_named(receipt.names());
    }
    if (before.state() == wire::SUSPENDED || before.state() == wire::FINISHED) {
      last_stop_ = cluster_.now();
    }
    if (written.state() != wire::RUNNING || before.state() != wire::RUNNING) return;
    for (const auto owner : written.layout().owners()) {
      if (cluster_.member(written.layout().nodes(static_cast<int>(owner))) != nullptr) continue;
      return cluster_.fail("releases: layout {} has tiles on a node that has gone",
                           written.layout().number());
    }
  }

  void on_event(const wire::Event& event) override {
    const std::string& kind = event.event();
    if (kind == "warning" && !event.has_layout()) warnings_.insert(event.t());
    if (event.why().find("may have the only copies") != std::string::npos) excuse_the_wait();
    if (kind == "release_requested") asked_at_[event.node()] = event.t();
    if (kind == "released") check_warning(event);
    if (kind == "released" || kind == "lost") asked_at_.erase(event.node());
  }

  void on_fault(const Fault& fault) override {
    faults_end_at_ = std::max(faults_end_at_, cluster_.now() + fault.lasts);
    may_wait_from_ = std::max(may_wait_from_.value_or(0), cluster_.now() + fault.lasts);
  }

  void on_superstep(Step /*ended*/) override {
    longest_step_s_ =
        std::max(longest_step_s_, cluster_.now() - std::exchange(stepped_at_, cluster_.now()));
  }

  void on_exit(const Process& process, const protocol::Outcome& outcome) override {
    using enum protocol::Outcome::Kind;
    const std::string& name = process.machine().name;
    const wire::JobState state = cluster_.record().state();
    if (outcome.why == protocol::kLeftUnreleased) check_unreleased(process);
    if (outcome.kind != kDone || state == wire::FINISHED || state == wire::SUSPENDED) return;
    if (process.gauges().tiles > 0 && cluster_.member(process.id()) != nullptr) {
      cluster_.fail("releases: {} left with tiles", name);
    }
    if (process.started_at() > last_stop_ && !was_asked_for(process)) {
      cluster_.fail("releases: {} left, and nobody had asked", name);
    }
  }

 private:
  /// A process that joins again has a new id, and is still wanted back.
  bool was_asked_for(const Process& process) const {
    if (leavers_.contains(process.id())) return true;
    return std::ranges::any_of(leavers_, [&](const auto& leaver) {
      const Process& asked = cluster_.process(leaver.first);
      return &asked.machine() == &process.machine() && asked.launched_at() == process.launched_at();
    });
  }

  /// The save comes before a deadline, for as long as the job has said. But once the faults are
  /// over it may say so only once.
  void excuse_the_wait() {
    if (!may_wait_from_) return;
    if (cluster_.now() >= may_wait_from_) may_wait_from_.reset();
    faults_end_at_ = std::max(faults_end_at_, cluster_.now() + protocol::tuning::kWaitForLastCopy);
  }

  /// A request is for the process that runs on the named machine when the request is granted or
  /// first answered. Just after a restart, that is not the process that the record lists. One that
  /// starts any later is a new grant.
  void note_who_was_named(const auto& names) {
    for (const Machine& machine : cluster_.machines()) {
      if (machine.process != nullptr && std::ranges::count(names, machine.name) > 0)
        note_leaver(machine.process->id());
    }
  }

  /// An exposed job needs the disk after a loss, so it may be exposed only if it has no choice.
  void check_exposure(const wire::Record& before, const wire::Record& written) {
    constexpr Seconds kExitMargin = 1;
    for (const wire::Record* record : {&before, &written}) {
      if (record->layout().nodes_size() == 1) may_be_exposed_ = true;
      for (const wire::Member& member : record->members()) {
        if (!member.has_deadline()) continue;
        if (member.deadline() <= written.written_at() + kExitMargin) may_be_exposed_ = true;
      }
    }
    may_be_exposed_ = may_be_exposed_ || is_last_resort(before, written);
    // While the ledger is away, a deadline can be set and fall due between two records.
    for (const wire::Event& event : written.events()) {
      if (event.has_deadline() && event.deadline() <= written.written_at() + kExitMargin)
        may_be_exposed_ = true;
    }
    for (const wire::Event& event : written.events()) {
      if (event.event() != "exposed" || event.version() != written.version()) continue;
      if (!std::exchange(may_be_exposed_, false))
        cluster_.fail("releases: the job was exposed, with two nodes and no deadline due");
      if (could_leavers_have_waited(before, written, event.t()))
        cluster_.fail("releases: the job was exposed, though leavers could have kept their copies");
    }
  }

  /// For a second node that had joined, with time left for a save on one if it never worked.
  bool could_leavers_have_waited(const wire::Record& before, const wire::Record& written,
                                 Seconds at) const {
    if (cluster_.scenario().kernel_s.size() == 1) return false;  // No second node can ever work.
    // While the ledger is away, a node can be asked for after the exposure and in the same record.
    const auto was_asked_later = [&](const wire::Member& member) {
      return std::ranges::any_of(written.events(), [&](const wire::Event& event) {
        return event.event() == "release_requested" && event.node() == member.info().name() &&
               event.version() == written.version() && event.t() > at;
      });
    };
    Seconds earliest = std::numeric_limits<Seconds>::infinity();
    for (const wire::Record* record : {&before, &written}) {
      int staying = 0;
      for (const wire::Member& member : record->members()) {
        if (!member.has_deadline() && member.joined_at() < at) ++staying;
        if (member.has_deadline() && member.working() && !was_asked_later(member))
          earliest = std::min(earliest, member.deadline());
      }
      if (staying < 2) return false;
    }
    if (!std::isfinite(earliest)) return false;  // No leaver had a copy.
    for (const wire::Event& event : written.events()) {
      if (event.has_deadline() && event.version() == written.version())
        earliest = std::min(earliest, event.deadline());
    }
    return earliest > at + 15 + 3 * longest_step_s_;
  }

  /// A node that is given back late was warned of by its deadline.
  void check_warning(const wire::Event& released) {
    constexpr Seconds kSlack = 2;
    if (cluster_.scenario().weather != Weather::kCalm) return;
    if (!released.has_deadline() || released.t() < released.deadline() + kSlack) return;
    const auto asked = asked_at_.find(released.node());
    if (asked == asked_at_.end()) return;
    const auto warned = warnings_.lower_bound(asked->second - kSlack);
    if (warned == warnings_.end() ||
        *warned > std::max(released.deadline(), asked->second) + kSlack)
      cluster_.fail("releases: {} was late without a warning", released.node());
  }

  /// It costs a rollback, so it is only for the very last moment, and for a drain that had no
  /// chance.
  void check_unreleased(const Process& process) {
    const std::string& name = process.machine().name;
    const auto since = leavers_.find(process.id());
    const Seconds notice = wire::release_within(cluster_.scenario().settings);
    if (since == leavers_.end() || cluster_.now() < since->second + notice - 1)
      cluster_.fail("releases: {} left unreleased before its deadline", name);
    if (cluster_.scenario().weather == Weather::kCalm && notice >= kPromised &&
        drains_.soonest() <= cluster_.now())
      cluster_.fail("releases: {} missed its deadline", name);
  }

  void note_leaver(NodeId id) { leavers_.try_emplace(id, cluster_.now()); }

  void on_demand(NodeId id, Seconds asked_at, Seconds within) {
    note_leaver(id);
    const Seconds by = asked_at + std::max(within, kPromised);
    if (cluster_.scenario().weather == Weather::kCalm) expect_gone(id, by);
    expect_gone_in_any_weather(id, by);
  }

  void expect_gone(NodeId id, Seconds by) {
    cluster_.timeline().at(by, [this, id] {
      const Process& process = cluster_.process(id);
      if (!process.alive()) return;
      if (drains_.soonest() > cluster_.now()) return expect_gone(id, drains_.soonest());
      cluster_.fail("releases: {} missed its deadline", process.machine().name);
    });
  }

  /// The last resort needs no superstep, but it does need a coordinator, a ledger or a disk, and a
  /// leaver that runs. So a fault excuses a late leaver until the job has had time to get over it.
  void expect_gone_in_any_weather(NodeId id, Seconds by) {
    cluster_.timeline().at(by, [this, id] {
      const Process& process = cluster_.process(id);
      if (!process.alive()) return;
      if (has_nothing_to_go_back_to()) faults_end_at_ = std::max(faults_end_at_, cluster_.now());
      // A fault may also have kept the request from the job.
      const Seconds by_the_job = heard_at_.contains(id) ? heard_at_.at(id) + kPromised : 0;
      const Seconds excused_until = std::max(faults_end_at_ + kTimeToRecover, by_the_job);
      if (excused_until > cluster_.now()) return expect_gone_in_any_weather(id, excused_until);
      cluster_.fail("releases: {} missed its deadline, with no fault to excuse it",
                    process.machine().name);
    });
  }

  /// With no saves and no boundary, a leaver's tiles are their only copy, so it may not go.
  bool has_nothing_to_go_back_to() {
    const wire::Settings& settings = cluster_.scenario().settings;
    return settings.has_save_every() && settings.save_every() == 0 &&
           std::ranges::any_of(cluster_.alive(), &Process::is_sick);
  }

  Cluster& cluster_;
  const DrainClock& drains_;
  std::map<std::uint64_t, std::vector<NodeId>> granted_;
  std::map<NodeId, Seconds> leavers_;   ///< Since when.
  std::map<NodeId, Seconds> heard_at_;  ///< When the record first had each, after a fault.
  std::set<std::uint64_t> receipts_;
  std::map<std::string, Seconds> asked_at_;  ///< In job time, like the warnings.
  std::set<Seconds> warnings_;
  Seconds faults_end_at_ = 0;
  std::optional<Seconds> may_wait_from_;
  Seconds stepped_at_ = 0;
  Seconds longest_step_s_ = 0;
  bool may_be_exposed_ = false;
  Seconds last_stop_ = -1;  ///< Nodes from before the job last stood still may leave late.
};

}  // namespace

bool is_last_resort(const wire::Record& before, const wire::Record& written) {
  constexpr Seconds kMargin = 2;
  const auto is_let_go = [&](const wire::Member& member) {
    const auto* now = protocol::find_member(written, member.info().id());
    const auto why = protocol::why_departed(written, member.info().id());
    return member.working() && member.has_deadline() &&
           written.written_at() >= member.last_deadline() - kMargin &&
           (now != nullptr ? !now->working() : why == wire::Departure::RELEASED);
  };
  return !written.has_restore() && std::ranges::any_of(before.members(), is_let_go);
}

std::unique_ptr<Watcher> check_releases(Cluster& cluster, const DrainClock& drains) {
  return std::make_unique<ReleaseCheck>(cluster, drains);
}

}  // namespace bellows::sim
