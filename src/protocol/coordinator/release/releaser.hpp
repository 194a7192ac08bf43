#pragma once

#include <cstdint>
#include <map>

#include "protocol/coordinator/failure/last_copy.hpp"
#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/save/saver.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"

namespace bellows::protocol {

/// Lets each leaver go as soon as that is safe, or at its deadline if it has no last copy.
class Releaser {
 public:
  Releaser(Office& office, Saver& saver, Checkpointer& checkpointer, Recovery& recovery,
           LastCopy& last_copy)
      : office_(office),
        saver_(saver),
        checkpointer_(checkpointer),
        recovery_(recovery),
        last_copy_(last_copy) {}

  void review();

 private:
  void release(const wire::Member& leaver);
  void dismiss(const wire::Member& leaver);
  void write_save_if_at_risk();
  bool may_own_tiles(const wire::Member& member) const;
  void go_on_without_the_late();
  bool is_out_of_time(const wire::Member& leaver) const;
  bool leaves_tree_first(const wire::Member& leaver);
  bool may_go(const wire::Member& leaver);
  bool has_no_tiles(NodeId node) const;
  bool is_needed_for_saves(NodeId node) const;
  bool is_in_next_save(NodeId node) const;
  bool is_safe_to_release(NodeId node) const;
  bool release_exposed(const wire::Member& leaver);
  void stop_writing(NodeId leaver);

  Office& office_;
  Saver& saver_;
  Checkpointer& checkpointer_;
  Recovery& recovery_;
  LastCopy& last_copy_;
  std::map<NodeId, std::uint64_t> awaited_shapes_;  ///< The first in which each does not work.
};

}  // namespace bellows::protocol
