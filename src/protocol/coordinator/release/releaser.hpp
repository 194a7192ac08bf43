#pragma once

#include <cstdint>
#include <map>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/save/saver.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"

namespace bellows::protocol {

/// Lets each leaver go as soon as that is safe, or at its deadline if it has no sole copy.
class Releaser {
 public:
  Releaser(Office& office, Saver& saver, Checkpointer& checkpointer)
      : office_(office), saver_(saver), checkpointer_(checkpointer) {}

  void review();

 private:
  bool leaves_tree_first(const wire::Member& leaver);
  bool may_go(const wire::Member& leaver);
  bool has_no_tiles(NodeId node) const;
  bool is_needed_for_saves(NodeId node) const;
  bool is_in_next_save(NodeId node) const;
  bool is_safe_to_release(NodeId node) const;
  bool release_exposed(NodeId node);

  Office& office_;
  Saver& saver_;
  Checkpointer& checkpointer_;
  std::map<NodeId, std::uint64_t> awaited_shapes_;  ///< The first in which each does not work.
};

}  // namespace bellows::protocol
