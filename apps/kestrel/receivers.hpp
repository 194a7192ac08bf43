#pragma once

#include <cstdint>
#include <optional>

#include "state.hpp"

namespace kestrel {

/// What the receivers have heard of a forward pass.
///
/// A receiver on a cell reads the spectrum there. The window of one between cells may lie in
/// several tiles, which all need the whole sum to send its residual out again. So each sends its
/// part to the others, and all add the parts in the same order.
class Receivers {
 public:
  struct Heard {
    std::int64_t receiver = 0;  ///< Among the shot's. Only those between cells have a number.
    Place place;
    Window window;
    Spectrum modelled{};
    Spectrum observed{};
  };

  Receivers(Program& program, const Bands& bands, const Fields& fields, const Survey& survey);

  /// Only if receivers lie between cells. A phase that calls for_each_in() must read it.
  const std::optional<bellows::TileList<Heard>>& heard() const { return heard_; }

  /// For such receivers, after the pass: the first in a superstep, and the second in the next.
  void send_parts(Tile& tile) const;
  void add_parts(Tile& tile) const;

  /// Calls `visit(heard)` for each of the shot's receivers whose window meets the box.
  template <class Visit>
  void for_each_in(const Tile& tile, Visit visit) const {
    if (heard_) {
      for (const Heard& heard : tile.read(*heard_)) {
        if (overlap(heard.window.cells, tile.box()).cells() > 0) visit(heard);
      }
      return;
    }
    for (const Trace& trace : fields_.shot_traces(tile)) {
      if (!tile.box().contains(trace.cell[0], trace.cell[1], trace.cell[2])) continue;
      const Place place{trace.cell};
      visit(Heard{.place = place,
                  .window = {place, scheme_},
                  .modelled = fields_.spectrum_at(tile, trace.cell),
                  .observed = trace.observed});
    }
  }

 private:
  const Scheme& scheme_;
  const Fields& fields_;
  const Survey& survey_;
  std::optional<bellows::TileList<Heard>> heard_;
};

}  // namespace kestrel
