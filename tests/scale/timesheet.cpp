#include "scale/timesheet.hpp"

#include <fmt/format.h>

#include <numeric>
#include <ranges>

#include "protocol/core/view.hpp"

namespace bellows::sim {

void Timesheet::on_kernel(const Process& process, TileId tile, Seconds took) {
  kernels_[{process.id(), tile}] += took;
}

void Timesheet::on_record(const wire::Record& /*before*/, const wire::Record& written) {
  layouts_.try_emplace(written.layout().number(), written.layout());
}

void Timesheet::on_event(const wire::Event& event) {
  const std::string& kind = event.event();
  if (kind != "step" && kind != "rollback" && kind != "started") return;
  if (kind == "step") close_superstep(event);
  if (kind == "rollback" && counts_)
    node_s_["recovering"] += (event.t() - began_at_) * static_cast<double>(cluster_.alive().size());
  kernels_.clear();
  began_at_ = event.t();
}

void Timesheet::close_superstep(const wire::Event& event) {
  const wire::Layout& layout = layouts_.at(event.layout());
  std::map<NodeId, Busy> busy;
  for (const auto& [key, took] : kernels_) {
    Busy& node = busy[key.first];
    (protocol::owner_of(layout, key.second) == key.first ? node.own_s : node.shadows_s) += took;
  }
  std::erase_if(busy, [](const auto& entry) { return entry.second.own_s == 0; });
  if (busy.empty()) return;
  const auto both = [](const auto& entry) { return entry.second.own_s + entry.second.shadows_s; };
  const auto last = *std::ranges::max_element(busy, {}, both);
  Busy all;
  for (const auto& [node, one] : busy) all = {all.own_s + one.own_s, all.shadows_s + one.shadows_s};

  const Seconds took = event.t() - began_at_;
  const Seconds longest = std::min(took, both(last));
  const auto owners = static_cast<double>(busy.size());
  const auto idle = static_cast<double>(cluster_.alive().size()) - owners;
  if (verbose_) {
    fmt::print(stderr, "{:9.3f} TOOK {:.2f} s on {}+{}: mean {:.2f}+{:.2f}, {} {:.2f}+{:.2f}\n",
               cluster_.now(), took, owners, idle, all.own_s / owners, all.shadows_s / owners,
               cluster_.process(last.first).machine().name, last.second.own_s,
               last.second.shadows_s);
  }
  const bool is_repeated = event.step() <= furthest_;
  furthest_ = std::max(furthest_, event.step());
  if (!counts_) return;
  if (is_repeated) {
    node_s_["repeating"] += took * (owners + idle);
    return;
  }
  node_s_["computing"] += all.own_s;
  node_s_["shadows"] += all.shadows_s;
  node_s_["without_tiles"] += took * idle;
  node_s_["waiting_for_the_busiest"] += longest * owners - all.own_s - all.shadows_s;
  node_s_["waiting_for_faces_or_newcomers"] += (took - longest) * owners;
}

nlohmann::json Timesheet::figures() const {
  const auto parts = node_s_ | std::views::values;
  const double all = std::accumulate(parts.begin(), parts.end(), 0.0);
  nlohmann::json shares;
  for (const auto& [name, node_s] : node_s_) shares[name] = std::round(1000 * node_s / all) / 1000;
  return shares;
}

}  // namespace bellows::sim
