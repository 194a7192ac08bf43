#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "base/types.hpp"

// What each fuzz target defines.
namespace bellows::fuzz {

/// Valid inputs to start from. The real encoders make them, so that they never go stale.
std::vector<Bytes> seeds();

/// May refuse the input by throwing Error. Any other exception, or a broken check, is a finding.
void decode(std::string_view input);

/// Takes the input's first byte, for a target to choose what to do with the rest.
inline std::uint8_t take_byte(std::string_view& input) {
  if (input.empty()) return 0;
  const auto byte = static_cast<std::uint8_t>(input.front());
  input.remove_prefix(1);
  return byte;
}

}  // namespace bellows::fuzz
