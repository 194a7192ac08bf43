#include "wave.hpp"

#include <cmath>
#include <vector>

namespace kestrel {
namespace {

using bellows::View;

// The stencil runs ahead of the wave with ever smaller values, and arithmetic on denormal numbers
// is many times slower. Dropping them here needs no processor flag.
constexpr float kFaintest = 1e-18F;

/// What a time step needs of a tile. Passed by value, so that no store to a field can alias it.
struct Leapfrog {
  Leapfrog(const Scheme& scheme, const Fields& fields, Tile& tile, View<const float> model)
      : box(tile.box()),
        velocity(model),
        pressure(tile.read(fields.pressure)),
        previous(tile.write(fields.previous)),
        damping{scheme.damping(0), scheme.damping(1), scheme.damping(2)},
        courant_per_velocity(scheme.courant_per_velocity()) {}

  [[gnu::always_inline]] float courant_squared(Index i, Index j, Index k) const {
    const float courant = velocity(i, j, k) * courant_per_velocity;
    return courant * courant;
  }

  [[gnu::always_inline]] void step(Index i, Index j, Index k) const {
    const auto& u = pressure;
    const auto ring = [&](Index r) {
      return (u(i - r, j, k) + u(i + r, j, k)) + (u(i, j - r, k) + u(i, j + r, k)) +
             (u(i, j, k - r) + u(i, j, k + r));
    };
    const float laplacian = 3 * (-205.0F / 72) * u(i, j, k) + (8.0F / 5) * ring(1) -
                            (1.0F / 5) * ring(2) + (8.0F / 315) * ring(3) - (1.0F / 560) * ring(4);
    const float loss = damping[0][i] + (damping[1][j] + damping[2][k]);
    const float next =
        (2 * u(i, j, k) - (1 - loss) * previous(i, j, k) + courant_squared(i, j, k) * laplacian) /
        (1 + loss);
    previous(i, j, k) = std::abs(next) < kFaintest ? 0 : next;
  }

  Box box;
  View<const float> velocity;
  View<const float> pressure;
  View<float> previous;
  std::array<const float*, 3> damping;
  float courant_per_velocity;
};

/// Calls `visit(i)` along a row, for a stencil too wide for the compiler to prove free of overlaps.
template <class Visit>
[[gnu::always_inline]] inline void along_row(const Box& box, Visit visit) {
  const Index end = box.upper[0];  // g++ drops the annotation if the condition holds a call.
  BELLOWS_INDEPENDENT
  for (Index i = box.lower[0]; i < end; ++i) visit(i);
}

/// The running sum for one frequency, and what a time step multiplies by.
template <class T>
struct Mode {
  View<T> real;
  View<T> imaginary;
  float cosine;
  float sine;
};
template <class T>
using Modes = std::array<Mode<T>, kFrequencies>;

template <class T, class ViewOf>
Modes<T> modes_of(const Spectrum& factors, ViewOf view_of) {
  const auto mode = [&](std::size_t f) {
    return Mode<T>{view_of(2 * f), view_of(2 * f + 1), static_cast<float>(factors[f].real()),
                   static_cast<float>(factors[f].imag())};
  };
  return {mode(0), mode(1), mode(2)};
}

// Both passes do all their work on a row before the next, while its pressure is in the cache. One
// loop over all the sums also keeps several streams from memory going at once.

[[gnu::always_inline]] inline void shoot_row(const Leapfrog& leapfrog, const Modes<float>& modes,
                                             Index j, Index k) {
  along_row(leapfrog.box, [&](Index i) __attribute__((always_inline)) { leapfrog.step(i, j, k); });
  along_row(leapfrog.box, [&](Index i) __attribute__((always_inline)) {
    const float pressure = leapfrog.pressure(i, j, k);
    for (const Mode<float>& mode : modes) {
      mode.real(i, j, k) += mode.cosine * pressure;
      mode.imaginary(i, j, k) += mode.sine * pressure;
    }
  });
}

BELLOWS_VECTORISED void shoot_through_model(const Leapfrog leapfrog, const Modes<float> modes) {
  const Box& box = leapfrog.box;
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) shoot_row(leapfrog, modes, j, k);
  }
}

/// The leapfrog's velocity is `row`, whatever its j and k.
BELLOWS_VECTORISED void shoot_through_earth(const Leapfrog leapfrog, const Modes<float> modes,
                                            const SyntheticEarth& earth, const View<float> row) {
  const Box& box = leapfrog.box;
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      along_row(box,
                [&](Index i) __attribute__((always_inline)) { row(i) = earth.velocity(i, j, k); });
      shoot_row(leapfrog, modes, j, k);
    }
  }
}

BELLOWS_VECTORISED void step_back(const Leapfrog leapfrog, const Modes<const float> modes,
                                  const View<float> gradient) {
  const Box& box = leapfrog.box;
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      along_row(box, [&](Index i) __attribute__((always_inline)) { leapfrog.step(i, j, k); });
      along_row(box, [&](Index i) __attribute__((always_inline)) {
        const float inertia = leapfrog.courant_squared(i, j, k) * leapfrog.velocity(i, j, k);
        float sum = gradient(i, j, k);
        for (const Mode<const float>& mode : modes) {
          const float acceleration =
              mode.cosine * mode.real(i, j, k) - mode.sine * mode.imaginary(i, j, k);
          sum += acceleration * leapfrog.pressure(i, j, k) / inertia;
        }
        gradient(i, j, k) = sum;
      });
    }
  }
}

Modes<float> running_sums(const Scheme& scheme, const Fields& fields, Tile& tile) {
  return modes_of<float>(scheme.phasors(static_cast<double>(tile.globals().time)),
                         [&](std::size_t n) { return tile.write(fields.spectrum[n]); });
}

}  // namespace

void Wave::forward(Tile& tile, const Triple& source) const {
  const View<const float> velocity = tile.read(fields_.velocity);
  shoot_through_model({scheme_, fields_, tile, velocity}, running_sums(scheme_, fields_, tile));
  const auto [i, j, k] = source;
  if (tile.box().contains(i, j, k))
    inject(tile, source, velocity(i, j, k), scheme_.wavelet(tile.globals().time));
}

void Wave::observe(Tile& tile, const Triple& source, const SyntheticEarth& earth) const {
  std::vector<float> cells(tile.box().size(0));
  const View<float> row(cells.data(), tile.box().lower, 0, 0);
  shoot_through_earth({scheme_, fields_, tile, row}, running_sums(scheme_, fields_, tile), earth,
                      row);
  const auto [i, j, k] = source;
  if (tile.box().contains(i, j, k))
    inject(tile, source, earth.velocity(i, j, k), scheme_.wavelet(tile.globals().time));
}

void Wave::adjoint(Tile& tile) const {
  Spectrum factors = scheme_.phasors(static_cast<double>(tile.globals().time));
  const Spectrum difference = scheme_.second_difference();
  for (std::size_t f = 0; f < factors.size(); ++f) factors[f] = 2.0 * (factors[f] * difference[f]);
  step_back(
      {scheme_, fields_, tile, tile.read(fields_.velocity)},
      modes_of<const float>(factors, [&](std::size_t n) { return tile.read(fields_.spectrum[n]); }),
      tile.write(fields_.gradient));
}

void Wave::inject(Tile& tile, const Triple& cell, float velocity, double amplitude) const {
  const auto [i, j, k] = cell;
  const double courant = velocity * scheme_.courant_per_velocity();
  const double damping = scheme_.damping(0)[i] + scheme_.damping(1)[j] + scheme_.damping(2)[k];
  tile.write(fields_.previous)(i, j, k) +=
      static_cast<float>(courant * courant * amplitude / (1 + damping));
}

}  // namespace kestrel
