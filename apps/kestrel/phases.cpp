#include "phases.hpp"

#include <utility>

namespace kestrel {

Phases::Phases(const Options& options, const Triple& extent, const Fields& fields)
    : fields_(fields),
      snapshot_every_(options.snapshot_every),
      noise_(options.noise_seed),
      load_(options, extent) {}

Phase Phases::declare(Builder builder, const std::vector<Field>& updated,
                      const std::vector<Field>& cleared, Kernel kernel) const {
  builder.reads(fields_.velocity, fields_.gradient, fields_.change, fields_.traces);
  for (const Field field : fields_.spectrum) builder.reads(field);
  for (const Field field : updated) builder.updates(field);
  for (const Field field : cleared) noise_ ? builder.updates(field) : builder.discards(field);
  return builder.kernel([this, cleared, kernel = std::move(kernel)](Tile& tile) {
    const Load::Charge charge(load_, tile.box());
    kernel(tile);
    if (!noise_) return;
    for (const Field field : cleared) noise_->fill(tile, field);
  });
}

Loop& Phases::run(Loop& loop, Phase phase, std::optional<Index> frame) const {
  const std::uint64_t before = loop.step();
  frame ? loop.run(phase, *frame) : loop.run(phase);
  // A phase that sends takes two supersteps, and nothing can be written between them.
  if (snapshot_every_ > 0 && loop.step() / snapshot_every_ > before / snapshot_every_)
    loop.snapshot(fields_.pressure);
  return loop;
}

}  // namespace kestrel
