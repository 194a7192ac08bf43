#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <tuple>
#include <vector>

#include "grid/engine.hpp"

namespace bellows::protocol {

/// What some owners say of one superstep of an open stretch. Merging is exact and has no order, so
/// all come to the same total, but for the rounding of `busy_s`.
struct Vote {
  std::uint64_t course = 0;  ///< A hash of the decision that the superstep ran under.
  float busy_s = 0;
  bool stops = false;         ///< The stretch ends with this superstep.
  bool is_withheld = false;   ///< Likewise, and some partial is missing: nobody can decide.
  bool has_diverged = false;  ///< Courses differ.
  grid::Partial partial;

  void merge(const Vote& other);
  /// For the stretch that began from that step.
  Bytes encode(Step from) const;
  static std::optional<Vote> decode(std::string_view bytes);
};

/// A vote travels as a face for its receiver's first tile, on a side that no tile has. So whatever
/// carries faces, and sends them again, does the same for votes.
inline constexpr grid::Side kSideOfFirstRound = ~grid::Side{0} / 2;
inline bool is_vote(const grid::Face& face) {
  return face.side >= kSideOfFirstRound;
}

/// The votes that have come, and have yet to be counted. A repeated one does no harm.
class BallotBox {
 public:
  void add(const grid::Face& face);
  bool has(Step from, Step step, std::uint32_t round) const {
    return votes_.contains({from, step, round});
  }
  /// It must be here. Earlier ones are dropped.
  Vote take(Step from, Step step, std::uint32_t round);

 private:
  std::map<std::tuple<Step, Step, std::uint32_t>, Vote> votes_;
};

/// One owner's part in giving all owners the total of their votes. In each round two swap what they
/// have so far, so it takes log2(owners) rounds. Those beyond a power of two have a proxy, which
/// takes two rounds more. Owners that are next to each other in rank meet in some round.
class Rounds {
 public:
  /// Owners are known by their first tiles. This one is the `rank`th.
  Rounds(std::span<const TileId> owners, std::size_t rank, Step from);

  void begin(Step step, Vote own);
  /// Whether count() would get any further.
  bool can_count(const BallotBox& box) const;
  /// Goes as far as the box allows, and appends what is to be sent. Gives the total, once.
  std::optional<Vote> count(BallotBox& box, std::vector<grid::Face>& to_send);

  /// The owners that it has yet to send to, for this total.
  template <class Visit>
  void for_each_later_partner(Visit visit) const {
    for (const Move& move : std::span(moves_).subspan(next_)) {
      if (move.kind == Move::Kind::kSend) visit(move.to);
    }
  }

  /// All that an owner ever has to send if it withholds its vote, which no other can alter.
  std::vector<grid::Face> abstain(Step step, std::uint64_t course) const;

 private:
  struct Move {
    enum class Kind : std::uint8_t { kSend, kMerge, kAdopt };
    Kind kind = Kind::kSend;
    std::uint32_t round = 0;
    TileId to = 0;
  };

  grid::Face face_for(const Move& move, Step step, const Vote& vote) const;

  const Step from_;
  std::vector<Move> moves_;
  Step step_ = 0;
  std::size_t next_ = 0;
  std::optional<Vote> so_far_;  ///< While it is under way.
};

}  // namespace bellows::protocol
