#pragma once

#include <array>
#include <cstdint>

#include "state.hpp"

namespace kestrel {

/// Keeps what the receivers hear during a shot, for --traces. The inversion needs only spectra.
class Geophones {
 public:
  struct Sample {
    std::int32_t shot;
    std::array<std::int32_t, 3> cell;
    float time_s;
    float pressure;
  };

  /// A cell would not tell such receivers apart.
  struct SampleBetweenCells {
    std::int32_t shot;
    std::int32_t trace;  ///< Among the file's live ones.
    float time_s;
    float pressure;
  };

  Geophones(Program& program, const Bands& bands, const Fields& fields, const Survey& survey);

  /// Calls `use(list)` with the list of the kind that the survey needs.
  template <class Use>
  void with_samples(Use use) const {
    survey_.has_receivers_between_cells() ? use(between_cells_) : use(on_cells_);
  }

  /// Adds a sample for each of the shot's receivers in the box. Those between cells read the
  /// pressure's halo, with its corners.
  void listen(Tile& tile) const;

 private:
  const Bands& bands_;
  const Scheme& scheme_;
  const Fields& fields_;
  const Survey& survey_;
  bellows::TileList<Sample> on_cells_;
  bellows::TileList<SampleBetweenCells> between_cells_;
};

}  // namespace kestrel
