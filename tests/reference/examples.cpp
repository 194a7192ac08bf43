#include <cmath>

#include "reference/plain.hpp"

namespace plain {
namespace {

/// The sum over a cell's six neighbours in a cube that wraps in x and is zero beyond y and z.
double neighbours(const std::vector<double>& u, long n, long cell) {
  const long x = cell % n;
  const long y = cell / n % n;
  const long z = cell / n / n;
  double sum = u[cell - x + (x + n - 1) % n] + u[cell - x + (x + 1) % n];
  sum += y > 0 ? u[cell - n] : 0.0;
  sum += y < n - 1 ? u[cell + n] : 0.0;
  sum += z > 0 ? u[cell - n * n] : 0.0;
  sum += z < n - 1 ? u[cell + n * n] : 0.0;
  return sum;
}

std::vector<double> charges(long n) {
  std::vector<double> charge(n * n * n);
  for (long z = 0; z < n; ++z) {
    for (long y = n / 4; y < n - n / 4; ++y) {
      for (long x = n - n / 5; x < n; ++x) charge[(z * n + y) * n + x] = -1;
      for (long x = 0; x < n / 3; ++x) charge[(z * n + y) * n + x] = 1;
    }
  }
  return charge;
}

}  // namespace

std::vector<double> heat(long size, long steps) {
  std::vector<double> u(size * size);
  for (long y = size / 4; y < size / 2; ++y) {
    for (long x = size / 4; x < size / 2; ++x) u[y * size + x] = 100;
  }
  const auto at = [&](long x, long y) {
    return x < 0 || y < 0 || x == size || y == size ? 0.0 : u[y * size + x];
  };
  std::vector<double> next(u.size());
  for (long step = 0; step < steps; ++step) {
    for (long y = 0; y < size; ++y) {
      for (long x = 0; x < size; ++x) {
        const double sum = at(x - 1, y) + at(x + 1, y) + at(x, y - 1) + at(x, y + 1);
        next[y * size + x] = at(x, y) + 0.2 * (sum - 4 * at(x, y));
      }
    }
    u.swap(next);
  }
  return u;
}

Converged converge(long size, long max_steps, double tolerance) {
  const std::vector<double> charge = charges(size);
  const long cells = size * size * size;
  std::vector<double> u(cells);
  std::vector<double> next(cells);
  long steps = 0;
  while (steps < max_steps) {
    double worst = 0;
    for (long cell = 0; cell < cells; ++cell) {
      worst = std::fmax(worst, std::fabs(neighbours(u, size, cell) + charge[cell] - 6.1 * u[cell]));
    }
    ++steps;
    if (worst / tolerance <= 1) break;
    int sweeps = 3;
    if (worst / tolerance > 2) sweeps = 10;
    if (worst / tolerance > 100) sweeps = 40;
    for (; sweeps > 0 && steps < max_steps; --sweeps, ++steps) {
      for (long cell = 0; cell < cells; ++cell) {
        next[cell] = (neighbours(u, size, cell) + charge[cell]) / 6.1;
      }
      u.swap(next);
    }
  }
  return {u, steps};
}

}  // namespace plain
