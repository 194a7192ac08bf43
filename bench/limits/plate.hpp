#pragma once

// A five-point stencil, about as light as a kernel gets, for plate.cpp and its MPI twin.

#include <bit>
#include <cstdint>

#include "bellows/vectorise.hpp"

namespace plate {

using Index = std::int64_t;

inline double first_value(Index i, Index j) {
  return static_cast<double>((i * 7919 + j * 104729) % 1009);
}

/// Both arrays begin at their first own cell, and have the same stride.
BELLOWS_VECTORISED_512 inline void diffuse(const double* in, double* out, Index nx, Index ny,
                                           Index stride) {
  for (Index j = 0; j < ny; ++j, in += stride, out += stride) {
    BELLOWS_INDEPENDENT
    for (Index i = 0; i < nx; ++i) {
      out[i] = in[i] + 0.2 * (in[i - 1] + in[i + 1] + in[i - stride] + in[i + stride] - 4 * in[i]);
    }
  }
}

/// The wrapping sum of these over all cells is the same however the grid is cut.
inline std::uint64_t checksum_of(double value, Index i, Index j) {
  return std::bit_cast<std::uint64_t>(value) * static_cast<std::uint64_t>(2 * (i + 65537 * j) + 1);
}

}  // namespace plate
