#pragma once

#include <array>
#include <vector>

#include "state.hpp"
#include "synthetic.hpp"

namespace kestrel {

/// One for each of the spectrum's fields.
using Weights = std::array<float, Fields::kSpectrumFields>;

/// One time step of  u''/v^2 + damping - laplacian(u) = source  on one box: second order in time
/// and eighth in space. Each step writes the next pressure over `previous`, to be swapped in.
class Wave {
 public:
  static constexpr int kHaloDepth = 4;

  Wave(const Scheme& scheme, const Fields& fields);

  /// Steps the source's wave through the model, and adds the pressure to its spectrum.
  void forward(Tile& tile, const Triple& source) const;

  /// The same through the true earth, to make observed data.
  void observe(Tile& tile, const Triple& source, const SyntheticEarth& earth) const;

  /// Steps a wave without sources, and adds its product with the forward wave to the gradient.
  void adjoint(Tile& tile) const;

  /// Adds a point source to the step just taken.
  void inject(Tile& tile, const Triple& cell, float velocity, double amplitude) const;

 private:
  /// What one time step multiplies the spectrum's fields by.
  struct Factors {
    Weights forward;
    Weights adjoint;
  };

  Factors work_out_factors(Index time) const;
  Factors factors(const Tile& tile) const;

  const Scheme& scheme_;
  const Fields& fields_;
  std::vector<Factors> factors_;  ///< By time. They take as long as a thousand cells to work out.
};

}  // namespace kestrel
