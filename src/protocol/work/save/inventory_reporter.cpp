#include "protocol/work/save/inventory_reporter.hpp"

#include <algorithm>
#include <utility>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

bool InventoryReporter::has_news(bool awaits_copies) const {
  const auto& order = context_.order();
  return copies_.revision() != revision_ && (!awaits_copies || order.release_by() > 0 ||
                                             copies_.losses(order.kept().step()) > losses_);
}

std::optional<wire::Inventory> InventoryReporter::advance(bool awaits_copies) {
  // A recovery takes stock by itself.
  if (!context_.is_stepping()) return std::nullopt;
  const Place& place = context_.places().newest();
  const Path path(context_.record().term(), place.shape, place.parent);
  const bool may_be_lost = path != told_by_;
  const Seconds gap = tuning::kInventoryGapForEach * context_.record().members_size();
  const Seconds wait = has_news(awaits_copies) ? gap
                       : may_be_lost           ? std::max(gap, context_.heartbeat_interval())
                                               : kNever;
  if (wait == kNever || !context_.due(told_at_ + wait)) return std::nullopt;

  auto inventory = copies_.usable();
  revision_ = inventory.revision();
  losses_ = copies_.losses(context_.order().kept().step());
  inventory.clear_revision();
  const Bytes holdings = inventory.SerializeAsString();
  if (std::exchange(told_, holdings) == holdings && !may_be_lost) return std::nullopt;
  told_by_ = path;
  told_at_ = context_.now();
  inventory.set_node(context_.self());
  inventory.set_revision(revision_);
  return inventory;
}

}  // namespace bellows::protocol
