#pragma once

#include <array>
#include <cmath>
#include <complex>
#include <optional>
#include <string>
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

/// How the wave equation is made discrete for one band: the time step, the edges, the source and
/// the frequencies. Time is counted in steps unless a name says otherwise.
class Scheme {
 public:
  /// `recorded_s` is the length of the observed traces, if there are any. Throws if the options
  /// cannot work on this grid.
  Scheme(const Options& options, const Triple& extent, std::optional<double> recorded_s,
         std::optional<double> frequency_hz);

  const Triple& extent() const { return extent_; }
  /// A grid that is one cell thick along y is two-dimensional.
  bool is_flat() const { return extent_[1] == 1; }
  Index shortest_side() const;

  /// The thickness of the absorbing edge, and what lies within it.
  Index edge_cells() const { return edge_cells_; }
  const Box& interior() const { return interior_; }
  bool has_pml() const { return has_pml_; }
  bool has_free_surface() const { return has_free_surface_; }

  float min_velocity() const { return min_velocity_; }
  float max_velocity() const { return max_velocity_; }

  double time_step_s() const { return time_step_s_; }
  double frequency_hz() const { return frequency_hz_; }

  /// For how long the receivers listen.
  Index shot_steps() const { return shot_steps_; }
  /// Whether waves may still be on their way by then. The gradient is a product of two spectra,
  /// which holds only if both are complete. So those then fade faster, and a pass outlasts the
  /// shot.
  bool is_outlasted() const { return is_outlasted_; }
  Index steps_per_pass() const { return steps_per_pass_; }
  double fading_per_step() const { return fading_per_step_; }

  /// By so many powers of e within a shot.
  void fade_by(double powers) { fading_per_step_ = powers / static_cast<double>(shot_steps_); }
  /// Sets the length of a pass, for waves whose first strong arrival comes at `time`.
  void expect_arrivals_at(double time);
  /// For a job that holds no spectrum against another.
  void end_pass_with_shot() { steps_per_pass_ = shot_steps_; }

  /// Turns a velocity into cells per step.
  float courant_per_velocity() const { return courant_per_velocity_; }

  double typical_courant() const {
    return courant_per_velocity_ * (min_velocity_ + max_velocity_) / 2;
  }

  /// The sponge's damping along one axis, by index. A cell's damping is the sum over the three
  /// axes.
  const float* damping(int axis) const { return damping_[axis].data(); }

  /// How freely a cell's velocity may change: 0 in the edge, rising to 1 within a wavelength,
  /// unless it is scaled by depth.
  float freedom(Index i, Index j, Index k) const {
    return freedom_[0][i] * freedom_[1][j] * freedom_[2][k];
  }

  /// What a wave's energy has been divided by, at this squared offset in cells.
  double spreading(double square) const { return is_flat() ? std::sqrt(square) : square; }

  /// The weight of a trace in the misfit, by its squared offset in cells. It undoes the wave's
  /// spreading over a sphere or a circle, or the nearest receivers would drown the rest. Against
  /// records, those within a few cells of the source count for little.
  double emphasis(double square) const;

  /// The source: a Ricker wavelet that peaks one and a half periods in.
  double wavelet(Index time) const;

  double radians_per_step(int frequency) const;

  /// A signal's spectrum is the sum over time of its values times these. They fade with time, so
  /// that what comes after the end of a shot matters little.
  Spectrum phasors(double time) const { return phasors(time, fading_per_step_); }
  Spectrum phasors(double time, double fading_per_step) const;

  /// Those for a wave in the real earth. The leapfrog has the exact wave of a slightly lower
  /// frequency, so taking the records at that one undoes the error of its time step.
  Spectrum recorded_phasors(double time) const;

  /// The weight of each frequency against records; their mean is 1. Waves of few cells travel too
  /// slowly on the grid, and would be fitted with velocities that are too high.
  const std::array<double, kFrequencies>& trust() const { return trust_; }

  /// What the leapfrog's second difference in time multiplies a spectrum by.
  Spectrum second_difference() const;

  /// The signal Re(sum of a[f] * burst(time)[f]) is short and has exactly the spectrum `a`.
  Spectrum burst(Index time) const;
  Index burst_steps() const { return burst_steps_; }

 private:
  void check_room() const;
  void build_edges(double wavelength_cells);
  void scale_by_depth(const Options& options);
  void weigh_frequencies(double wavelength_cells);

  Triple extent_;
  bool is_recorded_;
  bool has_pml_;
  bool has_free_surface_;
  Index edge_cells_;
  Box interior_;
  double min_offset_cells_;
  float min_velocity_;
  float max_velocity_;
  double time_step_s_;
  float courant_per_velocity_;
  double frequency_hz_;
  Index burst_steps_;
  Index shot_steps_;
  bool is_outlasted_;
  Index steps_per_pass_;
  double fading_per_step_ = 0;
  std::array<double, kFrequencies> trust_{1, 1, 1};
  std::array<std::vector<float>, 3> damping_;
  std::array<std::vector<float>, 3> freedom_;
};

/// From the lowest frequency to the highest. They differ in nothing that does not follow from it.
using Bands = std::vector<Scheme>;

Bands make_bands(const Options& options, const Triple& extent, std::optional<double> recorded_s);

/// The line that begins a band's output.
std::string describe_band(const Bands& bands, int band);

}  // namespace kestrel
