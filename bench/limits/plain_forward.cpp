// Usage: plain-forward NX NY NZ STEPS. The arithmetic of Kestrel's forward pass on whole arrays,
// with OpenMP and no tiles or halos: what this machine can do. It tries several ways of blocking
// the loop for the cache, and prints the median seconds of a step for the best.

#include <omp.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <vector>

#include "bellows/vectorise.hpp"

namespace {

using Index = std::int64_t;
constexpr Index kReach = 4;
constexpr int kSums = 6;

struct Row {
  const float* pressure;
  float* previous;
  const float* velocity;
  const float* damping;
  std::array<float*, kSums> sums;
};

BELLOWS_VECTORISED_512 void step_row(const Row row, Index cells, Index dj, Index dk,
                                     float damping_across, const std::array<float, kSums> phasors) {
  const float* const u = row.pressure;
  BELLOWS_INDEPENDENT
  for (Index i = 0; i < cells; ++i) {
    const auto at = [=](Index r) __attribute__((always_inline)) {
      return (u[i - r] + u[i + r]) + (u[i - r * dj] + u[i + r * dj]) +
             (u[i - r * dk] + u[i + r * dk]);
    };
    const float laplacian = -205.0F / 24 * u[i] + 8.0F / 5 * at(1) - 1.0F / 5 * at(2) +
                            8.0F / 315 * at(3) - 1.0F / 560 * at(4);
    const float courant = row.velocity[i] * 1e-4F;
    const float loss = row.damping[i] + damping_across;
    const float next =
        (2 * u[i] - (1 - loss) * row.previous[i] + courant * courant * laplacian) / (1 + loss);
    row.previous[i] = std::abs(next) < 1e-18F ? 0 : next;
  }
  BELLOWS_INDEPENDENT
  for (Index i = 0; i < cells; ++i) {
    for (int n = 0; n < kSums; ++n) row.sums[n][i] += phasors[n] * u[i];
  }
}

class Volume {
 public:
  Volume(Index nx, Index ny, Index nz)
      : nx_(nx),
        ny_(ny),
        nz_(nz),
        dj_(nx + 2 * kReach),
        dk_(dj_ * (ny + 2 * kReach)),
        pressure_(dk_ * (nz + 2 * kReach)),
        previous_(pressure_.size()),
        velocity_(nx * ny * nz, 2500),
        damping_(nx, 1e-3F) {
    for (auto& sum : sums_) sum.resize(velocity_.size());
    pressure_[padded(ny / 2, nz / 2) + nx / 2] = 1;
  }

  void step(Index block_j, Index block_k) {
#pragma omp parallel for collapse(2) schedule(dynamic)
    for (Index k0 = 0; k0 < nz_; k0 += block_k) {
      for (Index j0 = 0; j0 < ny_; j0 += block_j) {
        for (Index k = k0; k < std::min(k0 + block_k, nz_); ++k) {
          for (Index j = j0; j < std::min(j0 + block_j, ny_); ++j) {
            step_row(row(j, k), nx_, dj_, dk_, 1e-3F, {0.1F, 0.2F, 0.3F, 0.4F, 0.5F, 0.6F});
          }
        }
      }
    }
    pressure_.swap(previous_);
  }

  float centre() const { return sums_[0][(nz_ / 2 * ny_ + ny_ / 2) * nx_ + nx_ / 2]; }

 private:
  Index padded(Index j, Index k) const { return kReach + (j + kReach) * dj_ + (k + kReach) * dk_; }

  Row row(Index j, Index k) {
    const Index first = (k * ny_ + j) * nx_;
    Row made{
        &pressure_[padded(j, k)], &previous_[padded(j, k)], &velocity_[first], damping_.data(), {}};
    for (int n = 0; n < kSums; ++n) made.sums[n] = &sums_[n][first];
    return made;
  }

  Index nx_, ny_, nz_, dj_, dk_;
  std::vector<float> pressure_, previous_, velocity_, damping_;
  std::array<std::vector<float>, kSums> sums_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return EXIT_FAILURE;
  Volume volume(std::atol(argv[1]), std::atol(argv[2]), std::atol(argv[3]));
  double best = INFINITY;
  for (const auto& [block_j, block_k] : {std::array<Index, 2>{16, 96}, {32, 64}, {8, 256}}) {
    std::vector<double> took(std::max(1L, std::atol(argv[4])));
    for (double& seconds : took) {
      const double began = omp_get_wtime();
      volume.step(block_j, block_k);
      seconds = omp_get_wtime() - began;
    }
    std::ranges::sort(took);
    best = std::min(best, took[took.size() / 2]);
  }
  std::printf("%.6f %g\n", best, static_cast<double>(volume.centre()));
}
