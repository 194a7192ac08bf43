#include "protocol/work/audit/audit_sample.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "protocol/work/audit/tuning.hpp"
#include "protocol/work/tiles/replicas.hpp"
#include "store/disk/files.hpp"

namespace bellows::protocol {

Cargo pack_audit_sample(PinnedSeed seed, std::vector<grid::Face> faces,
                        wire::AuditSample audit_sample) {
  Cargo cargo = pack_seed(std::move(seed));
  for (grid::Face& face : faces) {
    const SharedBytes cells = std::move(face.cells);
    if (cells->size() > tuning::kLargestFaceInOffer) {
      audit_sample.add_sides_in_pieces(face.side);
      cargo.pieces.push_back({cargo.step, hash_bytes(*cells), Buffer::copy_of(*cells)});
    } else {
      auto& listed = *audit_sample.add_faces();
      listed.set_side(face.side);
      listed.set_cells(*cells);
    }
  }
  cargo.audit_sample = audit_sample.SerializeAsString();
  return cargo;
}

UnpackedAuditSample unpack_audit_sample(const grid::Engine& engine, Cargo cargo) {
  UnpackedAuditSample unpacked;
  auto& audit_sample = unpacked.audit_sample;
  const bool is_parsed = audit_sample.ParseFromString(cargo.audit_sample);
  const std::size_t of_faces = audit_sample.sides_in_pieces().size();
  const bool is_of_start = cargo.step == 0 && cargo.pieces.size() == of_faces;
  const std::size_t of_seed = is_of_start ? 0 : engine.field_count() + 1;
  if (!is_parsed || !audit_sample.has_cursor() || cargo.pieces.size() != of_seed + of_faces ||
      audit_sample.tile() >= engine.tiling().tile_count())
    throw Error("its audit sample cannot be read");
  for (auto& face : *audit_sample.mutable_faces())
    unpacked.faces.emplace_back(face.side(), share(std::move(*face.mutable_cells())));
  for (int nth = 0; nth < audit_sample.sides_in_pieces_size(); ++nth) {
    unpacked.faces.emplace_back(audit_sample.sides_in_pieces(nth),
                                share(Bytes(cargo.pieces[of_seed + nth].bytes.text())));
  }
  cargo.pieces.resize(of_seed);
  const TileId id = audit_sample.tile();
  const auto seeded = is_of_start ? nullptr : unpack_seed(engine, id, std::move(cargo));
  unpacked.make_tile = [&engine, id, seeded] {
    return seeded ? seeded : std::shared_ptr<grid::Tile>(engine.start(id));
  };
  return unpacked;
}

wire::Comparison compute_again(const UnpackedAuditSample& unpacked) {
  const auto& audit_sample = unpacked.audit_sample;
  const auto tile = unpacked.make_tile();
  for (const auto& [side, cells] : unpacked.faces)
    tile->absorb({audit_sample.tile(), side, tile->step(), cells});
  const auto& cursor = audit_sample.cursor();
  tile->mark_as_audit_sample();
  const auto partial = tile->compute(cursor.phase(), cursor.globals(), cursor.is_debut());
  wire::Comparison comparison;
  comparison.set_tile(audit_sample.tile());
  comparison.set_step(tile->step());
  comparison.set_phase(audit_sample.cursor().phase());
  comparison.set_owner(audit_sample.owner());
  comparison.set_owner_name(audit_sample.owner_name());
  comparison.set_owners_hash(audit_sample.hash());
  comparison.set_hash(hash_of_result(*tile, partial));
  return comparison;
}

void write_audit_sample(store::Disk& disk, const std::string& path, const Cargo& cargo) {
  const Bytes head = store::with_checksum(offer_of(0, cargo).SerializeAsString(), path);
  const std::uint64_t length = head.size();
  store::replace_file(disk, path, "new", [&](store::Disk::Writer& file) {
    file.append(Bytes(reinterpret_cast<const char*>(&length), sizeof length) + head);
    for (const auto& piece : cargo.pieces) file.append(piece.bytes.text());
  });
}

Cargo read_audit_sample(store::Disk& disk, const std::string& path) {
  const std::uint64_t end = disk.size(path).value_or(0);
  std::uint64_t offset = 0;
  const auto take = [&](std::uint64_t size) {
    Bytes bytes = size <= end - offset ? disk.read(path, offset, size) : Bytes();
    if (bytes.size() != size) throw Error("{} is missing, or cut short", path);
    offset += size;
    return bytes;
  };
  std::uint64_t length = 0;
  std::memcpy(&length, take(sizeof length).data(), sizeof length);
  wire::Offer offer;
  if (!offer.ParseFromString(store::without_checksum(take(length), path)))
    throw Error("{} is damaged", path);
  Cargo cargo = room_for(offer);
  for (const auto& piece : cargo.pieces) {
    for (std::uint64_t at = 0; at < piece.bytes.size(); at += tuning::kAuditSampleBlockBytes) {
      const Bytes block = take(std::min(tuning::kAuditSampleBlockBytes, piece.bytes.size() - at));
      std::ranges::copy(block, piece.bytes.chars() + at);
    }
  }
  check(cargo);
  return cargo;
}

}  // namespace bellows::protocol
