#include "acoustic.hpp"

#include <algorithm>
#include <array>
#include <bellows/vectorise.hpp>
#include <bit>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <numbers>

namespace acoustic {
namespace {

constexpr Index kSponge = 8;
constexpr Index kReceiverSpacing = 4;
constexpr Index kSurface = kSponge + 1;
constexpr float kTopVelocity = 0.3F;
constexpr double kPeriod = 20;

}  // namespace

Survey::Survey(int argc, char** argv) {
  const std::array numbers{&size, &steps, &shots, &steps_per_frame};
  for (int nth = 1; nth < std::min(argc, 5); ++nth) *numbers[nth - 1] = std::atol(argv[nth]);
  if (argc > 5 || size < 3 * kSponge || steps < 1 || shots < 1 || steps_per_frame < 1) {
    std::fputs("give [SIZE [TIME_STEPS [SHOTS [STEPS_PER_FRAME]]]], with a size of 24 or more\n",
               stderr);
    std::exit(EXIT_FAILURE);
  }
  for (Index at = 0; at < size; ++at) {
    const auto depth =
        static_cast<float>(std::max<Index>(0, kSponge - std::min(at, size - 1 - at)));
    sponge.push_back(1 - 0.002F * depth * depth);
  }
}

Triple Survey::source(Index shot) const {
  const Index eighths = (3 + 3 * shot) % 7 + 1;
  return {size * eighths / 8, size / 2, kSurface};
}

float Survey::wavelet(Index step) const {
  const double phase = std::numbers::pi * (static_cast<double>(step) / kPeriod - 1);
  return static_cast<float>((1 - 2 * phase * phase) * std::exp(-phase * phase));
}

std::vector<Triple> Survey::receivers(const Box& box) const {
  std::vector<Triple> found;
  if (!box.contains(box.lower[0], box.lower[1], kSurface)) return found;
  const auto first = [&](int d) {
    return (box.lower[d] + kReceiverSpacing - 1) / kReceiverSpacing * kReceiverSpacing;
  };
  for (Index j = first(1); j < box.upper[1]; j += kReceiverSpacing) {
    for (Index i = first(0); i < box.upper[0]; i += kReceiverSpacing)
      found.push_back({i, j, kSurface});
  }
  return found;
}

float Survey::mute(Index shot, const Triple& receiver, Index step) const {
  const Triple from = source(shot);
  const Index x = receiver[0] - from[0];
  const Index y = receiver[1] - from[1];
  const double passed = std::sqrt(static_cast<double>(x * x + y * y)) / kTopVelocity + 2 * kPeriod;
  return static_cast<float>(std::clamp((static_cast<double>(step) - passed) / 4, 0.0, 1.0));
}

void set_up(const Survey& survey, const Box& box, Cells<float> model) {
  box.for_each([&](Index i, Index j, Index k) {
    const int layer = (k > survey.size * 2 / 5 + i / 16) + (k > survey.size * 2 / 3);
    const float velocity = kTopVelocity + 0.06F * static_cast<float>(layer);
    *model.at(i, j, k) = velocity * velocity;
  });
}

BELLOWS_VECTORISED void step(const Survey& survey, const Box& box, Cells<const float> model,
                             Cells<const float> now, Cells<float> before) {
  const Index dj = now.stride_j;
  const Index dk = now.stride_k;
  const Index cells = box.size(0);
  const float* const sponge = &survey.sponge[box.lower[0]];
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      const float* const u = now.at(box.lower[0], j, k);
      const float* const square = model.at(box.lower[0], j, k);
      float* const out = before.at(box.lower[0], j, k);
      const float across = survey.sponge[j] * survey.sponge[k];
      BELLOWS_INDEPENDENT
      for (Index i = 0; i < cells; ++i) {
        const auto ring = [=](Index r) __attribute__((always_inline)) {
          return (u[i - r] + u[i + r]) + (u[i - r * dj] + u[i + r * dj]) +
                 (u[i - r * dk] + u[i + r * dk]);
        };
        const float laplacian = -205.0F / 24 * u[i] + 8.0F / 5 * ring(1) - 1.0F / 5 * ring(2) +
                                8.0F / 315 * ring(3) - 1.0F / 560 * ring(4);
        const float left = sponge[i] * across;
        const float next = left * (2 * u[i] - left * out[i] + square[i] * laplacian);
        out[i] = std::abs(next) < 1e-15F ? 0 : next;  // Subnormal numbers are very slow.
      }
    }
  }
}

void copy(const Box& box, Cells<const float> from, Cells<float> to) {
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j)
      std::copy_n(from.at(box.lower[0], j, k), box.size(0), to.at(box.lower[0], j, k));
  }
}

BELLOWS_VECTORISED void correlate(const Box& box, Cells<const float> forward,
                                  Cells<const float> backward, Cells<float> image) {
  const Index cells = box.size(0);
  for (Index k = box.lower[2]; k < box.upper[2]; ++k) {
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      const float* const one = forward.at(box.lower[0], j, k);
      const float* const other = backward.at(box.lower[0], j, k);
      float* const sum = image.at(box.lower[0], j, k);
      BELLOWS_INDEPENDENT
      for (Index i = 0; i < cells; ++i) sum[i] += one[i] * other[i];
    }
  }
}

std::uint64_t checksum(const Box& box, Cells<const float> image) {
  std::uint64_t sum = 0;
  box.for_each([&](Index i, Index j, Index k) {
    const auto place = static_cast<std::uint64_t>(i + (j << 20) + (k << 40));
    sum += std::bit_cast<std::uint32_t>(*image.at(i, j, k)) * (place * 0x9e3779b97f4a7c15 | 1);
  });
  return sum;
}

}  // namespace acoustic
