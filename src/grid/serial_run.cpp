#include "grid/serial_run.hpp"

#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::grid {

SerialRun::SerialRun(std::shared_ptr<const Engine> engine)
    : engine_(std::move(engine)),
      waiting_(engine_->tiling().tile_count()),
      decision_(engine_->first_decision()) {
  for (TileId id = 0; id < waiting_.size(); ++id) tiles_.push_back(engine_->start(id));
  for (const auto& tile : tiles_) exchange(tile->faces());
}

void SerialRun::advance() {
  BELLOWS_CHECK(!finished());
  Partial total;
  for (TileId id = 0; id < tiles_.size(); ++id) {
    total.merge(tiles_[id]->compute(*decision_.phase, decision_.globals));
    for (const Face& face : waiting_[id]) tiles_[id]->absorb(face);
    waiting_[id].clear();
    exchange(tiles_[id]->faces());
  }
  decision_ = engine_->decide(++step_, *decision_.phase, decision_.globals, total);
}

void SerialRun::exchange(const std::vector<Face>& faces) {
  for (const Face& face : faces) {
    if (tiles_[face.tile]->step() == face.step) {
      tiles_[face.tile]->absorb(face);
    } else {
      waiting_[face.tile].push_back(face);
    }
  }
}

std::string SerialRun::digest() const {
  std::uint64_t sum = 0;
  for (TileId id = 0; id < tiles_.size(); ++id) {
    for (std::uint32_t field = 0; field < engine_->field_count(); ++field) {
      sum += digest_term(id, field, hash_bytes(tiles_[id]->pack(field)));
    }
  }
  return digest_text(sum, decision_.globals);
}

}  // namespace bellows::grid
