#include "node/state/local_statics.hpp"

#include <algorithm>
#include <atomic>
#include <map>

#include "base/own_data.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

constexpr std::size_t kMostBytes = std::size_t{1} << 20;

struct LocalStatic {
  Variable variable;
  Bytes value;
  std::atomic<bool> has_value = false;
};

struct Watch {
  std::map<std::uintptr_t, LocalStatic> by_guard;
  Watch* earlier = nullptr;  ///< None is ever freed, since any thread may be in an initialiser.
};

[[BELLOWS_OWN_DATA]] std::atomic<Watch*> watch = nullptr;

LocalStatic* find_by(std::uintptr_t guard) {
  Watch* const all = watch;
  if (all == nullptr) return nullptr;
  const auto found = all->by_guard.find(guard);
  return found == all->by_guard.end() ? nullptr : &found->second;
}

}  // namespace

void watch_initialisers(const std::vector<Variable>& variables) {
  auto* const all = new Watch{.earlier = watch};
  for (const Variable& variable : variables) {
    if (variable.guard != 0) all->by_guard[variable.guard].variable = variable;
  }
  watch = all;
}

bool is_as_initialised(const Piece& piece) {
  const LocalStatic* const one = find_by(piece.variable->guard);
  return one != nullptr && one->has_value && piece.offset + piece.bytes <= one->value.size() &&
         one->value.compare(piece.offset, piece.bytes, piece.read()) == 0;
}

// Until this returns, no other thread can reach the variable.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
BELLOWS_STANDS_IN(__cxa_guard_release, void, void* guard) {
  if (LocalStatic* const one = find_by(reinterpret_cast<std::uintptr_t>(guard))) {
    one->value = Piece{&one->variable, 0, std::min(one->variable.bytes, kMostBytes)}.read();
    one->has_value = true;
  }
  next___cxa_guard_release()(guard);
}

}  // namespace bellows::node
