#pragma once

#include <array>
#include <cstdint>

#include "state.hpp"

namespace kestrel {

/// Keeps what the receivers hear during a pass, for --traces. The inversion needs only spectra.
class Geophones {
 public:
  struct Sample {
    std::int32_t shot;
    std::array<std::int32_t, 3> cell;
    float time_s;
    float pressure;
  };

  Geophones(Program& program, const Scheme& scheme, const Fields& fields);

  bellows::TileList<Sample> samples() const { return samples_; }

  /// Adds a sample for each of the shot's receivers in the box.
  void listen(Tile& tile) const;

  void forget(Tile& tile) const { tile.write(samples_).clear(); }

 private:
  const Scheme& scheme_;
  const Fields& fields_;
  bellows::TileList<Sample> samples_;
};

}  // namespace kestrel
