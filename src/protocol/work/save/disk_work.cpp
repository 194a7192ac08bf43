#include "protocol/work/save/disk_work.hpp"

#include <algorithm>

namespace bellows::protocol {

DiskWork::DiskWork(Context& context, Copies& copies, Checkpoint& checkpoint, Replicas& replicas,
                   Receiver& receiver)
    : context_(context),
      copies_(copies),
      checkpoint_(checkpoint),
      replicas_(replicas),
      receiver_(receiver),
      tasks_(context.world()) {
  if (!checkpoint_) return;
  checkpoint_->new_era(receiver_, tasks_);
  writings_[checkpoint_->name()].parts = checkpoint_;
}

void DiskWork::order_changed() {
  const auto& order = context_.order();
  if (checkpoint_ && checkpoint_->name() != order.checkpoint().name()) checkpoint_.reset();
  if (order.has_checkpoint()) add(order.checkpoint());
  for (const auto& snapshot : order.snapshots()) add(snapshot);
  for (auto next = writings_.begin(); next != writings_.end();) {
    const auto& wanted = writing_named(order, next->first);
    next->second.parts->order_changed();
    next = wanted.name().empty() ? writings_.erase(next) : std::next(next);
  }
}

void DiskWork::add(const wire::Writing& order) {
  const auto [entry, is_new] = writings_.try_emplace(order.name());
  auto& parts = entry->second.parts;
  if (is_new)
    parts = std::make_shared<PartWriting>(context_, copies_, receiver_, tasks_, order.name());
  if (!order.has_snapshot()) checkpoint_ = parts;
  const bool takes_tiles = order.has_snapshot()
                               ? !order.has_manifest()
                               : order.takes_live_tiles() && !order.is_carried_over();
  if (is_new && takes_tiles) entry->second.taking.emplace(context_, replicas_, order);
  if (is_new && order.is_of_kept_save())
    begin_checkpoint(tiles_of_part(context_, order, context_.self()));
}

void DiskWork::take_if_wanted(const Replica& replica) {
  for (auto& [name, writing] : writings_) {
    if (writing.taking) writing.taking->take_if_wanted(replica);
  }
}

void DiskWork::advance(const LinkUse& link) {
  for (auto& [name, writing] : writings_) {
    // The order of a new era can come before its record does.
    if (writing_named(context_.order(), name).name().empty()) continue;
    if (writing.taking && writing.taking->is_done()) {
      writing.parts->begin(writing.taking->hand_over());
      writing.taking.reset();
    }
    writing.parts->advance(link);
  }
}

void DiskWork::begin_checkpoint(const std::vector<TileId>& tiles) {
  const auto& order = context_.order().checkpoint();
  std::vector<store::Copy> copies;
  copies.reserve(tiles.size());
  auto& parts = *writings_.at(order.name()).parts;
  for (const TileId tile : tiles) {
    const auto* copy = copies_.find(order.step(), tile);
    if (copy == nullptr)
      return parts.begin({std::nullopt, fmt::format("its copy of tile {} is gone", tile)});
    copies.push_back(*copy);
  }
  parts.begin({std::move(copies)});
}

bool DiskWork::has_begun_checkpoint() const {
  const auto found = writings_.find(context_.order().checkpoint().name());
  return found != writings_.end() && found->second.parts->has_begun();
}

bool DiskWork::is_needed() const {
  return std::ranges::any_of(writings_, [](const auto& entry) {
    return entry.second.taking || entry.second.parts->is_needed();
  });
}

void DiskWork::load(NodeId receiver, const wire::Pull& pull, Loaded loaded) {
  writings_.at(pull.part_of()).parts->load(receiver, pull, std::move(loaded));
}

Supply::Stock DiskWork::stock(NodeId receiver, const wire::Pull& pull) const {
  const auto found = writings_.find(pull.part_of());
  return found == writings_.end() ? Supply::Stock::kMissing
                                  : found->second.parts->stock(receiver, pull);
}

}  // namespace bellows::protocol
