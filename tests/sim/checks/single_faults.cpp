#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/copies/cut.hpp"
#include "protocol/core/differences.hpp"
#include "sim/checks/checks.hpp"
#include "store/checkpoint/checkpoints.hpp"

namespace bellows::sim {
namespace {

/// No warning and no lack of memory excuses anything here. It goes by what the machines hold.
class SingleFaultCheck : public Watcher {
 public:
  explicit SingleFaultCheck(Cluster& cluster) : cluster_(cluster) {}

  /// The history can lag, so only a report that is fresh can be held against the machines.
  void on_event(const wire::Event& event) override {
    if (event.event() == "saved" && event.step() >= kept_step_ && event.t() > shrank_at_)
      check(event);
  }
  void on_message(const wire::Message& sent) override {
    if (sent.order().has_kept()) kept_step_ = sent.order().kept().step();
    const auto& order = sent.order();
    const auto& layout = cluster_.record().layout();
    if (order.open_until() > 0 && order.saved_step() > order.checkpoint_step() &&
        layout.number() == order.cursor().layout() && layout.nodes_size() > 1)
      cluster_.fail("single faults: step {} was saved, and the loop would take it",
                    order.saved_step());
  }
  void on_fault(const Fault& fault) override {
    has_damage_ = has_damage_ || fault.kind == FaultKind::kSpillDamage ||
                  fault.kind == FaultKind::kCheckpointDamage;
  }

  /// The coordinator may have known that a member goes before the ledger did.
  void on_record(const wire::Record& before, const wire::Record& written) override {
    if (written.members_size() < before.members_size()) shrank_at_ = written.written_at();
    if (written.term() != before.term()) suspicions_.clear();
    std::erase_if(suspicions_, [&](const Suspicion& suspicion) {
      if (written.written_at() < suspicion.at) return false;
      if (stays(written, suspicion.survivor)) cluster_.fail("{}", suspicion.what);
      return true;
    });
  }

 private:
  using Takes = std::function<bool(const MachineSpec&)>;
  struct Suspicion {
    NodeId survivor = 0;
    Seconds at = 0;
    std::string what;
  };

  static bool stays(const wire::Record& record, NodeId node) {
    const auto* member = protocol::find_member(record, node);
    return member != nullptr && !member->has_deadline() &&
           protocol::retirement_of(record, node) == nullptr &&
           !protocol::is_distrusted(record, *member);
  }

  void check(const wire::Event& saved) {
    const auto& members = cluster_.record().members();
    const auto lives = [&](const auto& it) { return cluster_.process(it.info().id()).alive(); };
    if (has_damage_ || cluster_.record().state() != wire::RUNNING ||
        !std::ranges::all_of(members, lives) || is_on_disk(saved.step()))
      return;
    const auto holders = holders_of(saved.step());
    for (const auto& [name, takes] : faults()) {
      const auto is_taken = [&, &takes = takes](const std::vector<MachineSpec>& tile) {
        return !tile.empty() && std::ranges::all_of(tile, takes);
      };
      if (std::ranges::none_of(holders, is_taken)) continue;
      for (const auto& member : members) {
        const NodeId node = member.info().id();
        if (member.joined_at() >= saved.t() || takes(cluster_.process(node).machine().spec) ||
            !stays(cluster_.record(), node))
          continue;
        suspicions_.push_back({node, saved.t(),
                               fmt::format("single faults: step {} was saved, and {} would take it",
                                           saved.step(), name)});
      }
    }
  }

  std::map<std::string, Takes> faults() const {
    std::map<std::string, Takes> all;
    all["a preemption"] = [](const MachineSpec& spec) { return spec.preemptible; };
    for (const Process* process : cluster_.alive()) {
      const MachineSpec at = process->machine().spec;
      all[fmt::format("host {}", at.host)] = [at](const auto& it) { return it.host == at.host; };
      if (cluster_.scenario().settings.saves_within_rack()) continue;
      all[fmt::format("rack {}", at.rack)] = [at](const auto& it) { return it.rack == at.rack; };
    }
    return all;
  }

  std::vector<std::vector<MachineSpec>> holders_of(Step step) const {
    std::vector<std::vector<MachineSpec>> holders(cluster_.scenario().kernel_s.size());
    for (const Process* process : cluster_.alive()) {
      const auto inventory = process->copies().inventory();
      for (const auto& save : inventory.saves()) {
        if (save.step() != step) continue;
        for (const TileId tile : protocol::tiles_of(save, holders.size()))
          holders[tile].push_back(process->machine().spec);
      }
    }
    return holders;
  }

  bool is_on_disk(Step step) const {
    const auto disk = std::make_shared<Volume::Mount>(cluster_.job_volume(), 0);
    const auto listing = store::Checkpoints(disk).list();
    return !listing.failures.empty() ||
           (!listing.manifests.empty() && listing.manifests[0].cursor().step() >= step);
  }

  Cluster& cluster_;
  Step kept_step_ = 0;
  Seconds shrank_at_ = 0;
  bool has_damage_ = false;
  std::vector<Suspicion> suspicions_;
};

}  // namespace

std::unique_ptr<Watcher> check_single_faults(Cluster& cluster) {
  return std::make_unique<SingleFaultCheck>(cluster);
}

}  // namespace bellows::sim
