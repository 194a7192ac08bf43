#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/core/tuning.hpp"
#include "protocol/core/view.hpp"
#include "sim/checks/checks.hpp"
#include "sim/checks/step_time.hpp"

namespace bellows::sim {
namespace {

class ProgressCheck : public Watcher {
 public:
  ProgressCheck(Cluster& cluster, std::function<bool()> quiet)
      : cluster_(cluster), quiet_(std::move(quiet)) {
    cluster.timeline().at(cluster.scenario().busy_s, [this] { keep_looking(); });
  }

  void on_sigterm(const Process& process, Seconds /*within*/) override {
    leavers_.insert(process.id());
  }

  void on_reply(const wire::Request& /*asked*/, const wire::Reply& reply, Seconds) override {
    leavers_.insert(reply.ids().begin(), reply.ids().end());
  }

  void on_record(const wire::Record& before, const wire::Record& written) override {
    note_probations(written);
    for (const auto& retirement : written.retirements()) {
      const auto* was = protocol::retirement_of(before, retirement.id());
      if (was == nullptr || was->at() != retirement.at()) last_retired_at_ = cluster_.now();
    }
  }

  void on_event(const wire::Event& event) override {
    if (event.event() == "step") stepped_ = quiet_since_.has_value();
    if (event.event() == "saved") saved_ = quiet_since_.has_value();
    if (event.event() == "saved") saved_step_ = event.step();
  }

 private:
  void keep_looking() {
    cluster_.timeline().after(1, [this] { keep_looking(); });
    const Scenario& scenario = cluster_.scenario();
    const Seconds patience = 240 + 30 * scenario.slowest_step_s;
    if (!quiet_since_ && quiet_()) quiet_since_ = cluster_.now();
    const std::string waiting_for = unsettled();
    if (waiting_for.empty()) {
      cluster_.note("all is settled, so the job may end");
      cluster_.scenario().workload.end_soon();
      return;
    }
    // No fault lasts half as long as this.
    const Seconds free_since =
        std::max({quiet_since_.value_or(scenario.busy_s + 500), bound_until(), excused_until_});
    if (cluster_.now() > free_since + patience) {
      cluster_.fail("progress: still waiting for {}", waiting_for);
    }
  }

  /// The job promises to retire no more than half of its nodes in ten minutes, and takes none of
  /// their names back in that time. It may have to wait that out, if another falls sick for good.
  Seconds bound_until() {
    const wire::Record& record = cluster_.record();
    const auto is_well = [&](const wire::Member& member) {
      return protocol::retirement_of(record, member.info().id()) == nullptr;
    };
    const auto retired = record.retirements_size();
    const bool is_bound =
        retired > 0 && retired >= std::ranges::count_if(record.members(), is_well);
    const auto is_ailing = [&](const wire::Member& member) {
      return cluster_.process(member.info().id()).is_ailing();
    };
    if (!cluster_.scenario().harshness.several_sick || !is_bound ||
        std::ranges::none_of(record.members(), is_ailing))
      return bound_until_;
    return bound_until_ = last_retired_at_ + protocol::tuning::kRetirementMemory;
  }

  /// A node is promised no tiles for 6 failure timeouts after a loss, three times as long after
  /// each further one, and 60 at most. That counts from when it joins.
  void note_probations(const wire::Record& record) {
    for (const auto& departure : record.departures()) {
      if (departure.why() == wire::Departure::LOST)
        losses_[departure.name()].insert(departure.id());
    }
    for (const wire::Member& member : record.members()) {
      const auto losses = static_cast<double>(losses_[member.info().name()].size());
      const double timeouts = losses == 0 ? 0 : std::min(60.0, 6 * std::pow(3, losses - 1));
      const Seconds length = std::min(timeouts * cluster_.scenario().settings.failure_timeout_s(),
                                      member.probation_until() - member.joined_at());
      probation_ends_.try_emplace(member.info().id(), cluster_.now() + length);
    }
  }

  std::string unsettled() {
    const wire::Record& record = cluster_.record();
    if (cluster_.finished()) return "the nodes to exit";
    if (cluster_.scenario().workload.has_end()) return "the end";
    if (!quiet_since_) return "an answer to a request";
    if (record.state() != wire::RUNNING || record.suspending()) return "the job to run";
    if (!stepped_) return "a superstep";
    if (!record.resizes().empty()) return "a resize to end";
    const auto alive = cluster_.alive();
    if (std::ssize(alive) < record.members_size()) return "a loss to be noticed";
    std::size_t working = 0;
    for (const Process* process : alive) {
      const wire::Member* member = cluster_.member(process->id());
      if (member == nullptr) return "a node to join";
      if (member->has_deadline() || leavers_.contains(process->id())) return "a release";
      working += process->gauges().tiles > 0 ? 1 : 0;
    }
    if (const auto since = idle_node_is_free_since()) {
      excused_until_ = std::max(excused_until_, *since);
      return "a grow";
    }
    const wire::Settings& settings = cluster_.scenario().settings;
    const bool saves = working > 1 && (!settings.has_save_every() || settings.save_every() > 0);
    if (saves && saved_ && is_needlessly_on_one_host(cluster_, saved_step_))
      return "a save on two hosts";
    return saves && !saved_ ? "a save" : "";
  }

  /// A node needs a tile that another can spare. It must not be given one that it would take longer
  /// over than the superstep now lasts. Of such nodes, this is when the first probation ends.
  std::optional<Seconds> idle_node_is_free_since() {
    std::optional<Seconds> since;
    const Holdings holdings = holdings_of(cluster_.record().layout());
    const Seconds step_s = step_time(cluster_, holdings);
    for (const Process* process : cluster_.alive()) {
      if (process->gauges().tiles > 0 || process->machine().errs) continue;
      for (const auto& [owner, tiles] : holdings) {
        const auto is_harmless = [&](TileId tile) {
          return step_time(cluster_, process->id(), {tile}) <= step_s;
        };
        if (tiles.size() > 1 && std::ranges::any_of(tiles, is_harmless))
          since = std::min(since.value_or(protocol::kNever), probation_ends_[process->id()]);
      }
    }
    return since;
  }

  Cluster& cluster_;
  std::function<bool()> quiet_;
  std::optional<Seconds> quiet_since_;
  Seconds last_retired_at_ = 0;
  Seconds bound_until_ = 0;
  Seconds excused_until_ = 0;
  std::map<std::string, std::set<NodeId>> losses_;  ///< By name.
  std::map<NodeId, Seconds> probation_ends_;
  std::set<NodeId> leavers_;
  bool stepped_ = false;
  bool saved_ = false;
  Step saved_step_ = 0;
};

}  // namespace

std::unique_ptr<Watcher> check_progress(Cluster& cluster, std::function<bool()> quiet) {
  return std::make_unique<ProgressCheck>(cluster, std::move(quiet));
}

}  // namespace bellows::sim
