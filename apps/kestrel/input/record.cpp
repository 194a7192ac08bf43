#include "input/record.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <span>

namespace kestrel {
namespace {

// A pulse that is cut in two has far more at low frequencies than the whole one, so the record's
// end is tapered. The modelled wave is not, so the taper may take only so much of a trace's energy.
constexpr double kTaperedShare = 0.1;
constexpr double kMostTaperedEnergy = 1e-3;

// An arrival is so many times the level that a fifth of the trace stays below. That is 6.3 standard
// deviations of noise.
constexpr float kLeastContrast = 25;

bool has_arrival(std::span<const float> samples) {
  std::vector<float> levels(samples.size());
  std::ranges::transform(samples, levels.begin(), [](float sample) { return std::abs(sample); });
  const float peak = std::ranges::max(levels);
  const auto quiet = levels.begin() + std::ssize(levels) / 5;
  std::ranges::nth_element(levels, quiet);
  return peak > kLeastContrast * *quiet;
}

}  // namespace

Record::Record(const Bands& bands, Index samples, double interval_s) : phasors_(bands.size()) {
  const Scheme& scheme = bands.front();
  const double step = interval_s / scheme.time_step_s();
  const double end =
      std::min(static_cast<double>(scheme.shot_steps()), static_cast<double>(samples) * step);
  for (Index sample = 0; sample < samples; ++sample) {
    const double time = static_cast<double>(sample) * step;
    if (time >= end) break;
    const double left = std::min(1.0, (end - time) / (kTaperedShare * end));
    const double sine = portable_exp({0, std::numbers::pi / 2 * left}).imag();
    taper_.push_back(sine * sine);
    fading_.push_back(portable_exp(-scheme.fading_per_step() * time).real());
    for (std::size_t band = 0; band < bands.size(); ++band) {
      for (Complex& phasor : phasors_[band].emplace_back(bands[band].recorded_phasors(time)))
        phasor *= taper_.back();
    }
  }
}

Record::Reading Record::read(const std::vector<float>& samples) const {
  Reading reading{.spectra = std::vector<Spectrum>(phasors_.size())};
  double energy = 0, faded_energy = 0, tapered_energy = 0;
  for (std::size_t n = 0; n < fading_.size(); ++n) {
    const double faded = fading_[n] * samples[n], tapered = (1 - taper_[n]) * faded;
    energy += double{samples[n]} * samples[n];
    faded_energy += faded * faded;
    tapered_energy += tapered * tapered;
  }
  if (tapered_energy >= kMostTaperedEnergy * faded_energy ||
      !has_arrival({samples.data(), fading_.size()}))
    return reading;
  reading.energy = energy;
  reading.faded_energy = faded_energy;
  reading.tapered_energy = tapered_energy;
  for (std::size_t band = 0; band < phasors_.size(); ++band) {
    for (std::size_t n = 0; n < fading_.size(); ++n) {
      for (int f = 0; f < kFrequencies; ++f)
        reading.spectra[band][f] += phasors_[band][n][f] * double{samples[n]};
    }
  }
  return reading;
}

}  // namespace kestrel
