#include "protocol/work/save/inventory_reporter.hpp"

#include <algorithm>
#include <utility>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

bool InventoryReporter::is_listed(const wire::SaveOrder& save) const {
  return save.id() != 0 && (is_itemised(save) || copies_.losses(save.step()) > 0);
}

wire::Inventory InventoryReporter::holdings() const {
  const auto& [kept, save] = std::tie(context_.order().kept(), context_.order().save());
  wire::Inventory inventory;
  if (is_listed(save)) *inventory.add_saves() = copies_.usable(cut_of(save));
  if (is_listed(kept) && cut_of(kept) != cut_of(save))
    *inventory.add_saves() = copies_.usable(cut_of(kept));
  return inventory;
}

bool InventoryReporter::has_news(bool awaits_copies) const {
  const auto& order = context_.order();
  return copies_.revision() != revision_ && (!awaits_copies || order.release_by() > 0 ||
                                             copies_.losses(order.kept().step()) > losses_);
}

std::optional<wire::Inventory> InventoryReporter::advance(bool awaits_copies) {
  // A recovery takes stock by itself.
  if (!context_.is_stepping()) return std::nullopt;
  if (!is_listed(context_.order().kept()) && !is_listed(context_.order().save()))
    return std::nullopt;
  const Place& place = context_.places().newest();
  const Path path(context_.record().term(), place.shape, place.parent);
  const bool may_be_lost = path != told_by_;
  const Seconds gap = tuning::kInventoryGapForEach * context_.record().members_size();
  const Seconds wait = has_news(awaits_copies) ? gap
                       : may_be_lost           ? std::max(gap, context_.heartbeat_interval())
                                               : kNever;
  if (wait == kNever || !context_.due(told_at_ + wait)) return std::nullopt;

  auto inventory = holdings();
  revision_ = copies_.revision();
  losses_ = copies_.losses(context_.order().kept().step());
  const Bytes listed = inventory.SerializeAsString();
  if (std::exchange(told_, listed) == listed && !may_be_lost) return std::nullopt;
  told_by_ = path;
  told_at_ = context_.now();
  inventory.set_node(context_.self());
  inventory.set_revision(revision_);
  return inventory;
}

}  // namespace bellows::protocol
