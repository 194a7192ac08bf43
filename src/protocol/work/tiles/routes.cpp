#include "protocol/work/tiles/routes.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/work/tiles/rounds.hpp"

namespace bellows::protocol {

Routes::Routes(const Context& context, std::shared_ptr<const wire::Layout> layout)
    : channels_(context.config().channels),
      era_(context.record().era()),
      layout_(std::move(layout)) {
  std::vector<bool> is_known(layout_->nodes_size());
  for (TileId tile = 0; tile < context.tile_count(); ++tile) {
    const std::uint32_t index = layout_->owners(static_cast<int>(tile));
    if (is_known[index]) continue;
    is_known[index] = true;
    first_tiles_.push_back(tile);
    if (const wire::Member* member = context.view().member(owner_of(*layout_, tile)))
      peers_.emplace(member->info().id(), peer_of(*member));
  }
}

std::uint64_t Routes::send(std::vector<grid::Face>& faces) const {
  if (!channels_) return 0;
  std::uint64_t bytes = 0;
  std::vector<grid::Face> left = std::exchange(faces, {});
  std::vector<grid::Face> batch;
  while (!left.empty()) {
    // Votes are last, and are awaited first.
    const NodeId owner = owner_of(*layout_, left.back().tile);
    const auto its_own = std::ranges::partition(
        left, [&](const grid::Face& face) { return owner_of(*layout_, face.tile) != owner; });
    batch.assign(std::move_iterator(its_own.begin()), std::move_iterator(its_own.end()));
    left.erase(its_own.begin(), its_own.end());
    const std::uint64_t in_batch = bytes_in(batch);
    const auto peer = peers_.find(owner);
    if (peer != peers_.end() && channels_->send(peer->second, era_, batch)) {
      bytes += in_batch;
    } else {
      std::ranges::move(batch, std::back_inserter(faces));
    }
  }
  return bytes;
}

std::uint64_t bytes_in(const std::vector<grid::Face>& faces) {
  std::uint64_t bytes = 0;
  for (const grid::Face& face : faces) bytes += is_vote(face) ? 0 : face.cells->size();
  return bytes;
}

}  // namespace bellows::protocol
