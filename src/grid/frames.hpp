#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bellows/detail/definition.hpp"
#include "wire/job.pb.h"

// Stored frames: many values of one field, of which a superstep stores or loads one.
//
// A tile is saved, moved and checkpointed as a row of *pieces*. First comes one for each declared
// field, which is empty for a set of frames, and then one for each frame of each set. A frame that
// has never been stored is empty too, and stands for zeros.
namespace bellows::grid {

/// Of all sets together. Every save lists each frame of each tile.
inline constexpr Index kMaxFrames = 1 << 14;

/// Throws Error for the first misuse of frames in a program's declarations.
void validate_frames(const Definition& definition);

/// The pieces that hold a field: its own, or those of its frames.
std::vector<std::uint32_t> pieces_of(const Definition& definition, std::uint32_t field);
std::vector<std::uint32_t> pieces_of(const wire::Schema& schema, std::uint32_t field);

/// The reverse. Throws Error if no field is held by that piece.
std::uint32_t field_of_piece(const wire::Schema& schema, std::uint32_t piece);

/// What to append to the globals of a superstep of `phase`. Throws a breach unless that phase has
/// such a frame, or has no frames and is given none.
std::string name_frame(const Definition& definition, const PhaseSpec& phase,
                       std::optional<Index> frame);

/// The frame that follows a superstep's globals; the first, if none does.
Index frame_in(const Definition& definition, std::string_view globals);

}  // namespace bellows::grid
