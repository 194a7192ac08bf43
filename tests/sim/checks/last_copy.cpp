#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "protocol/copies/goal.hpp"
#include "protocol/core/view.hpp"
#include "sim/checks/checks.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "wire/promises.hpp"
#include "wire/record_codec.hpp"

namespace bellows::sim {
namespace {

/// A death this shortly before a decision cannot be told from one just after it.
constexpr Seconds kSameMoment = 1;

/// A silence that has only just ended is still a silence, to one who has yet to ask again.
constexpr Seconds kJustHealed = 3;
constexpr Seconds kLongWait = 120;

using Stock = std::vector<wire::Inventory>;

/// The steps of which every tile is in so many of the inventories.
std::set<Step> steps_held(const Stock& stock, std::size_t tiles, int times) {
  std::map<Step, std::vector<int>> counts;
  for (const wire::Inventory& inventory : stock) {
    for (const auto& save : inventory.saves()) {
      auto& count = counts.try_emplace(save.step(), tiles).first->second;
      for (const TileId tile : protocol::tiles_of(save, tiles)) ++count[tile];
    }
  }
  std::set<Step> steps;
  for (const auto& [step, count] : counts) {
    if (std::ranges::min(count) >= times) steps.insert(step);
  }
  return steps;
}

bool is_intact(const store::Copy& copy) {
  try {
    return std::ranges::all_of(
        copy.fields, [](const auto& field) { return field.blob->is_intact(field.blob->fetch()); });
  } catch (const Error&) {
    return false;
  }
}

/// Who cannot reach whom, and since when.
class Partings {
 public:
  explicit Partings(Cluster& cluster) : cluster_(cluster) {}

  void look() {
    constexpr Seconds kInterval = 0.1;
    const Seconds now = cluster_.now();
    if (now < looked_at_ + kInterval) return;
    looked_at_ = now;
    const auto alive = cluster_.alive();
    for (const Process* a : alive) {
      for (const Process* b : alive) {
        const bool is_parted = a->paused_until() > now || b->paused_until() > now ||
                               cluster_.network().are_parted(a->machine().port, b->machine().port);
        if (a == b || !is_parted) continue;
        Span& span = spans_.try_emplace({a->id(), b->id()}, Span{now, now}).first->second;
        if (span.until < previous_look_ - kJustHealed) span = {now, now};
        span.until = now;
        span.may_be_refused = span.may_be_refused || cluster_.network().has_refusals();
      }
    }
    previous_look_ = now;
  }

  /// For how long, if they are parted.
  std::optional<Seconds> parted_for(NodeId a, NodeId b) const {
    const auto span = spans_.find({a, b});
    if (span == spans_.end() || cluster_.now() > span->second.until + kJustHealed) return {};
    return cluster_.now() - span->second.since;
  }

  /// Still, and for long enough that no answer from before can count.
  bool are_surely_parted(NodeId a, NodeId b) const {
    return parted_for(a, b) > kSameMoment && spans_.at({a, b}).until == looked_at_;
  }

  bool may_be_refused(NodeId a, NodeId b) const { return spans_.at({a, b}).may_be_refused; }

 private:
  struct Span {
    Seconds since = 0;
    Seconds until = 0;
    bool may_be_refused = false;
  };

  Cluster& cluster_;
  Seconds looked_at_ = 0;
  Seconds previous_look_ = 0;
  std::map<std::pair<NodeId, NodeId>, Span> spans_;
};

/// It looks into the nodes and at the disk, and excuses nothing for what the job has said. A
/// decision is blamed when it is taken, and the run fails when the save is then really lost.
class LastCopyCheck : public Watcher {
 public:
  explicit LastCopyCheck(Cluster& cluster) : cluster_(cluster) {}

  void on_message(const wire::Message& sent) override {
    partings_.look();
    if (sent.has_order()) on_order(sent.order());
    const wire::JobStatus& status = sent.reply().status();
    if (status.state() == wire::RUNNING) expect_two_holders(status.saved_step(), "shown");
  }

  void on_event(const wire::Event& event) override {
    if (event.event() == "saved" && event.step() > saved_ && is_held(event.step(), members(), 1))
      set_saved(event.step());
  }

  void on_fault(const Fault& fault) override {
    if (fault.kind == FaultKind::kSpillDamage) note_damage(*fault.machines[0]->process);
    damaged_on_disk_ = std::max(damaged_on_disk_, damaged_checkpoint(fault));
  }

  void on_killed(const Process& process) override {
    lost_.push_back({process.copies().inventory(), cluster_.now()});
  }

  void on_exit(const Process& process, const protocol::Outcome& outcome) override {
    const auto why = protocol::why_departed(cluster_.record(), process.id());
    if (why != wire::Departure::RELEASED)
      lost_.push_back({.inventory = process.copies().inventory(), .shelf = &process.shelf()});
    if (cluster_.member(process.id()) == nullptr || protocol::has_ended(cluster_.record())) return;
    auto before = members();
    before.push_back(&process);
    judge(before, members(), process.machine().name + " stopped: " + outcome.why);
  }

  void on_record(const wire::Record& before, const wire::Record& written) override {
    job_time_ = written.written_at();
    if (saved_ == 0) return;
    auto had = members_of(before);
    const auto has = members_of(written);
    std::erase_if(had, [&](const Process* process) {
      if (std::ranges::count(has, process) > 0 ||
          !is_as_good_as_dead(*process, before, written.coordinator()))
        return false;
      awaited_until_[&process->shelf()] = end_of_wait(*process, written.coordinator());
      return true;
    });
    if (is_surely_held(has)) blame_.clear();
    std::string gone;
    for (const Process* process : had) {
      if (std::ranges::count(has, process) == 0) gone += process->machine().name + ' ';
    }
    if (protocol::has_ended(written)) return on_ending(had, written);
    if (!gone.empty()) judge(had, has, gone + "had to go");
    if (!written.has_restore() || (before.has_restore() && before.era() == written.era())) return;
    const Step step = written.restore().cursor().step();
    if (step >= saved_) return;
    if (is_surely_held(with_absentees(has, before)))
      blame_ = fmt::format("the job went back to step {}", step);
    give_up_save();
  }

 private:
  using Processes = std::vector<const Process*>;
  struct Lost {
    wire::Inventory inventory;
    Seconds killed_at = -kSameMoment;
    const store::Shelf* shelf = nullptr;  ///< Of a node that may have joined again with it.
  };

  /// Nobody can tell a partition from a death, and the job must outlive both. So a node that is out
  /// of reach may be put out, if the coordinator reaches a majority or has waited long. A leaver
  /// would not come back, so that one is waited for first.
  bool is_as_good_as_dead(const Process& process, const wire::Record& record, NodeId judge) const {
    const auto parted_for = partings_.parted_for(judge, process.id());
    if (!parted_for) return false;
    int lead = 0;
    for (const wire::Member& member : record.members()) {
      if (!member.working()) continue;
      const Process& other = cluster_.process(member.info().id());
      // On its own host the coordinator can tell a death, and the dead have no vote.
      const auto host = cluster_.process(judge).machine().spec.host;
      if (!other.alive() && other.machine().spec.host == host) continue;
      const bool is_heard = other.alive() && !partings_.are_surely_parted(judge, other.id());
      lead += is_heard ? 1 : -1;
    }
    const bool must_wait = protocol::find_member(record, process.id())->has_deadline() &&
                           cluster_.now() < end_of_wait(process, judge) && !is_a_leaver_due(record);
    return (lead > 0 && !must_wait) || *parted_for >= kLongWait - kJustHealed;
  }

  /// Until then a majority waits for the copies of a node that is out of its reach.
  Seconds end_of_wait(const Process& process, NodeId judge) const {
    const Seconds parted_at = cluster_.now() - partings_.parted_for(judge, process.id()).value();
    const Seconds least = 2 * cluster_.scenario().settings.failure_timeout_s();
    const Seconds work = partings_.may_be_refused(judge, process.id()) ? 0 : parted_at - based_at_;
    return parted_at + std::min(kLongWait, std::max(least, work)) - kJustHealed;
  }

  bool is_a_leaver_due(const wire::Record& record) const {
    const Seconds margin = wire::release_within(cluster_.scenario().settings) / 8 + kJustHealed;
    return std::ranges::any_of(record.members(), [&](const wire::Member& member) {
      return member.has_deadline() && member.last_deadline() < job_time_ + margin;
    });
  }

  Processes with_absentees(Processes holders, const wire::Record& record) const {
    if (is_a_leaver_due(record)) return holders;
    for (const Process* process : cluster_.alive()) {
      const auto until = awaited_until_.find(&process->shelf());
      if (until != awaited_until_.end() && cluster_.now() < until->second)
        holders.push_back(process);
    }
    return holders;
  }

  void on_order(const wire::Order& order) {
    const std::pair serial(order.term(), order.serial());
    if (serial <= newest_order_ || order.era() != cluster_.record().era()) return;
    newest_order_ = serial;
    const Step on_disk = order.checkpoint_step();
    if (std::exchange(checkpoint_step_, on_disk) != on_disk || saved_ == 0)
      based_at_ = cluster_.now();
    if (order.saved_step() <= saved_ || order.saved_step() != order.kept().step()) return;
    if (!protocol::is_repair(order.kept())) expect_two_holders(order.saved_step(), "reported");
    set_saved(order.saved_step());
  }

  /// The copies that it spoilt are lost to a failure, whenever the node comes to find that out.
  void note_damage(const Process& process) {
    damaged_.insert(&process.shelf());
    wire::Inventory spoilt = process.copies().inventory();
    keep_only(process.copies(), false, spoilt);
    lost_.push_back({spoilt});
  }

  void set_saved(Step step) {
    saved_ = step;
    blame_.clear();
    std::erase_if(lost_, [&](const Lost& lost) {
      return std::ranges::none_of(lost.inventory.saves(),
                                  [&](const auto& save) { return save.step() >= step; });
    });
  }

  /// What a failure took counts, since a repair follows. What a release took does not.
  void expect_two_holders(Step step, const char* how) {
    if (step == 0 || step < saved_ || (saved_ == 0 && was_given_up_)) return;
    const auto alive = cluster_.alive();
    Stock stock = stock_of({alive.begin(), alive.end()});
    for (const Lost& lost : lost_) {
      const auto still_has_it = [&](const Process* process) {
        const auto has_some = [&](const wire::Holding& save) {
          return save.step() == step && !save.runs().empty();
        };
        return &process->shelf() == lost.shelf &&
               std::ranges::any_of(process->copies().inventory().saves(), has_some);
      };
      if (std::ranges::none_of(alive, still_has_it)) stock.push_back(lost.inventory);
    }
    if (reaches(stock, step, 2) || is_on_disk(step)) return;
    cluster_.fail("last copy: step {} was {} as saved, and one loss would take it", step, how);
  }

  void on_ending(const Processes& had, const wire::Record& written) {
    if (written.state() == wire::FINISHED || written.cause() == wire::CANCELLED) {
      saved_ = 0;
      return;
    }
    judge(had, {}, "the job stopped: " + written.outcome());
    give_up_save();
  }

  void judge(const Processes& before, const Processes& after, const std::string& decision) {
    if (saved_ == 0 || !is_surely_held(before)) return;
    Stock stock = stock_of(after);
    for (const Lost& lost : lost_) {
      if (!after.empty() && cluster_.now() < lost.killed_at + kSameMoment)
        stock.push_back(lost.inventory);
    }
    if (!reaches(stock, saved_, 1) && !is_on_disk(saved_)) blame_ = decision;
  }

  void give_up_save() {
    if (!blame_.empty() && !is_on_disk(saved_))
      cluster_.fail("last copy: step {} was saved, and was lost when {}", saved_, blame_);
    saved_ = damaged_on_disk_ = 0;
    was_given_up_ = true;
    blame_.clear();
  }

  /// The save itself, or one that has taken its place, with no copy that is damaged.
  bool is_surely_held(const Processes& holders) const {
    Stock stock;
    std::set<Step> wanted{saved_};
    for (const Process* process : holders) {
      auto& inventory = stock.emplace_back(process->copies().inventory());
      wanted.insert(std::max(saved_, inventory.kept_step()));
      if (damaged_.contains(&process->shelf())) keep_only(process->copies(), true, inventory);
    }
    return std::ranges::any_of(steps_held(stock, tiles(), 1),
                               [&](Step step) { return wanted.contains(step); });
  }

  void keep_only(const protocol::Copies& copies, bool intact, wire::Inventory& inventory) const {
    for (auto& save : *inventory.mutable_saves()) {
      auto held = protocol::tiles_of(save, tiles());
      std::erase_if(held, [&](TileId tile) {
        return is_intact(*copies.find(protocol::cut_of(save), tile)) != intact;
      });
      save = protocol::make_holding(protocol::cut_of(save), held);
    }
  }

  bool is_held(Step step, const Processes& holders, int times) const {
    return steps_held(stock_of(holders), tiles(), times).contains(step);
  }

  bool reaches(const Stock& stock, Step step, int times) const {
    const auto steps = steps_held(stock, tiles(), times);
    return steps.lower_bound(step) != steps.end();
  }

  /// Damage that nobody has found yet is no fault of a decision that relied on the checkpoint.
  bool is_on_disk(Step step) const {
    const auto disk = std::make_shared<Volume::Mount>(cluster_.job_volume(), 0);
    const auto manifests = store::Checkpoints(disk).list().manifests;
    return damaged_on_disk_ >= step || (!manifests.empty() && manifests[0].cursor().step() >= step);
  }

  static Stock stock_of(const Processes& holders) {
    Stock stock;
    for (const Process* process : holders) stock.push_back(process->copies().inventory());
    return stock;
  }

  Processes members() const { return members_of(cluster_.record()); }

  Processes members_of(const wire::Record& record) const {
    Processes living;
    for (const wire::Member& member : record.members()) {
      const Process& process = cluster_.process(member.info().id());
      if (process.alive()) living.push_back(&process);
    }
    return living;
  }

  std::size_t tiles() const { return cluster_.scenario().kernel_s.size(); }

  Cluster& cluster_;
  Partings partings_{cluster_};
  Step saved_ = 0;  ///< The last that was reported, or zero.
  bool was_given_up_ = false;
  std::string blame_;  ///< The decision that left the members without it.
  std::pair<std::uint64_t, std::uint64_t> newest_order_;
  std::vector<Lost> lost_;  ///< What died with processes that were not released.
  std::set<const store::Shelf*> damaged_;
  Step damaged_on_disk_ = 0;
  std::map<const store::Shelf*, Seconds> awaited_until_;
  Step checkpoint_step_ = 0;
  Seconds based_at_ = 0;  ///< All work since then would be lost with the save.
  Seconds job_time_ = 0;
};

}  // namespace

Step damaged_checkpoint(const Fault& fault) {
  if (fault.kind != FaultKind::kCheckpointDamage || fault.file.find(".trial") != std::string::npos)
    return 0;
  return std::stoull(fault.file.substr(fault.file.find('/') + 1));
}

std::unique_ptr<Watcher> check_last_copy(Cluster& cluster) {
  return std::make_unique<LastCopyCheck>(cluster);
}

}  // namespace bellows::sim
