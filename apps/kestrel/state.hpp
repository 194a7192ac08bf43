#pragma once

#include <bellows/bellows.hpp>

#include <array>
#include <cstdint>
#include <span>

#include "descent.hpp"
#include "survey.hpp"

namespace kestrel {

/// Where the inversion has got to.
struct Globals {
  std::int32_t shot = 0;
  std::uint32_t survey = 0;  ///< The fingerprint of the one whose traces the tiles hold.
  Index time = 0;            ///< Steps into the pass.
  double misfit = 0;         ///< Of the shots so far, on this model.
  Spectrum signature;        ///< The factor that best fits this shot's traces to the observed ones.
  std::array<double, kFrequencies> weight{};  ///< Of this shot's frequencies in the misfit.
  Descent descent;
};

using Program = bellows::Program<Globals>;
using Tile = bellows::Tile<Globals>;
using Loop = bellows::Loop<Globals>;
using Field = bellows::Field<float>;

/// All that a tile holds.
struct Fields {
  static constexpr int kSpectrumFields = 2 * kFrequencies;
  static constexpr std::size_t kBytesPerCell = (5 + kSpectrumFields) * sizeof(float);

  explicit Fields(Program& program);

  /// The traces of the shot that is being worked on.
  std::span<const Trace> shot_traces(const Tile& tile) const;

  Spectrum spectrum_at(const Tile& tile, const Triple& cell) const;

  Field velocity;
  Field gradient;  ///< Of the misfit, per m/s. It does not hold in the sponge.
  Field change;    ///< What the last update added to the velocity.
  Field pressure;  ///< The forward or the adjoint wave.
  Field previous;  ///< The same, one time step earlier.
  std::array<Field, kSpectrumFields> spectrum;  ///< Of the forward wave: real, imaginary, real...
  bellows::TileList<Trace> traces;
};

}  // namespace kestrel
