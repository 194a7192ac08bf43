#pragma once

#include <cstddef>

#include "protocol/coordinator/state/coordinator_state.hpp"

namespace bellows::protocol {

/// How far nodes may run from a boundary without another. Whether that gains anything is for
/// Lookahead and Openings to say.
struct Leeway {
  std::size_t steps = 1;
  bool may_open = false;  ///< They may make the decisions on the way.
};

/// What the state does not show.
struct Cautions {
  bool needs_every_boundary = false;
  bool is_resumed = false;  ///< From the disk or the start, in this term.
};

Leeway leeway_from(const wire::Cursor& cursor, const CoordinatorState& state, Cautions cautions);

/// No tile is moving, or about to.
bool is_at_rest(const CoordinatorState& state);
/// Whether a stretch that is under way is to end soon.
bool is_boundary_awaited(const CoordinatorState& state);

}  // namespace bellows::protocol
