#pragma once

#include <optional>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/save/save_budget.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"

namespace bellows::protocol {

/// Decides when to save and for which layout, and when a save takes the last one's place.
class Saver {
 public:
  Saver(Office& office, Checkpointer& checkpointer)
      : office_(office), checkpointer_(checkpointer) {}

  /// After a recovery from memory: restores the second copies of the save that was rolled back to.
  void repair(const wire::Cursor& cursor);

  /// Follows the save under way. Cheap, and to be called before each order goes out.
  void follow();

  /// Orders a save if one is called for.
  void review();
  /// For a checkpoint that must be of the boundary where the job now stands.
  void review_at_boundary();

  /// A deadline has come: the save under way will do with one copy, and the job is exposed.
  void accept_one_copy();
  void mark_exposed();
  /// When saves keep failing, no new one will free a leaver. It can still go at its deadline, if
  /// every tile of the kept save has another holder. A save under way that needs it is dropped.
  bool can_spare_while_failing(NodeId leaver);
  /// If a tile of this save has one copy only, says so, once for each save that was reported.
  bool report_if_exposed(const wire::SaveOrder& save);

  /// The layout has one node, and another has joined that could take over the leavers' copies.
  bool awaits_second_node(std::uint64_t layout) const;

  /// Of the final state, once the job has finished and that has been pinned.
  std::optional<std::uint64_t> final_digest() const { return final_digest_; }
  void reset();

 private:
  bool is_kept(const wire::SaveOrder& save) const {
    return save.id() == office_.order().kept().id();
  }
  bool is_packed() const { return office_.context.record().restore().packed(); }
  void note_flaw(const wire::Flaw& flaw);
  void failed(const std::string& error);
  bool is_for_aborted_plan(const wire::SaveOrder& save) const;
  void progressed(const wire::SaveTally& tally);
  void keep(wire::SaveLevel level);
  void report_saved(const wire::SaveOrder& save);
  bool is_on_two_nodes(std::uint64_t layout) const;
  bool is_known_to_be_exposed() const;
  bool would_expose_needlessly(std::uint64_t layout) const;
  bool is_last_chance_to_save(Seconds deadline) const;
  void drop();

  bool has_leavers(std::uint64_t layout) const;
  std::optional<std::uint64_t> layout_to_drain_into() const;
  bool is_urgent(const wire::SaveOrder& save) const;
  bool is_due() const;

  Seconds waited_for_room() const;
  bool wait_for_room();
  void order_if_called_for(bool may_wait);
  void review_in_drain();
  bool are_earlier_leavers_due() const;
  void order(std::uint64_t layout, bool replicate);

  Office& office_;
  Checkpointer& checkpointer_;
  bool keeping_ = false;  ///< The history is being synced, so that the save can be kept.
  std::uint64_t one_copy_will_do_ = 0;
  wire::Flaw flaw_;

  SaveBudget budget_{office_};
  bool lacks_room_ = false;
  bool is_near_ = false;
  Seconds near_since_ = 0;
  Seconds retry_at_ = 0;
  std::uint64_t failed_ = 0;     ///< The last save that did.
  int failures_ = 0;             ///< Since a save last succeeded.
  std::uint64_t was_whole_ = 0;  ///< A kept save, before leavers took some of its copies along.
  std::optional<std::uint64_t> final_digest_;
};

}  // namespace bellows::protocol
