#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

bool takes_a_copy(const wire::Event& event) {
  return event.event() == "lost" || event.event() == "set_aside" || event.event() == "exposed";
}

/// It takes nobody's word for where the copies are. Nodes are killed the moment that a save or a
/// release is reported, a released node's data is gone at once, and the next rollback tells.
class SaveCheck : public Watcher {
 public:
  explicit SaveCheck(Cluster& cluster) : cluster_(cluster) {}

  void on_record(const wire::Record& before, const wire::Record& written) override {
    if (std::ranges::any_of(written.events(), takes_a_copy)) is_save_untouched_ = false;
    for (const wire::Member& member : before.members()) {
      if (member.working() || cluster_.member(member.info().id()) != nullptr) continue;
      harmless_.emplace(member.info().name(), written.version());
    }
    for (const wire::Member& member : before.members()) {
      const auto& info = member.info();
      if (written.state() == wire::RUNNING && member.has_deadline())
        freed_[{info.name(), written.version()}] = info.id();
    }
    // A ledger that went back cannot name those who died with the only newer record.
    const auto is_dead = [&](const wire::Member& member) {
      return !cluster_.process(member.info().id()).alive();
    };
    if (written.version() <= before.version() && std::ranges::all_of(before.members(), is_dead))
      saved_.reset();
    std::set<std::uint32_t> hosts;
    for (const auto owner : written.layout().owners()) {
      hosts.insert(
          cluster_.process(written.layout().nodes(static_cast<int>(owner))).machine().spec.host);
    }
    if (hosts.size() == 1) on_one_host_.insert(written.layout().number());
    if (written.restore().write_only() && overflows(written.layout()))
      overflowed_.insert(written.restore().cursor().step());
  }

  void on_fault(const Fault& fault) override {
    if (fault.kind == FaultKind::kSpillDamage) damaged_.insert(fault.machines[0]->process);
    damaged_on_disk_ = std::max(damaged_on_disk_, damaged_checkpoint(fault));
  }

  /// Clients are told where the copies are, for as long as nothing can have taken one.
  void on_reply(const wire::Request& /*asked*/, const wire::Reply& reply,
                Seconds asked_at) override {
    const wire::JobStatus& status = reply.status();
    check_holders_are_not_released(status, asked_at);
    if (status.saved_step() != saved_ || !is_save_untouched_ || !damaged_.empty()) return;
    for (const auto& holders : status.holders()) {
      if (holders.nodes_size() >= 2) continue;
      return cluster_.fail("saves: a tile of step {} was shown with {} holders", *saved_,
                           holders.nodes_size());
    }
  }

  void on_event(const wire::Event& event) override {
    const std::string& kind = event.event();
    if (event.has_layout()) layouts_since_save_.insert(event.layout());
    if (kind == "step") layout_of_step_[event.step()] = event.layout();
    for (const Process* process : damaged_) {
      if ((kind == "lost" || kind == "released") && event.node() == process->machine().name)
        departed_.insert(process);
    }
    if (kind == "saved") on_saved(event.step());
    // A successor may collect a save's event only after it has logged a later loss.
    if (takes_a_copy(event)) copy_taken_at_ = event.t();
    if (kind == "saved" && event.t() < copy_taken_at_) is_save_untouched_ = false;
    // One that was set aside has been counted already when it is called lost.
    if (kind == "set_aside") set_aside_.insert(event.node());
    const bool is_loss =
        kind == "set_aside" || (kind == "lost" && set_aside_.erase(event.node()) == 0);
    if (kind == "joined") set_aside_.erase(event.node());
    if (const auto freed = freed_.find({event.node(), event.version()});
        kind == "released" && freed != freed_.end())
      released_at_.emplace(freed->second, cluster_.now());
    if (is_loss && harmless_.erase({event.node(), event.version()}) == 0) on_lost(event);
    if (kind == "warning" && event.why().ends_with("by way of a checkpoint"))
      is_said_to_overflow_ = true;
    if (kind == "exposed") is_exposed_ = true;
    if (kind == "checkpoint") on_disk_ = event.step();
    if (kind == "suspended" || kind == "failed") {
      if (saved_ > on_disk_ && one_loss_at_most())
        cluster_.fail("saves: the job stopped without writing step {} to disk", *saved_);
      saved_.reset();
    }
    if (kind == "rollback") on_rollback(event);
  }

 private:
  void check_holders_are_not_released(const wire::JobStatus& status, Seconds asked_at) {
    for (const auto& holders : status.holders()) {
      for (const auto index : holders.nodes()) {
        const auto released = released_at_.find(status.nodes(static_cast<int>(index)).info().id());
        if (released != released_at_.end() && released->second < asked_at)
          return cluster_.fail("saves: node {} was shown to hold a copy after its release",
                               released->first);
      }
    }
  }

  bool overflows(const wire::Layout& layout) const {
    const Scenario& scenario = cluster_.scenario();
    std::vector<std::uint64_t> held(layout.nodes_size());
    for (int tile = 0; tile < layout.owners_size(); ++tile)
      held[layout.owners(tile)] += scenario.workload.engine().live_bytes(tile);
    return std::ranges::max(held) > scenario.memory_bytes;
  }

  void on_saved(Step step) {
    saved_ = step;
    is_save_untouched_ = std::ranges::none_of(cluster_.record().events(), takes_a_copy);
    losses_.clear();
    is_exposed_ = false;
    layouts_since_save_.erase(layouts_since_save_.begin(),
                              layouts_since_save_.lower_bound(layout_of_step_[step]));
    // A full disk delays the history, so one that is dead by now may still have held this save.
    std::erase_if(damaged_, [&](const Process* process) {
      return !process->alive() && departed_.contains(process);
    });
  }

  void on_lost(const wire::Event& event) {
    losses_.push_back(&*std::ranges::find(cluster_.machines(), event.node(), &Machine::name));
  }

  /// A whole host counts as one loss, unless the job had no other to put the copies on.
  /// Where a checkpoint stands for the second copies, damage to it is a loss too.
  bool one_loss_at_most() const {
    if (is_exposed_ && damaged_on_disk_ >= saved_) return losses_.empty() && damaged_.empty();
    if (losses_.size() + damaged_.size() <= 1) return true;
    const auto on_one_host = [&](std::uint64_t layout) { return on_one_host_.contains(layout); };
    return damaged_.empty() && std::ranges::none_of(layouts_since_save_, on_one_host) &&
           std::ranges::all_of(losses_, [&](const Machine* machine) {
             return machine->spec.host == losses_[0]->spec.host;
           });
  }

  void on_rollback(const wire::Event& event) {
    const bool survived = saved_ && event.step() >= *saved_;
    // A save that its holders have no room to bring to life may go by way of the disk.
    // If the disk has come as far already, no layout is made for it that could be checked.
    const Scenario& scenario = cluster_.scenario();
    const auto& engine = scenario.workload.engine();
    const bool may_overflow =
        engine.live_bytes(0) * engine.tiling().tile_count() > scenario.memory_bytes;
    const bool is_that_save = event.source() == "memory" || overflowed_.contains(event.step()) ||
                              (is_said_to_overflow_ && may_overflow) || is_exposed_;
    is_said_to_overflow_ = false;
    // A checkpoint that is further on may be better than memory.
    const bool is_further = saved_ && event.step() > *saved_;
    if (saved_ && one_loss_at_most() && !(survived && is_that_save) && !is_further) {
      cluster_.fail("saves: step {} was saved, but after {} lost it went back to {} from {}",
                    *saved_, losses_.size(), event.step(), event.source());
    }
    if (!survived || event.source() != "memory") saved_.reset();
  }

  Cluster& cluster_;
  std::optional<Step> saved_;
  std::optional<Step> on_disk_;
  Step damaged_on_disk_ = 0;
  bool is_save_untouched_ = false;
  bool is_exposed_ = false;  ///< Since that save was reported.
  Seconds copy_taken_at_ = 0;
  bool is_said_to_overflow_ = false;
  std::vector<const Machine*> losses_;                        ///< Since that save was reported.
  std::set<const Process*> damaged_;                          ///< Whose spilled copies may be bad.
  std::set<std::pair<std::string, std::uint64_t>> harmless_;  ///< Newcomers, by when they went.
  std::set<const Process*> departed_;  ///< Of those, as far as the history has come.
  std::set<std::string> set_aside_;
  std::map<std::pair<std::string, std::uint64_t>, NodeId> freed_;  ///< By name and version.
  std::map<NodeId, Seconds> released_at_;
  std::set<std::uint64_t> on_one_host_;
  std::set<Step> overflowed_;
  std::set<std::uint64_t> layouts_since_save_;
  std::map<Step, std::uint64_t> layout_of_step_;
};

}  // namespace

std::unique_ptr<Watcher> check_saves(Cluster& cluster) {
  return std::make_unique<SaveCheck>(cluster);
}

}  // namespace bellows::sim
