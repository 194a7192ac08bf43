#include "euler.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

namespace euler {
namespace {

using Cell = std::array<double, kValues>;

constexpr double kGamma = 1.4;
constexpr double kCourant = 0.3;

double pressure(const double* q) {
  return (kGamma - 1) * (q[3] - 0.5 * (q[1] * q[1] + q[2] * q[2]) / q[0]);
}

double minmod(double a, double b) {
  return std::max(0.0, std::min(a, b)) + std::min(0.0, std::max(a, b));
}

/// What a state carries across a face, and how fast its waves cross. `axis` is 1 for x, 2 for y.
double carry(const Cell& q, int axis, Cell& flux) {
  const double velocity = q[axis] / q[0];
  const double p = pressure(q.data());
  flux = {q[0] * velocity, q[1] * velocity, q[2] * velocity, (q[3] + p) * velocity};
  flux[axis] += p;
  return std::abs(velocity) + std::sqrt(kGamma * p / q[0]);
}

/// Rusanov's flux into the cell `q` from the one `step` values before it, with limited slopes.
template <int kAxis>
Cell flux_into(const double* q, Index step) {
  Cell left, right, from_left, from_right, flux;
  for (int m = 0; m < kValues; ++m) {
    const double jump = q[m] - q[m - step];
    left[m] = q[m - step] + 0.5 * minmod(q[m - step] - q[m - 2 * step], jump);
    right[m] = q[m] - 0.5 * minmod(jump, q[m + step] - q[m]);
  }
  const double speed = std::max(carry(left, kAxis, from_left), carry(right, kAxis, from_right));
  for (int m = 0; m < kValues; ++m) {
    flux[m] = 0.5 * (from_left[m] + from_right[m] - speed * (right[m] - left[m]));
  }
  return flux;
}

}  // namespace

void set_up(Out state, Index x, Index y, Index size) {
  for (Index j = 0; j < state.ny; ++j) {
    for (Index i = 0; i < state.nx; ++i) {
      const double across = (static_cast<double>(x + i) + 0.5) / static_cast<double>(size);
      const double up = (static_cast<double>(y + j) + 0.5) / static_cast<double>(size);
      const bool is_in_blast = std::hypot(across - 0.3, up - 0.4) < 0.12;
      // The gas is heavier above a wavy line, which the shock then rolls up.
      const double density = up > 0.65 + 0.03 * std::sin(19 * across) ? 3.0 : 1.0;
      const Cell cell{density, 0, 0, (is_in_blast ? 20.0 : 1.0) / (kGamma - 1)};
      std::ranges::copy(cell, state.at(i, j));
    }
  }
}

double begin_step(In state, Out base) {
  double fastest = 0;
  for (Index j = 0; j < state.ny; ++j) {
    std::copy_n(state.at(0, j), kValues * state.nx, base.at(0, j));
    for (Index i = 0; i < state.nx; ++i) {
      const double* q = state.at(i, j);
      const double drift = std::max(std::abs(q[1]), std::abs(q[2])) / q[0];
      fastest = std::max(fastest, drift + std::sqrt(kGamma * pressure(q) / q[0]));
    }
  }
  return fastest;
}

double time_step(double fastest, Index size) {
  return kCourant / (fastest * static_cast<double>(size));
}

void stage(In state, In base, Out next, double base_share, double dt_over_dx) {
  const Index row = kValues * state.stride;
  std::vector<Cell> below(state.nx);
  for (Index i = 0; i < state.nx; ++i) below[i] = flux_into<2>(state.at(i, 0), row);
  for (Index j = 0; j < state.ny; ++j) {
    Cell left = flux_into<1>(state.at(0, j), kValues);
    for (Index i = 0; i < state.nx; ++i) {
      const Cell right = flux_into<1>(state.at(i + 1, j), kValues);
      const Cell above = flux_into<2>(state.at(i, j + 1), row);
      for (int m = 0; m < kValues; ++m) {
        const double gain = (left[m] - right[m]) + (below[i][m] - above[m]);
        const double advanced = state.at(i, j)[m] + dt_over_dx * gain;
        next.at(i, j)[m] = base_share * base.at(i, j)[m] + (1 - base_share) * advanced;
      }
      left = right;
      below[i] = above;
    }
  }
}

}  // namespace euler
