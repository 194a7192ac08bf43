#pragma once

#include <functional>
#include <memory>
#include <span>

#include "bellows/detail/definition.hpp"
#include "grid/engine.hpp"
#include "grid/schema.hpp"

namespace bellows::grid {

/// What a decision is made from. Before the first superstep there is only `total`.
struct LoopInput {
  Step step = 0;
  std::uint32_t phase = 0;
  std::string_view globals;
  std::string_view trail;
  const Partial& total;
  Chapters chapters{};
};

inline LoopInput input_of(const Foreseen& one) {
  return {one.step, one.phase, one.globals, one.trail, one.total, one.chapters};
}

struct LoopCheck {
  /// Sees each decision before it counts. If it throws, the loop has failed.
  std::function<void(const LoopInput&, const Decision&)> check;
  /// Before each decision. For one that has been made already, with the time that it took.
  std::function<void(Seconds took_s)> begin;
  /// For decisions that follow the last one checked: how many, from the first on, need no `check`.
  /// It is quicker, and leaves it to that one to say what is wrong with the next.
  std::function<std::size_t(std::span<const Foreseen>)> confirm;
};

/// Binds a program to its job's tiling. Throws Error for a schema that describe() could not have
/// given for this definition.
std::shared_ptr<const Engine> make_engine(std::shared_ptr<const Definition> definition,
                                          const wire::Schema& schema, LoopCheck check = {});

}  // namespace bellows::grid
