#pragma once

#include <array>

#include "state.hpp"
#include "stencil.hpp"
#include "vectors.hpp"

namespace kestrel {

/// One for each of the spectrum's fields.
using Weights = std::array<float, Fields::kSpectrumFields>;

/// What a pass adds up over its time steps, on one box.
struct Sums {
  /// A forward pass adds the pressure to its spectrum. An adjoint one adds the product of its
  /// pressure and that spectrum to the gradient.
  enum class Kind : std::uint8_t { kSpectrum, kGradient };

  /// Of one time step.
  struct Term {
    Rows<const float> pressure;
    Weights weights;
  };

  Sums(Kind sum, const Scheme& scheme, const Fields& fields, Tile& tile, const Box& box);

  void add(const Term& term) const;
  /// The same bits as one after the other.
  void add(const Term& first, const Term& second) const;

  /// `total` and the term of one time step, for some cells of the row that begins at `row`.
  template <class Floats>
  [[gnu::always_inline]] Floats gradient_with(Floats total, Cells<Floats> cells, Index row,
                                              const Weights& weights, Floats pressure) const {
    const Floats speed = cells.of(velocity + row);
    const Floats courant = speed * courant_per_velocity;
    const Floats inertia = courant * courant * speed;
    for (std::size_t n = 0; n < weights.size(); n += 2) {
      const Floats acceleration = weights[n] * cells.of(spectrum[n] + row) -
                                  weights[n + 1] * cells.of(spectrum[n + 1] + row);
      total += acceleration * pressure / inertia;
    }
    return total;
  }

  Kind kind;
  Triple size;
  float courant_per_velocity;
  /// These fields have no ghost cells, and so all the same strides.
  Index dj = 0;
  Index dk = 0;
  std::array<const float*, Fields::kSpectrumFields> spectrum{};  ///< Only for the gradient.
  const float* velocity = nullptr;
  std::array<float*, Fields::kSpectrumFields> totals{};  ///< The gradient is the first.
};

/// Those of the time step before, this one and the next. Where nothing changes the
/// next pressure after the stencil, the stencil's own loop adds them.
struct ThreeTerms {
  Sums sums;
  std::array<Weights, 3> weights;
};

}  // namespace kestrel
