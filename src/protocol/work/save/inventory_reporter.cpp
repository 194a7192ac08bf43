#include "protocol/work/save/inventory_reporter.hpp"

#include <algorithm>
#include <utility>

#include "protocol/copies/goal.hpp"
#include "protocol/work/save/tuning.hpp"

namespace bellows::protocol {

bool InventoryReporter::is_listed(const wire::Goal& goal) const {
  return goal.cut() != 0 && (is_itemised(goal) || copies_.losses(cut_of(goal)) > 0);
}

bool InventoryReporter::has_moves_here(const wire::Goal& goal) const {
  return std::ranges::any_of(context_.record().copy_moves(), [&](const wire::CopyMove& move) {
    return move.cut() == goal.cut() && move.to() == context_.self();
  });
}

wire::Inventory InventoryReporter::holdings() const {
  wire::Inventory inventory;
  for (const auto* goal : goals_of(context_.order())) {
    if (is_listed(*goal)) *inventory.add_saves() = copies_.usable(cut_of(*goal));
  }
  return inventory;
}

bool InventoryReporter::has_news(bool awaits_copies) const {
  const auto& order = context_.order();
  return copies_.revision() != revision_ && (!awaits_copies || order.release_by() > 0 ||
                                             copies_.losses(cut_of(order.kept())) > losses_);
}

std::optional<wire::Inventory> InventoryReporter::advance(const std::function<bool(Cut)>& awaits) {
  // A recovery takes stock by itself.
  if (!context_.is_stepping()) return std::nullopt;
  const auto is_to_list = [&](const wire::Goal* goal) { return is_listed(*goal); };
  if (std::ranges::none_of(goals_of(context_.order()), is_to_list)) return std::nullopt;
  const bool awaits_copies = std::ranges::any_of(
      goals_of(context_.order()),
      [&](const wire::Goal* goal) { return is_listed(*goal) && awaits(cut_of(*goal)); });
  const Place& place = context_.places().newest();
  const Path path(context_.record().term(), place.shape, place.parent);
  // Nothing confirms one, and a goal that lacks it would stay open for good.
  const bool is_awaited =
      std::ranges::any_of(goals_of(context_.order()), [&](const wire::Goal* goal) {
        return is_listed(*goal) && (goal->is_open() || has_moves_here(*goal));
      });
  const bool may_be_lost =
      path != told_by_ ||
      (is_awaited && context_.has_passed(told_at_ + context_.failure_timeout()));
  const Seconds gap = tuning::kInventoryGapForEach * context_.record().members_size();
  const Seconds wait = has_news(awaits_copies) ? gap
                       : may_be_lost           ? std::max(gap, context_.heartbeat_interval())
                                               : kNever;
  if (wait == kNever || !context_.due(told_at_ + wait)) return std::nullopt;

  auto inventory = holdings();
  revision_ = copies_.revision();
  losses_ = copies_.losses(cut_of(context_.order().kept()));
  const Bytes listed = inventory.SerializeAsString();
  if (std::exchange(told_, listed) == listed && !may_be_lost) return std::nullopt;
  told_by_ = path;
  told_at_ = context_.now();
  inventory.set_node(context_.self());
  inventory.set_revision(revision_);
  return inventory;
}

}  // namespace bellows::protocol
