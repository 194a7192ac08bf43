#include "protocol/work/save/snapshot_taking.hpp"

#include <utility>

#include "base/hash.hpp"
#include "protocol/core/writings.hpp"
#include "protocol/work/save/shelving.hpp"

namespace bellows::protocol {

SnapshotTaking::SnapshotTaking(Context& context, Replicas& replicas, const wire::Writing& order)
    : context_(context),
      replicas_(replicas),
      step_(order.step()),
      snapshot_(order.snapshot()),
      selection_(order.has_snapshot()
                     ? std::make_shared<grid::Selection>(context.settings().schema(), snapshot_)
                     : nullptr),
      self_(std::make_shared<SnapshotTaking*>(this)) {
  const auto tiles = tiles_of_part(context, order, context.self());
  to_visit_.insert(tiles.begin(), tiles.end());
  wanted_ = tiles.size();
  taken_.value.emplace();
  for (const TileId tile : tiles) {
    if (const auto* replica = replicas.find(tile)) take_if_wanted(*replica);
  }
}

/// A tile that has only just become this node's may be some supersteps behind.
void SnapshotTaking::take_if_wanted(const Replica& replica) {
  if (replica.step < step_ || to_visit_.erase(replica.id) == 0) return;
  replicas_.visit(replica.id,
                  [self = std::weak_ptr(self_), tile = replica.id](const Replica* at_rest) {
                    const auto alive = self.lock();
                    return alive ? (*alive)->visit(tile, at_rest) : std::nullopt;
                  });
}

std::optional<Replicas::Visit> SnapshotTaking::visit(TileId tile, const Replica* at_rest) {
  if (at_rest == nullptr || at_rest->step != step_) {
    fail(fmt::format("tile {} is no longer at superstep {}", tile, step_));
    return std::nullopt;
  }
  const auto copy = std::make_shared<store::Copy>(store::Copy{tile, step_});
  auto work = [copy, selection = selection_, fields = snapshot_.fields(),
               field_count = context_.engine().field_count(),
               shelf = context_.config().shelf](const grid::Tile& cells) {
    if (!selection) *copy = shelve(Snapshot(copy->tile, cells, field_count, {}), *shelf);
    for (int nth = 0; nth < fields.size(); ++nth) {
      const SharedBytes cut = selection->cut(nth, copy->tile, share(cells.pack(fields[nth])));
      copy->fields.push_back(
          {copy->step, shelf->put_anyway(Buffer::copy_of(*cut), hash_bytes(*cut))});
    }
  };
  auto done = [self = std::weak_ptr(self_), copy](const std::string& error) {
    const auto alive = self.lock();
    if (!alive || !(*alive)->taken_.value) return;
    error.empty() ? (*alive)->taken_.value->push_back(std::move(*copy)) : (*alive)->fail(error);
  };
  return Replicas::Visit{"snapshot", std::move(work), std::move(done)};
}

void SnapshotTaking::fail(std::string error) {
  taken_ = {.error = std::move(error)};
  context_.again();
}

Result<std::vector<store::Copy>> SnapshotTaking::hand_over() {
  return std::move(taken_);
}

}  // namespace bellows::protocol
