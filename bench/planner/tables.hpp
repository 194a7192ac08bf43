#pragma once

#include <fmt/format.h>

#include <string_view>
#include <vector>

#include "plan/geometry.hpp"
#include "unit/plan/problems.hpp"

namespace bellows::plan::testing {

inline constexpr int kSeeds = 5;

/// The start of a table in Markdown.
inline void print_heading(std::string_view title, const std::vector<std::string_view>& columns) {
  fmt::print("\n{}\n\n| {} |\n|{}|\n", title, fmt::join(columns, " | "),
             fmt::join(std::vector<std::string_view>(columns.size(), "---"), "|"));
}

/// That of recursive bisection, whatever the planner itself makes of a fresh problem.
inline double fresh_surface(const Problem& problem) {
  std::vector<TileId> tiles(problem.work.size());
  std::iota(tiles.begin(), tiles.end(), 0);
  std::vector<Geometry::Part> parts;
  for (NodeIndex node = 0; node < problem.nodes.size(); ++node) parts.push_back({node, 1});
  Assignment owners(tiles.size());
  Geometry(problem.tiling).bisect(tiles, problem.work, parts, owners);
  return halo_surface(problem.tiling, owners);
}

// Each prints one table.
void compactness();
void unequal();
void links();
void balance();
void costs();
void scale();
void aged();

}  // namespace bellows::plan::testing
