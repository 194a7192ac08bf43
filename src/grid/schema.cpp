#include "grid/schema.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/check.hpp"
#include "grid/coarse.hpp"
#include "grid/labels.hpp"
#include "grid/members.hpp"
#include "grid/skew/skewing.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/user_code.hpp"
#include "grid/validate.hpp"

namespace bellows::grid {
namespace {

constexpr Index kMaxTiles = Index{1} << 24;
/// Tiles of a small job.
constexpr Index kEnoughToGrow = 128;

/// Many tiles spread evenly over many nodes and cross a link quickly; large ones compute faster.
/// A small grid has 128, so that it can grow, until at 1 GiB its tiles have the size that is fast.
/// They stay there until the job is very large: 4 GiB gives 512 tiles of 8 MiB, and 6 TB gives
/// 153,000 of 37 MiB. A job that stays on one node needs only enough for its threads.
///
/// A job that knows its most nodes gives each enough tiles to even out a load in which some cells
/// cost dozens of times more than others, unless that makes tiles so small that they are slow. Then
/// a node gets just a few. With fast tiles to spare, it gets plenty for its threads.
///
/// All this is of the whole job. The result is one member's share.
Index wanted_tiles(const Definition& definition, std::uint32_t max_nodes) {
  constexpr double kFastMib = 8;
  constexpr double kSkewedMib = 32;  // Fewer boxes then cross from one tile to the next.
  constexpr double kSlowMib = 1;
  constexpr double kFewForANode = 16;
  constexpr double kEnoughForANode = 64;
  constexpr double kPlentyForANode = 256;
  const auto members = static_cast<double>(definition.member_count());
  double mib = members * bytes_of_a_cell(definition) / (1 << 20);
  for (const Index extent : definition.grid.extent) mib *= static_cast<double>(extent);
  const double if_small =
      max_nodes == 1 ? std::clamp(mib / 2, kFewForANode, kEnoughForANode) : kEnoughToGrow;
  const double if_large = std::max(64 * std::sqrt(mib), kPlentyForANode * max_nodes);
  const double for_nodes =
      std::clamp(mib / kSlowMib, kFewForANode * max_nodes, kEnoughForANode * max_nodes);
  double wanted = std::max(if_small, std::min(mib / kFastMib, if_large));
  if (is_worth_skewing(definition))
    wanted = std::min(wanted, std::max<double>(kEnoughToGrow, mib / kSkewedMib));
  if (max_nodes > 1) wanted = std::max(wanted, for_nodes);
  return static_cast<Index>(std::min(wanted, kMaxTiles / 2.0) / members);
}

/// How many tiles the program allows along each dimension.
struct CountLimits {
  Triple grain{1, 1, 1};
  Triple fewest{1, 1, 1};
  Triple most{1, 1, 1};
};

CountLimits count_limits(const Definition& definition) {
  const TileLimits wish = tile_limits_of(definition);
  CountLimits limits;
  for (std::size_t d = 0; d < definition.grid.extent.size(); ++d) {
    const Index extent = definition.grid.extent[d];
    const Index grain = limits.grain[d] = std::max<Index>(1, wish.multiple_of[d]);
    if (extent % grain != 0) {
      throw Error("tiles are to be a multiple of {} along {}, but the grid's {} cells are not",
                  grain, "xyz"[d], extent);
    }
    const Index least_grains = (std::clamp<Index>(wish.least[d], 1, extent) - 1) / grain + 1;
    const Index most_grains = (wish.most[d] > 0 ? wish.most[d] : extent) / grain;
    limits.most[d] = extent / grain / least_grains;
    limits.fewest[d] = most_grains > 0 ? (extent / grain - 1) / most_grains + 1 : extent + 1;
    if (limits.fewest[d] > limits.most[d]) {
      throw Error("no cut of the {} cells along {} meets the program's limits on tiles", extent,
                  "xyz"[d]);
    }
  }
  return limits;
}

/// The next of 1, 2, 3, 4, 6, 8, 12, 16 and the multiples of 8. Such counts divide evenly among the
/// usual numbers of nodes and threads, by flat cuts. With 7 x 7 tiles, one node of 8 has a seventh
/// more to do than the mean, and the rest wait for it.
Index next_round_count(Index count) {
  const Index step = count < 4 ? 1 : count < 8 ? 2 : count < 16 ? 4 : 8;
  return (count / step + 1) * step;
}

/// Rows are left so many times as long as the other edges: each one starts the processor's
/// prefetching afresh, ends in a part of a vector, and has a halo that lies in cache lines of its
/// own. Once they are long, that matters less than the faces that a thin tile has
/// (journal/tiles.md).
Index row_ratio(std::size_t dimensions, Index row) {
  constexpr Index kLongRow = 256;
  return dimensions < 3 ? 16 : row < kLongRow ? 7 : 5;
}

/// Of a row, in all its fields, for a grid of three dimensions that is to be skewed. With longer
/// rows, few fit in a cache. Shorter ones are mostly ends, whose ghost cells cross between the
/// threads' caches (journal/skewing.md, journal/kestrel-speed.md).
std::optional<Index> longest_skewed_row(const Definition& definition) {
  constexpr Index kBytes = 6 << 10;
  constexpr Index kCells = 512;
  if (definition.grid.extent.size() < 3 || !is_worth_skewing(definition)) return std::nullopt;
  return std::max(kCells, static_cast<Index>(kBytes / bytes_of_a_cell(definition)));
}

/// A tile may have only a few cells of the coarsest field along an edge. One more would then make
/// it far larger than the others, and every tile has the memory of the largest.
bool is_uneven(Index grains, Index count) {
  return 8 * ((grains - 1) / count + 1) * count >= 9 * grains;
}

/// Cuts more finely across whichever dimension has the longest tiles, until there are enough. The
/// few of a single node must also be shared evenly by eight threads.
Triple automatic_counts(const Definition& definition, std::uint32_t max_nodes) {
  Index depth = 0;
  for (const Halo& halo : halos_of(definition, definition.phases))
    depth = std::max<Index>(depth, halo.depth);
  Index least_edge = std::max<Index>(8, 4 * depth);
  for (const PhaseSpec& phase : definition.phases) {
    for (const auto& [field, is_of_items, reach] : phase.handovers) {
      const Index factor = std::ranges::max(definition.fields[field].coarsen);
      least_edge = std::max({least_edge, Index{4} * reach.depth, (reach.depth + 1) * factor});
    }
  }
  const std::vector<Index>& extent = definition.grid.extent;
  const Index wanted = wanted_tiles(definition, max_nodes);
  const CountLimits limits = count_limits(definition);
  const bool has_coarse_fields = std::ranges::any_of(definition.fields, is_coarse);
  Triple counts = limits.fewest;
  const std::optional<Index> row = longest_skewed_row(definition);
  const auto length = [&](std::size_t d) -> Index {
    if (row && d == 0) return extent[0] / counts[0] > *row ? extent[1] + extent[2] : 0;
    if (row) return extent[d] / counts[d];
    return extent[d] / counts[d] * (d == 0 ? 1 : row_ratio(extent.size(), extent[0] / counts[0]));
  };
  const auto finer = [&](std::size_t d) {
    const Index least_grains = (least_edge - 1) / limits.grain[d] + 1;
    const Index grains = extent[d] / limits.grain[d];
    Index count = next_round_count(counts[d]);
    while (has_coarse_fields && count < grains && is_uneven(grains, count))
      count = next_round_count(count);
    return std::min(count, grains / least_grains);
  };
  const auto total = [&] { return counts[0] * counts[1] * counts[2]; };
  // Rows of a few halos cost a small volume a quarter of its speed. Half the tiles is better.
  const auto spares_rows = [&] {
    return extent.size() == 3 && wanted <= kEnoughToGrow && 2 * total() >= wanted &&
           counts[0] == 1 && extent[0] / 2 < 32 * depth;
  };
  while (total() < wanted || (max_nodes == 1 && total() % 8 != 0)) {
    std::optional<std::size_t> longest;
    for (std::size_t d = 0; d < extent.size(); ++d) {
      if (finer(d) <= counts[d] || finer(d) > limits.most[d]) continue;
      if (d == 0 && spares_rows()) continue;
      if (!longest || length(d) >= length(*longest)) longest = d;
    }
    if (!longest) break;
    counts[*longest] = finer(*longest);
  }
  return counts;
}

/// The program's limits come first, so that one --tile serves every program.
Triple counts_for(const Definition& definition, const Triple& tile_shape) {
  const Grid& grid = definition.grid;
  const CountLimits limits = count_limits(definition);
  Triple counts{1, 1, 1};
  for (std::size_t d = 0; d < grid.extent.size(); ++d) {
    if (tile_shape[d] < 1) throw Error("a tile must be at least 1 cell along each dimension");
    const Index grains = std::max<Index>(1, tile_shape[d] / limits.grain[d]);
    const Index wanted = (grid.extent[d] / limits.grain[d] - 1) / grains + 1;
    counts[d] = std::min(std::clamp(wanted, limits.fewest[d], limits.most[d]), kMaxTiles + 1);
  }
  return counts;
}

void copy_type(const CellType& from, wire::CellType& to) {
  to.set_name(from.name);
  to.set_offset(static_cast<std::uint32_t>(from.offset));
  for (const std::size_t size : from.dims) to.add_dims(static_cast<std::uint32_t>(size));
  to.set_number(from.number);
  to.set_bytes(static_cast<std::uint32_t>(from.bytes));
  for (const CellType& member : from.members) copy_type(member, *to.add_members());
}

}  // namespace

wire::Schema schema_of(const Definition& definition, const Triple& counts) {
  wire::Schema schema;
  const std::size_t dimensions = definition.grid.extent.size();
  const Triple grain = count_limits(definition).grain;
  if (grain != Triple{1, 1, 1})
    schema.mutable_grain()->Add(grain.begin(), grain.begin() + dimensions);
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
    if (spec.type == "opaque" && spec.cell.bytes > 0) copy_type(spec.cell, *field.mutable_cell());
    field.set_per_tile(spec.per_tile);
    field.set_frames(static_cast<std::uint32_t>(spec.frames.value_or(0)));
    if (spec.staggered != std::array<bool, 3>{}) {
      field.mutable_staggered()->Add(spec.staggered.begin(), spec.staggered.begin() + dimensions);
    }
    if (is_coarse(spec))
      field.mutable_coarsen()->Add(spec.coarsen.begin(), spec.coarsen.begin() + dimensions);
    const bool has_width = spec.width > 1 || spec.has_width;
    if (has_width) field.set_width(static_cast<std::uint32_t>(spec.width));
    field.set_width_last(has_width && spec.width_last);
  }
  schema.set_members(static_cast<std::uint32_t>(definition.members.value_or(0)));
  add_labels(definition, schema);
  return schema;
}

wire::Schema as_stored(wire::Schema schema, const wire::Schema& stored) {
  take_labels(stored, schema);
  const auto plainly = [](wire::FieldSchema plain) {
    if (plain.per_tile() && plain.has_cell()) {
      plain.clear_cell();
      plain.set_type("u8");
      plain.set_width(plain.element_bytes());
    }
    if (plain.width() == 1) {
      plain.clear_width();
      plain.clear_width_last();
    }
    return plain.SerializeAsString();
  };
  for (int nth = 0; nth < std::min(schema.fields_size(), stored.fields_size()); ++nth) {
    const wire::FieldSchema &own = schema.fields(nth), &jobs = stored.fields(nth);
    // A Fortran program that has been stripped no longer tells what its records are made of.
    if (plainly(own) == jobs.SerializeAsString() ||
        (own.per_tile() && own.SerializeAsString() == plainly(jobs)))
      *schema.mutable_fields(nth) = jobs;
  }
  return schema;
}

wire::Schema describe(const Definition& definition, std::optional<Triple> tile_shape,
                      std::uint32_t max_nodes) {
  validate(definition);
  wire::Schema schema = schema_of(definition, tile_shape ? counts_for(definition, *tile_shape)
                                                         : automatic_counts(definition, max_nodes));
  check_halos(definition, tiling_of(schema));
  run_preflights(definition);
  return schema;
}

void run_preflights(const Definition& definition) {
  for (const auto& preflight : definition.preflights) {
    run_user_code({.function = "the job"}, preflight, "was refused");
  }
}

void check_limits(const Definition& definition, const Tiling& tiling) {
  const CountLimits limits = count_limits(definition);
  for (int d = 0; d < 3; ++d) {
    const Index count = tiling.counts()[d];
    if (count >= limits.fewest[d] && count <= limits.most[d]) continue;
    throw Error(
        "the job's tiles are {} cells along {}, which this program's limits on tiles forbid; "
        "export the job, and start a new one",
        count < limits.fewest[d] ? tiling.thickest(d) : tiling.thinnest(d), "xyz"[d]);
  }
}

Triple coarsening_of(const wire::FieldSchema& field) {
  Triple factors{1, 1, 1};
  for (int d = 0; d < std::min(3, field.coarsen_size()); ++d)
    factors[d] = std::max<Index>(1, field.coarsen(d));
  return factors;
}

Box box_of(const Tiling& tiling, const wire::FieldSchema& field, TileId tile) {
  Box box{tiling.lower(tile), tiling.upper(tile)};
  const Triple factors = coarsening_of(field);
  for (int d = 0; d < 3; ++d) {
    box.lower[d] /= factors[d];
    box.upper[d] =
        box.upper[d] / factors[d] + (d < field.staggered_size() && field.staggered(d) ? 1 : 0);
  }
  return box;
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
  Triple grain{1, 1, 1};
  std::array<bool, 3> periodic{};
  const Index members = std::max(1U, schema.members());
  Index tiles = members;
  if (members > kMaxMembers) throw Error("the job's schema is damaged: it has {} members", members);
  for (int d = 0; d < dimensions; ++d) {
    extent[d] = schema.extent(d);
    counts[d] = schema.tiles(d);
    periodic[d] = schema.periodic(d);
    if (d < schema.grain_size()) grain[d] = schema.grain(d);
    if (grain[d] < 1 || extent[d] % grain[d] != 0 || counts[d] < 1 ||
        counts[d] > extent[d] / grain[d]) {
      throw Error("the job's schema is damaged: it cuts {} cells into {} tiles", extent[d],
                  counts[d]);
    }
    tiles *= counts[d];
    if (tiles > kMaxTiles) throw Error("the grid has over {} tiles: use larger ones", kMaxTiles);
  }
  return {extent, periodic, counts, grain, members};
}

}  // namespace bellows::grid
