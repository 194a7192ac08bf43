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

/// As Box::for_each, for a stencil too wide for the compiler to prove free of overlaps.
template <class Visit>
[[gnu::always_inline]] inline void sweep(const Box box, Visit visit) {
  const Index end = box.upper[0];  // g++ drops the annotation if the condition holds a call.
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      BELLOWS_INDEPENDENT
      for (Index i = box.lower[0]; i < end; ++i) visit(i, j, k);
    }
  }
}

BELLOWS_VECTORISED void step_all(const Leapfrog leapfrog) {
  sweep(leapfrog.box,
        [&](Index i, Index j, Index k) __attribute__((always_inline)) { leapfrog.step(i, j, k); });
}

BELLOWS_VECTORISED void add_to_spectrum(const Box box, const View<const float> pressure,
                                        const View<float> real, const View<float> imaginary,
                                        Complex phasor) {
  const auto cosine = static_cast<float>(phasor.real());
  const auto sine = static_cast<float>(phasor.imag());
  sweep(box, [&](Index i, Index j, Index k) {
    real(i, j, k) += cosine * pressure(i, j, k);
    imaginary(i, j, k) += sine * pressure(i, j, k);
  });
}

BELLOWS_VECTORISED void add_to_gradient(const Leapfrog leapfrog, const View<const float> real,
                                        const View<const float> imaginary, Complex factor,
                                        const View<float> gradient) {
  const auto cosine = static_cast<float>(2 * factor.real());
  const auto sine = static_cast<float>(2 * factor.imag());
  sweep(leapfrog.box, [&](Index i, Index j, Index k) {
    const float acceleration = cosine * real(i, j, k) - sine * imaginary(i, j, k);
    gradient(i, j, k) += acceleration * leapfrog.pressure(i, j, k) /
                         (leapfrog.courant_squared(i, j, k) * leapfrog.velocity(i, j, k));
  });
}

}  // namespace

void Wave::shoot(Tile& tile, const Triple& source, View<const float> velocity) const {
  const Leapfrog leapfrog(scheme_, fields_, tile, velocity);
  step_all(leapfrog);
  const Index time = tile.globals().time;
  const Spectrum phasors = scheme_.phasors(static_cast<double>(time));
  for (std::size_t f = 0; f < phasors.size(); ++f) {
    add_to_spectrum(tile.box(), leapfrog.pressure, tile.write(fields_.spectrum[2 * f]),
                    tile.write(fields_.spectrum[2 * f + 1]), phasors[f]);
  }
  const auto [i, j, k] = source;
  if (tile.box().contains(i, j, k)) inject(tile, source, velocity(i, j, k), scheme_.wavelet(time));
}

void Wave::forward(Tile& tile, const Triple& source) const {
  shoot(tile, source, tile.read(fields_.velocity));
}

void Wave::observe(Tile& tile, const Triple& source, const SyntheticEarth& earth) const {
  const Box box = tile.box();
  std::vector<float> cells(box.cells());
  const View<float> velocity(cells.data(), box.lower, box.size(0), box.size(0) * box.size(1));
  sweep(box, [&](Index i, Index j, Index k) { velocity(i, j, k) = earth.velocity(i, j, k); });
  shoot(tile, source, velocity);
}

void Wave::adjoint(Tile& tile) const {
  const Leapfrog leapfrog(scheme_, fields_, tile, tile.read(fields_.velocity));
  step_all(leapfrog);
  const Spectrum phasors = scheme_.phasors(static_cast<double>(tile.globals().time));
  const Spectrum difference = scheme_.second_difference();
  for (std::size_t f = 0; f < phasors.size(); ++f) {
    add_to_gradient(leapfrog, tile.read(fields_.spectrum[2 * f]),
                    tile.read(fields_.spectrum[2 * f + 1]), phasors[f] * difference[f],
                    tile.write(fields_.gradient));
  }
}

void Wave::inject(Tile& tile, const Triple& cell, float velocity, double amplitude) const {
  const auto [i, j, k] = cell;
  const double courant = velocity * scheme_.courant_per_velocity();
  const double damping = scheme_.damping(0)[i] + scheme_.damping(1)[j] + scheme_.damping(2)[k];
  tile.write(fields_.previous)(i, j, k) +=
      static_cast<float>(courant * courant * amplitude / (1 + damping));
}

}  // namespace kestrel
