#include "input/record.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>

namespace kestrel {
namespace {

// A pulse that is cut in two has far more at low frequencies than the whole one, so the record's
// end is tapered. The modelled wave is not, so the taper may take only so much of a trace's energy.
constexpr double kTaperedShare = 0.1;
constexpr double kMostTaperedEnergy = 1e-3;

// An arrival is so many times the level that a fifth of the trace stays below. That is 6.3 standard
// deviations of noise. A smoothed trace has fewer samples that differ, so chance gets further.
constexpr double kLeastContrast = 25;
constexpr double kLeastSmoothedContrast = 100;

constexpr Index kPartsBeforeWaves = 50;

double quantile(std::vector<double>& values, Index parts) {
  const auto nth = values.begin() + std::ssize(values) / parts;
  std::ranges::nth_element(values, nth);
  return *nth;
}

/// A channel has a bias if it begins at the level that it mostly stays at, before any wave has
/// come. Zeros at its end are padding.
void remove_bias(std::vector<float>& samples) {
  const auto is_set = [](float sample) { return sample != 0; };
  const auto end = std::find_if(samples.rbegin(), samples.rend(), is_set).base();
  if (samples.empty() || samples.front() == 0) return;
  std::vector<double> values(samples.begin(), end);
  const Index first = std::ssize(values) / kPartsBeforeWaves + 1;
  const double start =
      std::accumulate(values.begin(), values.begin() + first, 0.0) / static_cast<double>(first);
  const auto median = static_cast<float>(quantile(values, 2));
  if (std::abs(start - median) >= std::abs(median) / 2) return;
  std::for_each(samples.begin(), end, [=](float& sample) { sample -= median; });
}

/// Levels count from the median. Those of zero say nothing of the noise, which may be less than one
/// count.
bool stands_out(std::vector<double> levels, double contrast) {
  if (levels.empty()) return false;
  const double median = quantile(levels, 2);
  for (double& level : levels) level = std::abs(level - median);
  std::erase(levels, 0.0);
  if (levels.empty()) return false;
  const double peak = std::ranges::max(levels);
  return peak > contrast * quantile(levels, 5);
}

/// The sum of each run of so many values.
std::vector<double> smoothed(const std::vector<double>& values, std::size_t width) {
  std::vector<double> sums;
  double sum = 0;
  for (std::size_t n = 0; n < values.size(); ++n) {
    sum += values[n] - (n >= width ? values[n - width] : 0);
    if (n + 1 >= width) sums.push_back(sum);
  }
  return sums;
}

/// Of as many of the last samples as there are phasors.
Spectrum spectrum_of(std::span<const float> samples, const std::vector<Spectrum>& phasors) {
  samples = samples.last(phasors.size());
  Spectrum spectrum;
  for (std::size_t n = 0; n < samples.size(); ++n) {
    for (int f = 0; f < kFrequencies; ++f) spectrum[f] += phasors[n][f] * double{samples[n]};
  }
  return spectrum;
}

}  // namespace

Record::Record(const Bands& bands, Index samples, double interval_s)
    : smoothing_(std::llround(std::ceil(1 / (3 * bands.back().frequency_hz() * interval_s)))),
      phasors_(bands.size()),
      cut_phasors_(bands.size()) {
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
      const Spectrum whole = bands[band].recorded_phasors(time);
      for (Complex& phasor : phasors_[band].emplace_back(whole)) phasor *= taper_.back();
      if (left == 1) continue;
      for (Complex& phasor : cut_phasors_[band].emplace_back(whole)) phasor *= 1 - taper_.back();
    }
  }
}

// Zeros at either end are a mute or padding. If they leave only a short window, that was cut
// round an arrival. Smoothing brings one out from under hum or hiss that lie above the bands.
bool Record::has_arrival(const std::vector<float>& samples) const {
  auto first = samples.begin(), last = samples.end();
  while (first != last && *first == 0) ++first;
  while (first != last && *(last - 1) == 0) --last;
  if (2 * (last - first) < std::ssize(samples)) return first != last;
  const std::vector<double> values(first, last);
  return stands_out(values, kLeastContrast) ||
         stands_out(smoothed(smoothed(values, smoothing_), smoothing_), kLeastSmoothedContrast);
}

Record::Reading Record::read(std::vector<float> samples) const {
  samples.resize(fading_.size());
  remove_bias(samples);
  Reading reading{.spectra = std::vector<Spectrum>(phasors_.size())};
  double energy = 0, faded_energy = 0, tapered_energy = 0, peak = 0;
  for (std::size_t n = 0; n < fading_.size(); ++n) {
    const double faded = fading_[n] * samples[n], tapered = (1 - taper_[n]) * faded;
    energy += double{samples[n]} * samples[n];
    peak = std::max(peak, double{samples[n]} * samples[n]);
    faded_energy += faded * faded;
    tapered_energy += tapered * tapered;
  }
  if (tapered_energy >= kMostTaperedEnergy * faded_energy || !has_arrival(samples)) return reading;
  reading.peak_power = peak;
  reading.energy = energy;
  reading.faded_energy = faded_energy;
  reading.tapered_energy = tapered_energy;
  for (std::size_t band = 0; band < phasors_.size(); ++band) {
    reading.spectra[band] = spectrum_of(samples, phasors_[band]);
    reading.cuts.push_back(spectrum_of(samples, cut_phasors_[band]));
  }
  return reading;
}

}  // namespace kestrel
