#pragma once

#include <cstdint>

namespace kestrel {

/// Steepest descent that never spends a pass on a line search. Each step's length comes from how
/// the slope changed over the last one (Barzilai and Borwein). A step that raises the misfit is
/// partly taken back.
class Descent {
 public:
  /// What is known of a model once all shots are done.
  struct Evaluation {
    double misfit = 0;
    double slope = 0;     ///< Of the misfit along the last change.
    double steepest = 0;  ///< The largest magnitude in the direction of descent.
  };

  /// Returns whether to keep the model and step on from it by length(). If not, the last change is
  /// to be cut down to kept_fraction(). No velocity will change by more than `largest_change`.
  bool judge(const Evaluation& evaluation, double largest_change);

  /// Notes the misfit's slope along the change just made, at the model that it was made from.
  void stepped(double slope) { slope_ = slope; }

  std::int64_t models_kept() const { return models_kept_; }
  double length() const { return length_; }
  double kept_fraction() const { return kept_fraction_; }

 private:
  std::int64_t models_kept_ = 0;
  std::int64_t retreats_ = 0;
  double misfit_ = 0;
  double slope_ = 0;
  double length_ = 0;
  double kept_fraction_ = 1;
};

}  // namespace kestrel
