#pragma once

#include <algorithm>
#include <cstdint>

#include "grid/engine.hpp"
#include "protocol/core/tuning.hpp"
#include "wire/record.pb.h"

namespace bellows::protocol {

/// Live tiles need room beyond their cells: for faces on their way, and for tiles being copied.
/// A quarter more is what they cannot do without. While tiles move, saved copies leave them half,
/// since in a drain the peak was seen to pass the quarter.
inline std::uint64_t memory_for(std::uint64_t live_bytes, bool are_tiles_moving = true) {
  return live_bytes + live_bytes / (are_tiles_moving ? 2 : 4);
}

/// With a few large tiles, that share would not hold one copy on its way in and one on its way out.
inline std::uint64_t memory_to_pass_copies(std::uint64_t live_bytes, std::uint64_t tile_bytes) {
  return tile_bytes > tuning::kFewFacesBytes ? live_bytes + 2 * tile_bytes : 0;
}

/// How many saved copies may be on their way to a node at once.
inline std::uint64_t most_copies_coming(std::uint64_t memory_bytes, std::uint64_t tile_bytes) {
  if (memory_bytes == 0 || tile_bytes <= tuning::kFewFacesBytes) return UINT64_MAX;
  return std::max<std::uint64_t>(1, memory_bytes / 8 / tile_bytes);
}

/// A tile crosses with all its frames in memory, though they may be many times its live size. So
/// only this many are sent at once, and as many seeds and as many saved copies received.
inline std::uint64_t most_tiles_passing(std::uint64_t memory_bytes, const grid::Engine& engine) {
  if (memory_bytes == 0 || engine.frame_bytes(0) == 0) return UINT64_MAX;
  return std::clamp<std::uint64_t>(memory_bytes / 16 / engine.whole_bytes(0), 1,
                                   2 * tuning::kTransfers);
}

inline std::uint64_t memory_to_pass_frames(std::uint64_t memory_bytes, const grid::Engine& engine) {
  return memory_bytes == 0 ? 0
                           : 3 * engine.frame_bytes(0) * most_tiles_passing(memory_bytes, engine);
}

/// How many bytes of live tiles a node can own, if its memory and its scratch are also to hold
/// their frames, and as many of others' as a keeper.
inline std::uint64_t capacity_beside_frames(const wire::NodeInfo& node,
                                            const grid::Engine& engine) {
  if (node.memory_bytes() == 0 || !node.has_scratch_bytes() || engine.frame_bytes(0) == 0)
    return UINT64_MAX;
  const std::uint64_t each = engine.live_bytes(0) + 2 * engine.frame_bytes(0);
  return (node.memory_bytes() + node.scratch_bytes()) / each * engine.live_bytes(0);
}

/// Of what a spare fetches in a link test, in place of a tile.
inline std::uint64_t sample_bytes(const grid::Engine& engine) {
  return std::clamp<std::uint64_t>(engine.packed_bytes(0), 1, tuning::kMostSampleBytes);
}

/// How many bytes of live tiles a node can own. Saved copies do not count, as they can spill.
inline std::uint64_t capacity_of(std::uint64_t memory_bytes) {
  return memory_bytes == 0 ? UINT64_MAX : memory_bytes / 5 * 4;
}

/// What a node can take on after a loss, when the only other way is to stop the job. A tenth is
/// left for faces, less the few that fit in what the process has set aside for itself.
inline std::uint64_t capacity_at_a_pinch(std::uint64_t memory_bytes) {
  return memory_bytes == 0 ? UINT64_MAX
                           : std::min(memory_bytes, memory_bytes / 10 * 9 + tuning::kFewFacesBytes);
}

}  // namespace bellows::protocol
