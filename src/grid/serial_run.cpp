#include "grid/serial_run.hpp"

#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::grid {

SerialRun::SerialRun(std::shared_ptr<const Engine> engine) : engine_(std::move(engine)) {
  Partial start;
  for (auto& inboxes : inboxes_) inboxes.resize(engine_->tiling().tile_count());
  for (TileId id = 0; id < engine_->tiling().tile_count(); ++id) {
    tiles_.push_back(engine_->start(id));
    start.merge(tiles_.back()->take_start());
    post(tiles_.back()->faces());
  }
  decision_ = engine_->first_decision(start);
}

Partial SerialRun::compute_tiles() {
  BELLOWS_CHECK(!finished());
  Partial total;
  for (TileId id = 0; id < tiles_.size(); ++id) {
    std::vector<Face>& inbox = inboxes_[step_ % 2][id];
    for (const Face& face : inbox) tiles_[id]->absorb(face);
    inbox.clear();
    total.merge(tiles_[id]->compute(*decision_.phase, decision_.globals, decision_.is_debut));
    post(tiles_[id]->faces());
  }
  return total;
}

void SerialRun::advance() {
  const Partial total = compute_tiles();
  decision_ = engine_->decide(++step_, *decision_.phase, decision_.globals, decision_.trail, total,
                              decision_.chapters);
}

void SerialRun::post(std::vector<Face> faces) {
  for (Face& face : faces) inboxes_[face.step % 2][face.tile].push_back(std::move(face));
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
