#include "protocol/work/save/read_watch.hpp"

#include <algorithm>
#include <utility>

#include "protocol/core/disk_patience.hpp"

namespace bellows::protocol {

void ReadWatch::advance(const std::vector<TileId>& owned, Replicas& replicas) {
  const bool is_reading = context_.record().restore().source() == wire::Restore::CHECKPOINT &&
                          !context_.is_stepping() && replicas.size() < owned.size();
  const bool has_moved = std::exchange(restored_, replicas.size()) != replicas.size();
  if ((has_moved || !is_reading) && context_.report().read_hangs()) {
    context_.edit_report().clear_read_hangs();
    context_.edit_report().clear_cannot_restore();
  }
  if (!is_reading || !context_.report().cannot_restore().empty()) return;
  if (has_moved || hangs_at_ == kNever) hangs_at_ = context_.after(hang_time(context_));
  if (!context_.due(hangs_at_)) return;
  auto& report = context_.edit_report();
  report.set_cannot_restore(fmt::format("a read of checkpoint {} has not returned for {:.0f} s",
                                        context_.record().restore().checkpoint(),
                                        hang_time(context_)));
  report.set_unread_tile(
      *std::ranges::find_if(owned, [&](TileId tile) { return replicas.find(tile) == nullptr; }));
  report.set_read_hangs(true);
}

}  // namespace bellows::protocol
