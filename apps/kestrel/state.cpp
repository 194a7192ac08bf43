#include "state.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace kestrel {

Fields::Fields(Program& program, Index shot_count, Index shots_at_once)
    : shots(shot_count),
      members(shots_at_once),
      velocity(program.field<float>("velocity", {.units = "m/s"})),
      gradient(program.field<float>("gradient", {.units = "s/m"})),
      change(program.field<float>("change", {.units = "m/s"})),
      pressure(program.field<float>("pressure")),
      previous(program.field<float>("previous")) {
  if (members > 1) program.members(members);
  for (int n = 0; n < kSpectrumFields; ++n) {
    spectrum[n] = program.field<float>(fmt::format("spectrum{}_{}", n / 2, n % 2 ? "im" : "re"));
  }
  traces = program.tile_list<Trace>("traces");
}

std::span<const Trace> Fields::shot_traces(const Tile& tile) const {
  return std::ranges::equal_range(tile.read(traces), shot_in_traces(tile), {}, &Trace::shot);
}

Spectrum Fields::spectrum_at(const Tile& tile, const Triple& cell) const {
  const auto [i, j, k] = cell;
  Spectrum result;
  for (std::size_t f = 0; f < result.size(); ++f) {
    result[f] = {tile.read(spectrum[2 * f])(i, j, k), tile.read(spectrum[2 * f + 1])(i, j, k)};
  }
  return result;
}

}  // namespace kestrel
