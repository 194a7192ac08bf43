#include "plasma.hpp"

#include <cmath>
#include <cstdio>
#include <cstdlib>

namespace plasma {
namespace {

/// The particles in the columns before this one.
Index count_before(const Problem& problem, Index column) {
  const auto weight = [&](Index columns) {
    const auto count = static_cast<double>(columns);
    return problem.ratio == 1 ? count : 1 - std::pow(problem.ratio, count);
  };
  return std::llround(static_cast<double>(problem.particles) * weight(column) /
                      weight(problem.size));
}

/// Calls `visit(i, j, number)`. A column's particles are spread evenly over its rows.
template <class Visit>
void for_each_start(const Problem& problem, const Box& box, Visit visit) {
  for (Index i = box.lower[0]; i < box.upper[0]; ++i) {
    const Index before = count_before(problem, i);
    const Index count = count_before(problem, i + 1) - before;
    const auto below = [&](Index row) { return (row * count + problem.size - 1) / problem.size; };
    for (Index nth = below(box.lower[1]); nth < below(box.upper[1]); ++nth)
      visit(i, nth * problem.size / count, before + nth + 1);
  }
}

double wrapped(double at, double size) {
  return at >= size ? at - size : at < 0 ? at + size : at;
}

}  // namespace

Problem::Problem(int argc, char** argv) {
  if (argc >= 4 && argc <= 7) {
    size = std::atoll(argv[1]);
    particles = std::atoll(argv[2]);
    steps = std::atoll(argv[3]);
    if (argc > 4) ratio = std::atof(argv[4]);
    if (argc > 5) k = std::atoi(argv[5]);
    if (argc > 6) m = std::atoi(argv[6]);
  }
  const bool fits = size <= 1 << 20 && particles <= 1 << 30 && k < size / 8 && m < size / 4;
  if (fits && size % 2 == 0 && particles > 0 && steps > 0 && ratio > 0 && ratio <= 1 && k >= 0 &&
      m >= 0)
    return;
  std::fputs(
      "Usage: pic SIZE PARTICLES STEPS [RATIO [K [M]]], with an even SIZE, 0 < RATIO <= 1, "
      "0 <= K < SIZE / 8 and 0 <= M < SIZE / 4\n",
      stderr);
  std::exit(EXIT_FAILURE);
}

std::string Problem::report(std::int64_t on_course, std::int64_t numbers) const {
  const bool is_right = on_course == particles && numbers == particles * (particles + 1) / 2;
  return std::to_string(on_course) + " particles are on course: " + (is_right ? "right" : "WRONG");
}

std::size_t count_in(const Problem& problem, const Box& box) {
  std::size_t count = 0;
  for_each_start(problem, box, [&](Index, Index, Index) { ++count; });
  return count;
}

// In the middle of a cell, the four corners push a unit charge along x with 4 sqrt(2). A particle
// at rest needs twice its stride, and the next cell then stops it again.
void place(const Problem& problem, const Box& box, Particle* particles) {
  const double charge = problem.stride() / std::sqrt(8.0);
  for_each_start(problem, box, [&](Index i, Index j, Index number) {
    *particles++ = {.x = static_cast<double>(i) + 0.5,
                    .y = static_cast<double>(j) + 0.5,
                    .vx = 0,
                    .vy = static_cast<double>(problem.m),
                    .charge = charge_of_column(i) * charge,
                    .first_i = static_cast<std::int32_t>(i),
                    .first_j = static_cast<std::int32_t>(j),
                    .number = number};
  });
}

bellows::Triple push(const Problem& problem, const Mesh& mesh, Particle& particle) {
  const auto i = static_cast<Index>(particle.x);
  const auto j = static_cast<Index>(particle.y);
  const double* const corner =
      mesh.first + (i - mesh.box.lower[0]) + (j - mesh.box.lower[1]) * mesh.stride_j;
  double ax = 0;
  double ay = 0;
  for (Index right = 0; right < 2; ++right) {
    for (Index up = 0; up < 2; ++up) {
      const double dx = particle.x - static_cast<double>(i + right);
      const double dy = particle.y - static_cast<double>(j + up);
      const double square = dx * dx + dy * dy;
      const double pull =
          particle.charge * corner[right + up * mesh.stride_j] / (square * std::sqrt(square));
      ax += pull * dx;
      ay += pull * dy;
    }
  }
  const auto size = static_cast<double>(problem.size);
  particle.x = wrapped(particle.x + (particle.vx + ax / 2), size);
  particle.y = wrapped(particle.y + (particle.vy + ay / 2), size);
  particle.vx += ax;
  particle.vy += ay;
  return {static_cast<Index>(particle.x), static_cast<Index>(particle.y), 0};
}

Tally check(const Problem& problem, const Box& box, std::span<const Particle> particles) {
  constexpr double kTolerance = 1e-6;
  Tally tally;
  for (const Particle& particle : particles) {
    const Index i = (particle.first_i + problem.steps * problem.stride()) % problem.size;
    const Index j = (particle.first_j + problem.steps * problem.m) % problem.size;
    const double off = std::abs(particle.x - 0.5 - static_cast<double>(i)) +
                       std::abs(particle.y - 0.5 - static_cast<double>(j));
    if (!(off < kTolerance) || !box.contains(i, j)) continue;
    ++tally.on_course;
    tally.numbers += particle.number;
  }
  return tally;
}

}  // namespace plasma
