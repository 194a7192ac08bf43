#pragma once

#include <cstdint>

#include "hdf5/array_file.hpp"

namespace bellows::hdf5 {

/// What Hdf5Dataset::member means: the user's choice, or one of all the file's in their order.
enum class MemberChoice : std::uint8_t { kByNumber, kInOrder };

/// Where a member lies along an axis of members, whose coordinates may number them in any order.
/// Throws if they leave that in doubt.
Index place_of_member(const ArrayFile& file, const Dimension& axis, Index member,
                      MemberChoice choice);

}  // namespace bellows::hdf5
