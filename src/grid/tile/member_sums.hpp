#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/tile/array_shape.hpp"
#include "grid/tiling.hpp"

// How a field is summed over the members. A tile is then a neighbour of the same tile of the
// members before and after it, and its values are cut into *chunks*. In each superstep of the sum,
// a *round*, a tile adds its chunk to that from the member before, and passes the sum on in its
// face. The last member has the total, and that goes back the same way. The chunks follow one
// another a round apart, so all links are busy at once, and each carries the field once in either
// direction.
//
// A face is cut from the field itself. So all that a saved tile needs besides is the round, which
// is in the list Definition::transit. See journal/members.md.
namespace bellows::grid {

inline constexpr Offset kToEarlierMember{0, 0, 0, -1};
inline constexpr Offset kToLaterMember{0, 0, 0, 1};

/// Whether tiles of different members are neighbours.
bool are_members_linked(const Definition& definition);

/// Throws Error if a chunk would be too large for a face.
void check_sums_over_members(const Definition& definition, const Tiling& tiling,
                             std::size_t most_bytes);

/// Of one sum. The loop names each after the globals, counting from 0.
Index rounds_of_sum(const Definition& definition);
Index round_in(const Definition& definition, std::string_view globals);

/// The last round that a tile has been through, while there are more.
struct SumInTransit {
  std::uint64_t field = 0;
  Index round = 0;

  /// Nothing, if that list is empty or has parcels, which are longer.
  static std::optional<SumInTransit> in(std::span<const std::byte> transit);
};

/// One tile's part in one round.
class SumRound {
 public:
  /// Throws Error if the program has no such round.
  SumRound(const Definition& definition, SumInTransit sum, Index member,
           std::span<const ArrayShape> shapes);

  /// Takes in what the neighbours gave after the round before. Throws Error if that does not fit.
  void take(std::byte* array, std::string_view from_earlier, std::string_view from_later) const;

  /// What the tile then has for that neighbour.
  Bytes give(const std::byte* array, const Offset& towards) const;

  /// And in its list of things in transit.
  AlignedBytes transit() const;

 private:
  /// The chunk of which this member has the sum so far, and the total. Either may be none.
  Index rising_chunk() const { return sum_.round - member_; }
  Index falling_chunk() const { return sum_.round - 2 * last_member_ + member_; }

  /// Calls `visit(offset, bytes)` for each run of the chunk's values in the array.
  template <class Visit>
  void for_each_run(Index chunk, Visit visit) const;
  std::size_t bytes_of(Index chunk) const;

  const Definition& definition_;
  SumInTransit sum_;
  Index member_;
  Index last_member_;
  const FieldSpec& spec_;
  const ArrayShape& shape_;
};

}  // namespace bellows::grid
