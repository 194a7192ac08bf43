#include "wave.hpp"

#include <algorithm>
#include <cmath>

namespace kestrel {
namespace {

using bellows::View;

// The stencil runs ahead of the wave with ever smaller values, and arithmetic on denormal numbers
// is many times slower. Dropping them here needs no processor flag.
constexpr float kFaintest = 1e-18F;

constexpr Index kMostTabledSteps = 1 << 17;

/// The rows of one field on a box. It is all that a loop needs of a view, in a tenth of the bytes.
template <class T>
struct Rows {
  Rows() = default;
  explicit Rows(const View<T>& view) : first(view.data()), dj(view.stride(1)), dk(view.stride(2)) {}

  /// `j` and `k` count from the box's corner, here and in all that follows.
  T* operator()(Index j, Index k) const { return first + j * dj + k * dk; }

  T* first = nullptr;
  Index dj = 0;
  Index dk = 0;
};

/// The running sums. They have no ghost cells, and so all the same strides.
template <class T>
using Sums = std::array<Rows<T>, Fields::kSpectrumFields>;

/// Calls `visit(i)` along a row, for a stencil too wide for the compiler to prove free of overlaps.
template <class Visit>
[[gnu::always_inline]] inline void along_row(Index cells, Visit visit) {
  BELLOWS_INDEPENDENT
  for (Index i = 0; i < cells; ++i) visit(i);
}

/// What a time step needs of a box. Passed by value, so that no store to a field can alias it.
struct Leapfrog {
  Leapfrog(const Scheme& scheme, const Fields& fields, Tile& tile)
      : size{tile.box().size(0), tile.box().size(1), tile.box().size(2)},
        pressure(tile.read(fields.pressure)),
        previous(tile.write(fields.previous)),
        courant_per_velocity(scheme.courant_per_velocity()) {
    for (int d = 0; d < 3; ++d) damping[d] = scheme.damping(d) + tile.box().lower[d];
  }

  [[gnu::always_inline]] float courant_squared(float velocity) const {
    const float courant = velocity * courant_per_velocity;
    return courant * courant;
  }

  template <class Row>
  [[gnu::always_inline]] void step_row(Index j, Index k, const Row velocity) const {
    const float* const u = pressure(j, k);
    float* const before = previous(j, k);
    const float damping_across = damping[1][j] + damping[2][k];
    along_row(size[0], [&](Index i) __attribute__((always_inline)) {
      const auto ring = [&](Index r) __attribute__((always_inline)) {
        return (u[i - r] + u[i + r]) + (u[i - r * pressure.dj] + u[i + r * pressure.dj]) +
               (u[i - r * pressure.dk] + u[i + r * pressure.dk]);
      };
      const float laplacian = 3 * (-205.0F / 72) * u[i] + (8.0F / 5) * ring(1) -
                              (1.0F / 5) * ring(2) + (8.0F / 315) * ring(3) -
                              (1.0F / 560) * ring(4);
      const float loss = damping[0][i] + damping_across;
      const float next =
          (2 * u[i] - (1 - loss) * before[i] + courant_squared(velocity[i]) * laplacian) /
          (1 + loss);
      before[i] = std::abs(next) < kFaintest ? 0 : next;
    });
  }

  Triple size;
  Rows<const float> pressure;
  Rows<float> previous;
  std::array<const float*, 3> damping{};
  float courant_per_velocity;
};

// Both passes do all their work on a row before the next, while its pressure is in the cache. One
// loop over all the sums also keeps several streams from memory going at once.

template <class Velocities>
[[gnu::always_inline]] inline void shoot(const Leapfrog& leapfrog, const Sums<float>& sums,
                                         const Weights& weights, const Velocities& velocities) {
  for (Index k = 0; k < leapfrog.size[2]; ++k) {
    for (Index j = 0; j < leapfrog.size[1]; ++j) {
      leapfrog.step_row(j, k, velocities(j, k));
      const float* const u = leapfrog.pressure(j, k);
      const Index row = j * sums[0].dj + k * sums[0].dk;
      along_row(leapfrog.size[0], [&](Index i) __attribute__((always_inline)) {
        const float pressure = u[i];
        for (std::size_t n = 0; n < sums.size(); ++n)
          sums[n].first[row + i] += weights[n] * pressure;
      });
    }
  }
}

BELLOWS_VECTORISED_512 void shoot_through_model(const Leapfrog leapfrog, const Sums<float> sums,
                                                const Weights weights,
                                                const Rows<const float> model) {
  shoot(leapfrog, sums, weights, model);
}

BELLOWS_VECTORISED_512 void shoot_through_earth(const Leapfrog leapfrog, const Sums<float> sums,
                                                const Weights weights, const SyntheticEarth& earth,
                                                const Triple corner) {
  shoot(leapfrog, sums, weights, [&](Index j, Index k) __attribute__((always_inline)) {
    return earth.row(corner[0], corner[1] + j, corner[2] + k);
  });
}

BELLOWS_VECTORISED_512 void step_back(const Leapfrog leapfrog, const Sums<const float> sums,
                                      const Weights weights, const Rows<const float> model,
                                      const Rows<float> gradients) {
  for (Index k = 0; k < leapfrog.size[2]; ++k) {
    for (Index j = 0; j < leapfrog.size[1]; ++j) {
      const float* const velocity = model(j, k);
      leapfrog.step_row(j, k, velocity);
      const float* const u = leapfrog.pressure(j, k);
      float* const gradient = gradients(j, k);
      const Index row = j * sums[0].dj + k * sums[0].dk;
      along_row(leapfrog.size[0], [&](Index i) __attribute__((always_inline)) {
        const float inertia = leapfrog.courant_squared(velocity[i]) * velocity[i];
        float sum = gradient[i];
        for (std::size_t n = 0; n < sums.size(); n += 2) {
          const float acceleration =
              weights[n] * sums[n].first[row + i] - weights[n + 1] * sums[n + 1].first[row + i];
          sum += acceleration * u[i] / inertia;
        }
        gradient[i] = sum;
      });
    }
  }
}

template <class T, class ViewOf>
Sums<T> sums_of(const Fields& fields, ViewOf view_of) {
  Sums<T> sums;
  for (std::size_t n = 0; n < sums.size(); ++n) sums[n] = Rows<T>(view_of(fields.spectrum[n]));
  return sums;
}

Sums<float> running_sums(const Fields& fields, Tile& tile) {
  return sums_of<float>(fields, [&](Field field) { return tile.write(field); });
}

Weights weights_of(const Spectrum& spectrum) {
  Weights weights{};
  for (std::size_t f = 0; f < spectrum.size(); ++f) {
    weights[2 * f] = static_cast<float>(spectrum[f].real());
    weights[2 * f + 1] = static_cast<float>(spectrum[f].imag());
  }
  return weights;
}

}  // namespace

Wave::Wave(const Scheme& scheme, const Fields& fields) : scheme_(scheme), fields_(fields) {
  for (Index time = 0; time < std::min(scheme.steps_per_pass(), kMostTabledSteps); ++time)
    factors_.push_back(work_out_factors(time));
}

Wave::Factors Wave::work_out_factors(Index time) const {
  const Spectrum phasors = scheme_.phasors(static_cast<double>(time));
  Spectrum adjoint = scheme_.second_difference();
  for (std::size_t f = 0; f < adjoint.size(); ++f) adjoint[f] = 2.0 * (phasors[f] * adjoint[f]);
  return {weights_of(phasors), weights_of(adjoint)};
}

Wave::Factors Wave::factors(const Tile& tile) const {
  const Index time = tile.globals().time;
  return time < std::ssize(factors_) ? factors_[time] : work_out_factors(time);
}

void Wave::forward(Tile& tile, const Triple& source) const {
  const View<const float> velocity = tile.read(fields_.velocity);
  shoot_through_model({scheme_, fields_, tile}, running_sums(fields_, tile), factors(tile).forward,
                      Rows(velocity));
  const auto [i, j, k] = source;
  if (tile.box().contains(i, j, k))
    inject(tile, source, velocity(i, j, k), scheme_.wavelet(tile.globals().time));
}

void Wave::observe(Tile& tile, const Triple& source, const SyntheticEarth& earth) const {
  shoot_through_earth({scheme_, fields_, tile}, running_sums(fields_, tile), factors(tile).forward,
                      earth, tile.box().lower);
  const auto [i, j, k] = source;
  if (tile.box().contains(i, j, k))
    inject(tile, source, earth.row(i, j, k)[0], scheme_.wavelet(tile.globals().time));
}

void Wave::adjoint(Tile& tile) const {
  step_back({scheme_, fields_, tile},
            sums_of<const float>(fields_, [&](Field field) { return tile.read(field); }),
            factors(tile).adjoint, Rows(tile.read(fields_.velocity)),
            Rows(tile.write(fields_.gradient)));
}

void Wave::inject(Tile& tile, const Triple& cell, float velocity, double amplitude) const {
  const auto [i, j, k] = cell;
  const double courant = velocity * scheme_.courant_per_velocity();
  const double damping = scheme_.damping(0)[i] + scheme_.damping(1)[j] + scheme_.damping(2)[k];
  tile.write(fields_.previous)(i, j, k) +=
      static_cast<float>(courant * courant * amplitude / (1 + damping));
}

}  // namespace kestrel
