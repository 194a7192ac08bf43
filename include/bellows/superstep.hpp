#pragma once

#include <cstdint>

#include "bellows/handles.hpp"
#include "bellows/loop.hpp"

namespace bellows {

/// The superstep that has just ended, as Program::between() sees it: an iteration of one phase.
template <class Globals>
class Superstep : private Loop<Globals> {
 public:
  /// Runs the phase that was chosen last time.
  explicit Superstep(grid::LoopContext& context) : Loop<Globals>(context), phase_(context.planned) {
    this->run(phase_);
  }

  /// Counting from one, so also how many supersteps are done.
  std::uint64_t number() const { return this->step(); }
  Phase phase() const { return phase_; }

  using Loop<Globals>::emit;
  using Loop<Globals>::globals;
  using Loop<Globals>::result;
  using Loop<Globals>::snapshot;

 private:
  Phase phase_;
};

}  // namespace bellows
