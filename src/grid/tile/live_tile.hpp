#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "grid/engine.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/tile/kernel_run.hpp"
#include "grid/tile/pins.hpp"
#include "grid/tile/slab_hashes.hpp"
#include "grid/tile/tile_frames.hpp"

namespace bellows::grid {

/// The engine's Tile. Halos lie in the margin of each field's buffer, and stay there until the
/// field changes.
class LiveTile final : public Tile {
 public:
  /// With no cells yet. Follow with start() or unpack().
  LiveTile(std::shared_ptr<const Blueprint> blueprint, TileId id);

  void start();
  void unpack(Step step, std::span<const FieldBuffer> fields, std::string_view rim);

  Step step() const override { return step_; }
  Step version(std::uint32_t field) const override {
    return frames_.has(field) ? frames_.version(field) : versions_[field].step;
  }
  void shelve_frames_by(Shelver shelver) override { frames_.shelve_by(std::move(shelver)); }
  Partial take_start() override { return std::exchange(start_, {}); }
  void absorb(const Face& face) override;
  bool copy_pinned(std::uint32_t phase) override;
  Partial compute(std::uint32_t phase, std::string_view globals, bool is_debut) override;
  void expect_hash() override { expects_hash_ = true; }
  void mark_as_audit_sample() override { is_audit_sample_ = true; }
  std::vector<Face> faces() const override;
  Face face(Side side) const override;
  void fill_halo(Side side, const Tile& neighbour) override;
  void absorb_in_place(SideSet sides) override { absorbed_ |= sides; }
  Face halo(Side side) const override;
  PinnedField pin(std::uint32_t field) const override;
  Bytes pack_rim() const override;
  std::vector<std::span<const std::byte>> memory() const override;
  std::uint64_t list_bytes() const override { return list_bytes_; }
  std::uint64_t hash() const override;

 private:
  friend class SweptTile;

  /// A bit for each of the blueprint's halo fields.
  using FieldSet = std::uint64_t;

  struct Version {
    Step step = 0;
    bool is_discarded = false;
    mutable std::optional<std::uint64_t> hash;  ///< Kept, so that a static field is hashed once.
    std::optional<std::uint64_t> halo_hash;     ///< From before a kernel first had this halo.
  };

  bool has_neighbour(Side side) const { return (neighbours_ >> side & 1) != 0; }
  std::optional<std::uint32_t> member_to_name() const;
  FieldSet changed_fields() const;
  FieldSet fields_to_give() const { return has_computed_ ? changed_fields() : ~FieldSet{0}; }

  /// Calls `visit(shape, cells, box)` for each of `set` that has a halo on `side`.
  template <class Visit>
  void for_each_halo(FieldSet set, Side side, Visit visit) const;
  /// The same for the cells that the neighbour on `side` has in its halo.
  template <class Visit>
  void for_each_face(FieldSet set, Side side, Visit visit) const;
  std::size_t halo_bytes(FieldSet set, Side side) const;
  static FieldSet fields_in(const Bytes& face);
  std::size_t rim_bytes() const;
  const char* scatter_halos(FieldSet set, Side side, const char* packed);
  SharedBytes pack_face(FieldSet set, Side side) const;
  Bytes parcel(Side side) const;
  static std::size_t arrival_from(const Offset& offset);
  void add_to_sum(std::uint32_t phase, std::string_view globals);
  std::uint64_t hash_halo(std::size_t bit) const;
  FieldSet guard_halos(std::uint32_t phase);
  void check_halos(FieldSet guarded) const;
  void compute_whole(std::uint32_t phase, KernelRun& run);
  void compute_slabs(std::uint32_t phase, KernelRun& run, SlabHashes* hashes);
  void count_superstep(std::uint32_t phase, const SlabHashes& hashes);
  void add_seams(Partial& partial, const PhaseSpec& phase) const;
  void measure_lists();
  /// Returns once the phase may change its fields. Throws std::bad_alloc, or a slip.
  void unpin(std::uint32_t phase);
  void count_superstep(std::uint32_t phase);
  void fill_outside(std::uint32_t field) { fill_outside(field, fields_[field].cells.data()); }
  void fill_outside(std::uint32_t field, std::byte* array) const;
  void unpack_field(std::uint32_t field, const Buffer& packed);
  std::uint64_t hash_field(std::uint32_t field) const;

  std::shared_ptr<const Blueprint> blueprint_;
  TileId id_;
  Index member_;
  Box box_;
  Step step_ = 0;
  bool has_computed_ = false;
  bool expects_hash_ = false;
  bool is_audit_sample_ = false;
  SideSet neighbours_ = 0;
  SideSet absorbed_ = 0;
  FieldSet reused_halos_ = 0;  ///< They have outlived a superstep.
  Partial start_;
  std::vector<FieldData> fields_;
  std::vector<ArrayShape> shapes_;  ///< By field.
  std::vector<Version> versions_;
  /// The parcels in this step's faces, by their senders: see arrival_from(). None if the program
  /// has no list of things in transit.
  std::vector<Bytes> arrivals_;
  TileFrames frames_{*blueprint_, id_};
  mutable Pins pins_;
  std::atomic<std::uint64_t> list_bytes_ = 0;
};

}  // namespace bellows::grid
