#include "testing/load.hpp"

#include <bellows/unchecked.h>

#include <algorithm>

#include "place.hpp"

namespace kestrel {
namespace {

// Later kernels make up for sleeps that ran over, but not for a pause or a pace that is too fast.
constexpr double kMostOversleptS = 0.02;

/// One of the 64 boxes that come of cutting each side in four.
Box quarter_box(const Triple& extent, const Triple& position) {
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    box.lower[axis] = extent[axis] * position[axis] / 4;
    box.upper[axis] = extent[axis] == 1 ? 1 : extent[axis] * (position[axis] + 1) / 4;
  }
  return box;
}

/// A chain of arithmetic that takes about as long as a time step on this many cells.
void burn(Index cells) {
  volatile float value = 1;
  for (Index n = 0; n < cells; ++n) value = value * 0.5F + 1;
}

/// The same chain in registers, where its speed differs least between processors.
void calculate(Index rounds) {
  volatile float seed = 1;
  float value = seed;
  for (Index n = 0; n < rounds; ++n) value = value * 0.5F + 1;
  seed = value;
}

/// It stands for the node's hardware, and like a clock it changes while kernels run.
BELLOWS_UNCHECKED_VARIABLE SharedProcessor processor;

}  // namespace

void SharedProcessor::catch_up() {
  const Clock::time_point now = Clock::now();
  if (running_ > 0) served_s_ += std::chrono::duration<double>(now - updated_).count() / running_;
  updated_ = now;
}

double SharedProcessor::begin(double work_s) {
  const std::lock_guard lock(mutex_);
  catch_up();
  ++running_;
  const double credit_s = std::min(work_s, overslept_s_);
  overslept_s_ -= credit_s;
  return served_s_ + work_s - credit_s;
}

void SharedProcessor::finish(double due_s) {
  std::unique_lock lock(mutex_);
  for (catch_up(); served_s_ < due_s; catch_up()) {
    faster_.wait_for(lock, std::chrono::duration<double>((due_s - served_s_) * running_));
  }
  overslept_s_ = std::min(kMostOversleptS, overslept_s_ + served_s_ - due_s);
  --running_;
  faster_.notify_all();
}

Load::Load(const Options& options, const Triple& extent) : rounds_per_cell_(options.work) {
  if (options.skew) {
    regions_ = {{quarter_box(extent, {0, 2, 1}), 10},
                {quarter_box(extent, {3, 1, 3}), 20},
                {quarter_box(extent, {2, 0, 0}), 40}};
  }
  const Box grid{.upper = extent};
  seconds_per_cell_ =
      options.pace_s * options.slowdown / static_cast<double>(grid.cells() + extra_cells(grid));
}

Index Load::extra_cells(const Box& box) const {
  Index cells = 0;
  for (const Region& region : regions_) {
    cells += (region.times_costlier - 1) * overlap(box, region.box).cells();
  }
  return cells;
}

Load::Charge::Charge(const Load& load, const Box& box) {
  const Index extra = load.extra_cells(box);
  if (load.seconds_per_cell_ > 0) {
    processor_ = &processor;
    due_s_ = processor_->begin(load.seconds_per_cell_ * static_cast<double>(box.cells() + extra));
  } else {
    burn(extra);
    calculate(load.rounds_per_cell_ * box.cells());
  }
}

Load::Charge::~Charge() {
  if (processor_ != nullptr) processor_->finish(due_s_);
}

}  // namespace kestrel
