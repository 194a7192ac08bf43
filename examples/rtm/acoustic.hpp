// The physics of `rtm` and of its OpenMP twin: acoustic waves, of eighth order in space, in a cube
// with two reflectors. Lengths are in cells, and times in time steps.
#pragma once

#include <bellows/geometry.hpp>
#include <cstdint>
#include <vector>

namespace acoustic {

using bellows::Box;
using bellows::Index;
using bellows::Triple;

constexpr int kReach = 4;

/// An array by global index, whose cell `lower` lies at `first`.
template <class Value>
struct Cells {
  Value* first;
  Triple lower;
  Index stride_j;
  Index stride_k;

  Value* at(Index i, Index j, Index k) const {
    return first + (i - lower[0]) + (j - lower[1]) * stride_j + (k - lower[2]) * stride_k;
  }
};

/// From the arguments: [SIZE [TIME_STEPS [SHOTS [STEPS_PER_FRAME]]]]. Exits if they make no sense.
struct Survey {
  Survey(int argc, char** argv);

  Index frames() const { return (steps - 1) / steps_per_frame + 1; }
  Triple source(Index shot) const;
  float wavelet(Index step) const;
  /// Those in a box, with x varying fastest. They lie on a coarse mesh just under the surface.
  std::vector<Triple> receivers(const Box& box) const;
  /// Zero while the direct wave passes a receiver, and then one.
  float mute(Index shot, const Triple& receiver, Index step) const;

  Index size = 64;
  Index steps = 200;
  Index shots = 1;
  Index steps_per_frame = 4;
  std::vector<float> sponge;  ///< What a step leaves of a wave, along any one axis.
};

/// The square of the velocity.
void set_up(const Survey& survey, const Box& box, Cells<float> model);

/// Replaces the wave of the step before by that of the next.
void step(const Survey& survey, const Box& box, Cells<const float> model, Cells<const float> now,
          Cells<float> before);

void copy(const Box& box, Cells<const float> from, Cells<float> to);
void correlate(const Box& box, Cells<const float> forward, Cells<const float> backward,
               Cells<float> image);

/// Of the bits and places of the cells. Those of several boxes add up.
std::uint64_t checksum(const Box& box, Cells<const float> image);

}  // namespace acoustic
