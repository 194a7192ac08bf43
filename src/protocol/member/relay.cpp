#include "protocol/member/relay.hpp"

#include <algorithm>

#include "protocol/member/tuning.hpp"

namespace bellows::protocol {
namespace {

bool has_news(const wire::Report& report) {
  return report.has_inventory() || !report.seedings().empty() || report.cannot_hold() != 0 ||
         report.has_leave_by() || report.idle() || report.has_fault() ||
         !report.cannot_restore().empty() || !report.parts().empty() || report.has_trial() ||
         report.has_reach() || report.has_difference() || report.deposited_for() != 0 ||
         !report.keeps_failing().empty() || !report.disk_trouble().empty() ||
         report.is_busy_moving();
}

}  // namespace

void Relay::advance() {
  const Place& place = context_.places().newest();
  // A new coordinator, or a new path to it, has heard nothing yet.
  const std::pair path(place.shape, place.parent);
  const bool is_new_path = std::exchange(path_, path) != path;
  if (is_new_path) next_repeat_ = 0;
  const auto& own = context_.report();
  // Every node has an opinion in an audit, so those are not repeated with each heartbeat.
  if (own.serial() != reported_serial_ || (is_new_path && own.has_opinion()) ||
      (has_news(own) && context_.due(next_repeat_))) {
    reported_serial_ = own.serial();
    next_repeat_ = context_.after(
        std::max(context_.heartbeat_interval(), context_.repeat_interval(own.ByteSizeLong())));
    queue(own);
    if (place.parent == 0) context_.again();
  }
  const bool has_any = !reports_.empty() || !inventories_.empty();
  // Here a node's next report takes the place of its last. In the post they would pile up.
  if (place.parent == 0 || !has_any || context_.post().is_backed_up(place.parent)) return;
  if (context_.due(next_batch_)) send(place.parent);
}

void Relay::receive(wire::Reports reports) {
  for (auto& report : *reports.mutable_reports()) queue(std::move(report));
  for (auto& inventory : *reports.mutable_inventories()) queue(std::move(inventory));
}

void Relay::queue(wire::Inventory inventory) {
  auto& queued = inventories_[inventory.node()];
  if (inventory.revision() >= queued.revision()) queued = std::move(inventory);
}

void Relay::queue(wire::Report report) {
  auto& queued = reports_[report.node()];
  if (report.serial() >= queued.serial()) queued = std::move(report);
}

void Relay::send(NodeId parent) {
  wire::Message message;
  for (auto& [node, report] : take_reports()) {
    *message.mutable_reports()->add_reports() = std::move(report);
  }
  for (auto& [node, inventory] : take_inventories())
    *message.mutable_reports()->add_inventories() = std::move(inventory);
  context_.send(parent, wire::Lane::kControl, std::move(message));
  next_batch_ =
      context_.now() + std::max(tuning::kReportBatch,
                                tuning::kReportBatchForEach * context_.record().members_size());
}

std::map<NodeId, wire::Report> Relay::take_reports() {
  return std::exchange(reports_, {});
}

std::map<NodeId, wire::Inventory> Relay::take_inventories() {
  return std::exchange(inventories_, {});
}

}  // namespace bellows::protocol
