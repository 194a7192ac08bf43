#include "wave.hpp"

#include <cmath>
#include <vector>

namespace kestrel {
namespace {

static_assert(kFrequencies == 3,
              "the loops over a row name each frequency, so that they vectorise");

using SpectrumWeights = std::array<float, Fields::kSpectrumFields>;

// The stencil runs ahead of the wave with ever smaller values, and arithmetic on denormal numbers
// is many times slower. Dropping them here needs no processor flag.
constexpr float kFaintest = 1e-18F;

/// One row of a tile, and the rows around it.
struct Row {
  Index cells;
  const float* velocity;
  const float* pressure;
  Index stride_j;
  Index stride_k;
  float* previous;
  const float* damping_x;
  float damping_yz;
  float courant_per_velocity;
};

[[gnu::always_inline]] inline float next_pressure(const Row& row, Index i) {
  const float* u = row.pressure + i;
  const auto ring = [&](Index r) {
    return (u[-r] + u[r]) + (u[-r * row.stride_j] + u[r * row.stride_j]) +
           (u[-r * row.stride_k] + u[r * row.stride_k]);
  };
  const float laplacian = 3 * (-205.0F / 72) * u[0] + (8.0F / 5) * ring(1) - (1.0F / 5) * ring(2) +
                          (8.0F / 315) * ring(3) - (1.0F / 560) * ring(4);
  const float courant = row.velocity[i] * row.courant_per_velocity;
  const float damping = row.damping_x[i] + row.damping_yz;
  const float next =
      (2 * u[0] - (1 - damping) * row.previous[i] + courant * courant * laplacian) / (1 + damping);
  return std::abs(next) < kFaintest ? 0 : next;
}

BELLOWS_VECTORISED void forward_row(const Row row, const SpectrumWeights phasors,
                                    const std::array<float*, Fields::kSpectrumFields> spectrum) {
  BELLOWS_INDEPENDENT
  for (Index i = 0; i < row.cells; ++i) {
    const float pressure = row.pressure[i];
    row.previous[i] = next_pressure(row, i);
    spectrum[0][i] += phasors[0] * pressure;
    spectrum[1][i] += phasors[1] * pressure;
    spectrum[2][i] += phasors[2] * pressure;
    spectrum[3][i] += phasors[3] * pressure;
    spectrum[4][i] += phasors[4] * pressure;
    spectrum[5][i] += phasors[5] * pressure;
  }
}

BELLOWS_VECTORISED void adjoint_row(
    const Row row, const SpectrumWeights weights,
    const std::array<const float*, Fields::kSpectrumFields> spectrum, float* gradient) {
  BELLOWS_INDEPENDENT
  for (Index i = 0; i < row.cells; ++i) {
    const float acceleration = (weights[0] * spectrum[0][i] + weights[1] * spectrum[1][i]) +
                               (weights[2] * spectrum[2][i] + weights[3] * spectrum[3][i]) +
                               (weights[4] * spectrum[4][i] + weights[5] * spectrum[5][i]);
    const float courant = row.velocity[i] * row.courant_per_velocity;
    gradient[i] += 2 / (courant * courant * row.velocity[i]) * acceleration * row.pressure[i];
    row.previous[i] = next_pressure(row, i);
  }
}

/// Calls `visit(row, j, k)` for each row of the tile.
template <class Visit>
void for_each_row(const Scheme& scheme, const Fields& fields, Tile& tile, Visit visit) {
  const Box box = tile.box();
  const Index i = box.lower[0];
  const auto velocity = tile.read(fields.velocity);
  const auto pressure = tile.read(fields.pressure);
  const auto previous = tile.write(fields.previous);
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      visit(Row{.cells = box.size(0),
                .velocity = velocity.at(i, j, k),
                .pressure = pressure.at(i, j, k),
                .stride_j = pressure.stride(1),
                .stride_k = pressure.stride(2),
                .previous = previous.at(i, j, k),
                .damping_x = scheme.damping(0) + i,
                .damping_yz = scheme.damping(1)[j] + scheme.damping(2)[k],
                .courant_per_velocity = scheme.courant_per_velocity()},
            j, k);
    }
  }
}

template <class T>
std::array<T*, Fields::kSpectrumFields> rows_of(const std::vector<bellows::View<T>>& views, Index i,
                                                Index j, Index k) {
  std::array<T*, Fields::kSpectrumFields> rows{};
  for (std::size_t n = 0; n < rows.size(); ++n) rows[n] = views[n].at(i, j, k);
  return rows;
}

SpectrumWeights interleaved(const Spectrum& values) {
  SpectrumWeights result{};
  for (std::size_t f = 0; f < values.size(); ++f) {
    result[2 * f] = static_cast<float>(values[f].real());
    result[2 * f + 1] = static_cast<float>(values[f].imag());
  }
  return result;
}

/// A forward step in which `adjust(row, j, k)` may first point each row at other velocities.
template <class Adjust>
void step_forward(const Scheme& scheme, const Fields& fields, Tile& tile, Adjust adjust) {
  const auto phasors = interleaved(scheme.phasors(static_cast<double>(tile.globals().time)));
  std::vector<bellows::View<float>> spectrum;
  for (const Field field : fields.spectrum) spectrum.push_back(tile.write(field));
  const Index i = tile.box().lower[0];
  for_each_row(scheme, fields, tile, [&](Row row, Index j, Index k) {
    adjust(row, j, k);
    forward_row(row, phasors, rows_of(spectrum, i, j, k));
  });
}

}  // namespace

void Wave::forward(Tile& tile, const Triple& source) const {
  step_forward(scheme_, fields_, tile, [](Row&, Index, Index) {});
  const auto [i, j, k] = source;
  if (!tile.box().contains(i, j, k)) return;
  inject(tile, source, tile.read(fields_.velocity)(i, j, k), scheme_.wavelet(tile.globals().time));
}

void Wave::observe(Tile& tile, const Triple& source, const SyntheticEarth& earth) const {
  const Box box = tile.box();
  std::vector<float> velocity(box.size(0));
  step_forward(scheme_, fields_, tile, [&](Row& row, Index j, Index k) {
    for (Index n = 0; n < row.cells; ++n) velocity[n] = earth.velocity(box.lower[0] + n, j, k);
    row.velocity = velocity.data();
  });
  const auto [i, j, k] = source;
  if (!box.contains(i, j, k)) return;
  inject(tile, source, earth.velocity(i, j, k), scheme_.wavelet(tile.globals().time));
}

void Wave::adjoint(Tile& tile) const {
  // Re(a * b) is the dot product of conj(a) with b, taken as pairs of reals.
  Spectrum factors = scheme_.phasors(static_cast<double>(tile.globals().time));
  const Spectrum difference = scheme_.second_difference();
  for (int f = 0; f < kFrequencies; ++f) factors[f] = std::conj(factors[f] * difference[f]);
  const auto weights = interleaved(factors);

  std::vector<bellows::View<const float>> spectrum;
  for (const Field field : fields_.spectrum) spectrum.push_back(tile.read(field));
  const auto gradient = tile.write(fields_.gradient);
  const Index i = tile.box().lower[0];
  for_each_row(scheme_, fields_, tile, [&](const Row& row, Index j, Index k) {
    adjoint_row(row, weights, rows_of(spectrum, i, j, k), gradient.at(i, j, k));
  });
}

void Wave::inject(Tile& tile, const Triple& cell, float velocity, double amplitude) const {
  const auto [i, j, k] = cell;
  const double courant = velocity * scheme_.courant_per_velocity();
  const double damping = scheme_.damping(0)[i] + scheme_.damping(1)[j] + scheme_.damping(2)[k];
  tile.write(fields_.previous)(i, j, k) +=
      static_cast<float>(courant * courant * amplitude / (1 + damping));
}

}  // namespace kestrel
