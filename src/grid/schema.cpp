#include "grid/schema.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/check.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/user_code.hpp"
#include "grid/validate.hpp"

namespace bellows::grid {
namespace {

constexpr Index kMaxTiles = Index{1} << 24;

/// Many tiles spread evenly over many nodes and cross a link quickly; large ones have less halo.
/// The square root shares growth between the two: 4 GiB gives 4,096 tiles of 1 MiB, and 6 TB gives
/// 153,000 of 37 MiB.
Index wanted_tiles(const Definition& definition) {
  double bytes = 0;
  for (const FieldSpec& field : definition.fields) {
    if (!field.per_tile) bytes += static_cast<double>(field.element_bytes);
  }
  for (const Index extent : definition.grid.extent) bytes *= static_cast<double>(extent);
  const double wanted = 64 * std::sqrt(bytes / (1 << 20));
  return static_cast<Index>(std::clamp(wanted, 128.0, kMaxTiles / 2.0));
}

/// Cuts once more across whichever dimension has the longest tiles, until there are enough. Rows
/// are left twice as long as the other edges: that adds 5% to a tile's surface, but short rows
/// waste vector lanes (journal/tiles.md).
Triple automatic_counts(const Definition& definition) {
  Index least_edge = 8;
  for (const Halo& halo : halos_of(definition, definition.phases)) {
    least_edge = std::max(least_edge, Index{4} * halo.depth);
  }
  const std::vector<Index>& extent = definition.grid.extent;
  const Index wanted = wanted_tiles(definition);
  Triple counts{1, 1, 1};
  const auto length = [&](std::size_t d) { return extent[d] / counts[d] * (d == 0 ? 1 : 2); };
  while (counts[0] * counts[1] * counts[2] < wanted) {
    std::optional<std::size_t> longest;
    for (std::size_t d = 0; d < extent.size(); ++d) {
      if (extent[d] / (counts[d] + 1) < least_edge) continue;
      if (!longest || length(d) >= length(*longest)) longest = d;
    }
    if (!longest) break;
    ++counts[*longest];
  }
  return counts;
}

Triple counts_for(const Grid& grid, const Triple& tile_shape) {
  Triple counts{1, 1, 1};
  for (std::size_t d = 0; d < grid.extent.size(); ++d) {
    if (tile_shape[d] < 1) throw Error("a tile must be at least 1 cell along each dimension");
    counts[d] = std::min((grid.extent[d] - 1) / tile_shape[d] + 1, kMaxTiles + 1);
  }
  return counts;
}

}  // namespace

wire::Schema schema_of(const Definition& definition, const Triple& counts) {
  wire::Schema schema;
  for (std::size_t d = 0; d < definition.grid.extent.size(); ++d) {
    schema.add_extent(definition.grid.extent[d]);
    schema.add_periodic(definition.grid.periodic[d]);
    schema.add_tiles(static_cast<std::uint32_t>(counts[d]));
  }
  for (const FieldSpec& spec : definition.fields) {
    wire::FieldSchema& field = *schema.add_fields();
    field.set_name(spec.name);
    field.set_type(spec.type);
    field.set_element_bytes(static_cast<std::uint32_t>(spec.element_bytes));
    field.set_per_tile(spec.per_tile);
  }
  return schema;
}

wire::Schema describe(const Definition& definition, std::optional<Triple> tile_shape) {
  validate(definition);
  wire::Schema schema = schema_of(definition, tile_shape ? counts_for(definition.grid, *tile_shape)
                                                         : automatic_counts(definition));
  check_halos(definition, tiling_of(schema));
  for (const auto& preflight : definition.preflights) {
    run_user_code({.function = "the job"}, preflight, "was refused");
  }
  return schema;
}

Triple parse_tile_shape(std::string_view text) {
  Triple shape{};
  const char* const end = text.data() + text.size();
  const char* next = text.data();
  for (auto size = shape.begin(); size != shape.end(); ++size) {
    const auto [after, error] = std::from_chars(next, end, *size);
    if (error != std::errc() || *size < 1) break;
    if (after == end) {
      std::fill(size + 1, shape.end(), *size);
      return shape;
    }
    if (*after != ',') break;
    next = after + 1;
  }
  throw Error("'{}' is not a tile shape: give one to three sizes, as in 64,64,32", text);
}

Tiling tiling_of(const wire::Schema& schema) {
  validate(Grid{.extent = {schema.extent().begin(), schema.extent().end()}});
  const int dimensions = schema.extent_size();
  if (schema.periodic_size() != dimensions || schema.tiles_size() != dimensions) {
    throw Error("the job's schema is damaged: its lists of dimensions differ in length");
  }
  Triple extent{1, 1, 1};
  Triple counts{1, 1, 1};
  std::array<bool, 3> periodic{};
  Index tiles = 1;
  for (int d = 0; d < dimensions; ++d) {
    extent[d] = schema.extent(d);
    counts[d] = schema.tiles(d);
    periodic[d] = schema.periodic(d);
    if (counts[d] < 1 || counts[d] > extent[d]) {
      throw Error("the job's schema is damaged: it cuts {} cells into {} tiles", extent[d],
                  counts[d]);
    }
    tiles *= counts[d];
    if (tiles > kMaxTiles) throw Error("the grid has over {} tiles: use larger ones", kMaxTiles);
  }
  return {extent, periodic, counts};
}

}  // namespace bellows::grid
