#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "grid/engine.hpp"
#include "grid/tile/blueprint.hpp"

namespace bellows::grid {

struct FieldData;

/// The stored frames of one tile. Each is a blob, which the tile shares with its saved copies, and
/// which may lie on disk. Only while a kernel runs is one of them among the tile's fields.
class TileFrames {
 public:
  /// The blueprint must outlive this.
  TileFrames(const Blueprint& blueprint, TileId tile);

  /// Takes those of a tile's pieces that are frames. Throws Error if one does not fit.
  void adopt(Step step, std::span<const FieldBuffer> pieces);
  void shelve_by(Shelver shelver);

  /// Puts the superstep's frame of each set that the phase uses among `fields`. May block, and
  /// throws if the frame is lost.
  void open(std::uint32_t phase, std::string_view globals, Step step,
            std::span<FieldData> fields) const;
  /// Takes them out again, and keeps those that the phase stores.
  void close(std::uint32_t phase, std::string_view globals, Step step, std::span<FieldData> fields);

  bool has(std::uint32_t piece) const { return piece >= first_piece_; }
  Step version(std::uint32_t piece) const { return frames_.at(piece - first_piece_).version; }
  PinnedField pin(std::uint32_t piece) const;
  /// The sum of their digest terms.
  std::uint64_t hash() const { return hash_; }

 private:
  struct Frame {
    Step version = 0;
    SharedBlob blob;
  };

  template <class Visit>
  void for_each_use(std::uint32_t phase, std::string_view globals, Step step, Visit visit) const;
  std::size_t bytes_of(std::uint32_t field) const;
  void replace(std::uint32_t piece, Frame frame);

  const Blueprint& blueprint_;
  TileId tile_;
  std::uint32_t first_piece_;
  std::vector<Frame> frames_;
  std::uint64_t hash_ = 0;
  Shelver shelver_ = resident_blob;
  mutable bool has_lost_one_ = false;
};

}  // namespace bellows::grid
