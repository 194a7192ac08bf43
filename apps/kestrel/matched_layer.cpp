#include "matched_layer.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "place.hpp"
#include "stencil.hpp"

namespace kestrel {
namespace {

// Sigma at the outer face, in typical crossings of a cell, and at most of the layer. Weaker lets an
// echo back from that face, and stronger one from the layer's own steps.
constexpr double kStrengthPerCell = 1.4;
constexpr double kStrength = 24;
// Alpha there, as a share of the source's peak. Without it a steady pressure would stay.
constexpr double kShift = 0.05;
// How late sigma rises.
constexpr double kLateness = 2.4;

/// Sigma's share of its largest value, at so many thicknesses into the layer. A wave is shortened
/// while alpha is above its frequency, and damped only after that. So the longer the waves, the
/// sooner alpha must fall. `peak` is the source's, as a share of the largest sigma.
double profile(double depth, double peak) {
  const double rest = 1 - depth;
  const double rise = depth * std::sqrt(std::sqrt(depth));
  return rise / (rise + kLateness * peak * rest * std::sqrt(rest));
}

/// Takes a filter through one time step, by the trapezoidal rule.
[[gnu::always_inline]] inline float filtered(float input, float decay, float& memory) {
  const float output = input + memory;
  memory = unless_faint(decay * output + input);
  return output;
}

/// What the correction along one axis needs of a box.
struct Sweep {
  int axis;
  Triple size;
  float courant_per_velocity;
  float decay;
  const float *at_cells, *at_faces, *at_bends;
  Rows<const float> pressure;
  Rows<float> next;
  std::array<Rows<float>, 2> memory;
};

template <bool kIsAlongRows, class Row>
[[gnu::always_inline]] inline void correct_row(const Sweep& sweep, Index j, Index k,
                                               const Row velocity) {
  const Index pitch = kIsAlongRows ? 1 : sweep.axis == 1 ? sweep.pressure.dj : sweep.pressure.dk;
  const Index across = sweep.axis == 1 ? j : k;
  const float* const u = sweep.pressure(j, k);
  float* const next = sweep.next(j, k);
  const std::array memory{sweep.memory[0](j, k), sweep.memory[1](j, k)};
  along_row(0, sweep.size[0], [&](Index i) __attribute__((always_inline)) {
    const Index n = kIsAlongRows ? i : across;
    const float curvature =
        second_derivatives<1>(u[i], [&](Index r) __attribute__((always_inline)) {
          return u[i - r * pitch] + u[i + r * pitch];
        });
    const auto slope = [&](Index face) __attribute__((always_inline)) {
      return u[i + face * pitch] - u[i + (face - 1) * pitch];
    };
    const float bend = sweep.at_bends[n] * (slope(1) - slope(0));
    const float above = sweep.at_bends[n + 1] * (slope(2) - slope(1)) - bend;
    const float below = bend - sweep.at_bends[n - 1] * (slope(0) - slope(-1));
    const float flux =
        (sweep.at_faces[n + 1] * slope(1) - above) - (sweep.at_faces[n] * slope(0) - below);
    float loss = filtered(flux, sweep.decay, memory[0][i]);
    loss += filtered(sweep.at_cells[n] * (curvature - loss), sweep.decay, memory[1][i]);
    const float courant = velocity[i] * sweep.courant_per_velocity;
    next[i] = unless_faint(next[i] - courant * courant * loss);
  });
}

template <class Velocities>
[[gnu::always_inline]] inline void correct(const Sweep& sweep, const Velocities& velocities) {
  for (Index k = 0; k < sweep.size[2]; ++k) {
    for (Index j = 0; j < sweep.size[1]; ++j) {
      sweep.axis == 0 ? correct_row<true>(sweep, j, k, velocities(j, k))
                      : correct_row<false>(sweep, j, k, velocities(j, k));
    }
  }
}

BELLOWS_VECTORISED_512 void correct_in_model(const Sweep sweep, const Rows<const float> model) {
  correct(sweep, model);
}

BELLOWS_VECTORISED_512 void correct_in_earth(const Sweep sweep, const SyntheticEarth::Rows earth) {
  correct(sweep, earth);
}

}  // namespace

MatchedLayer::MatchedLayer(const Scheme& scheme, const Fields& fields)
    : scheme_(scheme), fields_(fields) {
  const Box& inner = scheme.interior();
  const auto width = static_cast<double>(scheme.edge_cells());
  const double strongest = std::min(kStrengthPerCell, kStrength / width) * scheme.typical_courant();
  const double peak = 2 * std::numbers::pi * scheme.frequency_hz() * scheme.time_step_s();
  const double half_rate = (strongest + kShift * peak) / 2;
  decay_ = static_cast<float>((1 - half_rate) / (1 + half_rate));
  for (int axis = 0; axis < 3; ++axis) {
    const auto gain = [&](double face) {
      const double cells = std::max(static_cast<double>(inner.lower[axis]) - face,
                                    face - static_cast<double>(inner.upper[axis]));
      const double sigma =
          strongest * profile(std::clamp(cells / width, 0.0, 1.0), peak / strongest);
      return static_cast<float>(sigma / 2 / (1 + half_rate));
    };
    for (Index n = 0; n <= scheme.extent()[axis]; ++n) {
      at_faces_[axis].push_back(gain(static_cast<double>(n)));
      at_cells_[axis].push_back(gain(static_cast<double>(n) + 0.5));
    }
    // A bend spans three cells, which must all have a memory. So its inner face sets its gain.
    for (Index n = -1; n <= scheme.extent()[axis]; ++n) {
      const auto face = static_cast<double>(n);
      at_bends_[axis].push_back(std::min(gain(face), gain(face + 1)) / 12);
    }
  }

  Box{.upper = {3, 3, 3}}.for_each([&](Index x, Index y, Index z) {
    Slab slab;
    for (int axis = 0; axis < 3; ++axis) {
      const Index third = Triple{x, y, z}[axis];
      const std::array cuts{Index{0}, inner.lower[axis], inner.upper[axis], scheme.extent()[axis]};
      slab.box.lower[axis] = cuts[third];
      slab.box.upper[axis] = cuts[third + 1];
      if (third != 1) slab.axes.push_back(axis);
    }
    if (slab.box.cells() > 0 && !slab.axes.empty()) slabs_.push_back(slab);
  });
}

void MatchedLayer::absorb(Tile& tile, const SyntheticEarth* earth) const {
  if (overlap(tile.box(), scheme_.interior()) == tile.box()) return;
  for (const Slab& slab : slabs_) {
    const Box box = overlap(slab.box, tile.box());
    if (box.cells() == 0) continue;
    const auto* field = fields_.spectrum.begin();
    for (const int axis : slab.axes) {
      std::array<Rows<float>, 2> memory;
      for (Rows<float>& rows : memory) rows = {tile.write(*field++), box.lower};
      const Sweep sweep{.axis = axis,
                        .size = {box.size(0), box.size(1), box.size(2)},
                        .courant_per_velocity = scheme_.courant_per_velocity(),
                        .decay = decay_,
                        .at_cells = &at_cells_[axis][box.lower[axis]],
                        .at_faces = &at_faces_[axis][box.lower[axis]],
                        .at_bends = &at_bends_[axis][box.lower[axis] + 1],
                        .pressure = {tile.read(fields_.pressure), box.lower},
                        .next = {tile.write(fields_.previous), box.lower},
                        .memory = memory};
      earth != nullptr ? correct_in_earth(sweep, {*earth, box.lower})
                       : correct_in_model(sweep, {tile.read(fields_.velocity), box.lower});
    }
  }
}

void MatchedLayer::forget(Tile& tile) const {
  for (const Field field : fields_.spectrum) {
    const auto memory = tile.write(field);
    for (const Slab& slab : slabs_)
      overlap(slab.box, tile.box()).for_each([&](Index i, Index j, Index k) {
        memory(i, j, k) = 0;
      });
  }
}

}  // namespace kestrel
