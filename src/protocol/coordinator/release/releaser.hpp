#pragma once

#include <cstdint>
#include <map>

#include "protocol/coordinator/failure/last_copy.hpp"
#include "protocol/coordinator/save/saver.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"

namespace bellows::protocol {

/// Lets each leaver go as soon as the last save is on two other nodes, or at its deadline if that
/// save is on disk. Otherwise the leaver stays, however late.
class Releaser {
 public:
  Releaser(CoordinatorState& state, const Contacts& contacts, Saver& saver,
           Checkpointer& checkpointer, Recovery& recovery, LastCopy& last_copy)
      : state_(state),
        contacts_(contacts),
        saver_(saver),
        checkpointer_(checkpointer),
        recovery_(recovery),
        last_copy_(last_copy) {}

  void review();
  /// The part of that which needs no ledger.
  void prepare_last_resort();

 private:
  /// Those that work, with the earliest deadline of any, and the earliest last one of an owner.
  struct Leavers {
    int count = 0;
    Seconds deadline = kNever;
    Seconds last_deadline = kNever;
  };

  Leavers working_leavers() const;
  Seconds time_for_last_resort() const;
  void provide_for_the_silent();
  void provide_for_a_slow_repair();
  void release(const wire::Member& leaver);
  void dismiss(const wire::Member& leaver);
  void write_tiles(Seconds deadline);
  bool may_own_tiles(const wire::Member& member) const;
  void stop_without_a_boundary();
  void go_on_without_the_late();
  void say_who_stays();
  bool is_out_of_time(const wire::Member& leaver) const;
  bool leaves_tree_first(const wire::Member& leaver);
  bool waits_for_repair(const wire::Member& leaver) const;
  bool may_go(const wire::Member& leaver);
  bool stays_for_next_save(const wire::Member& leaver) const;
  void give_up_next_save_for(const wire::Member& leaver);
  bool has_no_tiles(NodeId node) const;
  bool is_needed_for_saves(NodeId node) const;
  bool is_in_next_save(NodeId node) const;
  bool can_saves_spare(NodeId node) const;
  bool leaves_two_copies(NodeId node) const;
  bool release_exposed(const wire::Member& leaver);
  void stop_writing(NodeId leaver);

  CoordinatorState& state_;
  const Contacts& contacts_;
  Saver& saver_;
  Checkpointer& checkpointer_;
  Recovery& recovery_;
  LastCopy& last_copy_;
  Seconds silent_since_ = kNever;
  Seconds exposed_since_ = kNever;                  ///< Job time.
  Seconds next_try_ = 0;                            ///< At writing the tiles.
  std::map<NodeId, std::uint64_t> awaited_shapes_;  ///< The first in which each does not work.
};

}  // namespace bellows::protocol
