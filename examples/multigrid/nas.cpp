#include "nas.hpp"

#include <algorithm>
#include <bellows/vectorise.hpp>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string_view>
#include <utility>

namespace nas {
namespace {

constexpr std::uint64_t kSeed = 314159265;
constexpr std::uint64_t kMultiplier = 1220703125;
constexpr std::uint64_t kMask = (std::uint64_t{1} << 46) - 1;
constexpr std::ptrdiff_t kEach = 10;

/// The generator's state after so many draws.
std::uint64_t state_after(std::uint64_t draws) {
  std::uint64_t state = kSeed;
  for (std::uint64_t power = kMultiplier; draws > 0; draws /= 2, power *= power) {
    if (draws % 2 == 1) state *= power;
  }
  return state & kMask;
}

/// For each point of a row, the sums of the four that lie beside it in y and z, and of the four
/// that lie diagonally. All 27 points of a stencil follow from three of each.
struct Ring {
  explicit Ring(Index points) : beside(points), diagonal(points) {}

  [[gnu::always_inline]] void sum_around(const In& in, const double* row) {
    const Index dj = in.stride_j;
    const Index dk = in.stride_k;
    const Index points = std::ssize(beside);
    double* const near = beside.data();
    double* const far = diagonal.data();
    BELLOWS_INDEPENDENT
    for (Index i = 0; i < points; ++i) {
      near[i] = row[i - dj] + row[i + dj] + row[i - dk] + row[i + dk];
      far[i] = row[i - dj - dk] + row[i + dj - dk] + row[i - dj + dk] + row[i + dj + dk];
    }
  }

  std::vector<double> beside;
  std::vector<double> diagonal;
};

/// out = base + stencil(centre, faces, edges, corners), where those are sums of points of `in`.
template <class Stencil>
[[gnu::always_inline]] inline void add_stencil(In in, In base, Out out, Stencil stencil) {
  const Index first = out.box.lower[0];
  const Index points = out.box.size(0);
  Ring ring(points + 2);
  const double* const near = ring.beside.data() + 1;
  const double* const far = ring.diagonal.data() + 1;
  for (Index k = out.box.lower[2]; k < out.box.upper[2]; ++k) {
    for (Index j = out.box.lower[1]; j < out.box.upper[1]; ++j) {
      const double* const row = in.at(first, j, k);
      const double* const old = base.at(first, j, k);
      double* const next = out.at(first, j, k);
      ring.sum_around(in, row - 1);
      BELLOWS_INDEPENDENT
      for (Index i = 0; i < points; ++i) {
        next[i] = old[i] + stencil(row[i], row[i - 1] + row[i + 1] + near[i],
                                   far[i] + near[i - 1] + near[i + 1], far[i - 1] + far[i + 1]);
      }
    }
  }
}

}  // namespace

Problem::Problem(int argc, char** argv) {
  const std::map<std::string_view, std::pair<Index, Index>> classes{
      {"S", {32, 4}}, {"W", {128, 4}}, {"A", {256, 4}}, {"B", {256, 20}}, {"C", {512, 20}}};
  std::map<std::string_view, const char*> options{{"--class", "S"}, {"--cycles", nullptr}};
  for (int nth = 1; nth + 1 < argc; nth += 2) options[argv[nth]] = argv[nth + 1];
  const auto found = classes.find(options["--class"]);
  if (found != classes.end()) std::tie(size, cycles) = found->second;
  smoother = cycles == 4 ? std::array{-3.0 / 8, 1.0 / 32, -1.0 / 64}
                         : std::array{-3.0 / 17, 1.0 / 33, -1.0 / 61};
  if (options["--cycles"] != nullptr) cycles = std::atol(options["--cycles"]);
  if (argc % 2 == 0 || options.size() > 2 || found == classes.end() || cycles < 1) {
    std::fputs("give [--class S|W|A|B|C] [--cycles N]\n", stderr);
    std::exit(EXIT_FAILURE);
  }
  levels = size == 32 ? 2 : size == 128 ? 3 : 4;
}

std::string Problem::report(double squares) const {
  std::array<char, 32> line{};
  std::snprintf(line.data(), line.size(), "norm %.14e",
                std::sqrt(squares / static_cast<double>(size * size * size)));
  return line.data();
}

Extremes find_extremes(const Problem& problem, const Box& box) {
  std::vector<Extreme> candidates;
  std::uint64_t low = kMask;  // Values between these two are of no interest.
  std::uint64_t high = 0;
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      std::uint64_t state = state_after(box.lower[0] + problem.size * (j + problem.size * k));
      for (Index i = box.lower[0]; i < box.upper[0]; ++i) {
        state = state * kMultiplier & kMask;
        if (state <= low || state >= high) candidates.push_back({state, {i, j, k}});
      }
      if (std::ssize(candidates) < 4 * kEach) continue;
      const Extremes so_far = most_extreme(std::move(candidates));
      candidates.assign(so_far.begin(), so_far.end());
      low = so_far[kEach - 1].value;
      high = so_far[kEach].value;
    }
  }
  return most_extreme(std::move(candidates));
}

Extremes most_extreme(std::vector<Extreme> candidates) {
  std::ranges::sort(candidates, {}, &Extreme::value);
  Extremes extremes;
  std::copy_n(candidates.end() - kEach, kEach,
              std::copy_n(candidates.begin(), kEach, extremes.begin()));
  return extremes;
}

void place_charges(const Extremes& extremes, Out v) {
  for (std::ptrdiff_t nth = 0; nth < 2 * kEach; ++nth) {
    const auto [i, j, k] = extremes[nth].at;
    if (v.box.contains(i, j, k)) *v.at(i, j, k) = nth < kEach ? -1 : 1;
  }
}

BELLOWS_VECTORISED void residual(In u, In v, Out r) {
  add_stencil(u, v, r, [](double centre, double, double edges, double corners) {
    return 8.0 / 3 * centre - 1.0 / 6 * edges - 1.0 / 12 * corners;
  });
}

BELLOWS_VECTORISED void smooth(const Problem& problem, In r, Out u) {
  add_stencil(r, u, u, [c = problem.smoother](double centre, double faces, double edges, double) {
    return c[0] * centre + c[1] * faces + c[2] * edges;
  });
}

BELLOWS_VECTORISED void restrict_to(In fine, Out coarse) {
  const Index first = coarse.box.lower[0];
  const Index points = coarse.box.size(0);
  Ring ring(2 * points + 1);
  const double* const near = ring.beside.data();
  const double* const far = ring.diagonal.data();
  for (Index k = coarse.box.lower[2]; k < coarse.box.upper[2]; ++k) {
    for (Index j = coarse.box.lower[1]; j < coarse.box.upper[1]; ++j) {
      const double* const row = fine.at(2 * first, 2 * j + 1, 2 * k + 1);
      double* const out = coarse.at(first, j, k);
      ring.sum_around(fine, row);
      BELLOWS_INDEPENDENT
      for (Index n = 0; n < points; ++n) {
        const Index i = 2 * n + 1;
        out[n] = row[i] / 2 + (row[i - 1] + row[i + 1] + near[i]) / 4 +
                 (far[i] + near[i - 1] + near[i + 1]) / 8 + (far[i - 1] + far[i + 1]) / 16;
      }
    }
  }
}

// An even point lies between two coarse ones. An odd one lies on one, which so counts twice.
BELLOWS_VECTORISED void prolong(In coarse, Out fine) {
  const Index first = coarse.box.lower[0];
  const Index points = coarse.box.size(0);
  std::vector<double> means(points + 1);
  double* const mean = means.data();
  for (Index k = fine.box.lower[2]; k < fine.box.upper[2]; ++k) {
    for (Index j = fine.box.lower[1]; j < fine.box.upper[1]; ++j) {
      const double* const row = coarse.at(first - 1, j / 2, k / 2);
      const Index dj = j % 2 == 0 ? coarse.stride_j : 0;
      const Index dk = k % 2 == 0 ? coarse.stride_k : 0;
      double* const out = fine.at(2 * first, j, k);
      BELLOWS_INDEPENDENT
      for (Index n = 0; n <= points; ++n)
        mean[n] = ((row[n] + row[n - dj]) + (row[n - dk] + row[n - dj - dk])) / 4;
      BELLOWS_INDEPENDENT
      for (Index n = 0; n < points; ++n) {
        out[2 * n] += (mean[n] + mean[n + 1]) / 2;
        out[2 * n + 1] += mean[n + 1];
      }
    }
  }
}

double sum_of_squares(In r) {
  double sum = 0;
  r.box.for_each([&](Index i, Index j, Index k) { sum += *r.at(i, j, k) * *r.at(i, j, k); });
  return sum;
}

Block::Block(const Box& box)
    : box_(box), values_((box.size(0) + 2) * (box.size(1) + 2) * (box.size(2) + 2)) {}

Out Block::cells() {
  const Index stride_j = box_.size(0) + 2;
  const Index stride_k = stride_j * (box_.size(1) + 2);
  return {values_.data() + 1 + stride_j + stride_k, box_, stride_j, stride_k};
}

void Block::wrap(int dimension) {
  const Out all = cells();
  Box face = box_;
  for (int d = 0; d < dimension; ++d) {
    --face.lower[d];
    ++face.upper[d];
  }
  face.upper[dimension] = face.lower[dimension] + 1;
  const Index step = Triple{1, all.stride_j, all.stride_k}[dimension];
  const Index period = box_.size(dimension) * step;
  face.for_each([&](Index i, Index j, Index k) {
    double* const first = all.at(i, j, k);
    first[period] = first[0];
    first[-step] = first[period - step];
  });
}

namespace {

void wrap_all(Block& block) {
  for (int d = 0; d < 3; ++d) block.wrap(d);
}

/// It spoils `r`.
Block correction_for(const Problem& problem, Block& r) {
  const Box box = r.cells().box;
  Block z(box);
  wrap_all(r);
  if (const Index half = box.size(0) / 2; half > 1) {
    Block coarse({.upper = {half, half, half}});
    restrict_to(r.cells(), coarse.cells());
    prolong(correction_for(problem, coarse).cells(), z.cells());
    wrap_all(z);
    residual(z.cells(), r.cells(), r.cells());
    wrap_all(r);
  }
  smooth(problem, r.cells(), z.cells());
  wrap_all(z);
  return z;
}

}  // namespace

void solve_whole(const Problem& problem, Index size, std::span<double> values) {
  const Box box{.upper = {size, size, size}};
  const Out whole{values.data(), box, size, size * size};
  const auto copy = [&](In from, Out to) {
    box.for_each([&](Index i, Index j, Index k) { *to.at(i, j, k) = *from.at(i, j, k); });
  };
  Block r(box);
  copy(whole, r.cells());
  copy(correction_for(problem, r).cells(), whole);
}

}  // namespace nas
