#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "bellows/detail/definition.hpp"
#include "bellows/handles.hpp"

namespace bellows {

/// The superstep that has just ended, as Program::between() sees it.
template <class Globals>
class Superstep {
 public:
  Superstep(grid::DecisionContext& context, Globals& globals)
      : context_(context), globals_(globals) {}

  /// Counting from one, so also how many supersteps are done.
  std::uint64_t number() const { return context_.step; }
  Phase phase() const { return context_.phase; }

  /// The globals that it ran with. Change them for the next.
  Globals& globals() { return globals_; }

  /// A reduction over all tiles. Throws if this superstep's phase did not declare it.
  template <class T>
  T result(Reduction<T> reduction) const {
    return *reinterpret_cast<const T*>(context_.result(reduction.id));
  }

  template <class T>
  std::span<const T> result(ArrayReduction<T> reduction) const {
    return {reinterpret_cast<const T*>(context_.result(reduction.id)), reduction.size};
  }

  /// Adds a line to the job's output, after those of the tiles.
  void emit(std::string_view line) { context_.emit(line); }

 private:
  grid::DecisionContext& context_;
  Globals& globals_;
};

}  // namespace bellows
