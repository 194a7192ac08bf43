#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/core/writings.hpp"

namespace bellows::protocol {

/// How far one stage of a checkpoint or a snapshot has come.
struct Headway {
  enum Kind : std::uint8_t {
    kUnderWay,
    kWritten,
    kLost,       ///< With a node, so the tiles must be taken again.
    kSpoilt,     ///< The same, for damage in a node's memory.
    kFailed,     ///< The disk refuses it, but may yet take it.
    kOutOfRoom,  ///< The same.
    kDamaged,    ///< On the disk.
  };

  bool is_gone() const { return kind == kLost || kind == kSpoilt; }
  bool is_refused() const { return kind == kFailed || kind == kOutOfRoom; }

  Kind kind = kUnderWay;
  std::string trouble;  ///< Also while under way, if a write hangs.
};

/// Follows a cut to the disk. It is there once each tile is in some part that has been written.
///
/// Each owner writes its tiles as one part. If a writer fails, is slow, is leaving or has gone, its
/// tiles go into *extras*, on other nodes, which fetch those that they do not hold.
/// After a loss, a tile that the next loss could set back gets a second writer.
class Parts {
 public:
  /// The order must have one of that name.
  Parts(CoordinatorState& state, std::string name);

  /// The disk has spoilt the parts, so the extras are to be written again too.
  static void begin_again(CoordinatorState& state, const std::string& name);

  Headway review();
  int count_unwritten() const { return static_cast<int>(owners_.size()); }

  /// The size of each tile's lists, as it was written. For a part that only an earlier coordinator
  /// heard of, it is as last measured. Empty if all are small.
  std::vector<std::uint32_t> list_units() const;

  /// Whether some tile would lose its last writer with that node.
  bool depend_on(NodeId node) const;

 private:
  using Extra = wire::Writing::Extra;
  using Tiles = std::vector<TileId>;

  /// One that has a tile yet to be written.
  struct Part {
    PartId id = 0;
    NodeId node = 0;
    std::span<const TileId> tiles;
    int index = -1;  ///< Among the extras. An owner's part comes before them all.

    bool is_owners() const { return index < 0; }
  };
  /// A writer's name and what it last said. It may go before its tiles are written.
  struct LastWord {
    std::string name;
    wire::PartReport report;
  };

  const wire::Writing& order() const { return writing_named(state_.order(), name_); }
  wire::Writing& edit_order() { return writing_named(&state_.edit_order(), name_); }
  const wire::PartReport& report_of(NodeId node, PartId part) const;
  const wire::PartReport& report_of(const Part& part) const {
    return report_of(part.node, part.id);
  }
  Part extra(int index) const;
  std::vector<Part> open_parts() const;
  std::vector<Part> parts_with(TileId tile) const;
  bool has_its_tiles(const Part& part) const;
  Tiles left_to(const Part& part, Extra::Stage taken_at) const;
  TileId first_unwritten(const Part& part) const;
  bool has_an_earlier_failed(const Part& part) const;

  void hear_reports();
  void note_written(const Part& part);
  bool is_of_use(const Extra& extra);
  void close_finished_parts();
  void note_outdone(const Part& part);
  void index_extras();

  Headway review(const Part& part);
  Headway review_trouble(const Part& part, const wire::Member& writer);
  bool is_far_behind() const;
  bool have_all_stopped() const;
  void give_second_writers(const std::vector<Part>& parts);

  bool do_keepers_hold() const;
  const std::vector<NodeId>& holders_of(TileId tile);
  NodeId source_of(TileId tile);
  bool is_writer(NodeId node, TileId tile) const;
  bool is_member(NodeId node) const { return find_member(state_.draft(), node) != nullptr; }
  bool relieve(const Tiles& tiles, const wire::Member& writer);
  enum class Who : std::uint8_t { kAny, kFit, kUntroubled };  ///< The last: by the disk, as well.
  Tiles give_to_holders(const Tiles& tiles, Who who);
  bool hand_over(const Tiles& tiles, bool cannot_wait);
  void add_extra(const Tiles& tiles, NodeId node, const std::set<NodeId>& from);
  bool is_fit(const wire::Member& member) const;

  CoordinatorState& state_;
  std::string name_;
  std::map<NodeId, Tiles> owners_;  ///< Those whose parts are open.
  std::size_t owner_count_ = 0;
  std::size_t largest_part_ = 0;
  std::vector<NodeId> owner_of_;                              ///< By tile.
  std::vector<bool> is_written_;                              ///< By tile.
  std::unordered_map<TileId, std::vector<int>> extras_with_;  ///< Those that are not written.
  std::vector<std::vector<NodeId>> holders_;    ///< By tile, once a review has needed them.
  int first_new_extra_ = 0;                     ///< Of the review under way.
  std::map<TileId, std::uint32_t> list_units_;  ///< Of those that were reported written.
  std::map<PartId, LastWord> last_words_;
  std::set<NodeId> refused_;          ///< The owners that have failed to write their parts.
  std::set<NodeId> unfit_;            ///< For extras.
  Seconds half_written_at_ = kNever;  ///< Job time.
  Seconds last_written_at_ = kNever;
};

}  // namespace bellows::protocol
