#pragma once

#include <cstddef>
#include <span>
#include <string_view>

#include "base/types.hpp"

// Arrays of sums of doubles, kept without rounding so that they can be added in any order. A sum is
// a two's complement integer in units of the least double, 2^-1074. Only the limbs that it needs
// are stored: zero takes 2 bytes, and a sum of like-sized terms 10 or 18. Equal sums have equal
// bytes.

namespace bellows::grid {

Bytes exact_sums(std::span<const double> values);

/// Whether `sums` holds exactly `count` sums. The next two functions rely on it.
bool valid_exact_sums(std::string_view sums, std::size_t count);

/// Adds two arrays of the same length, element by element.
Bytes add_exact_sums(std::string_view first, std::string_view second);

/// Rounds each to the nearest double. Zero is +0. NaN, or infinities of both signs, give NaN.
void round_exact_sums(std::string_view sums, std::span<double> rounded);

}  // namespace bellows::grid
