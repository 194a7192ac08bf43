#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "grid/reduce/column.hpp"

namespace bellows::grid {

/// The reductions and output of some of the tiles in one superstep. Merging is exact, so the total
/// does not depend on the order or the grouping. An empty Partial is the identity.
class Partial {
 public:
  /// Of all tiles' output, only the longest run from tile 0 that fits in this is kept.
  static constexpr std::size_t kMaxOutputBytes = std::size_t{256} << 10;

  Partial() = default;

  /// One tile's.
  Partial(TileId tile, std::vector<Column> columns, std::vector<std::string> lines);

  void merge(const Partial& other);

  Bytes encode() const;
  static std::optional<Partial> decode(std::string_view bytes);

  /// One for each of the phase's reductions.
  const std::vector<Column>& columns() const { return columns_; }

  /// Whether partials of unlike phases were merged. If so, the columns mean nothing.
  bool mismatched() const { return mismatched_; }

  /// In tile order, and last a notice if some were dropped.
  std::vector<std::string> lines() const;

 private:
  void merge_columns(const std::vector<Column>& columns);
  void add_lines(TileId tile, const std::vector<std::string>& lines);
  void trim_output();

  std::vector<Column> columns_;
  bool mismatched_ = false;
  std::map<TileId, std::vector<std::string>> output_;
  std::size_t output_bytes_ = 0;
  std::optional<TileId> output_cut_;  ///< The first tile whose output was dropped.
};

}  // namespace bellows::grid
