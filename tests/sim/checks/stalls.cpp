#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "protocol/core/view.hpp"
#include "protocol/member/exit.hpp"
#include "sim/checks/baseline.hpp"
#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

/// Applies only while no working node has been struck.
class StallCheck : public Watcher {
 public:
  StallCheck(Cluster& cluster, const DrainClock& drains)
      : cluster_(cluster),
        drains_(drains),
        excused_(cluster.scenario().weather != Weather::kCalm &&
                 cluster.scenario().weather != Weather::kNewcomers) {}

  void on_fault(const Fault& fault) override {
    const Machine* machine = fault.machines[0];
    Span& span = struck_[machine];
    span = {cluster_.now(), std::max(span.until, cluster_.now() + fault.lasts)};
  }

  /// That is a loss. Whether it could have been avoided is for the check of releases to judge.
  void on_exit(const Process& /*process*/, const protocol::Outcome& outcome) override {
    if (outcome.why == protocol::kLeftUnreleased) excused_ = true;
  }

  void on_record(const wire::Record& before, const wire::Record& written) override {
    if (written.state() != wire::RUNNING) last_end_.reset();
    if (excused_) return;
    // Only the wire may force that, as only the wire could excuse a late release.
    if (is_last_resort(before, written) && drains_.soonest() > cluster_.now()) resuming_ = true;
    baseline_.on_record(written);
    if (written.layout().number() != before.layout().number()) on_commit(written);
    // The job may end before the commit that it stood still for.
    if (stand_ && !stand_->was_forced && protocol::has_ended(written))
      stand_->was_forced = is_stall_forced(before);
    for (const wire::Member& member : written.members()) {
      const auto id = member.info().id();
      const auto was =
          std::ranges::find(before.members(), id, [](auto& m) { return m.info().id(); });
      if (member.working() && (was == before.members().end() || !was->working())) {
        on_put_to_work(cluster_.process(id), before.state() == wire::RUNNING);
      }
    }
  }

  void on_event(const wire::Event& event) override {
    if (excused_) return;
    if (cluster_.scenario().short_steps) judge_by_history(event);
    // A program that asks for more than the disk can take is meant to be held up.
    if (event.why().starts_with("snapshots are late")) excused_ = true;
    if (event.event() == "suspended") resuming_ = true;
    if (event.event() == "rollback" && !resuming_) {
      cluster_.fail("stalls: a rollback to step {}, though no working node failed", event.step());
    }
    if (event.why().find("stands still") != std::string::npos) stand_ = {.after = last_ended_};
    if (event.event() == "warning" && event.has_layout()) announced_in_ = event.layout();
    if (event.event() == "switch" && event.layout() == announced_in_)
      announced_after_ = event.step();
    if (event.event() != "step") return;
    resuming_ = false;
    baseline_.forget_layouts_before(std::exchange(last_layout_, event.layout()));
  }

  void on_superstep(Step ended) override {
    if (!cluster_.scenario().short_steps) judge(ended, cluster_.now());
  }

  /// Where nodes run ahead, the program's decision says nothing of when a superstep ended.
  void judge_by_history(const wire::Event& event) {
    if (event.event() == "rollback" || event.event() == "started") last_end_.reset();
    if (event.event() != "step") return;
    if (!last_end_) clock_offset_ = cluster_.now() - event.t();
    judge(event.step(), event.t() + clock_offset_);
  }

  void judge(Step ended, Seconds at) {
    const auto last_end = std::exchange(last_end_, at);
    last_ended_ = ended;
    if (excused_ || !last_end) return;
    // The job learns that a crawl is over from the superstep after it.
    const Seconds since = std::exchange(last_began_, *last_end);
    const double weight = cluster_.scenario().workload.weight_of(ended - 1);
    const Seconds stall = at - *last_end - weight * baseline_.with_crawlers(since);
    if (stall <= longest_stall_) return;
    // It stood still, and then took this superstep under the old layout, to check its seeds.
    if (stand_ && ended == stand_->after + 1 && announced_after_ != stand_->after) {
      stand_->has_stalled = true;
      return judge_stand();
    }
    const bool is_announced =
        announced_after_ && ended == *announced_after_ + 1 && !(stand_ && stand_->has_stalled);
    if (!is_announced) cluster_.fail("stalls: step {} stalled for {:.2f} s", ended, stall);
    if (is_announced && !forced_in_.contains(announced_in_)) {
      cluster_.fail("stalls: step {} stalled for {:.2f} s, for a deadline that did not need it",
                    ended, stall);
    }
  }

  void on_end(const std::vector<wire::Event>& /*history*/) override {
    if (stand_ && !stand_->was_forced) stand_->was_forced = false;
    judge_stand();
  }

 private:
  struct Stand {
    Step after = 0;
    bool has_stalled = false;
    std::optional<bool> was_forced;  ///< Known at the commit that follows.
  };
  struct Span {
    Seconds from = 0;
    Seconds until = 0;
  };

  /// A newcomer that was well until it had shown itself ready is a working node like any other, and
  /// so is one that a job starts on. Showing itself takes a superstep, and saying so a moment.
  void on_put_to_work(const Process& process, bool by_resize) {
    const auto struck = struck_.find(&process.machine());
    if (struck == struck_.end()) return;
    const bool is_over = process.alive() && !process.has_ailing_kernel() &&
                         std::max(struck->second.until, process.crawl().until) < cluster_.now();
    const bool is_recent = cluster_.now() - struck->second.from < 2 * baseline_.nominal() + 2;
    if (!is_over && (is_recent || !by_resize)) excused_ = true;
  }

  /// A deadline comes before the 2 s, but only if the two cannot both be kept.
  bool is_stall_forced(const wire::Record& written) const {
    const Seconds soonest = drains_.soonest_with(longest_stall_);
    return std::ranges::any_of(written.members(), [&](const wire::Member& member) {
      const Seconds due = cluster_.now() + member.deadline() - written.written_at();
      return member.working() && member.has_deadline() && due < soonest;
    });
  }

  void on_commit(const wire::Record& written) {
    const bool is_forced = is_stall_forced(written);
    if (is_forced) forced_in_.insert(written.layout().number());
    if (stand_ && !stand_->was_forced) stand_->was_forced = is_forced;
    judge_stand();
  }

  void judge_stand() {
    if (excused_ || !stand_ || !stand_->has_stalled || stand_->was_forced.value_or(true)) return;
    cluster_.fail("stalls: step {} stalled, for a deadline that did not need it",
                  stand_->after + 1);
  }

  Cluster& cluster_;
  const DrainClock& drains_;
  const Seconds longest_stall_ = cluster_.scenario().settings.stall_budget_s() > 0
                                     ? cluster_.scenario().settings.stall_budget_s()
                                     : 2;
  Baseline baseline_{cluster_};
  bool excused_;
  std::uint64_t announced_in_ = 0;  ///< The layout whose first superstep the job said would stall.
  std::optional<Step> announced_after_;
  std::set<std::uint64_t> forced_in_;
  std::optional<Stand> stand_;
  Step last_ended_ = 0;
  bool resuming_ = false;
  Seconds clock_offset_ = 0;  ///< From job time to the cluster's.
  std::map<const Machine*, Span> struck_;
  std::uint64_t last_layout_ = 0;
  std::optional<Seconds> last_end_;
  Seconds last_began_ = 0;
};

}  // namespace

std::unique_ptr<Watcher> check_stalls(Cluster& cluster, const DrainClock& drains) {
  return std::make_unique<StallCheck>(cluster, drains);
}

}  // namespace bellows::sim
