#include <algorithm>
#include <map>
#include <utility>

#include "protocol/copies/goal.hpp"
#include "protocol/core/view.hpp"
#include "protocol/member/exit.hpp"
#include "sim/checks/checks.hpp"

namespace bellows::sim {
namespace {

/// Holds the catalog, and the releases that rest on it, against what the nodes really hold.
class CatalogCheck : public Watcher {
 public:
  explicit CatalogCheck(Cluster& cluster) : cluster_(cluster) {}

  void on_message(const wire::Message& sent) override {
    const wire::Order& order = sent.order();
    const wire::Record& record = cluster_.record();
    const auto number = [](const auto& of) { return std::pair(of.term(), of.serial()); };
    if (number(order) <= number(order_) || order.term() != record.term()) return;
    order_ = order;
    const Process& coordinator = cluster_.process(record.coordinator());
    if (!coordinator.alive() || coordinator.catalog() == nullptr) return;
    for (const auto* goal : protocol::goals_of(order))
      check_claims(*coordinator.catalog(), protocol::cut_of(*goal));
  }

  void on_record(const wire::Record& before, const wire::Record& written) override {
    if (written.era() != order_.era() || written.term() != order_.term()) return;
    for (const wire::Member& member : before.members()) {
      const NodeId node = member.info().id();
      const auto* now = protocol::find_member(written, node);
      const bool is_let_go =
          now != nullptr ? !now->working()
                         : protocol::why_departed(written, node) == wire::Departure::RELEASED;
      if (member.working() && is_let_go && cluster_.process(node).alive())
        check_release(cluster_.process(node), written);
    }
  }

  void on_exit(const Process& process, const protocol::Outcome& outcome) override {
    const wire::Member* member = cluster_.member(process.id());
    if (outcome.why == protocol::kLeftUnreleased && member != nullptr && member->working())
      check_release(process, cluster_.record());
  }

 private:
  /// A node may have lost a copy since it last spoke.
  bool is_sound(const Process& process, protocol::Cut cut) const {
    return process.alive() && process.copies().losses(cut) == 0;
  }

  void check_claims(const protocol::Catalog& catalog, protocol::Cut cut) {
    const auto holders = catalog.holders(cut);
    for (TileId tile = 0; tile < holders.size(); ++tile) {
      for (const NodeId node : holders[tile]) {
        const Process& process = cluster_.process(node);
        const wire::Member* member = cluster_.member(node);
        if (member == nullptr || !member->working() || !is_sound(process, cut)) continue;
        if (process.copies().find(cut, tile) != nullptr) continue;
        cluster_.fail("catalog: {} is said to hold tile {} of step {}", process.machine().name,
                      tile, cut.step);
      }
    }
  }

  void check_release(const Process& leaver, const wire::Record& record) {
    const protocol::Cut kept = protocol::cut_of(order_.kept());
    const protocol::Cut next = protocol::cut_of(order_.next());
    if (order_.checkpoint_step() >= order_.saved_step()) return;
    // The coordinator may have kept the next save since its last order.
    std::map<protocol::Cut, std::vector<int>> copies;
    const auto tiles = static_cast<TileId>(cluster_.scenario().kernel_s.size());
    for (const protocol::Cut each : {kept, next}) copies[each].assign(tiles, 0);
    for (const wire::Member& member : record.members()) {
      const Process& process = cluster_.process(member.info().id());
      if (!member.working() || &process == &leaver) continue;
      if (!is_sound(process, kept)) return;
      for (auto& [each, counts] : copies) {
        for (TileId tile = 0; tile < tiles; ++tile)
          counts[tile] += process.copies().find(each, tile) != nullptr ? 1 : 0;
      }
    }
    if (order_.has_next() && std::ranges::min(copies[next]) >= 2) return;
    for (TileId tile = 0; tile < tiles; ++tile) {
      if (leaver.copies().find(kept, tile) == nullptr || copies[kept][tile] >= 2) continue;
      cluster_.fail("catalog: {} was let go with a second copy of tile {} of step {}",
                    leaver.machine().name, tile, kept.step);
    }
  }

  Cluster& cluster_;
  wire::Order order_;  ///< The newest.
};

}  // namespace

std::unique_ptr<Watcher> check_catalog(Cluster& cluster) {
  return std::make_unique<CatalogCheck>(cluster);
}

}  // namespace bellows::sim
