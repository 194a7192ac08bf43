#include "input/recorded.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <stdexcept>
#include <utility>

#include "text.hpp"

namespace kestrel {
namespace {

constexpr double kFewestSamplesPerPeriod = 4;  // Of the peak: enough for the highest frequency.
constexpr std::size_t kTracesInOlderFingerprint = 1024;  // In jobs of formats up to 3.
constexpr double kOlderFadingPerShot = 2;

// The spectra fade by so many powers of e within a shot. The less they do, the deeper a survey
// sees, but the more it matters what a record lacks. See journal/kestrel-awkward-surveys.md.
constexpr int kLeastFading = 4;
constexpr int kMostFading = 8;
constexpr double kMostFadingOfArrivals = 4;  // Or the noise before them would drown them.
// Of the energy. What the taper takes falls to about half with each power.
constexpr double kTolerableTaper = 1e-5;

// Of a trace that is of use, against the power that a quarter of its shot's traces reach.
constexpr double kFaintestPower = 1e-3;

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

/// A wave loses under 2% in the first quarter of a sponge.
bool is_muffled(const Place& place, const Scheme& scheme) {
  const Box& inner = scheme.interior();
  for (int axis = 0; axis < 3; ++axis) {
    const Index cell = place.cell[axis];
    const Index depth = std::max(inner.lower[axis] - cell, cell + 1 - inner.upper[axis]);
    if (4 * depth > scheme.edge_cells()) return true;
  }
  return false;
}

}  // namespace

RecordedSurvey::RecordedSurvey(const ShotFile& file, const Options& options, const Bands& bands)
    : file_(file),
      bands_(bands),
      path_(options.observed_path),
      record_(bands, file.samples(), file.interval_s()),
      gathers_(bands) {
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

  Fingerprint all = fingerprint_places();
  is_of_use_.resize(file.geometry().size());
  for (std::size_t shot = 0; shot < sources_.size(); ++shot) {
    gathers_.begin_shot(sources_[shot]);
    const std::vector<Record::Reading> readings = read_shot(shot);
    auto reading = readings.begin();
    for (const auto& [place, trace] : receivers_[shot]) {
      gathers_.add(place, *reading);
      is_of_use_[trace] = reading->energy > 0;
      all.add((reading++)->spectra);
      all.add(std::array{bands.front().emphasis(squared_distance(place, sources_[shot])) > 0});
    }
  }
  gathers_.weigh();
  fingerprint_ = all.value();
}

// A dead channel may have spikes, or crosstalk, or a mute that makes its hiss look like an arrival.
// To leave out a live trace that is as faint loses next to nothing.
std::vector<Record::Reading> RecordedSurvey::read_shot(std::size_t shot) const {
  std::vector<Record::Reading> readings;
  std::vector<double> powers;
  for (const auto& [place, trace] : receivers_[shot]) {
    readings.push_back(record_.read(samples_of(trace)));
    powers.push_back(readings.back().peak_power *
                     bands_.front().spreading(squared_distance(place, sources_[shot])));
  }
  std::vector<double> sorted = powers;
  std::erase(sorted, 0.0);
  if (sorted.empty()) return readings;
  std::ranges::sort(sorted);
  const double least = kFaintestPower * sorted[(sorted.size() - 1) * 3 / 4];
  for (std::size_t n = 0; n < readings.size(); ++n) {
    if (powers[n] < least) readings[n] = {.spectra = std::vector<Spectrum>(bands_.size())};
  }
  return readings;
}

void RecordedSurvey::check_fit_to_invert() const {
  if (!gathers_.arrival_time()) throw std::runtime_error(path_ + " " + gathers_.complaint());
  const Scheme& scheme = bands_.front();
  for (std::size_t shot = 0; shot < sources_.size(); ++shot) {
    for (const auto& [place, trace] : receivers_[shot]) {
      const bool is_source = is_muffled(sources_[shot], scheme);
      if (!is_source && !is_muffled(place, scheme)) continue;
      const ShotFile::Geometry& at = file_.geometry()[trace];
      throw std::runtime_error(fmt::format(
          "{} has a source or receiver deep in the sponge of {} cells, at {} m, where no model "
          "fits "
          "it; pad the model, lower --sponge, or give --free-surface if the top reflects",
          path_, scheme.edge_cells(), with_commas(is_source ? at.source : at.receiver)));
    }
  }
}

Fingerprint RecordedSurvey::fingerprint_places() const {
  Fingerprint fingerprint;
  const auto add_place = [&](const Place& place) {
    fingerprint.add(place.cell);
    if (place.is_between_cells()) fingerprint.add(place.offset);
  };
  for (const Place& source : sources_) add_place(source);
  for (Index shot = 0; shot < std::ssize(receivers_); ++shot) {
    for (const auto& [place, trace] : receivers_[shot]) {
      fingerprint.add(std::array{shot});
      add_place(place);
      fingerprint.add(std::array{trace});
    }
  }
  return fingerprint;
}

// Those jobs had plain spectra, of all traces or of so many from all over the file.
bool RecordedSurvey::had_fingerprint(std::uint32_t stored) const {
  std::vector<std::vector<Spectrum>> phasors;
  for (const Scheme& band : bands_) {
    const auto steps = static_cast<double>(band.shot_steps());
    phasors.emplace_back();
    for (Index sample = 0; sample < file_.samples(); ++sample) {
      const double time = static_cast<double>(sample) * file_.interval_s() / band.time_step_s();
      if (time < steps) phasors.back().push_back(band.phasors(time, kOlderFadingPerShot / steps));
    }
  }
  std::vector<Index> traces;
  for (const std::vector<Receiver>& shot : receivers_) {
    for (const Receiver& receiver : shot) traces.push_back(receiver.trace);
  }
  const auto matches = [&](std::size_t count) {
    Fingerprint fingerprint = fingerprint_places();
    for (std::size_t nth = 0; nth < count; ++nth) {
      const std::vector<float> samples = file_.read(traces[nth * traces.size() / count]);
      for (const std::vector<Spectrum>& band : phasors) {
        Spectrum spectrum;
        for (std::size_t n = 0; n < band.size(); ++n) {
          for (int f = 0; f < kFrequencies; ++f) spectrum[f] += band[n][f] * double{samples[n]};
        }
        fingerprint.add(spectrum);
      }
    }
    return (fingerprint.value() | 1) == stored;
  };
  return matches(std::min(kTracesInOlderFingerprint, traces.size())) || matches(traces.size());
}

std::vector<Trace> RecordedSurvey::traces_in(const Box& box, ShotShare share) const {
  std::vector<Trace> traces;
  const Index shots = std::ssize(sources_);
  for (Index shot = 0; shot < shots; ++shot) {
    if (!share.has(shot)) continue;
    for (const auto& [place, trace] : receivers_[shot]) {
      if (!box.contains(place.cell[0], place.cell[1], place.cell[2])) continue;
      const std::vector<Spectrum> spectra = is_of_use_[trace]
                                                ? record_.read(samples_of(trace)).spectra
                                                : std::vector<Spectrum>(bands_.size());
      for (Index band = 0; band < std::ssize(spectra); ++band)
        traces.push_back({band * shots + shot, place.cell, spectra[band]});
    }
  }
  std::ranges::stable_sort(traces, {}, &Trace::shot);
  return traces;
}

std::vector<float> RecordedSurvey::samples_of(Index trace) const {
  std::vector<float> samples = file_.read(trace);
  for (Index n = 0; n < record_.samples(); ++n) {
    if (std::isfinite(samples[n])) continue;
    throw std::runtime_error(
        fmt::format("sample {} of trace {} in {} is not a finite number", n, trace, path_));
  }
  return samples;
}

std::unique_ptr<Survey> read_survey(const ShotFile& file, const Options& options, Bands& bands) {
  const auto read = [&](int fading) {
    for (Scheme& band : bands) band.fade_by(fading);
    return std::make_unique<RecordedSurvey>(file, options, bands);
  };
  int fading = kLeastFading;
  auto survey = read(fading);
  const double lateness = survey->gathers().arrival_time().value_or(0) /
                          static_cast<double>(bands.front().shot_steps());
  const auto may_fade_more = [&] {
    return fading < kMostFading && (fading + 1) * lateness <= kMostFadingOfArrivals;
  };
  for (double share = survey->gathers().tapered_share(); share > kTolerableTaper && may_fade_more();
       share /= 2)
    ++fading;
  if (fading > kLeastFading) survey = read(fading);

  const std::optional<double> arrival = survey->gathers().arrival_time();
  const bool ends_in_first_pass =
      options.steps && std::cmp_less_equal(*options.steps, bands.front().shot_steps());
  const bool only_models = options.traces && options.iterations.value_or(0) == 0;
  if (!ends_in_first_pass && !only_models) survey->check_fit_to_invert();
  for (Scheme& band : bands)
    arrival ? band.expect_arrivals_at(*arrival) : band.end_pass_with_shot();
  return survey;
}

}  // namespace kestrel
