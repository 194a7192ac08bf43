#pragma once

#include <cstdint>

namespace kestrel {

/// How far to step, without ever spending a pass on a line search. A step that raises the misfit is
/// partly taken back, and in the end wholly. Down the gradient, each step's length comes from how
/// the slope changed over the last one (Barzilai and Borwein). L-BFGS finds its own.
struct Descent {
  /// What is known of a model once all shots are done.
  struct Evaluation {
    double misfit = 0;
    double slope = 0;     ///< Of the misfit along the last change.
    double steepest = 0;  ///< The largest magnitude in the direction of descent.
  };

  /// Returns whether to keep the model and step on from it by `length`. If not, the last change is
  /// to be multiplied by `factor`. No velocity will change by more than `largest_change`.
  bool judge(const Evaluation& evaluation, double largest_change);

  /// Gives up the last change. The model that was kept is then evaluated again, for its gradient.
  void go_back();
  bool has_gone_back() const { return retreats > kMostRetreats; }

  static constexpr std::int32_t kMostRetreats = 3;

  std::int64_t models_kept = 0;
  std::int32_t retreats = 0;
  std::int32_t steps_remembered = 0;  ///< By L-BFGS, since it last began afresh.
  double misfit = 0;
  double slope = 0;  ///< Of the misfit along the last change, at the model that it was made from.
  double length = 0;
  double factor = 1;  ///< What the next phase multiplies by.
};

}  // namespace kestrel
