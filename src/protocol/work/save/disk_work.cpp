#include "protocol/work/save/disk_work.hpp"

#include <algorithm>

namespace bellows::protocol {

DiskWork::DiskWork(Context& context, Copies& copies, Checkpoint& checkpoint)
    : context_(context), copies_(copies), checkpoint_(checkpoint), tasks_(context.world()) {
  if (!checkpoint_) return;
  checkpoint_->new_era(tasks_);
  writings_[checkpoint_->name()] = checkpoint_;
}

void DiskWork::order_changed() {
  const auto& order = context_.order();
  if (checkpoint_ && checkpoint_->name() != order.checkpoint().name()) checkpoint_.reset();
  if (order.has_checkpoint()) add(order.checkpoint());
  for (const auto& snapshot : order.snapshots()) add(snapshot);
  for (auto next = writings_.begin(); next != writings_.end();) {
    next->second->order_changed();
    const bool is_over = writing_named(order, next->first).name().empty();
    next = is_over ? writings_.erase(next) : std::next(next);
  }
}

void DiskWork::add(const wire::Writing& order) {
  auto& parts = writings_[order.name()];
  if (!parts) parts = std::make_shared<PartWriting>(context_, copies_, tasks_, order);
  if (!order.has_snapshot()) checkpoint_ = parts;
}

void DiskWork::advance(const LinkUse& link, const std::function<const CopyTask*(Cut)>& task_for) {
  for (auto& [name, parts] : writings_) {
    // The order of a new era can come before its record does.
    if (!writing_named(context_.order(), name).name().empty())
      parts->advance(link, task_for(parts->cut()));
  }
}

void DiskWork::spoil(Cut cut, TileId tile, const std::string& error) {
  for (auto& [name, parts] : writings_) {
    if (parts->cut() == cut) parts->spoil(tile, error);
  }
}

bool DiskWork::is_needed() const {
  return std::ranges::any_of(writings_, [](const auto& it) { return it.second->is_needed(); });
}

}  // namespace bellows::protocol
