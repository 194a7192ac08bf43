#pragma once

#include "phases.hpp"

namespace kestrel {

/// The direction of an update, by L-BFGS (Nocedal, 1980): the gradient, corrected for the curvature
/// that the last few steps have shown. Its first guess at the inverse curvature is the scheme's
/// freedom. Cells that the gradient presses against a bound are held there.
///
/// Each remembered step takes two frames, which are saved once and can spill to disk. The recursion
/// takes a few supersteps for each, which is nothing beside one pass.
class Lbfgs {
 public:
  Lbfgs(Program& program, const Bands& bands, const Fields& fields, const Phases& phases,
        int memory);

  /// Notes the step that led to this model, and what it did to the gradient.
  void remember(Loop& loop) const;

  /// Leaves in `change` what is to be taken from the velocity. Returns its largest magnitude.
  double aim(Loop& loop) const;

 private:
  /// Of the direction d, a step s, the gradient's turn y over it, and the freedom F.
  enum Product : std::size_t { kSD, kYD, kSY, kYFY, kProducts };

  void declare_memory(Program& program);
  void declare_recursion(Program& program);
  void multiply(Tile& tile) const;
  void add(Tile& tile, bellows::Frames<float> frames) const;
  void hold_at_bounds(Tile& tile, Field source) const;

  const Bands& bands_;
  const Fields& fields_;
  const Phases& phases_;
  int memory_;
  bellows::Frames<float> steps_;
  bellows::Frames<float> turns_;  ///< The next one to be filled holds the last gradient till then.
  bellows::ArrayReduction<double> products_;
  bellows::Reduction<double> longest_;
  Phase remember_, begin_, multiply_, add_turn_, scale_, add_step_, finish_;
};

}  // namespace kestrel
