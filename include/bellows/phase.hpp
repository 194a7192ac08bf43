#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <utility>

#include "bellows/detail/definition.hpp"
#include "bellows/handles.hpp"
#include "bellows/tile.hpp"
#include "bellows/vectorise.hpp"

namespace bellows {

/// Declares what a phase touches, and last its kernel. Whatever it changes it may also read. A
/// field that it does not change costs no halo traffic and is not saved again.
template <class Globals>
class [[nodiscard]] PhaseBuilder {
 public:
  PhaseBuilder(grid::Definition& definition, std::uint32_t id) : definition_(definition), id_(id) {}

  PhaseBuilder& reads(std::initializer_list<AnyField> fields, Halo halo) {
    for (const AnyField field : fields)
      spec().uses.push_back({field.id, grid::Access::kRead, halo});
    return *this;
  }

  template <std::convertible_to<AnyField> Handle>
  PhaseBuilder& reads(Handle field, Halo halo) {
    return reads({field}, halo);
  }

  /// Fields, with no halo, or tile lists. So also for the next three.
  template <class... Handles>
  PhaseBuilder& reads(Handles... handles) {
    return use(grid::Access::kRead, id_of(handles)...);
  }

  /// The kernel fills a new copy, while Tile::read() still shows the old. The copy begins as zeros,
  /// or for a list, empty.
  template <class... Handles>
  PhaseBuilder& writes(Handles... handles) {
    return use(grid::Access::kWrite, id_of(handles)...);
  }

  /// As writes(), but the kernel promises to write every cell, so the copy is not cleared first.
  /// Check mode catches a broken promise. It gained 2 to 4% on a 7-point stencil. It is not what
  /// writes() does, as a cell left out would differ between nodes. Use it where the kernel is sure
  /// to write them all. See journal/same-bits.md.
  template <class... Handles>
  PhaseBuilder& overwrites(Handles... handles) {
    return use(grid::Access::kOverwrite, id_of(handles)...);
  }

  /// The kernel changes them in place. Cells that it leaves alone keep their values.
  template <class... Handles>
  PhaseBuilder& updates(Handles... handles) {
    return use(grid::Access::kUpdate, id_of(handles)...);
  }

  /// The kernel reads one of these frames: the one that Loop::run() names. It has no halo. A frame
  /// that has never been stored is zeros.
  template <class... Handles>
  PhaseBuilder& loads(Handles... frames) {
    return use(grid::Access::kRead, frames_id(frames)...);
  }

  /// The kernel fills that frame. It begins as zeros; or as it was, if the phase also loads it.
  template <class... Handles>
  PhaseBuilder& stores(Handles... frames) {
    return use(grid::Access::kWrite, frames_id(frames)...);
  }

  /// After the kernel the two fields trade values, at no cost. For leapfrog schemes: update
  /// `previous` in place to hold the next values, and swap it with `current`.
  template <std::convertible_to<AnyField> Handle>
  PhaseBuilder& swaps(Handle first, Handle second) {
    spec().swaps.emplace_back(first.id, second.id);
    return reads(first, second);
  }

  /// For scratch, such as fluxes, in the phase that last needs it. After the kernel and any swaps
  /// these fields are zeros. Until a phase changes them again, they are neither saved nor moved.
  template <std::convertible_to<AnyField>... Handles>
  PhaseBuilder& discards(Handles... fields) {
    (spec().discards.push_back(id_of(fields)), ...);
    return reads(fields...);
  }

  template <class... Reductions>
  PhaseBuilder& reduces(Reductions... reductions) {
    (spec().reductions.push_back(reduction_id(reductions)), ...);
    return *this;
  }

  /// Promises that the kernel may be called on any box of a tile, in any order, and that a cell
  /// comes out the same in all. It then changes only its box, and reads only that and its halo. The
  /// runtime can so take cells through several supersteps while they are in the cache, which about
  /// halved Kestrel's time. It is not automatic, as it is untrue of many a kernel. Declare it for
  /// stencils on grids far larger than the cache. See journal/any-box.md and journal/skewing.md.
  PhaseBuilder& any_box() {
    spec().any_box = true;
    return *this;
  }

  /// With any_box(), the only way to change a list: see Tile::append().
  template <class... Items>
  PhaseBuilder& appends(TileList<Items>... lists) {
    (spec().appends.push_back(lists.id), ...);
    return *this;
  }

  /// The kernel may send items of this list to cells within `reach` of its tile, corners included:
  /// see Tile::send(). Loop::run() then takes one more superstep, which delivers them.
  template <class T>
  PhaseBuilder& sends(TileList<T> list, Halo reach = {}) {
    definition_.add_handover(spec(), list.id, true, reach);
    return *this;
  }

  /// As writes(), and the kernel may also write the ghost cells within `reach`, corners included.
  /// One more superstep adds them to the cells that they stand for. Those beyond a fixed edge stand
  /// for none, and are dropped.
  PhaseBuilder& accumulates(AnyField field, Halo reach = {}) {
    definition_.add_handover(spec(), field.id, false, reach);
    return *this;
  }

  /// `function` takes a Tile<Globals>&, and must be a pure function of it.
  template <class Function>
  Phase kernel(Function function) {
    spec().kernel = [function = std::move(function)](grid::KernelContext& context) {
      Tile<Globals> tile(context);
      detail::call_vectorised(function, tile);
    };
    return Phase{id_};
  }

 private:
  static std::uint32_t id_of(AnyField field) { return field.id; }
  template <class T>
  static std::uint32_t id_of(TileList<T> list) {
    return list.id;
  }
  template <class T>
  static std::uint32_t frames_id(Frames<T> frames) {
    return frames.id;
  }
  template <class T>
  static std::uint32_t frames_id(ArrayFrames<T> frames) {
    return frames.id;
  }
  template <class T>
  static std::uint32_t reduction_id(Reduction<T> reduction) {
    return reduction.id;
  }
  template <class T>
  static std::uint32_t reduction_id(ArrayReduction<T> reduction) {
    return reduction.id;
  }

  template <class... Ids>
  PhaseBuilder& use(grid::Access access, Ids... ids) {
    (spec().uses.push_back({ids, access}), ...);
    return *this;
  }

  grid::PhaseSpec& spec() { return definition_.phases[id_]; }

  grid::Definition& definition_;
  std::uint32_t id_;
};

}  // namespace bellows
