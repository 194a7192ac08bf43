#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/protection_keys.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/tile/array_shape.hpp"
#include "grid/tiling.hpp"

namespace bellows::grid {

/// For each field, the least halo that serves all of `phases`. Every side is spelt out, those
/// that the grid lacks are zero, and `depth` is the greatest.
std::vector<Halo> halos_of(const Definition& definition, std::span<const PhaseSpec> phases);

/// For each field, the most that `phase` declares of it. A frame is stored in place.
std::vector<Access> access_of(const Definition& definition, const PhaseSpec& phase);

/// For each field, whether `phase` reads it, and changes neither it nor any field that it ever
/// trades buffers with.
std::vector<bool> inputs_of(const Definition& definition, const PhaseSpec& phase);

/// For each field, the protection key of its buffers, while the keys last. Only one that has a halo
/// and is some phase's input gets one. Without a margin, a live buffer may be one that was
/// received.
std::vector<ProtectionKey> keys_of(const Definition& definition);

/// The ways to a tile's neighbours, in an order that reversed gives the opposite ways.
std::vector<Offset> offsets_of(std::size_t dimensions, bool corners);

/// Whether a halo includes the cells that come from the neighbour at `offset`.
bool reaches(const Halo& halo, const Offset& offset);

/// What a kernel may touch through read() or write(): this halo, or if null, the whole array.
const Halo* allowance(const FieldSpec& field, Access access, const Halo& halo, bool is_writing,
                      const Halo* accumulated = nullptr);

/// Throws Error if tiles so cut could not exchange the program's halos.
void check_halos(const Definition& definition, const Tiling& tiling);

/// What all tiles of a job have in common, worked out once.
struct Blueprint {
  /// A face is never split, and a message can hold little more.
  static constexpr std::size_t kMaxFaceBytes = std::size_t{140} << 20;
  /// Of one tile's list. That of the things in transit may have to fit in one face.
  static constexpr std::size_t kMaxListBytes = std::size_t{64} << 20;
  /// A face names its fields by the bits of one word.
  static constexpr std::size_t kMaxHaloFields = 64;

  /// `program` must have passed validate() and check_halos().
  Blueprint(std::shared_ptr<const Definition> program, const Tiling& cut);

  /// How a field lies in the tile that covers `box`.
  ArrayShape shape_of(std::uint32_t field, const Box& box) const;
  /// One with no margin is just as long as its cells, so that it can be saved and sent as it is.
  std::size_t buffer_bytes(std::uint32_t field, const ArrayShape& shape) const;

  struct FieldPlan {
    Halo halo;
    Halo margin;
    /// The same in every tile, with room for the largest, so that tiles can trade buffers.
    std::size_t buffer_bytes = 0;
    ProtectionKey key = 0;
  };

  /// What a phase does with one set of frames.
  struct FrameUse {
    std::uint32_t field = 0;
    std::uint32_t first_piece = 0;
    bool loads = false;
    bool stores = false;
  };

  struct PhasePlan {
    std::vector<Access> access;          ///< By field.
    std::vector<Halo> halos;             ///< By field.
    std::vector<std::uint32_t> changed;  ///< Written, updated, swapped or discarded.
    std::vector<FrameUse> frames;
  };

  std::shared_ptr<const Definition> definition;
  Tiling tiling;
  std::vector<FieldPlan> fields;
  std::vector<PhasePlan> phases;
  PhasePlan start;
  std::uint32_t piece_count = 0;           ///< See grid/frames.hpp.
  std::vector<std::uint32_t> halo_fields;  ///< Those that some phase reads through a halo.
  std::vector<Offset> sides;
};

}  // namespace bellows::grid
