#include "misfit.hpp"

#include <algorithm>
#include <optional>

namespace kestrel {
namespace {

/// What is summed over a shot's traces, for each frequency.
enum Sum : std::size_t { kModelled, kObserved, kCrossReal, kCrossImaginary, kSums };

}  // namespace

Misfit::Misfit(Program& program, const Bands& bands, const Fields& fields, const Survey& survey,
               const Premise& premise, const Receivers& receivers, const Phases& phases)
    : bands_(bands),
      fields_(fields),
      survey_(survey),
      premise_(premise),
      receivers_(receivers),
      phases_(phases),
      sums_(program.sum<double>(kSums * kFrequencies, "misfit")) {
  if (fields.members == 1) return;
  program.per_member(sums_);
  const auto fits = fits_.emplace(program.tile_list<Fit>("fit"));
  hand_out_ = program.phase("hand out a fit")
                  .updates(fits)
                  .kernel([=, members = fields.members](Tile& tile) {
                    if (!ShotShare{tile.member(), members}.has(tile.globals().shot)) return;
                    tile.write(fits).clear();
                    tile.write(fits).push_back(tile.globals().fit);
                  });
}

double Misfit::emphasis(const Tile& tile, const Receivers::Heard& heard) const {
  if (!survey_.is_synthetic() && heard.observed == Spectrum{}) return 0;
  return bands_.front().emphasis(squared_distance(heard.place, survey_.sources()[shot_of(tile)]));
}

void Misfit::record(Tile& tile) const {
  for (Trace& trace : tile.write(fields_.traces)) {
    if (trace.shot == fields_.shot_in_traces(tile))
      trace.observed = fields_.spectrum_at(tile, trace.cell);
  }
}

void Misfit::compare(Tile& tile) const {
  const auto all = tile.partial(sums_);
  receivers_.for_each_in(tile, [&](const Receivers::Heard& heard) {
    const auto [i, j, k] = heard.place.cell;
    if (!tile.box().contains(i, j, k)) return;
    const double weight = emphasis(tile, heard);
    for (int f = 0; f < kFrequencies; ++f) {
      const auto sums = all.subspan(f * kSums, kSums);
      const Complex cross = std::conj(heard.modelled[f]) * heard.observed[f];
      sums[kModelled] += weight * std::norm(heard.modelled[f]);
      sums[kObserved] += weight * std::norm(heard.observed[f]);
      sums[kCrossReal] += weight * cross.real();
      sums[kCrossImaginary] += weight * cross.imag();
    }
  });
}

void Misfit::total(Loop& loop) const {
  Globals& globals = loop.globals();
  if (!fits_) return fit(globals, loop.result(sums_));
  const std::int32_t first = globals.shot;
  for (; globals.shot < std::min(first + fields_.members, fields_.shots); ++globals.shot) {
    fit(globals, loop.member(globals.shot - first).result(sums_));
    phases_.run(loop, hand_out_);
  }
  globals.shot = first;
}

void Misfit::fit(Globals& globals, std::span<const double> all) const {
  const auto terms = static_cast<double>(kFrequencies * survey_.sources().size());
  for (int f = 0; f < kFrequencies; ++f) {
    const auto sums = all.subspan(f * kSums, kSums);
    const Complex cross(sums[kCrossReal], sums[kCrossImaginary]);
    globals.fit.signature[f] = sums[kModelled] > 0 ? cross / sums[kModelled] : 0;
    const double say = premise_.is_outdated(globals) ? 1
                                                     : survey_.say(globals.band, globals.shot) *
                                                           bands_[globals.band].trust()[f];
    globals.fit.weight[f] = sums[kObserved] > 0 ? say / (terms * sums[kObserved]) : 0;
    const double explained = (std::conj(globals.fit.signature[f]) * cross).real();
    globals.misfit += globals.fit.weight[f] * std::max(0.0, sums[kObserved] - explained);
  }
}

bool Misfit::has_residuals(const Tile& tile) const {
  bool has_receivers = false;
  if (tile.globals().time < bands_[tile.globals().band].burst_steps())
    receivers_.for_each_in(tile, [&](const Receivers::Heard&) { has_receivers = true; });
  return has_receivers;
}

// The signature is at a minimum of the misfit, so its own change with the model adds nothing.
void Misfit::inject_residuals(Tile& tile, const Wave& wave) const {
  const Globals& globals = tile.globals();
  const Scheme& scheme = bands_[globals.band];
  if (globals.time >= scheme.burst_steps()) return;
  const Fit& fit = fits_ ? tile.read(*fits_).front() : globals.fit;
  std::optional<Spectrum> burst;  // Most boxes have no receiver.
  receivers_.for_each_in(tile, [&](const Receivers::Heard& heard) {
    if (!burst) burst = scheme.burst(globals.time);
    double amplitude = 0;
    for (int f = 0; f < kFrequencies; ++f) {
      const Complex residual = fit.signature[f] * heard.modelled[f] - heard.observed[f];
      amplitude +=
          2 * fit.weight[f] * (fit.signature[f] * std::conj(residual) * (*burst)[f]).real();
    }
    wave.inject(tile, heard.window, emphasis(tile, heard) * amplitude);
  });
}

}  // namespace kestrel
