#pragma once

#include <cstdint>
#include <string_view>

namespace bellows {

/// The checksum used for every copy, file and digest.
std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed = 0);

}  // namespace bellows
