#pragma once

#include <array>
#include <complex>
#include <optional>
#include <vector>

#include "options.hpp"

namespace kestrel {

using Complex = std::complex<double>;

/// Data are compared at half, one and one and a half times the source's peak frequency.
inline constexpr int kFrequencies = 3;
using Spectrum = std::array<Complex, kFrequencies>;

/// The C library picks its exp and sin by processor, and the versions can differ in the last bit.
/// This one uses only the four operations, so a tile computes the same on every node.
Complex portable_exp(Complex exponent);

/// How the wave equation is made discrete: the time step, the sponge, the source and the
/// frequencies. Time is counted in steps unless a name says otherwise.
class Scheme {
 public:
  /// `recorded_s` is the length of the observed traces, if there are any. Throws if the options
  /// cannot work on this grid.
  Scheme(const Options& options, const Triple& extent, std::optional<double> recorded_s);

  const Triple& extent() const { return extent_; }
  Index shortest_side() const;
  Index sponge() const { return sponge_; }
  float min_velocity() const { return min_velocity_; }
  float max_velocity() const { return max_velocity_; }

  double time_step_s() const { return time_step_s_; }
  double frequency_hz() const { return frequency_hz_; }
  Index steps_per_pass() const { return steps_per_pass_; }

  /// Turns a velocity into cells per step.
  float courant_per_velocity() const { return courant_per_velocity_; }

  /// The damping along one axis, by index. A cell's damping is the sum over the three axes.
  const float* damping(int axis) const { return damping_[axis].data(); }

  /// How freely a cell's velocity may change: 0 in the sponge, rising to 1 within a wavelength.
  float freedom(Index i, Index j, Index k) const {
    return freedom_[0][i] * freedom_[1][j] * freedom_[2][k];
  }

  /// The source: a Ricker wavelet that peaks one and a half periods in.
  double wavelet(Index time) const;

  /// A signal's spectrum is the sum over time of its values times these. They fade with time, so
  /// that it matters little where a pass is cut off.
  Spectrum phasors(double time) const;

  /// What the leapfrog's second difference in time multiplies a spectrum by.
  Spectrum second_difference() const;

  /// The signal Re(sum of a[f] * burst(time)[f]) is short and has exactly the spectrum `a`.
  Spectrum burst(Index time) const;
  Index burst_steps() const { return burst_steps_; }

 private:
  void build_edges(double wavelength_cells);

  Triple extent_;
  Index sponge_;
  float min_velocity_;
  float max_velocity_;
  double time_step_s_;
  float courant_per_velocity_;
  double frequency_hz_;
  Index burst_steps_;
  Index steps_per_pass_;
  double fading_per_step_;
  std::array<std::vector<float>, 3> damping_;
  std::array<std::vector<float>, 3> freedom_;
};

}  // namespace kestrel
