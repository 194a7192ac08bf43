#include "geophones.hpp"

namespace kestrel {

Geophones::Geophones(Program& program, const Scheme& scheme, const Fields& fields)
    : scheme_(scheme), fields_(fields), samples_(program.tile_list<Sample>("samples")) {}

void Geophones::listen(Tile& tile) const {
  const auto narrow = [](Index index) { return static_cast<std::int32_t>(index); };
  const auto pressure = tile.read(fields_.pressure);
  const auto samples = tile.write(samples_);
  const double time_s = static_cast<double>(tile.globals().time) * scheme_.time_step_s();
  for (const Trace& trace : fields_.shot_traces(tile)) {
    const auto [i, j, k] = trace.cell;
    samples.push_back({narrow(trace.shot),
                       {narrow(i), narrow(j), narrow(k)},
                       static_cast<float>(time_s),
                       pressure(i, j, k)});
  }
}

}  // namespace kestrel
