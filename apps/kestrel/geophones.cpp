#include "geophones.hpp"

namespace kestrel {

Geophones::Geophones(Program& program, const Bands& bands, const Fields& fields,
                     const Survey& survey)
    : bands_(bands), scheme_(bands.front()), fields_(fields), survey_(survey) {
  if (survey.has_receivers_between_cells()) {
    between_cells_ = program.tile_list<SampleBetweenCells>("samples");
  } else {
    on_cells_ = program.tile_list<Sample>("samples");
  }
}

void Geophones::listen(Tile& tile) const {
  const auto narrow = [](Index index) { return static_cast<std::int32_t>(index); };
  const auto pressure = tile.read(fields_.pressure);
  const auto time_s = static_cast<float>(tile.globals().time * scheme_.time_step_s());
  const std::int32_t shot = shot_of(tile);
  const std::span<const Trace> traces = fields_.shot_traces(tile);
  if (traces.empty() || tile.globals().time >= bands_[tile.globals().band].shot_steps()) return;
  if (!survey_.has_receivers_between_cells()) {
    for (const Trace& trace : traces) {
      const auto [i, j, k] = trace.cell;
      if (!tile.box().contains(i, j, k)) continue;
      tile.append(on_cells_, {shot, {narrow(i), narrow(j), narrow(k)}, time_s, pressure(i, j, k)},
                  &trace - traces.data());
    }
    return;
  }
  for (const auto& [place, trace] : survey_.receivers_between_cells(shot)) {
    if (!tile.box().contains(place.cell[0], place.cell[1], place.cell[2])) continue;
    const Window window(place, scheme_);
    double sum = 0;
    window.for_each_in(window.cells, [&](Index i, Index j, Index k, double weight) {
      sum += weight * pressure(i, j, k);
    });
    tile.append(between_cells_, {shot, narrow(trace), time_s, static_cast<float>(sum)}, trace);
  }
}

}  // namespace kestrel
