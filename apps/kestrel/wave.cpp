#include "wave.hpp"

#include <algorithm>
#include <functional>

#include "stencil.hpp"

namespace kestrel {
namespace {

constexpr Index kMostTabledSteps = 1 << 17;

/// The running sums. They have no ghost cells, and so all the same strides.
template <class T>
using Sums = std::array<Rows<T>, Fields::kSpectrumFields>;

/// What a time step needs of a box. Passed by value, so that no store to a field can alias it.
/// Indices count from the box's corner, here and in all that follows.
struct Leapfrog {
  Leapfrog(const Scheme& scheme, const Fields& fields, Tile& tile)
      : size{tile.box().size(0), tile.box().size(1), tile.box().size(2)},
        summed(scheme.has_pml() ? overlap(tile.box(), scheme.interior()) : tile.box()),
        is_flat(scheme.is_flat()),
        pressure(tile.read(fields.pressure)),
        previous(tile.write(fields.previous)),
        courant_per_velocity(scheme.courant_per_velocity()) {
    for (int d = 0; d < 3; ++d) {
      damping[d] = scheme.damping(d) + tile.box().lower[d];
      summed.lower[d] -= tile.box().lower[d];
      summed.upper[d] -= tile.box().lower[d];
    }
  }

  [[gnu::always_inline]] float courant_squared(float velocity) const {
    const float courant = velocity * courant_per_velocity;
    return courant * courant;
  }

  template <int kAxes, class Row>
  [[gnu::always_inline]] void step_row(Index j, Index k, const Row velocity) const {
    const float* const u = pressure(j, k);
    float* const before = previous(j, k);
    const float damping_across = damping[1][j] + damping[2][k];
    along_row(0, size[0], [&](Index i) __attribute__((always_inline)) {
      const auto ring = [&](Index r) __attribute__((always_inline)) {
        float sum = u[i - r] + u[i + r];
        if constexpr (kAxes == 3) sum += u[i - r * pressure.dj] + u[i + r * pressure.dj];
        return sum + (u[i - r * pressure.dk] + u[i + r * pressure.dk]);
      };
      const float laplacian = second_derivatives<kAxes>(u[i], ring);
      const float loss = damping[0][i] + damping_across;
      before[i] = unless_faint(
          (2 * u[i] - (1 - loss) * before[i] + courant_squared(velocity[i]) * laplacian) /
          (1 + loss));
    });
  }

  /// Steps each row, and calls `sum(j, k)` for those that have a spectrum. So all the work on a row
  /// is done while its pressure is in the cache.
  template <class Velocities, class Sum>
  [[gnu::always_inline]] void sweep(const Velocities& velocities, Sum sum) const {
    for (Index k = 0; k < size[2]; ++k) {
      for (Index j = 0; j < size[1]; ++j) {
        is_flat ? step_row<2>(j, k, velocities(j, k)) : step_row<3>(j, k, velocities(j, k));
        if (summed.contains(summed.lower[0], j, k)) sum(j, k);
      }
    }
  }

  Triple size;
  Box summed;  ///< The cells that have a spectrum and a gradient.
  bool is_flat;
  Rows<const float> pressure;
  Rows<float> previous;
  std::array<const float*, 3> damping{};
  float courant_per_velocity;
};

// One loop over all the sums keeps several streams from memory going at once.
template <class Velocities>
[[gnu::always_inline]] inline void shoot(const Leapfrog& leapfrog, const Sums<float>& sums,
                                         const Weights& weights, const Velocities& velocities) {
  const Index from = leapfrog.summed.lower[0], to = leapfrog.summed.upper[0];
  leapfrog.sweep(velocities, [&](Index j, Index k) __attribute__((always_inline)) {
    const float* const u = leapfrog.pressure(j, k);
    const Index row = j * sums[0].dj + k * sums[0].dk;
    along_row(from, to, [&](Index i) __attribute__((always_inline)) {
      const float pressure = u[i];
      for (std::size_t n = 0; n < sums.size(); ++n) sums[n].first[row + i] += weights[n] * pressure;
    });
  });
}

BELLOWS_VECTORISED_512 void shoot_through_model(const Leapfrog leapfrog, const Sums<float> sums,
                                                const Weights weights,
                                                const Rows<const float> model) {
  shoot(leapfrog, sums, weights, model);
}

BELLOWS_VECTORISED_512 void shoot_through_earth(const Leapfrog leapfrog, const Sums<float> sums,
                                                const Weights weights,
                                                const SyntheticEarth::Rows earth) {
  shoot(leapfrog, sums, weights, earth);
}

BELLOWS_VECTORISED_512 void step_back(const Leapfrog leapfrog, const Sums<const float> sums,
                                      const Weights weights, const Rows<const float> model,
                                      const Rows<float> gradients) {
  const Index from = leapfrog.summed.lower[0], to = leapfrog.summed.upper[0];
  leapfrog.sweep(model, [&](Index j, Index k) __attribute__((always_inline)) {
    const float* const velocity = model(j, k);
    const float* const u = leapfrog.pressure(j, k);
    float* const gradient = gradients(j, k);
    const Index row = j * sums[0].dj + k * sums[0].dk;
    along_row(from, to, [&](Index i) __attribute__((always_inline)) {
      const float inertia = leapfrog.courant_squared(velocity[i]) * velocity[i];
      float sum = gradient[i];
      for (std::size_t n = 0; n < sums.size(); n += 2) {
        const float acceleration =
            weights[n] * sums[n].first[row + i] - weights[n + 1] * sums[n + 1].first[row + i];
        sum += acceleration * u[i] / inertia;
      }
      gradient[i] = sum;
    });
  });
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

Wave::Wave(const Scheme& scheme, const Fields& fields, const std::vector<Place>& sources)
    : scheme_(scheme), fields_(fields) {
  if (scheme.has_pml()) layer_.emplace(scheme, fields);
  for (const Place& source : sources) sources_.emplace_back(source, scheme);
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

template <class Velocity>
void Wave::inject(Tile& tile, const Window& window, double amplitude, Velocity velocity) const {
  const auto next = tile.write(fields_.previous);
  window.for_each_in(tile.box(), [&](Index i, Index j, Index k, double weight) {
    const double courant = velocity(i, j, k) * scheme_.courant_per_velocity();
    const double damping = scheme_.damping(0)[i] + scheme_.damping(1)[j] + scheme_.damping(2)[k];
    next(i, j, k) += static_cast<float>(courant * courant * (weight * amplitude) / (1 + damping));
  });
}

void Wave::inject(Tile& tile, const Window& window, double amplitude) const {
  inject(tile, window, amplitude, tile.read(fields_.velocity));
}

template <class Velocity>
void Wave::fire(Tile& tile, Velocity velocity) const {
  const Window& source = sources_[shot_of(tile)];
  if (overlap(source.cells, tile.box()).cells() > 0)
    inject(tile, source, scheme_.wavelet(tile.globals().time), velocity);
}

void Wave::forward(Tile& tile) const {
  const auto velocity = tile.read(fields_.velocity);
  shoot_through_model({scheme_, fields_, tile}, running_sums(fields_, tile), factors(tile).forward,
                      Rows(velocity));
  if (layer_) layer_->absorb(tile);
  fire(tile, std::cref(velocity));
}

void Wave::observe(Tile& tile, const SyntheticEarth& earth) const {
  shoot_through_earth({scheme_, fields_, tile}, running_sums(fields_, tile), factors(tile).forward,
                      {earth, tile.box().lower});
  if (layer_) layer_->absorb(tile, &earth);
  fire(tile, [&](Index i, Index j, Index k) { return earth.row(i, j, k)[0]; });
}

void Wave::adjoint(Tile& tile) const {
  step_back({scheme_, fields_, tile},
            sums_of<const float>(fields_, [&](Field field) { return tile.read(field); }),
            factors(tile).adjoint, Rows(tile.read(fields_.velocity)),
            Rows(tile.write(fields_.gradient)));
  if (layer_) layer_->absorb(tile);
}

void reflect_at_surface(bellows::View<float> pressure, const Box& ghosts) {
  ghosts.for_each([&](Index i, Index j, Index k) { pressure(i, j, k) = -pressure(i, j, -k); });
}

}  // namespace kestrel
