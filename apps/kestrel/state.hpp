#pragma once

#include <bellows/bellows.hpp>

#include <array>
#include <cstdint>
#include <span>

#include "descent.hpp"
#include "survey.hpp"

namespace kestrel {

/// How one shot's traces are held against the observed ones.
struct Fit {
  Spectrum signature;                         ///< The factor that fits them best.
  std::array<double, kFrequencies> weight{};  ///< Of the shot's frequencies in the misfit.
};

/// Where the inversion has got to. A stored job has these bytes, so their size and places stay.
struct Globals {
  std::int32_t shot = 0;      ///< The first of those that are being worked on.
  std::uint32_t premise = 0;  ///< The fingerprint of what the job was made from.
  std::int32_t time = 0;      ///< Steps into the pass.
  std::int16_t band = 0;
  /// Within a pass, the sums may then be a step behind or ahead: see Wave::sum_around(). Jobs from
  /// before format 5 lack this, and end their iteration without. It is false in a finished job.
  std::int16_t sums_in_threes = 0;
  double misfit = 0;  ///< Of the shots so far, on this model.
  Fit fit;
  Descent descent;
};

using Program = bellows::Program<Globals>;
using Tile = bellows::Tile<Globals>;
using Loop = bellows::Loop<Globals>;
using Field = bellows::Field<float>;

/// The shot that a tile is working on. Kernels ask only here. The last members may be beyond the
/// last shot.
inline std::int32_t shot_of(const Tile& tile) {
  return tile.globals().shot + static_cast<std::int32_t>(tile.member());
}

/// All members hold the same model, and change it alike. So one of them speaks for it in a sum.
inline bool speaks_for_the_model(const Tile& tile) {
  return tile.member() == 0;
}

/// What every tile holds.
struct Fields {
  static constexpr int kSpectrumFields = 2 * kFrequencies;
  static constexpr std::size_t kBytesPerCell = (5 + kSpectrumFields) * sizeof(float);

  Fields(Program& program, Index shot_count, Index shots_at_once);

  /// What Trace::shot is for the shot and the band that are being worked on.
  std::int64_t shot_in_traces(const Tile& tile) const {
    return tile.globals().band * shots + shot_of(tile);
  }
  std::span<const Trace> shot_traces(const Tile& tile) const;

  Spectrum spectrum_at(const Tile& tile, const Triple& cell) const;

  Index shots;
  Index members;  ///< One for each of the shots that run at once.
  Field velocity;
  Field gradient;  ///< Of the misfit, per m/s. It does not hold in the absorbing edge.
  Field change;    ///< What the last update added to the velocity.
  Field pressure;  ///< The forward or the adjoint wave.
  Field previous;  ///< The same, one time step earlier.
  std::array<Field, kSpectrumFields> spectrum;  ///< Of the forward wave: real, imaginary, real...
  bellows::TileList<Trace> traces;
};

}  // namespace kestrel
