#include "protocol/bulk/cargo.hpp"

#include "base/check.hpp"
#include "base/hash.hpp"

namespace bellows::protocol {

wire::Offer offer_of(std::uint64_t transfer, const Cargo& cargo) {
  wire::Offer offer;
  offer.set_transfer(transfer);
  offer.set_step(cargo.step);
  for (const auto& piece : cargo.pieces) {
    auto& listed = *offer.add_pieces();
    listed.set_version(piece.version);
    listed.set_hash(piece.hash);
    listed.set_omitted(piece.bytes == nullptr);
    listed.set_size(piece.bytes ? piece.bytes->size() : 0);
  }
  return offer;
}

Cargo assemble(const wire::Offer& offer, const std::vector<Bytes>& chunks, store::Shelf& shelf) {
  Cargo cargo{offer.step()};
  auto next = chunks.begin();
  std::string_view left;
  for (const auto& listed : offer.pieces()) {
    const auto bytes = listed.omitted() ? nullptr : shelf.blank(listed.size());
    for (std::size_t filled = 0; bytes && filled < bytes->size();) {
      if (left.empty()) left = *next++;
      const auto copied = left.copy(bytes->data() + filled, bytes->size() - filled);
      left.remove_prefix(copied);
      filled += copied;
    }
    if (bytes && hash_bytes(*bytes) != listed.hash()) throw Damage("a bad checksum");
    cargo.pieces.push_back({listed.version(), listed.hash(), bytes});
  }
  return cargo;
}

}  // namespace bellows::protocol
