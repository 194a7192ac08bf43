#include "scheme.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <stdexcept>

#include "stencil.hpp"

namespace kestrel {
namespace {

using std::numbers::pi;

constexpr Index kShortestSide = 8;
constexpr double kCourant = 0.43;  // The 8th-order leapfrog is stable in 3-D up to 0.4529.
constexpr double kHighestOverPeak = 1.5;
constexpr double kFewestCellsPerWave = 3;
constexpr double kBurstPeriods = 4;  // Puts the frequencies two bins apart, clear of each other.
constexpr double kNearCells = 7;     // Within it, a source on the grid differs from a point.
// Powers of e. See journal/kestrel-awkward-surveys.md.
constexpr double kFadingPerShot = 2;
constexpr double kFadingPerOutlastedShot = 6;
constexpr double kFadingAfterArrival = 5;
// A frequency whose waves are so much too slow on the grid has half its weight.
constexpr double kTolerableSlowness = 0.002;
constexpr double kSpongeStrength = 3;  // Any stronger, and the sponge itself reflects long waves.

/// Waves are as short as the stencil allows, but on a large grid no shorter than a twelfth of it:
/// an inversion that starts with short waves locks on to the wrong cycle.
double default_frequency_hz(const Options& options, Index shortest_side) {
  const double wave_cells = std::max(4.5, static_cast<double>(shortest_side) / 12);
  return options.velocity_range[0] / (wave_cells * options.spacing_m * kHighestOverPeak);
}

double diagonal_cells(const Box& box) {
  Index squares = 0;
  for (int axis = 0; axis < 3; ++axis) squares += box.size(axis) * box.size(axis);
  return std::sqrt(static_cast<double>(squares));
}

Box interior_of(const Triple& extent, Index edge_cells, bool has_free_surface) {
  Box box{.upper = extent};
  for (int axis = 0; axis < 3; ++axis) {
    if (extent[axis] == 1) continue;
    box.lower[axis] = axis == 2 && has_free_surface ? 0 : edge_cells;
    box.upper[axis] -= edge_cells;
  }
  return box;
}

}  // namespace

Complex portable_exp(Complex exponent) {
  int halvings = 0;
  for (; std::norm(exponent) > 0.25; ++halvings) exponent *= 0.5;
  Complex result = 1;
  for (int term = 14; term > 0; --term) result = 1.0 + result * exponent * (1.0 / term);
  for (; halvings > 0; --halvings) result *= result;
  return result;
}

Scheme::Scheme(const Options& options, const Triple& extent, std::optional<double> recorded_s,
               std::optional<double> frequency_hz)
    : extent_(extent),
      is_recorded_(recorded_s),
      has_pml_(options.pml_cells),
      has_free_surface_(options.free_surface),
      edge_cells_(options.pml_cells.value_or(options.sponge_cells.value_or(shortest_side() / 6))),
      interior_(interior_of(extent, edge_cells_, has_free_surface_)),
      min_offset_cells_(options.min_offset_m / options.spacing_m),
      min_velocity_(static_cast<float>(options.velocity_range[0])),
      max_velocity_(static_cast<float>(options.velocity_range[1])),
      time_step_s_(kCourant * options.spacing_m / max_velocity_),
      courant_per_velocity_(static_cast<float>(time_step_s_ / options.spacing_m)),
      frequency_hz_(frequency_hz.value_or(default_frequency_hz(options, shortest_side()))),
      burst_steps_(std::llround(kBurstPeriods / (frequency_hz_ * time_step_s_))) {
  check_room();
  const double wavelength_cells = min_velocity_ / (frequency_hz_ * options.spacing_m);
  if (wavelength_cells / kHighestOverPeak < kFewestCellsPerWave) {
    throw std::invalid_argument(fmt::format(
        "cells of {} m cannot carry waves of {:.4g} Hz; lower --frequency to {:.4g} or less",
        options.spacing_m, frequency_hz_ * kHighestOverPeak,
        frequency_hz_ * wavelength_cells / kHighestOverPeak / kFewestCellsPerWave));
  }

  const double burst_s = kBurstPeriods / frequency_hz_;
  const double crossing_s = diagonal_cells(interior_) * options.spacing_m / min_velocity_;
  const double duration_s = options.duration_s.value_or(recorded_s.value_or(burst_s + crossing_s));
  if (duration_s < burst_s) {
    throw std::invalid_argument(
        fmt::format("a shot of {:.4g} s is under {} periods at {:.4g} Hz; raise --frequency",
                    duration_s, kBurstPeriods, frequency_hz_));
  }
  if (duration_s / time_step_s_ >= std::numeric_limits<std::int32_t>::max() / 4.0)
    throw std::invalid_argument("a shot has over 2^29 time steps; lower --duration");
  steps_per_pass_ = shot_steps_ = std::llround(duration_s / time_step_s_);
  is_outlasted_ = is_recorded_ || duration_s < burst_s + crossing_s;
  fade_by(is_outlasted_ ? kFadingPerOutlastedShot : kFadingPerShot);
  if (is_outlasted_) expect_arrivals_at(0);
  if (is_recorded_) weigh_frequencies(wavelength_cells);
  build_edges(wavelength_cells);
  scale_by_depth(options);
}

// Most of the adjoint wave has set out after three quarters of its burst.
void Scheme::expect_arrivals_at(double time) {
  const double fading =
      std::min(static_cast<double>(shot_steps_), kFadingAfterArrival / fading_per_step_);
  steps_per_pass_ =
      std::max<Index>(shot_steps_, std::llround(time + fading) + burst_steps_ * 3 / 4);
}

void Scheme::weigh_frequencies(double wavelength_cells) {
  double total = 0;
  for (int f = 0; f < kFrequencies; ++f) {
    const double radians = pi * (f + 1) / wavelength_cells;
    const double curvature = second_derivatives<1>(
        1.0, [&](int reach) { return 2 * portable_exp({0, radians * reach}).real(); });
    const double error = (1 - std::sqrt(std::abs(curvature)) / radians) / kTolerableSlowness;
    total += trust_[f] = radians < 1 ? 1 : 1 / (1 + error * error);
  }
  for (double& trust : trust_) trust *= kFrequencies / total;
}

Index Scheme::shortest_side() const {
  return is_flat() ? std::min(extent_[0], extent_[2]) : std::ranges::min(extent_);
}

void Scheme::check_room() const {
  if (shortest_side() < kShortestSide) {
    throw std::invalid_argument(fmt::format(
        "the grid needs at least {} cells along each side, or just 1 along y", kShortestSide));
  }
  for (int axis = 0; axis < 3; ++axis) {
    if (extent_[axis] == 1 || interior_.size(axis) >= 4) continue;
    throw std::invalid_argument(has_pml_ ? "the PML leaves no room inside it; lower --pml"
                                         : "the sponge leaves no room inside it; lower --sponge");
  }
}

void Scheme::build_edges(double wavelength_cells) {
  const auto width = static_cast<double>(edge_cells_);
  for (int axis = 0; axis < 3; ++axis) {
    for (Index index = 0; index < extent_[axis]; ++index) {
      const auto inside = static_cast<double>(
          std::min(index - interior_.lower[axis], interior_.upper[axis] - 1 - index));
      const bool is_damped = inside < 0 && !has_pml_;
      const double depth = is_damped ? -inside / width : 0;
      const double damping = is_damped ? kSpongeStrength * typical_courant() / width : 0;
      damping_[axis].push_back(static_cast<float>(damping * depth * depth));

      // Sources and receivers stand near the interior's faces, and the gradient is singular there.
      const double ramp = extent_[axis] == 1 ? 1 : std::clamp(inside / wavelength_cells, 0.0, 1.0);
      freedom_[axis].push_back(static_cast<float>(ramp * ramp * (3 - 2 * ramp)));
    }
  }
}

void Scheme::scale_by_depth(const Options& options) {
  for (Index k = interior_.lower[2]; k < interior_.upper[2]; ++k) {
    const double depth_m = options.origin_m[2] + static_cast<double>(k) * options.spacing_m;
    const double share =
        static_cast<double>(k + 1 - interior_.lower[2]) / static_cast<double>(interior_.size(2));
    const bool is_fixed = options.fixed_above_m && depth_m < *options.fixed_above_m;
    freedom_[2][k] *= is_fixed ? 0 : static_cast<float>(std::pow(share, options.depth_power));
  }
  if (std::ranges::max(freedom_[2]) == 0)
    throw std::invalid_argument("--fixed-above leaves no cell free to change; lower it");
}

double Scheme::emphasis(double square) const {
  if (square < min_offset_cells_ * min_offset_cells_) return 0;
  if (!is_recorded_) return spreading(square);
  const double near = std::min(1.0, square / (kNearCells * kNearCells));
  return spreading(square) * (near * near) * (near * near);
}

double Scheme::wavelet(Index time) const {
  const double periods = static_cast<double>(time) * time_step_s_ * frequency_hz_ - 1.5;
  if (periods > 1.5) return 0;
  const double square = pi * pi * periods * periods;
  return (1 - 2 * square) * portable_exp(-square).real();
}

double Scheme::radians_per_step(int frequency) const {
  return 2 * pi * 2 * (frequency + 1) / static_cast<double>(burst_steps_);
}

Spectrum Scheme::phasors(double time, double fading_per_step) const {
  Spectrum result;
  for (int f = 0; f < kFrequencies; ++f)
    result[f] = portable_exp({-fading_per_step * time, -radians_per_step(f) * time});
  return result;
}

Spectrum Scheme::recorded_phasors(double time) const {
  Spectrum result = phasors(0.5);
  const Spectrum earlier = phasors(-0.5);
  for (int f = 0; f < kFrequencies; ++f) result[f] = portable_exp((result[f] - earlier[f]) * time);
  return result;
}

Spectrum Scheme::second_difference() const {
  Spectrum result = phasors(1);
  const Spectrum earlier = phasors(-1);
  for (int f = 0; f < kFrequencies; ++f) result[f] += earlier[f] - 2.0;
  return result;
}

Spectrum Scheme::burst(Index time) const {
  if (time >= burst_steps_) return {};
  const auto length = static_cast<double>(burst_steps_);
  const double sine = portable_exp({0, pi * static_cast<double>(time) / length}).imag();
  Spectrum result = phasors(-static_cast<double>(time));
  for (Complex& value : result) value *= 4 * sine * sine / length;  // A Hann window.
  return result;
}

Bands make_bands(const Options& options, const Triple& extent, std::optional<double> recorded_s) {
  Bands bands;
  for (const double hz : options.frequencies_hz)
    bands.emplace_back(options, extent, recorded_s, hz);
  if (bands.empty()) bands.emplace_back(options, extent, recorded_s, std::nullopt);
  return bands;
}

std::string describe_band(const Bands& bands, int band) {
  return fmt::format("band {} of {}: hz={:.6g} steps={}", band + 1, bands.size(),
                     bands[band].frequency_hz(), bands[band].steps_per_pass());
}

}  // namespace kestrel
