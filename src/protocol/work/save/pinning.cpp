#include "protocol/work/save/pinning.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "protocol/work/save/shelving.hpp"
#include "protocol/work/save/tuning.hpp"

namespace bellows::protocol {

/// A tile is pinned in no time and shelved later, while it computes on. Until then its old values
/// take up memory. So if there is no room for them, it waits until it has been shelved.
Replicas::Visit Pinning::whole(TileId tile, How how, Done done) {
  const auto shelf = context_.config().shelf;
  auto room = shelf->claim(context_.engine().packed_bytes(tile) + replicas_.list_bytes(tile));
  const bool has_room = room != nullptr;
  const auto pinned = std::make_shared<std::optional<PinnedTile>>();
  const auto copy = std::make_shared<std::optional<store::Copy>>();
  const std::uint64_t borrowable_bytes =
      context_.threads() * tuning::kBorrowedBytes / std::max<std::size_t>(1, replicas_.size());
  const auto to_shelf = [=, engine = context_.config().engine,
                         phase = context_.order().cursor().phase()] {
    auto taken = *std::exchange(*pinned, std::nullopt);
    taken.borrowable_bytes = how.may_borrow ? borrowable_bytes : 0;
    for (const auto& [field, cells] : taken.changed) {
      if (engine->fills(phase, field)) taken.about_to_change.insert(field);
    }
    if (how.is_own) check_unchanged(taken);
    taken.unchanged.clear();
    return how.in_place ? leave_in_place(std::move(taken)) : shelve(std::move(taken), *shelf);
  };
  auto work = [=, room = std::move(room), earlier = copies_.newest(tile),
               fields = context_.engine().field_count()](const grid::Tile& at_rest) {
    pinned->emplace(tile, at_rest, fields, earlier).room = room;
    if (!has_room) *copy = to_shelf();
  };
  if (!has_room) count_spilling(1);
  auto visited = [=, this, done = std::move(done)](const std::string& error) {
    if (!has_room) count_spilling(-1);
    if (!has_room || !error.empty()) return done({std::move(*copy), error});
    tasks_.run(Pool::kPin, "pin", tile, to_shelf, done);
  };
  return {"pin", std::move(work), std::move(visited), has_room, Pool::kPin};
}

Replicas::Visit Pinning::selected(TileId tile, const wire::Snapshot& snapshot,
                                  std::shared_ptr<const grid::Selection> selection,
                                  Done done) const {
  const auto copy = std::make_shared<store::Copy>(store::Copy{tile});
  auto work = [copy, selection = std::move(selection), fields = snapshot.fields(),
               shelf = context_.config().shelf](const grid::Tile& cells) {
    copy->step = cells.step();
    for (int nth = 0; nth < fields.size(); ++nth) {
      const SharedBytes cut = selection->cut(nth, copy->tile, share(cells.pack(fields[nth])));
      copy->fields.push_back(
          {copy->step, shelf->put_anyway(Buffer::copy_of(*cut), hash_bytes(*cut))});
    }
  };
  auto visited = [copy, done = std::move(done)](const std::string& error) {
    error.empty() ? done({std::move(*copy)}) : done({.error = error});
  };
  return {"snapshot", std::move(work), std::move(visited)};
}

void Pinning::count_spilling(int more_tiles) {
  spilling_s_ = spilling_s();
  spilling_counted_at_ = context_.now();
  tiles_spilling_ += more_tiles;
}

Seconds Pinning::spilling_s() const {
  return spilling_s_ + (tiles_spilling_ > 0 ? context_.now() - spilling_counted_at_ : 0);
}

}  // namespace bellows::protocol
