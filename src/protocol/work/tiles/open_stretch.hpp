#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/work/tiles/assignment.hpp"
#include "protocol/work/tiles/rounds.hpp"
#include "protocol/work/tiles/sums.hpp"

namespace bellows::protocol {

/// One owner's course through an open order. After each superstep all owners vote, and each makes
/// the program's decision from the total. No owner begins a superstep before it knows that all ran
/// the last one under the same decision, and that none wants to stop. So all end at one step.
///
/// A decision that the coordinator must act on ends the stretch too. One more vote then shows that
/// all have stopped there. Whatever ends it, the last superstep goes up the tree as any other does.
///
/// It has no thread, clock or lock of its own. See journal/open-orders.md.
class OpenStretch {
 public:
  struct Terms {
    World* world = nullptr;  ///< Only for call_as_loop().
    std::shared_ptr<const grid::Engine> engine;
    SharedCursor first;
    grid::Chapters chapters;  ///< Its own.
    Step until = 0;
    std::vector<TileId> owners;  ///< As for Rounds.
    std::size_t rank = 0;
    std::uint32_t threads = 1;
  };

  /// A decision that is to be made, which may take any time.
  struct Question {
    World* world = nullptr;
    std::shared_ptr<const grid::Engine> engine;
    SharedCursor cursor;  ///< That the superstep began from.
    grid::Chapters chapters;
    grid::Partial total;
    std::optional<grid::Decision> decision;  ///< None if the loop threw.
    Seconds took = 0;

    void answer();
  };

  struct Outcome {
    struct Superstep {
      std::uint32_t phase = 0;
      float busy_s = 0;      ///< Of all owners together.
      Seconds ended_at = 0;  ///< By this node's clock.
    };
    SharedCursor last_cursor;
    grid::Chapters chapters;  ///< Its own.
    Sums last;                ///< This node's, in the last superstep.
    bool has_diverged = false;
    Seconds busy_s = 0;              ///< This node's, in the supersteps before.
    std::vector<Superstep> earlier;  ///< Only the first owner keeps them.
    /// This owner's share of the decisions that were acted on. Each is in one share.
    std::vector<grid::Foreseen> to_check;
    Seconds deciding_s = 0;  ///< All that it made.

    Step step() const { return last_cursor->step() + 1; }
  };

  OpenStretch(Terms terms, std::shared_ptr<BallotBox> box);

  /// For an owner that cannot take part: what it must send, for the stretch to end after its first
  /// superstep.
  static std::vector<grid::Face> abstain(const Terms& terms);

  /// After the superstep under way, or else the next.
  void end_soon() { is_to_end_ = true; }

  bool is_computing() const { return stage_ == Stage::kComputing; }
  /// All this node's tiles have done the superstep.
  void computed(Sums sums);

  const Rounds& rounds() const { return rounds_; }
  bool can_count() const { return rounds_.can_count(*box_); }
  /// Appends the votes that are to be sent. Gives a question once the total has come.
  std::optional<Question> count(std::vector<grid::Face>& to_send, Seconds now);
  /// Gives the cursor of the next superstep, if there is one.
  SharedCursor decided(Question question);

  bool has_ended() const { return stage_ == Stage::kEnded; }
  Outcome take_outcome() { return std::move(outcome_); }

 private:
  enum class Stage : std::uint8_t { kComputing, kVoting, kDeciding, kClosing, kEnded };

  bool is_to_be_checked_here(Step step) const;

  const Terms terms_;
  const std::shared_ptr<BallotBox> box_;
  Rounds rounds_;
  Stage stage_ = Stage::kComputing;
  bool is_to_end_ = false;
  bool is_last_ = false;       ///< As the total says of the superstep that is being decided on.
  Outcome::Superstep latest_;  ///< That one.
  Outcome outcome_;
};

}  // namespace bellows::protocol
