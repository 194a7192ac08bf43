#pragma once

#include <vector>

#include "scheme.hpp"

namespace kestrel {

/// Turns the samples of a recorded trace into the spectra that a model is held against, and judges
/// whether they can be trusted. See journal/kestrel-awkward-surveys.md.
class Record {
 public:
  /// All zeros, if the trace is of no use.
  struct Reading {
    std::vector<Spectrum> spectra;  ///< One for each band. Their scale is arbitrary.
    std::vector<Spectrum> cuts{};   ///< What the taper has taken from each.
    double peak_power = 0;
    double energy = 0;
    double faded_energy = 0;    ///< What is left of it under the spectra's fading.
    double tapered_energy = 0;  ///< What the taper takes of that.
  };

  Record(const Bands& bands, Index samples, double interval_s);

  /// How many of a trace's samples lie within the shot.
  Index samples() const { return std::ssize(fading_); }

  /// A trace is of no use if nothing in it stands out from the rest, as on a dead channel or one
  /// that no wave has reached, or if the record's end cuts into its main arrivals.
  Reading read(std::vector<float> samples) const;

 private:
  bool has_arrival(const std::vector<float>& samples) const;

  std::size_t smoothing_;  ///< Samples in half of the shortest wave.
  std::vector<double> fading_;
  std::vector<double> taper_;
  std::vector<std::vector<Spectrum>> phasors_;      ///< By band and sample, with the taper.
  std::vector<std::vector<Spectrum>> cut_phasors_;  ///< Likewise with what it takes, where it does.
};

}  // namespace kestrel
