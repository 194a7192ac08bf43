#pragma once

#include <array>
#include <vector>

#include "state.hpp"
#include "synthetic.hpp"

namespace kestrel {

/// A perfectly matched layer, for --pml. Across it each derivative is divided by 1 + sigma / (alpha
/// + i omega), which damps a wave at any angle without reflecting it.
///
/// Alpha falls as sigma rises, so that their sum is the same everywhere. A cell then needs only two
/// filters for each axis, and nothing of its neighbours' filters. Their memory lies in the
/// spectrum's six fields, which the layer's cells have no other use for. So neither the state nor
/// the halos grow. See journal/kestrel-surveys.md.
class MatchedLayer {
 public:
  MatchedLayer(const Scheme& scheme, const Fields& fields);

  /// Corrects the time step just taken on the box, through `earth` or else through the model.
  void absorb(Tile& tile, const SyntheticEarth* earth = nullptr) const;

  /// Empties the memory, for a new wave.
  void forget(Tile& tile) const;

 private:
  /// A part of the layer whose cells are all damped along the same axes.
  struct Slab {
    Box box;
    std::vector<int> axes;
  };

  const Scheme& scheme_;
  const Fields& fields_;
  std::vector<Slab> slabs_;
  float decay_;
  std::array<std::vector<float>, 3> at_cells_;  ///< The filters' gains, along each axis.
  std::array<std::vector<float>, 3> at_faces_;  ///< Face i is the lower one of cell i.
  /// For the stencil's fourth difference, from cell -1 on. Left undamped, it would outweigh all
  /// that the layer leaves of a long wave's slope.
  std::array<std::vector<float>, 3> at_bends_;
};

}  // namespace kestrel
