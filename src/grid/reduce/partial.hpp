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

/// Of one gather. A superstep's partials travel in one message, and are kept for a replay.
inline constexpr std::size_t kMaxGatheredBytes = std::size_t{32} << 20;

/// The reductions and output of some of the tiles in one superstep. Merging is exact, so the total
/// does not depend on the order or the grouping. An empty Partial is the identity.
class Partial {
 public:
  Partial() = default;

  /// One tile's.
  Partial(TileId tile, std::vector<Column> columns, std::vector<std::string> lines);

  /// Its output, if it has any, is of a phase that may run in a long stretch. That has a lower
  /// limit.
  void hold_to_long_stretch();

  /// See grid/tile/seams.hpp.
  void add_seams(const std::string& field, std::uint64_t term);

  /// See grid/tile/gathering.hpp.
  void add_gathered(TileId tile, Bytes part);

  void merge(const Partial& other);
  bool is_identity() const {
    return columns_.empty() && output_.empty() && seams_.empty() && gathered_.empty() &&
           !is_too_large_ && !overflowed_ && !mismatched_;
  }

  /// Of its reductions, output and gathered cells.
  std::size_t rough_bytes() const;
  Bytes encode() const;
  static std::optional<Partial> decode(std::string_view bytes);

  /// One for each of the phase's reductions.
  const std::vector<Column>& columns() const { return columns_; }
  const std::map<TileId, Bytes>& gathered() const { return gathered_; }
  /// Throws if those two have been dropped, as no message could hold them.
  void check_size() const;

  /// Whether partials of unlike phases were merged. If so, the columns mean nothing.
  bool mismatched() const { return mismatched_; }

  /// Of all tiles, in their order. Throws Error for the mistakes that no tile can see by itself: if
  /// they emitted more than a superstep may, or disagree on their seams.
  std::vector<std::string> lines() const;

  /// Of the reductions and the emitted lines, for a shadow to be compared with its owner.
  std::uint64_t hash() const;

 private:
  void merge_columns(const std::vector<Column>& columns);
  void add_lines(TileId tile, const std::vector<std::string>& lines);
  void bound_output();
  void bound_results();

  std::vector<Column> columns_;
  bool mismatched_ = false;
  std::map<std::string, std::uint64_t> seams_;  ///< By field. Sums of zero are left out.
  std::map<TileId, std::vector<std::string>> output_;
  std::map<TileId, Bytes> gathered_;
  std::size_t gathered_bytes_ = 0;
  bool is_too_large_ = false;
  std::size_t output_bytes_ = 0;
  bool is_of_long_stretch_ = false;
  bool overflowed_ = false;  ///< The job is going to fail, so no output is carried further.
};

}  // namespace bellows::grid
