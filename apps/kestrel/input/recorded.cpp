#include "input/recorded.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <span>
#include <stdexcept>

#include "text.hpp"

namespace kestrel {
namespace {

constexpr double kFewestSamplesPerPeriod = 4;  // Of the peak: enough for the highest frequency.
constexpr std::size_t kTracesInOlderFingerprint = 1024;  // In jobs of formats up to 3.

// Less is taken for a rounding in the file, as of feet. It turns the shortest wave by half a
// degree.
constexpr double kSmallestOffset = 0.005;

Place place_of(const ShotFile::Position& position, const Options& options, const Scheme& scheme) {
  const auto refuse = [&](const char* where, const std::string& remedy) {
    throw std::runtime_error(fmt::format("{} has a source or receiver {}, at {} m; {}",
                                         options.observed_path, where, with_commas(position),
                                         remedy));
  };
  Place place;
  for (int axis = 0; axis < 3; ++axis) {
    const double cells = (position[axis] - options.origin_m[axis]) / options.spacing_m;
    const double nearest = std::round(cells);
    if (!(nearest >= 0 && nearest < static_cast<double>(scheme.extent()[axis]))) {
      refuse("off the grid", fmt::format("check the --origin, {}, and the --spacing, {}",
                                         with_commas(options.origin_m), options.spacing_m));
    }
    place.cell[axis] = static_cast<Index>(nearest);
    const bool is_rounded = options.nearest_cells || scheme.extent()[axis] == 1;
    if (!is_rounded && std::abs(cells - nearest) >= kSmallestOffset)
      place.offset[axis] = cells - nearest;
  }
  if (scheme.has_free_surface() && place.cell[2] == 0 && place.offset[2] <= 0)
    refuse("on or above the free surface", "there is no pressure there, so give its true depth");
  if (const Box cells = Window::cells_of(place, scheme);
      scheme.has_pml() && overlap(cells, scheme.interior()) != cells) {
    refuse("in the PML, or between cells that are within four of it",
           "pad the model, or lower --pml");
  }
  return place;
}

}  // namespace

RecordedSurvey::RecordedSurvey(const ShotFile& file, const Options& options, const Bands& bands)
    : file_(file), path_(options.observed_path) {
  const double interval_s = file.interval_s();
  if (interval_s * bands.back().frequency_hz() * kFewestSamplesPerPeriod > 1) {
    throw std::runtime_error(fmt::format("{} has samples {} s apart; lower --frequency to {:.4g}",
                                         path_, interval_s,
                                         1 / (interval_s * kFewestSamplesPerPeriod)));
  }
  // What was not recorded would count as silence.
  if (options.duration_s.value_or(0) > file.duration_s() + interval_s) {
    throw std::runtime_error(
        fmt::format("{} has traces of only {:.4g} s; lower --duration", path_, file.duration_s()));
  }
  for (const Scheme& band : bands) {
    std::vector<Spectrum>& phasors = phasors_.emplace_back();
    for (Index sample = 0; sample < file.samples(); ++sample) {
      const double time = static_cast<double>(sample) * interval_s / band.time_step_s();
      if (time >= static_cast<double>(band.steps_per_pass())) break;
      phasors.push_back(band.phasors(time));
    }
  }

  std::map<ShotFile::Position, std::size_t> shots;
  Index trace = 0;
  for (const auto& [source, receiver] : file.geometry()) {
    const auto [shot, is_new] = shots.try_emplace(source, sources_.size());
    if (is_new) {
      sources_.push_back(place_of(source, options, bands.front()));
      receivers_.emplace_back();
    }
    const Place place = place_of(receiver, options, bands.front());
    has_receivers_between_cells_ |= place.is_between_cells();
    receivers_[shot->second].push_back({place, trace++});
  }
  check_offsets(bands.front());
  fingerprint_ = take_fingerprint(file.geometry().size());
  sampled_fingerprint_ = take_fingerprint(kTracesInOlderFingerprint);
}

// With no trace left the misfit would be zero, as for a perfect model.
void RecordedSurvey::check_offsets(const Scheme& scheme) const {
  for (std::size_t shot = 0; shot < sources_.size(); ++shot) {
    for (const Receiver& receiver : receivers_[shot]) {
      if (scheme.emphasis(squared_distance(receiver.place, sources_[shot])) > 0) return;
    }
  }
  throw std::runtime_error(path_ + " has no receiver farther from its source than --min-offset");
}

// FNV-1a, of all positions, and of the spectra of so many traces from all over the file.
std::uint32_t RecordedSurvey::take_fingerprint(std::size_t most_traces) const {
  std::uint32_t hash = 2166136261U;
  const auto add = [&](const auto& values) {
    for (const std::byte byte : std::as_bytes(std::span(values)))
      hash = (hash ^ std::to_integer<std::uint32_t>(byte)) * 16777619U;
  };
  const auto add_place = [&](const Place& place) {
    add(place.cell);
    if (place.is_between_cells()) add(place.offset);
  };
  for (const Place& source : sources_) add_place(source);
  std::vector<Index> traces;
  for (Index shot = 0; shot < std::ssize(receivers_); ++shot) {
    for (const auto& [place, trace] : receivers_[shot]) {
      add(std::array{shot});
      add_place(place);
      add(std::array{trace});
      traces.push_back(trace);
    }
  }
  const std::size_t count = std::min(most_traces, traces.size());
  for (std::size_t nth = 0; nth < count; ++nth)
    add(spectra_of(traces[nth * traces.size() / count]));
  return hash | 1;
}

std::vector<Trace> RecordedSurvey::traces_in(const Box& box, ShotShare share) const {
  std::vector<Trace> traces;
  const Index shots = std::ssize(sources_);
  for (Index shot = 0; shot < shots; ++shot) {
    if (!share.has(shot)) continue;
    for (const auto& [place, trace] : receivers_[shot]) {
      if (!box.contains(place.cell[0], place.cell[1], place.cell[2])) continue;
      const std::vector<Spectrum> spectra = spectra_of(trace);
      for (Index band = 0; band < std::ssize(spectra); ++band)
        traces.push_back({band * shots + shot, place.cell, spectra[band]});
    }
  }
  std::ranges::stable_sort(traces, {}, &Trace::shot);
  return traces;
}

// The scale is arbitrary: the misfit fits each shot's signature anyway.
std::vector<Spectrum> RecordedSurvey::spectra_of(Index trace) const {
  const std::vector<float> samples = file_.read(trace);
  std::vector<Spectrum> spectra;
  for (const std::vector<Spectrum>& phasors : phasors_) {
    Spectrum& spectrum = spectra.emplace_back();
    for (std::size_t n = 0; n < phasors.size(); ++n) {
      if (!std::isfinite(samples[n])) {
        throw std::runtime_error(
            fmt::format("sample {} of trace {} in {} is not a finite number", n, trace, path_));
      }
      for (int f = 0; f < kFrequencies; ++f) spectrum[f] += phasors[n][f] * double{samples[n]};
    }
  }
  return spectra;
}

}  // namespace kestrel
