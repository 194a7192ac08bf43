#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "grid/engine.hpp"
#include "grid/slip.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

using SharedCursor = std::shared_ptr<const wire::Cursor>;

/// Is shown a tile and its faces just before the kernel, on the kernel's thread.
using Look = std::function<void(const grid::Tile&, std::span<const grid::Face>)>;

/// A superstep that a replica may run now.
struct Run {
  SharedCursor cursor;
  std::int64_t rank = 0;  ///< The lowest goes first.
  bool as_owner = false;
  bool hashed = false;
  Look look;  ///< May be null.
};

struct Computed {
  Run run;
  grid::Partial partial;
  std::vector<grid::Face> faces;
  std::uint64_t hash = 0;
  Seconds took = 0;      ///< Not counting copies for a save or a seed, nor what transfers took.
  Seconds began_at = 0;  ///< When it was assigned.
  Seconds copying = 0;
  Seconds hashing = 0;  ///< A part of `took`.
};

/// One superstep of one tile, which the protocol has chosen. It takes and gives all its halos as
/// faces, since a shadow may need any of them.
struct Assignment {
  TileId id = 0;
  std::shared_ptr<grid::Tile> tile;
  std::vector<grid::Face> inputs;
  Computed computed;  ///< Its `run` is given, and the rest comes back.
  std::optional<grid::Thrown> error;

  // For the protocol, when it comes back.
  Seconds expected_s = 0;
  std::optional<Seconds> taken_s;  ///< Replicas::Rules::taken_s(), when it was assigned.
};

}  // namespace bellows::protocol
