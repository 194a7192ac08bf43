#include "node/computation/placing.hpp"

#include <fmt/core.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <mutex>

#include "grid/call.hpp"
#include "node/computation/caller.hpp"

namespace bellows::node {
namespace {

/// Null until something is placed in it.
using Turn = std::shared_ptr<void>;

thread_local Turn kernels_turn;

struct SharedTurns {
  std::mutex mutex;
  Turn loops;  ///< An iteration may go on on another thread.
  std::map<pid_t, Turn> threads;
};

SharedTurns& shared() {
  static auto* const turns = new SharedTurns;  // Never freed: files are used until the very end.
  return *turns;
}

struct ThreadsEnd {
  ThreadsEnd() = default;
  ThreadsEnd(const ThreadsEnd&) = delete;
  ThreadsEnd& operator=(const ThreadsEnd&) = delete;
  ~ThreadsEnd() {
    const std::lock_guard lock(shared().mutex);
    shared().threads.erase(gettid());
  }
};

Turn begun(Turn& turn) {
  if (!turn) turn = std::make_shared<char>();
  return turn;
}

Turn own_turn() {
  const auto call = grid::own_call();
  if (call && call->tile) return begun(kernels_turn);
  const std::lock_guard lock(shared().mutex);
  if (call) return begun(shared().loops);
  thread_local const ThreadsEnd end;
  return begun(shared().threads[gettid()]);
}

/// On a condition, a semaphore or a future. A mutex only holds a thread up in its work, and the C
/// library waits for one on a word that is 2.
bool waits_for_work(pid_t thread) {
  std::uint64_t call = 0;
  std::uint64_t word = 0;
  std::uint64_t operation = 0;
  std::uint64_t value = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/syscall", thread)) >> call >> std::hex >> word >>
      operation >> value;
  return call == SYS_futex && (operation != FUTEX_WAIT_PRIVATE || value != 2);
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
  const std::lock_guard lock(shared().mutex);
  shared().loops.reset();
  std::erase_if(shared().threads, [](const auto& entry) { return waits_for_work(entry.first); });
}

void Placing::end_kernel() {
  kernels_turn.reset();
}

}  // namespace bellows::node
