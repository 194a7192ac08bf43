#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "base/types.hpp"

namespace bellows {

/// Compresses `plain`. If `base` is an earlier version of it, the result is in effect a delta.
Bytes compress(std::string_view plain, std::string_view base = {});

/// Gives nothing if `packed` is damaged, was made with another base, or would exceed `max_bytes`.
std::optional<Bytes> decompress(std::string_view packed, std::size_t max_bytes,
                                std::string_view base = {});

}  // namespace bellows
