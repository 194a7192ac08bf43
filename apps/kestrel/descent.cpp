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
  const double curvature = evaluation.slope - slope_;
  const double best = curvature > 0 ? -slope_ / curvature : kMostGrowth;

  if (models_kept_ > 0 && evaluation.misfit > misfit_ && retreats_ < kMostRetreats) {
    ++retreats_;
    kept_fraction_ = std::clamp(best, 0.1, 0.5);
    length_ *= kept_fraction_;
    slope_ *= kept_fraction_;
    return false;
  }

  const double longest = evaluation.steepest > 0 ? largest_change / evaluation.steepest : 0;
  length_ = length_ > 0 ? length_ * std::clamp(best, 1 / kMostGrowth, kMostGrowth) : longest / 2;
  length_ = std::min(length_, longest);
  misfit_ = evaluation.misfit;
  retreats_ = 0;
  ++models_kept_;
  return true;
}

}  // namespace kestrel
