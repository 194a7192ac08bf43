// rtm.cpp on whole arrays, with OpenMP and all frames in memory. It prints the same lines.
// Usage: rtm-omp [SIZE [TIME_STEPS [SHOTS [STEPS_PER_FRAME]]]]

#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <utility>
#include <vector>

#include "acoustic.hpp"

namespace {

using acoustic::Box;
using acoustic::Cells;
using acoustic::Index;

/// Zeros, on huge pages as Bellows' fields are. It lasts as long as the process.
Cells<float> new_cube(Index size, Index margin) {
  const Index edge = size + 2 * margin;
  const std::size_t bytes = edge * edge * edge * sizeof(float);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    std::perror("rtm-omp");
    std::exit(EXIT_FAILURE);
  }
  madvise(memory, bytes, MADV_HUGEPAGE);
  return {static_cast<float*>(memory), {-margin, -margin, -margin}, edge, edge * edge};
}

Cells<const float> reading(const Cells<float>& cells) {
  return {cells.first, cells.lower, cells.stride_j, cells.stride_k};
}

/// The planes of a block that the stencil needs at once stay in the second-level cache.
template <class Visit>
void for_each_block(Index size, Visit visit) {
  constexpr Index kRows = 16;
  constexpr Index kPlanes = 32;
#pragma omp parallel for collapse(2) schedule(static)
  for (Index j = 0; j < size; j += kRows) {
    for (Index k = 0; k < size; k += kPlanes)
      visit(Box{{0, j, k}, {size, std::min(j + kRows, size), std::min(k + kPlanes, size)}});
  }
}

class Migration {
 public:
  explicit Migration(const acoustic::Survey& survey) : survey_(survey) {
    while (std::ssize(past_) < survey.frames()) past_.push_back(new_cube(size_, 0));
    for_each_block(size_, [&](const Box& box) { set_up(survey, box, model_); });
  }

  std::uint64_t migrate(Index shot) {
    for (Index step = 0; step < survey_.steps; ++step) go_forward(shot, step);
    calm();
    for (Index step = survey_.steps - 1; step >= 0; --step) go_back(shot, step);
    calm();
    std::uint64_t sum = 0;
    for_each_block(size_, [&](const Box& box) {
      const std::uint64_t part = acoustic::checksum(box, reading(image_));
#pragma omp atomic
      sum += part;
    });
    return sum;
  }

 private:
  /// Calls `more(box, frame)` after the step of each block. Most steps have no frame.
  template <class More>
  void propagate(Index step, More more) {
    const bool has_frame = step % survey_.steps_per_frame == 0;
    for_each_block(size_, [&](const Box& box) {
      acoustic::step(survey_, box, reading(model_), reading(now_), before_);
      more(box, has_frame ? &past_[step / survey_.steps_per_frame] : nullptr);
    });
    std::swap(now_, before_);
  }

  float& sample(Index step, const acoustic::Triple& receiver) {
    const auto nth = std::ranges::lower_bound(receivers_, std::pair(receiver[1], receiver[0]), {},
                                              [](auto at) { return std::pair(at[1], at[0]); });
    return traces_[step * receivers_.size() + (nth - receivers_.begin())];
  }

  void go_forward(Index shot, Index step) {
    propagate(step, [&](const Box& box, const Cells<float>* frame) {
      const auto [x, y, z] = survey_.source(shot);
      if (box.contains(x, y, z)) *before_.at(x, y, z) += survey_.wavelet(step);
      const auto here = survey_.receivers(box);
      float* next = here.empty() ? nullptr : &sample(step, here.front());
      for (const auto& [i, j, k] : here) *next++ = *before_.at(i, j, k);
      if (frame != nullptr) acoustic::copy(box, reading(before_), *frame);
    });
  }

  void go_back(Index shot, Index step) {
    propagate(step, [&](const Box& box, const Cells<float>* frame) {
      const auto here = survey_.receivers(box);
      const float* next = here.empty() ? nullptr : &sample(step, here.front());
      for (const auto& at : here)
        *before_.at(at[0], at[1], at[2]) += *next++ * survey_.mute(shot, at, step);
      if (frame != nullptr) acoustic::correlate(box, reading(*frame), reading(before_), image_);
    });
  }

  void calm() {
    for_each_block(size_, [&](const Box& box) {
      box.for_each(
          [&](Index i, Index j, Index k) { *now_.at(i, j, k) = *before_.at(i, j, k) = 0; });
    });
  }

  const acoustic::Survey& survey_;
  const Index size_ = survey_.size;
  Cells<float> now_ = new_cube(size_, acoustic::kReach);
  Cells<float> before_ = new_cube(size_, acoustic::kReach);
  Cells<float> model_ = new_cube(size_, 0);
  Cells<float> image_ = new_cube(size_, 0);
  std::vector<Cells<float>> past_;
  std::vector<acoustic::Triple> receivers_ = survey_.receivers({.upper = {size_, size_, size_}});
  std::vector<float> traces_ = std::vector<float>(receivers_.size() * survey_.steps);
};

}  // namespace

int main(int argc, char** argv) {
  const acoustic::Survey survey(argc, argv);
  Migration migration(survey);
  const auto began = std::chrono::steady_clock::now();
  for (Index shot = 0; shot < survey.shots; ++shot)
    std::printf("shot %" PRId64 ": image %" PRIu64 "\n", shot + 1, migration.migrate(shot));
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  std::fprintf(stderr, "the loop took %.3f s\n", took.count());
}
