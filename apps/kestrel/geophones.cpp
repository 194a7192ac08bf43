#include "geophones.hpp"

namespace kestrel {

Geophones::Geophones(Program& program, const Scheme& scheme, const Fields& fields)
    : scheme_(scheme), fields_(fields), samples_(program.tile_list<Sample>("samples")) {}

void Geophones::listen(Tile& tile) const {
  const auto narrow = [](Index index) { return static_cast<std::int32_t>(index); };
  const auto pressure = tile.read(fields_.pressure);
  const double time_s = static_cast<double>(tile.globals().time) * scheme_.time_step_s();
  const std::span<const Trace> traces = fields_.shot_traces(tile);
  for (const Trace& trace : traces) {
    const auto [i, j, k] = trace.cell;
    if (!tile.box().contains(i, j, k)) continue;
    const Sample sample{narrow(trace.shot),
                        {narrow(i), narrow(j), narrow(k)},
                        static_cast<float>(time_s),
                        pressure(i, j, k)};
    tile.append(samples_, sample, &trace - traces.data());
  }
}

}  // namespace kestrel
