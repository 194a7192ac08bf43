#pragma once

#include "state.hpp"
#include "synthetic.hpp"

namespace kestrel {

/// One time step of  u''/v^2 + damping - laplacian(u) = source  on one box: second order in time
/// and eighth in space. Each step writes the next pressure over `previous`, to be swapped in.
class Wave {
 public:
  static constexpr int kHaloDepth = 4;

  Wave(const Scheme& scheme, const Fields& fields) : scheme_(scheme), fields_(fields) {}

  /// Steps the source's wave through the model, and adds the pressure to its spectrum.
  void forward(Tile& tile, const Triple& source) const;

  /// The same through the true earth, to make observed data.
  void observe(Tile& tile, const Triple& source, const SyntheticEarth& earth) const;

  /// Steps a wave without sources, and adds its product with the forward wave to the gradient.
  void adjoint(Tile& tile) const;

  /// Adds a point source to the step just taken.
  void inject(Tile& tile, const Triple& cell, float velocity, double amplitude) const;

 private:
  const Scheme& scheme_;
  const Fields& fields_;
};

}  // namespace kestrel
