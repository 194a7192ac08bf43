#include "misfit.hpp"

#include <algorithm>
#include <optional>

namespace kestrel {
namespace {

/// What is summed over a shot's traces, for each frequency.
enum Sum : std::size_t { kModelled, kObserved, kCrossReal, kCrossImaginary, kSums };

}  // namespace

Misfit::Misfit(Program& program, const Scheme& scheme, const Fields& fields, const Survey& survey)
    : scheme_(scheme),
      fields_(fields),
      survey_(survey),
      sums_(program.sum<double>(kSums * kFrequencies, "misfit")) {}

// The square of the offset undoes spherical spreading, or the nearest receivers would drown the
// rest.
double Misfit::emphasis(const Trace& trace) const {
  Index square = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const Index offset = trace.cell[axis] - survey_.sources()[trace.shot][axis];
    square += offset * offset;
  }
  return static_cast<double>(square);
}

void Misfit::record(Tile& tile) const {
  for (Trace& trace : tile.write(fields_.traces)) {
    if (trace.shot == tile.globals().shot) trace.observed = fields_.spectrum_at(tile, trace.cell);
  }
}

void Misfit::compare(Tile& tile) const {
  const auto all = tile.partial(sums_);
  for (const Trace& trace : fields_.shot_traces(tile)) {
    const Spectrum modelled = fields_.spectrum_at(tile, trace.cell);
    const double weight = emphasis(trace);
    for (int f = 0; f < kFrequencies; ++f) {
      const auto sums = all.subspan(f * kSums, kSums);
      const Complex cross = std::conj(modelled[f]) * trace.observed[f];
      sums[kModelled] += weight * std::norm(modelled[f]);
      sums[kObserved] += weight * std::norm(trace.observed[f]);
      sums[kCrossReal] += weight * cross.real();
      sums[kCrossImaginary] += weight * cross.imag();
    }
  }
}

void Misfit::total(Loop& loop) const {
  Globals& globals = loop.globals();
  const auto terms = static_cast<double>(kFrequencies * survey_.sources().size());
  for (int f = 0; f < kFrequencies; ++f) {
    const auto sums = loop.result(sums_).subspan(f * kSums, kSums);
    const Complex cross(sums[kCrossReal], sums[kCrossImaginary]);
    globals.signature[f] = sums[kModelled] > 0 ? cross / sums[kModelled] : 0;
    globals.weight[f] = sums[kObserved] > 0 ? 1 / (terms * sums[kObserved]) : 0;
    const double explained = (std::conj(globals.signature[f]) * cross).real();
    globals.misfit += globals.weight[f] * std::max(0.0, sums[kObserved] - explained);
  }
}

// The signature is at a minimum of the misfit, so its own change with the model adds nothing.
void Misfit::inject_residuals(Tile& tile, const Wave& wave) const {
  const Globals& globals = tile.globals();
  if (globals.time >= scheme_.burst_steps()) return;
  std::optional<Spectrum> burst;  // Most boxes have no receiver.
  for (const Trace& trace : fields_.shot_traces(tile)) {
    const auto [i, j, k] = trace.cell;
    if (!tile.box().contains(i, j, k)) continue;
    if (!burst) burst = scheme_.burst(globals.time);
    const Spectrum modelled = fields_.spectrum_at(tile, trace.cell);
    double amplitude = 0;
    for (int f = 0; f < kFrequencies; ++f) {
      const Complex residual = globals.signature[f] * modelled[f] - trace.observed[f];
      amplitude +=
          2 * globals.weight[f] * (globals.signature[f] * std::conj(residual) * (*burst)[f]).real();
    }
    wave.inject(tile, trace.cell, tile.read(fields_.velocity)(i, j, k),
                emphasis(trace) * amplitude);
  }
}

}  // namespace kestrel
