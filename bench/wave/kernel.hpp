#pragma once

// The arithmetic of the benchmark, which the Bellows and the MPI program share: an 8th-order
// damped wave in a periodic cube. Every cell of every field is noise, and changes every superstep,
// so that no way of moving state can gain from zeros or from fields that stand still.

#include <bellows/geometry.hpp>
#include <bellows/view.hpp>
#include <cstdint>

namespace wave {

using bellows::Box;
using bellows::Index;
using bellows::View;

inline constexpr int kDepth = 4;
inline constexpr int kFields = 5;

struct Fields {
  View<float> pressure;  // The one that is read through a halo, and so has a new copy each time.
  View<float> rate;
  View<float> memory;
  View<float> stiffness;
  View<float> image;
};

void fill_with_noise(const Fields& fields, const Box& box, Index side, std::uint64_t seed);

/// One superstep in `box`. Returns the wrapping sum of the bits written, which is the same however
/// the grid is cut.
std::uint32_t advance(const View<const float>& old_pressure, const Fields& fields, const Box& box);

/// Folds a superstep's sum into the checksum of the whole run.
constexpr std::uint64_t fold(std::uint64_t checksum, std::uint32_t sum) {
  return (checksum ^ sum) * 0x100000001b3;
}

}  // namespace wave
