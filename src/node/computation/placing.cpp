#include "node/computation/placing.hpp"

#include <algorithm>
#include <mutex>

#include "grid/call.hpp"
#include "node/computation/caller.hpp"

namespace bellows::node {
namespace {

/// Null until something is placed in it.
using Turn = std::shared_ptr<void>;

thread_local Turn kernels_turn;
thread_local Turn threads_turn;

/// An iteration may go on on another thread.
struct LoopsTurn {
  std::mutex mutex;
  Turn turn;
};

LoopsTurn& loops() {
  static auto* const loops = new LoopsTurn;  // Never freed: files are used until the very end.
  return *loops;
}

Turn begun(Turn& turn) {
  if (!turn) turn = std::make_shared<char>();
  return turn;
}

Turn own_turn() {
  const auto call = grid::own_call();
  if (!call) return begun(threads_turn);
  if (call->tile) return begun(kernels_turn);
  const std::lock_guard lock(loops().mutex);
  return begun(loops().turn);
}

}  // namespace

void Placing::add() {
  if (own_work() != Work::kProgram) return;
  const Turn own = own_turn();
  if (std::ranges::none_of(turns_, [&](const auto& turn) { return turn.lock() == own; }))
    turns_.emplace_back(own);
}

bool Placing::has_lapsed() {
  return std::erase_if(turns_, [](const auto& turn) { return turn.expired(); }) > 0 && !holds();
}

void Placing::end_iteration() {
  const std::lock_guard lock(loops().mutex);
  loops().turn.reset();
}

void Placing::end_kernel() {
  kernels_turn.reset();
}

}  // namespace bellows::node
