#include "grid/call.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <limits>

// Null, unless the program links such a library.
extern "C" {
[[gnu::weak]] void omp_set_num_threads(int threads);
[[gnu::weak]] void omp_set_max_active_levels(int levels);
[[gnu::weak]] void openblas_set_num_threads(int threads);
}
#include "base/own_data.hpp"

namespace bellows::grid {
namespace {

constexpr TileId kNoTile = std::numeric_limits<TileId>::max();
constexpr int kSlotShift = 48;

/// One thread's call, for others to read. A slot is never freed, only handed to a later thread.
struct alignas(64) Slot {
  std::atomic<std::uint64_t> serial{0};  ///< Odd during a call. Its top bits number the slot.
  std::atomic<const char*> function{""};
  std::atomic<const char*> name{nullptr};
  std::atomic<TileId> tile{kNoTile};
  std::atomic<std::optional<std::uint32_t>> member{};
  std::atomic<Step> step{0};
  std::atomic<bool> is_swept{false};
  std::atomic<bool> is_taken{true};
  Slot* next = nullptr;

  bool is_in_call() const { return serial.load(std::memory_order_acquire) % 2 == 1; }
  void count() { serial.store(serial + 1, std::memory_order_release); }
  Call call() const {
    const TileId id = tile;
    return {function, name,     id == kNoTile ? std::nullopt : std::optional(id),
            step,     is_swept, member};
  }
};

[[BELLOWS_OWN_DATA]] std::atomic<Slot*> slots{nullptr};
[[BELLOWS_OWN_DATA]] std::atomic<std::uint64_t> slot_count{0};
std::atomic<void (*)()> prepare_thread{nullptr};
thread_local Slot* own_slot = nullptr;

Slot* take_slot() {
  for (Slot* slot = slots; slot != nullptr; slot = slot->next) {
    if (!slot->is_taken.exchange(true)) return slot;
  }
  auto* slot = new Slot{.serial = slot_count++ << kSlotShift, .next = slots};
  while (!slots.compare_exchange_weak(slot->next, slot)) {
  }
  return slot;
}

/// Gives the slot back when its thread ends.
struct Lease {
  Lease() {
    own_slot = take_slot();
    forbid_teams_of_threads();
    if (const auto prepare = prepare_thread.load()) prepare();
  }
  ~Lease() { own_slot->is_taken = own_slot->is_in_call(); }
};

}  // namespace

// OpenMP keeps these settings for each thread. The second also stops a `num_threads` clause.
void forbid_teams_of_threads() {
  if (omp_set_num_threads != nullptr) omp_set_num_threads(1);
  if (omp_set_max_active_levels != nullptr) omp_set_max_active_levels(0);
  if (openblas_set_num_threads != nullptr) openblas_set_num_threads(1);
}

std::string describe(const Call& call, const char* verb) {
  std::string text = call.name != nullptr
                         ? fmt::format("{} '{}' {}", call.function, call.name, verb)
                         : fmt::format("{} {}", call.function, verb);
  if (call.tile) text += fmt::format(" on tile {}", *call.tile);
  if (call.member) text += fmt::format(" of member {}", *call.member);
  if (call.step > 0) text += fmt::format(" {} superstep {}", call.tile ? "in" : "after", call.step);
  return text;
}

InCall::InCall(const Call& call) {
  thread_local const Lease lease;
  is_outermost_ = !own_slot->is_in_call();
  if (!is_outermost_) return;
  own_slot->function.store(call.function, std::memory_order_relaxed);
  own_slot->name.store(call.name, std::memory_order_relaxed);
  own_slot->tile.store(call.tile.value_or(kNoTile), std::memory_order_relaxed);
  own_slot->member.store(call.member, std::memory_order_relaxed);
  own_slot->step.store(call.step, std::memory_order_relaxed);
  own_slot->is_swept.store(call.is_swept, std::memory_order_relaxed);
  own_slot->count();
}

InCall::~InCall() {
  if (is_outermost_) own_slot->count();
}

std::optional<Call> own_call() {
  if (own_slot == nullptr || !own_slot->is_in_call()) return std::nullopt;
  return own_slot->call();
}

std::optional<Step> earliest_running_step() {
  std::optional<Step> earliest;
  for (const Slot* slot = slots; slot != nullptr; slot = slot->next) {
    if (slot->is_in_call()) earliest = std::min<Step>(earliest.value_or(slot->step), slot->step);
  }
  return earliest;
}

Step present_step() {
  Step latest = 0;
  for (const Slot* slot = slots; slot != nullptr; slot = slot->next) {
    if (slot->tile != kNoTile) latest = std::max<Step>(latest, slot->step);
  }
  return earliest_running_step().value_or(latest);
}

std::vector<RunningCall> running_calls() {
  std::vector<RunningCall> running;
  for (const Slot* slot = slots; slot != nullptr; slot = slot->next) {
    const std::uint64_t serial = slot->serial;
    const Call call = slot->call();
    // If the serial has moved on, what was read may be partly the next call's.
    if (serial % 2 == 1 && serial == slot->serial) running.push_back({call, serial});
  }
  return running;
}

void before_first_call(void (*prepare)()) {
  prepare_thread = prepare;
}

}  // namespace bellows::grid
