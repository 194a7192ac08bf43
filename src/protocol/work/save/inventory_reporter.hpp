#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <tuple>

#include "protocol/core/context.hpp"
#include "protocol/work/save/copies.hpp"

namespace bellows::protocol {

/// Tells the catalog what the tally cannot: this node's copies of a save that is itemised, or of
/// one that has lost a copy here. It does so when they change, or the way to the coordinator does,
/// and now and then while the goal is open.
/// While copies are arriving, only leavers have any use for the news.
class InventoryReporter {
 public:
  InventoryReporter(Context& context, const Copies& copies) : context_(context), copies_(copies) {}

  /// Returns one if it is to be sent now.
  std::optional<wire::Inventory> advance(const std::function<bool(Cut)>& awaits);

 private:
  using Path = std::tuple<std::uint64_t, std::uint64_t, NodeId>;  ///< Term, shape and parent.

  bool is_listed(const wire::Goal& goal) const;
  bool has_moves_here(const wire::Goal& goal) const;
  wire::Inventory holdings() const;
  bool has_news(bool awaits_copies) const;

  Context& context_;
  const Copies& copies_;
  Bytes told_;  ///< The holdings of the last that was sent.
  Path told_by_;
  std::uint64_t revision_ = 0;  ///< The last that was looked at.
  std::size_t losses_ = 0;      ///< Of the kept save, by then.
  Seconds told_at_ = -kNever;
};

}  // namespace bellows::protocol
