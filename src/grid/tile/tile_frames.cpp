#include "grid/tile/tile_frames.hpp"

#include <memory>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "grid/frames.hpp"
#include "grid/tile/kernel_run.hpp"
#include "grid/user_code.hpp"

namespace bellows::grid {
namespace {

const SharedBlob& never_stored() {
  static const SharedBlob kEmpty = resident_blob(Buffer::dirty(0), hash_bytes(""));
  return kEmpty;
}

}  // namespace

TileFrames::TileFrames(const Blueprint& blueprint, TileId tile)
    : blueprint_(blueprint),
      tile_(tile),
      first_piece_(static_cast<std::uint32_t>(blueprint.fields.size())),
      frames_(blueprint.piece_count - first_piece_, {0, never_stored()}) {
  for (std::uint32_t piece = first_piece_; piece < blueprint.piece_count; ++piece)
    hash_ += digest_term(tile, piece, never_stored()->hash());
}

std::size_t TileFrames::bytes_of(std::uint32_t field) const {
  const Tiling& tiling = blueprint_.tiling;
  return blueprint_.shape_of(field, {tiling.lower(tile_), tiling.upper(tile_)}).bytes();
}

void TileFrames::replace(std::uint32_t piece, Frame frame) {
  Frame& slot = frames_.at(piece - first_piece_);
  hash_ -= digest_term(tile_, piece, slot.blob->hash());
  hash_ += digest_term(tile_, piece, frame.blob->hash());
  slot = std::move(frame);
}

void TileFrames::adopt(Step step, std::span<const FieldBuffer> pieces) {
  for (std::uint32_t field = 0; field < first_piece_; ++field) {
    const FieldSpec& set = blueprint_.definition->fields[field];
    if (!set.frames) continue;
    const std::size_t frame_bytes = bytes_of(field);
    for (const std::uint32_t piece : pieces_of(*blueprint_.definition, field)) {
      auto [version, bytes, blob] = pieces[piece];
      if (bytes) blob = resident_blob(bytes, hash_bytes(bytes.text()));
      if (!blob || version > step || (blob->size() != 0 && blob->size() != frame_bytes))
        throw Error("a copy of tile {} lacks a frame of '{}' as of step {}", tile_, set.name, step);
      replace(piece, {version, std::move(blob)});
    }
  }
}

void TileFrames::shelve_by(Shelver shelver) {
  shelver_ = std::move(shelver);
}

/// Calls `visit(use, piece)` for each set. What that throws is told as a failure of the superstep.
template <class Visit>
void TileFrames::for_each_use(std::uint32_t phase, std::string_view globals, Step step,
                              Visit visit) const {
  const Definition& definition = *blueprint_.definition;
  for (const Blueprint::FrameUse& use : blueprint_.phases[phase].frames) try {
      const Index frame = frame_in(definition, globals);
      if (frame < 0 || frame >= definition.fields[use.field].frames.value_or(0))
        throw Error("there is no frame {}", frame);
      visit(use, use.first_piece + static_cast<std::uint32_t>(frame));
    } catch (...) {
      rethrow_from({"phase", definition.phases[phase].name.c_str(), tile_, step}, "failed");
    }
}

// A tile that has lost a frame could never be saved again. It fails at once, while the frame's
// second copy is still part of the last save.
void TileFrames::open(std::uint32_t phase, std::string_view globals, Step step,
                      std::span<FieldData> fields) const {
  if (has_lost_one_) {
    throw ProgramError(wire::Fault::DAMAGE,
                       fmt::format("a stored frame of tile {} is damaged on this node", tile_));
  }
  for_each_use(phase, globals, step, [&](const Blueprint::FrameUse& use, std::uint32_t piece) {
    const Blob& stored = *frames_[piece - first_piece_].blob;
    Buffer& cells = fields[use.field].cells;
    if (!use.loads || stored.size() == 0) {
      cells = Buffer::zeroed(bytes_of(use.field));
      return;
    }
    try {
      cells = use.stores ? Buffer::copy_of(fetch_frame(stored).text()) : stored.fetch();
    } catch (const Damage& damage) {
      throw ProgramError(wire::Fault::DAMAGE, damage.what());
    }
  });
}

// A kernel that only loads is lent the blob's own memory. That is checked after the kernel, when it
// is in the cache, and when a stray write shows as well.
void TileFrames::close(std::uint32_t phase, std::string_view globals, Step step,
                       std::span<FieldData> fields) {
  for_each_use(phase, globals, step, [&](const Blueprint::FrameUse& use, std::uint32_t piece) {
    Buffer cells = std::exchange(fields[use.field].cells, {});
    if (use.stores) {
      const std::uint64_t hash = hash_bytes(cells.text());
      return replace(piece, {step, shelver_(std::move(cells), hash)});
    }
    const Blob& stored = *frames_[piece - first_piece_].blob;
    if (stored.size() == 0 || stored.is_intact(cells)) return;
    throw Error(
        "a frame of '{}' has changed since it was stored: if the node's memory is sound, the "
        "kernel writes what it only loads",
        blueprint_.definition->fields[use.field].name);
  });
}

PinnedField TileFrames::pin(std::uint32_t piece) const {
  const auto& [version, blob] = frames_.at(piece - first_piece_);
  has_lost_one_ = has_lost_one_ || blob->is_known_damaged();
  return {version, blob, true};
}

}  // namespace bellows::grid
