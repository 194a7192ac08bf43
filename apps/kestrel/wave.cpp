#include "wave.hpp"

#include <algorithm>

#include "stencil.hpp"
#include "vectors.hpp"

namespace kestrel {
namespace {

constexpr Index kMostTabledSteps = 1 << 17;

template <class Floats>
[[gnu::always_inline]] inline Floats velocities_at(Cells<Floats> cells, const float* row) {
  cells.fetch_from_memory(row);
  return cells.of(row);
}

template <class Floats>
[[gnu::always_inline]] inline Floats velocities_at(Cells<Floats> cells,
                                                   const SyntheticEarth::Row& row) {
  return row.at(cells);
}

/// What a time step needs of a box. Passed by value, so that no store to a field can alias it.
/// Indices count from the box's corner.
struct Leapfrog {
  Leapfrog(const Scheme& scheme, const Fields& fields, Tile& tile)
      : size{tile.box().size(0), tile.box().size(1), tile.box().size(2)},
        is_flat(scheme.is_flat()),
        pressure(tile.read(fields.pressure)),
        previous(tile.write(fields.previous)),
        courant_per_velocity(scheme.courant_per_velocity()) {
    for (int d = 0; d < 3; ++d) damping[d] = scheme.damping(d) + tile.box().lower[d];
  }

  template <int kAxes, class Floats, class Row>
  [[gnu::always_inline]] Floats next_pressure(Cells<Floats> cells, Index j, Index k,
                                              float damping_across, const Row& velocity) const {
    const float* const u = pressure(j, k);
    // These two rows are new. The other planes' have been read, but have left the first cache.
    cells.fetch_from_memory(u + Wave::kHaloDepth * pressure.dk);
    if constexpr (kAxes == 3) cells.fetch_from_memory(u + Wave::kHaloDepth * pressure.dj);
    const auto ring = [&]<int kReach>(Constant<kReach>) __attribute__((always_inline)) {
      cells.fetch_from_cache(u - kReach * pressure.dk);
      cells.fetch_from_cache(u + kReach * pressure.dk);
      Floats sum = cells.template beside<-kReach, Wave::kHaloDepth>(u) +
                   cells.template beside<kReach, Wave::kHaloDepth>(u);
      if constexpr (kAxes == 3)
        sum += cells.of(u - kReach * pressure.dj) + cells.of(u + kReach * pressure.dj);
      return sum + (cells.of(u - kReach * pressure.dk) + cells.of(u + kReach * pressure.dk));
    };
    const Floats centre = cells.template beside<0, Wave::kHaloDepth>(u);
    const Floats laplacian = second_derivatives<kAxes>(centre, ring);
    const Floats loss = cells.of(damping[0]) + damping_across;
    const Floats courant = velocities_at(cells, velocity) * courant_per_velocity;
    return unless_faint(
        (2 * centre - (1 - loss) * cells.of(previous(j, k)) + courant * courant * laplacian) /
        (1 + loss));
  }

  template <class Floats, int kAxes, class Row>
  [[gnu::always_inline]] void step_row(Index j, Index k, const Row velocity) const {
    const float across = damping[1][j] + damping[2][k];
    update_rows<Floats, 1>({previous(j, k)}, size[0],
                           [&](auto cells) __attribute__((always_inline)) {
                             return std::array{next_pressure<kAxes>(cells, j, k, across, velocity)};
                           });
  }

  /// In one loop, so that the stencil is computed while the sums come from memory.
  template <class Floats, class Row>
  [[gnu::always_inline]] void step_and_sum_row(Index j, Index k, const Row velocity,
                                               const ThreeTerms& three) const {
    constexpr std::size_t kSums = Fields::kSpectrumFields;
    const float across = damping[1][j] + damping[2][k];
    std::array<float*, kSums + 1> rows{};
    for (std::size_t n = 0; n < kSums; ++n)
      rows[n] = three.sums.totals[n] + j * three.sums.dj + k * three.sums.dk;
    rows[kSums] = previous(j, k);
    update_rows<Floats>(rows, size[0], [&]<class T>(Cells<T> cells) __attribute__((always_inline)) {
      const T before = cells.of(rows[kSums]);
      const T now = cells.template beside<0, Wave::kHaloDepth>(pressure(j, k));
      std::array<T, kSums + 1> values;
      values[kSums] = next_pressure<3>(cells, j, k, across, velocity);
      for (std::size_t n = 0; n < kSums; ++n) {
        values[n] = cells.of(rows[n]) + three.weights[0][n] * before + three.weights[1][n] * now +
                    three.weights[2][n] * values[kSums];
      }
      return values;
    });
  }

  /// The same for the gradient, whose divisions then run beside the stencil's other work.
  template <class Floats>
  [[gnu::always_inline]] void step_and_correlate_row(Index j, Index k, const float* velocity,
                                                     const ThreeTerms& three) const {
    const Sums& sums = three.sums;
    const float across = damping[1][j] + damping[2][k];
    const Index row = j * sums.dj + k * sums.dk;
    const std::array rows{sums.totals[0] + row, previous(j, k)};
    update_rows<Floats>(rows, size[0], [&]<class T>(Cells<T> cells) __attribute__((always_inline)) {
      for (const float* spectrum : sums.spectrum) cells.fetch_from_memory(spectrum + row);
      const T now = cells.template beside<0, Wave::kHaloDepth>(pressure(j, k));
      T total =
          sums.gradient_with(cells.of(rows[0]), cells, row, three.weights[0], cells.of(rows[1]));
      total = sums.gradient_with(total, cells, row, three.weights[1], now);
      const T next = next_pressure<3>(cells, j, k, across, velocity);
      return std::array{sums.gradient_with(total, cells, row, three.weights[2], next), next};
    });
  }

  template <class Velocities>
  [[gnu::always_inline]] void step(const Velocities& velocities,
                                   const std::optional<ThreeTerms>& three) const {
    with_vectors_for(size[0], [&]<class Floats>() __attribute__((always_inline)) {
      const auto for_each_row = [&](auto visit) __attribute__((always_inline)) {
        for (Index k = 0; k < size[2]; ++k) {
          for (Index j = 0; j < size[1]; ++j) visit(j, k);
        }
      };
      if constexpr (std::is_same_v<Velocities, Rows<const float>>) {
        if (three && three->sums.kind == Sums::Kind::kGradient) {
          return for_each_row([&](Index j, Index k) __attribute__((always_inline)) {
            step_and_correlate_row<Floats>(j, k, velocities(j, k), *three);
          });
        }
      }
      if (three) {
        return for_each_row([&](Index j, Index k) __attribute__((always_inline)) {
          step_and_sum_row<Floats>(j, k, velocities(j, k), *three);
        });
      }
      for_each_row([&](Index j, Index k) __attribute__((always_inline)) {
        is_flat ? step_row<Floats, 2>(j, k, velocities(j, k))
                : step_row<Floats, 3>(j, k, velocities(j, k));
      });
    });
  }

  Triple size;
  bool is_flat;
  Rows<const float> pressure;
  Rows<float> previous;
  std::array<const float*, 3> damping{};
  float courant_per_velocity;
};

BELLOWS_VECTORISED_512 void step_through_model(const Leapfrog leapfrog,
                                               const Rows<const float> model,
                                               const std::optional<ThreeTerms> three) {
  leapfrog.step(model, three);
}

BELLOWS_VECTORISED_512 void step_through_earth(const Leapfrog leapfrog,
                                               const SyntheticEarth::Rows earth,
                                               const std::optional<ThreeTerms> three) {
  leapfrog.step(earth, three);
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

Wave::Factors Wave::factors(Index time) const {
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

bool Wave::has_source(const Tile& tile) const {
  return overlap(sources_[shot_of(tile)].cells, tile.box()).cells() > 0;
}

template <class Velocity>
void Wave::fire(Tile& tile, Velocity velocity) const {
  if (has_source(tile))
    inject(tile, sources_[shot_of(tile)], scheme_.wavelet(tile.globals().time), velocity);
}

// The sums are three quarters of what a step moves. But a step has three pressures at hand: the one
// that it overwrites, its own, and the one that it makes. So the middle step of three can add all
// their terms, in the same order, and the other two leave the sums in memory.
template <class HasSources, class Step>
void Wave::sum_around(Tile& tile, Sums::Kind kind, const HasSources& has_sources, Step step) const {
  const Index time = tile.globals().time;
  const bool is_in_three = tile.globals().sums_in_threes && time < scheme_.steps_per_pass() / 3 * 3;
  const Box box = scheme_.has_pml() ? overlap(tile.box(), scheme_.interior()) : tile.box();
  if (box.cells() == 0 || (is_in_three && time % 3 != 1)) return step(std::nullopt);
  const Sums sums(kind, scheme_, fields_, tile, box);
  const auto weights = [&](Index at) {
    return kind == Sums::Kind::kSpectrum ? factors(at).forward : factors(at).adjoint;
  };
  if (is_in_three && !layer_ && !scheme_.is_flat() && !has_sources())
    return step(ThreeTerms{sums, {weights(time - 1), weights(time), weights(time + 1)}});
  const Rows<const float> pressure(tile.read(fields_.pressure), box.lower);
  const Rows<const float> other(tile.read(fields_.previous), box.lower);
  if (is_in_three) sums.add({other, weights(time - 1)}, {pressure, weights(time)});
  step(std::nullopt);
  is_in_three ? sums.add({other, weights(time + 1)}) : sums.add({pressure, weights(time)});
}

void Wave::step(Tile& tile, const std::optional<ThreeTerms>& three) const {
  step_through_model({scheme_, fields_, tile}, Rows(tile.read(fields_.velocity)), three);
  if (layer_) layer_->absorb(tile);
}

void Wave::forward(Tile& tile) const {
  const auto fires = [&] { return has_source(tile); };
  sum_around(tile, Sums::Kind::kSpectrum, fires, [&](const std::optional<ThreeTerms>& three) {
    step(tile, three);
    fire(tile, [&](Index i, Index j, Index k) { return tile.read(fields_.velocity)(i, j, k); });
  });
}

void Wave::observe(Tile& tile, const SyntheticEarth& earth) const {
  const auto fires = [&] { return has_source(tile); };
  sum_around(tile, Sums::Kind::kSpectrum, fires, [&](const std::optional<ThreeTerms>& three) {
    step_through_earth({scheme_, fields_, tile}, {earth, tile.box().lower}, three);
    if (layer_) layer_->absorb(tile, &earth);
    fire(tile, [&](Index i, Index j, Index k) { return earth.row(i, j, k)[0]; });
  });
}

void Wave::adjoint(Tile& tile, const std::function<bool()>& has_sources,
                   const std::function<void()>& inject_sources) const {
  sum_around(tile, Sums::Kind::kGradient, has_sources, [&](const std::optional<ThreeTerms>& three) {
    step(tile, three);
    inject_sources();
  });
}

void reflect_at_surface(bellows::View<float> pressure, const Box& ghosts) {
  ghosts.for_each([&](Index i, Index j, Index k) { pressure(i, j, k) = -pressure(i, j, -k); });
}

}  // namespace kestrel
