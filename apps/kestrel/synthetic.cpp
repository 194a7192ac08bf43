#include "synthetic.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "text.hpp"

namespace kestrel {
namespace {

// Velocities are fractions of the way through the allowed range, and places fractions of the grid.
constexpr double kTopVelocity = 0.3;
constexpr double kBottomVelocity = 0.5;
constexpr double kContrast = 0.12;
constexpr std::array<double, 3> kCentre{0.46, 0.5, 0.54};
constexpr double kRadius = 0.08;

Index between(Index from, Index to, double fraction) {
  return from + std::llround(fraction * static_cast<double>(to - from));
}

std::span<const Index> within(const std::vector<Index>& sorted, Index lower, Index upper) {
  return {std::ranges::lower_bound(sorted, lower), std::ranges::lower_bound(sorted, upper)};
}

}  // namespace

SyntheticEarth::SyntheticEarth(const Scheme& scheme) {
  const Triple& extent = scheme.extent();
  const double range = scheme.max_velocity() - scheme.min_velocity();
  const double top = scheme.min_velocity() + kTopVelocity * range;
  const double bottom = scheme.min_velocity() + kBottomVelocity * range;
  for (Index k = 0; k < extent[2]; ++k) {
    const double depth = static_cast<double>(k) / static_cast<double>(extent[2] - 1);
    background_.push_back(static_cast<float>(top + depth * (bottom - top)));
  }

  contrast_ = static_cast<float>(kContrast * range);
  const double radius = kRadius * static_cast<double>(scheme.shortest_side());
  Triple centre{};
  for (int axis = 0; axis < 3; ++axis) {
    centre[axis] = between(0, extent[axis] - 1, kCentre[axis]);
    for (Index index = 0; index < extent[axis]; ++index) {
      const double radii = static_cast<double>(index - centre[axis]) / radius;
      // Cut off where it no longer shows in a velocity, before products of it turn denormal.
      const double bump = std::abs(radii) < 6 ? portable_exp(-radii * radii / 2).real() : 0;
      bump_[axis].push_back(static_cast<float>(bump));
    }
  }
  description_ = fmt::format("synthetic earth: top={:g} bottom={:g} anomaly={:g} at={} radius={:g}",
                             top, bottom, contrast_, with_commas(centre), radius);
}

SyntheticSurvey::SyntheticSurvey(const Bands& bands, int shots) : bands_(std::ssize(bands)) {
  const Scheme& scheme = bands.front();
  const Index gap = std::max<Index>(2, scheme.shortest_side() / 20);
  for (int axis = 0; axis < 3; ++axis) {
    // A free surface itself has no pressure.
    const Index first = axis == 2 && scheme.has_free_surface() ? 1 : scheme.interior().lower[axis];
    const Index length = scheme.interior().upper[axis] - 1 - first;
    const Index gaps = std::max<Index>(1, length / gap);
    for (Index n = 0; n <= gaps; ++n) lattice_[axis].push_back(first + n * length / gaps);
  }
  if (scheme.is_flat()) lattice_[1] = {0};

  const auto along = [this](int axis, double fraction) {
    return between(lattice_[axis].front(), lattice_[axis].back(), fraction);
  };
  for (int shot = 0; shot < shots; ++shot) {
    // Steps of the golden ratio spread any number of shots evenly round the four walls.
    const double walls = std::fmod(0.125 + 0.381966 * shot, 1.0) * 4;
    const double x =
        scheme.is_flat() ? shot % 2 : std::clamp(walls < 2 ? walls : 3 - walls, 0.0, 1.0);
    const double y = std::clamp(walls < 3 ? walls - 1 : 4 - walls, 0.0, 1.0);
    sources_.push_back({{along(0, x), along(1, y), along(2, (shot + 0.5) / shots)}});
  }
}

std::vector<Trace> SyntheticSurvey::traces_in(const Box& box, ShotShare share) const {
  const auto inside = [&](int axis) {
    return within(lattice_[axis], box.lower[axis], box.upper[axis]);
  };
  const auto on_wall = [this](int axis, Index index) {
    const std::vector<Index>& side = lattice_[axis];
    return side.size() > 1 && (index == side.front() || index == side.back());
  };
  std::vector<Triple> receivers;
  for (const Index k : inside(2)) {
    for (const Index j : inside(1)) {
      for (const Index i : inside(0)) {
        if (k == lattice_[2].front() || on_wall(0, i) || on_wall(1, j)) {
          receivers.push_back({i, j, k});
        }
      }
    }
  }
  std::vector<Trace> traces;
  for (std::int64_t shot = 0; shot < bands_ * std::ssize(sources_); ++shot) {
    if (!share.has(shot % std::ssize(sources_))) continue;
    for (const Triple& cell : receivers) traces.push_back({.shot = shot, .cell = cell});
  }
  return traces;
}

}  // namespace kestrel
