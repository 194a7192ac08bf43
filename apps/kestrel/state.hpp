#pragma once

#include <bellows/bellows.hpp>

#include <array>
#include <cstdint>
#include <span>

#include "descent.hpp"
#include "survey.hpp"

namespace kestrel {

/// Where the inversion has got to. A stored job has these bytes, so their size and places stay.
struct Globals {
  std::int32_t shot = 0;
  std::uint32_t survey = 0;  ///< The fingerprint of the one whose traces the tiles hold.
  std::int32_t time = 0;     ///< Steps into the pass.
  std::int32_t band = 0;
  double misfit = 0;   ///< Of the shots so far, on this model.
  Spectrum signature;  ///< The factor that best fits this shot's traces to the observed ones.
  std::array<double, kFrequencies> weight{};  ///< Of this shot's frequencies in the misfit.
  Descent descent;
};

using Program = bellows::Program<Globals>;
using Tile = bellows::Tile<Globals>;
using Loop = bellows::Loop<Globals>;
using Field = bellows::Field<float>;

/// The shot that a tile is working on. Kernels ask only here.
inline std::int32_t shot_of(const Tile& tile) {
  return tile.globals().shot;
}

/// What every tile holds.
struct Fields {
  static constexpr int kSpectrumFields = 2 * kFrequencies;
  static constexpr std::size_t kBytesPerCell = (5 + kSpectrumFields) * sizeof(float);

  Fields(Program& program, Index shot_count);

  /// What Trace::shot is for the shot and the band that are being worked on.
  std::int64_t shot_in_traces(const Tile& tile) const {
    return tile.globals().band * shots + shot_of(tile);
  }
  std::span<const Trace> shot_traces(const Tile& tile) const;

  Spectrum spectrum_at(const Tile& tile, const Triple& cell) const;

  Index shots;
  Field velocity;
  Field gradient;  ///< Of the misfit, per m/s. It does not hold in the absorbing edge.
  Field change;    ///< What the last update added to the velocity.
  Field pressure;  ///< The forward or the adjoint wave.
  Field previous;  ///< The same, one time step earlier.
  std::array<Field, kSpectrumFields> spectrum;  ///< Of the forward wave: real, imaginary, real...
  bellows::TileList<Trace> traces;
};

}  // namespace kestrel
