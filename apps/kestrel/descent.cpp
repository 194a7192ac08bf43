#include "descent.hpp"

#include <algorithm>

namespace kestrel {
namespace {

constexpr double kMostGrowth = 8;

}  // namespace

bool Descent::judge(const Evaluation& evaluation, double largest_change) {
  // Where the misfit is least along the last change, in units of it, if it is a parabola.
  const double curvature = evaluation.slope - slope;
  const double best = curvature > 0 ? -slope / curvature : kMostGrowth;

  const bool is_new = models_kept == 0 || !has_gone_back();
  if (models_kept > 0 && is_new && !(evaluation.misfit <= misfit)) {
    if (retreats == kMostRetreats) {
      go_back();
      return false;
    }
    ++retreats;
    factor = std::clamp(best, 0.1, 0.5);
    length *= factor;
    slope *= factor;
    return false;
  }

  const double longest = evaluation.steepest > 0 ? largest_change / evaluation.steepest : 0;
  length = length > 0 ? length * std::clamp(best, 1 / kMostGrowth, kMostGrowth) : longest / 2;
  length = std::min(length, longest);
  misfit = evaluation.misfit;
  retreats = 0;
  if (is_new) ++models_kept;
  return true;
}

void Descent::go_back() {
  retreats = kMostRetreats + 1;
  steps_remembered = 0;
  slope = length = factor = 0;
}

}  // namespace kestrel
