#pragma once

#include <array>
#include <string>
#include <vector>

#include "survey.hpp"
#include "vectors.hpp"

namespace kestrel {

/// A made-up earth: velocity rises with depth, and a fast, round anomaly is buried in it.
class SyntheticEarth {
 public:
  explicit SyntheticEarth(const Scheme& scheme);

  /// The earth without its anomaly, which is where an inversion starts.
  float background(Index k) const { return background_[k]; }

  /// The velocities along one row.
  struct Row {
    template <class Floats>
    [[gnu::always_inline]] Floats at(Cells<Floats> cells) const {
      return background + contrast * cells.of(bump_x) * bump_y * bump_z;
    }
    float operator[](Index i) const { return at(Cells<float>{i}); }

    const float* bump_x;
    float background, contrast, bump_y, bump_z;
  };

  /// Its index 0 is the cell (i, j, k).
  Row row(Index i, Index j, Index k) const {
    return {&bump_[0][i], background_[k], contrast_, bump_[1][j], bump_[2][k]};
  }

  /// The rows of a box, counted from its corner.
  struct Rows {
    [[gnu::always_inline]] Row operator()(Index j, Index k) const {
      return earth.row(corner[0], corner[1] + j, corner[2] + k);
    }

    const SyntheticEarth& earth;
    Triple corner;
  };

  /// One line, from which plot.py draws the true and the starting model.
  const std::string& description() const { return description_; }

 private:
  float contrast_;
  std::vector<float> background_;
  std::array<std::vector<float>, 3> bump_;
  std::string description_;
};

/// Receivers cover the surface and four walls of wells, just inside the absorbing edge. The shots
/// go round the walls, each deeper than the last. A flat grid has two wells.
class SyntheticSurvey : public Survey {
 public:
  SyntheticSurvey(const Bands& bands, int shots);

  const std::vector<Place>& sources() const override { return sources_; }
  std::vector<Trace> traces_in(const Box& box, ShotShare share) const override;
  bool is_synthetic() const override { return true; }

 private:
  Index bands_;
  std::vector<Place> sources_;
  std::array<std::vector<Index>, 3> lattice_;  ///< Receivers stand on the outside of this.
};

}  // namespace kestrel
