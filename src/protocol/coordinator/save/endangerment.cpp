#include "protocol/coordinator/save/endangerment.hpp"

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/coordinator/save/tuning.hpp"
#include "protocol/coordinator/state/drains.hpp"
#include "protocol/core/last_copies.hpp"

namespace bellows::protocol {
namespace {

/// Nothing while the drain is too young to tell. If no seed has come by then, the links say it.
std::optional<Seconds> seeded_at(const CoordinatorState& state, const wire::Resize& drain,
                                 double link_bytes_per_s) {
  if (const auto at = state.seeded_at(drain)) return at;
  if (drain.awaits() != 0 || state.context.job_time() < drain.began_at() + state.last_moments())
    return std::nullopt;
  return drain.began_at() +
         static_cast<double>(drain.bytes()) / (drain.nodes_size() * link_bytes_per_s);
}

/// How many of the last copies the busiest link has to carry. Two holders share each one's sending.
double busiest_share(const View& view, const wire::Layout& layout) {
  const auto tiles = tiles_only_on_leavers(view, layout);
  std::vector<double> sent(layout.nodes_size());
  for (const TileId tile : tiles) {
    sent[layout.owners(static_cast<int>(tile))] += 0.5;
    sent[layout.keepers(static_cast<int>(tile))] += 0.5;
  }
  const auto staying = std::ranges::count_if(view.record().members(), [](const auto& member) {
    return member.working() && !is_draining(member);
  });
  if (staying == 0) return 0;
  return std::max(std::ranges::max(sent),
                  static_cast<double>(tiles.size()) / static_cast<double>(staying));
}

}  // namespace

bool is_kept_save_endangered(const CoordinatorState& state, double link_bytes_per_s) {
  const auto& kept = state.order().kept();
  const auto layout = state.context.layout(kept.layout());
  if (!layout || state.is_save_on_disk() || state.order().release_by() == 0) return false;
  if (kept.is_endangered()) return true;
  const auto& view = state.context.view();
  return std::ranges::any_of(resizes_in_target(view.record()), [&](const wire::Resize& drain) {
    const Seconds killed_at = first_last_deadline(view, drain);
    const auto ends_at = seeded_at(state, drain, link_bytes_per_s);
    // Its own cut is then arriving as fast as the links allow, and the job can stand still for it.
    if (state.bytes_done(drain) >= drain.bytes() &&
        state.order().next().layout() == view.record().target().number())
      return false;
    // A new cut needs a boundary after the last seed.
    if (drain.tiles().empty() || !ends_at || *ends_at + state.order().step_s() < killed_at)
      return false;
    const auto tiles = busiest_share(view, *layout);
    const Seconds tile_s = (*ends_at - drain.began_at()) * drain.nodes_size() / drain.tiles_size();
    const Seconds in_hand = tuning::kTimeForLastCopies * tiles * tile_s + state.last_moments();
    return tiles > 0 && state.context.job_time() + in_hand > killed_at;
  });
}

}  // namespace bellows::protocol
