#include "descent.hpp"

#include <algorithm>

namespace kestrel {
namespace {

// Once the misfit is down to rounding, no retreat may ever get below it.
constexpr std::int64_t kMostRetreats = 3;
constexpr double kMostGrowth = 8;

}  // namespace

bool Descent::judge(const Evaluation& evaluation, double largest_change) {
  // Where the misfit is least along the last change, in units of it, if it is a parabola.
  const double curvature = evaluation.slope - slope;
  const double best = curvature > 0 ? -slope / curvature : kMostGrowth;

  if (models_kept > 0 && evaluation.misfit > misfit && retreats < kMostRetreats) {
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
  ++models_kept;
  return true;
}

}  // namespace kestrel
