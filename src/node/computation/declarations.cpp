#include "node/computation/declarations.hpp"

#include <concepts>
#include <cstdint>
#include <optional>
#include <ranges>
#include <type_traits>
#include <utility>

#include "base/hash.hpp"

namespace bellows::node {
namespace {

/// Hashes member by member, since structs have padding. Each struct is taken apart whole, so that a
/// new member cannot be forgotten here.
class Hasher {
 public:
  template <class... Parts>
  void add(const Parts&... parts) {
    (take(parts), ...);
  }

  std::uint64_t hash() const { return hash_; }

 private:
  template <class T>
    requires std::integral<T> || std::is_enum_v<T>
  void take(T number) {
    hash_ = hash_bytes({reinterpret_cast<const char*>(&number), sizeof number}, hash_);
  }
  void take(const std::string& bytes) { hash_ = hash_bytes(bytes, hash_ + bytes.size()); }
  void take(const std::ranges::sized_range auto& items) {
    take(items.size());
    for (const auto& item : items) take(item);
  }
  void take(const std::pair<std::uint32_t, std::uint32_t>& swap) { add(swap.first, swap.second); }

  void take(const Halo& halo) {
    const auto& [depth, corners, below, above] = halo;
    add(depth, corners, below, above);
  }
  void take(const grid::FieldSpec& field) {
    const auto& [name, type, cell, bytes, per_tile, outside, clear_padding, staggered, width,
                 width_last, margin, has_fixed_layout, frames, coarsen, has_width, units,
                 components] = field;
    add(name, type, bytes, per_tile, outside, staggered, width, width_last, margin.has_value(),
        margin.value_or(Halo{}), has_fixed_layout);
    if (frames) add(*frames);
    if (coarsen != Triple{1, 1, 1}) add(coarsen);
  }
  void take(const grid::EdgeSpec& edge) {
    const auto& [field, edges, kind, signs, function] = edge;
    add(field, edges, kind, signs);
  }
  void take(const grid::ReductionSpec& reduction) {
    const auto& [combine, integer, size, name, members] = reduction;
    add(combine, integer, size, name);
    if (members > 0) add(members);
  }
  void take(const grid::FieldUse& use) {
    const auto& [field, access, halo] = use;
    add(field, access, halo);
  }
  void take(const grid::PhaseSpec& phase) {
    const auto& [name, uses, swaps, reductions, kernel, any_box, appends, handovers, summed,
                 discards] = phase;
    add(name, uses, swaps, reductions, kernel != nullptr);
    if (any_box) add(any_box, appends);
    if (summed != kNoId) add(summed);
    for (const auto& [field, is_of_items, reach] : handovers) add(field, is_of_items, reach);
    if (!discards.empty()) add(discards);
  }

  std::uint64_t hash_ = 0;
};

}  // namespace

wire::Ingredient declarations_of(const grid::Definition& definition) {
  Hasher hasher;
  hasher.add(definition.grid.extent, definition.grid.periodic, definition.fields, definition.edges,
             definition.reductions, definition.phases, definition.starts.size(),
             definition.first_globals, definition.most_steps);
  wire::Ingredient declarations;
  declarations.set_kind(wire::Ingredient::DECLARATIONS);
  declarations.set_hash(hasher.hash());
  declarations.set_size(definition.first_globals.size());
  return declarations;
}

}  // namespace bellows::node
