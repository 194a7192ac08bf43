#include "node/state/memory_watch.hpp"

#include <dlfcn.h>
#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <string_view>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "grid/slip.hpp"
#include "node/computation/caller.hpp"
#include "node/state/proxy_writes.hpp"
#include "node/state/verdicts.hpp"
#include "node/state/vouching.hpp"

namespace bellows::node {
namespace {

using Opening = FrozenMemory::Opening;

constexpr Seconds kPollGap = 20e-6;
/// For another call to take the turn.
constexpr Seconds kToStandAside = 1e-3;
/// After that, the lock that a call waits for is taken to be that of one which waits for the turn.
constexpr Seconds kLongestBlock = 10;
constexpr std::uint64_t kTurnsBeforeWarning = 1000;

constinit thread_local ProxyAllowance allowance;

/// Whether the word at `address` holds the two counts of a std::shared_ptr. Before them comes the
/// address of a virtual table, which leads to the name of its class.
bool is_count_of_references(Address address) {
  const auto follow = [](Address place) -> Address {
    Dl_info module;
    return dladdr(reinterpret_cast<void*>(place), &module) != 0 ? word_at(place) : 0;
  };
  constexpr Address kWord = sizeof(Address);
  if (address % kPageBytes < kWord) return false;
  const Address name = follow(follow(word_at(address - kWord) - kWord) + kWord);
  return follow(name) != 0 &&
         std::string_view(reinterpret_cast<const char*>(name)).find("_Sp_counted_") <= 5;
}

}  // namespace

thread_local MemoryWatch::Seat* MemoryWatch::own_seat_ = nullptr;

MemoryWatch::MemoryWatch(const grid::Definition& definition, Address frame, Address top,
                         std::span<const std::string> unchecked)
    : unchecked_(unchecked.begin(), unchecked.end()),
      program_(definition, frame, top, unchecked),
      shared_(program_.find_ranges(), program_.find_edges()) {
  own_seat_ = nullptr;
}

void MemoryWatch::thaw() {
  shared_.thaw();
  if (own_seat_ != nullptr && own_seat_->thread_locals) own_seat_->thread_locals->thaw();
}

void MemoryWatch::begin() {
  Seat& seat = own_seat_ != nullptr ? *own_seat_ : take_seat();
  if (seat.depth++ > 0) return;
  while (seat.is_in_call = true, must_wait_) {
    seat.is_in_call = false;
    const std::lock_guard wait(gate_);
  }
  turns_.enter(seat.place);
  allowance.begin_call();
  errno = 0;
}

// It looks before it leaves, since until then no other call can have the turn.
void MemoryWatch::end() {
  Seat& seat = *own_seat_;
  if (--seat.depth > 0) return;
  const bool has_met_frozen_page = errno == EFAULT;
  const auto own = seat.thread_locals ? seat.thread_locals->find_change() : std::nullopt;
  const std::optional<Address> seen = find_change();
  if (seen) look_for_unguarded_change();
  const bool had_turn = turns_.is_held_by(seat.place);
  shared_.close();
  seat.blocked_since = 0;
  turns_.leave(seat.place);
  seat.is_in_call.store(false, std::memory_order_release);
  if (had_turn && last_written_ != 0 && ++turns_taken_ == kTurnsBeforeWarning) warn_of_turns();
  if (!own && !has_failed_ && !has_met_frozen_page && !seen && exposed_ == 0) return;
  const std::lock_guard lock(gate_);
  if (!has_failed_) {
    if (const auto changed = own ? program_.on_main_thread(*own) : find_lasting_change()) {
      refusal_ = explain(*changed);
    } else if (has_met_frozen_page) {
      refusal_ = explain_bad_address();
    } else if (exposed_ != 0) {
      const Variable owner = owner_of(exposed_);
      refusal_ = explain_shared_change(owner, program_.word_for(owner));
    } else {
      return;
    }
    has_failed_ = true;
  }
  throw grid::breach(refusal_);
}

// Another node may be the one to run the next iteration.
void MemoryWatch::begin_iteration(Step /*first_step*/) {
  const std::unique_ptr<MemoryWatch, decltype([](MemoryWatch* self) { self->begin(); })> go_on(
      this);
  end();
}

bool MemoryWatch::take_signal(const siginfo_t& info, void* context) {
  if (turns_.is_nudge(info)) {
    if (own_seat_ != nullptr && own_seat_->place.is_running &&
        Turns::has_met_a_wait(own_seat_->place, context))
      stand_aside(*own_seat_);
    return true;
  }
  if (info.si_code != SEGV_ACCERR) return false;
  const Address at = address_of(info.si_addr), word = at & -sizeof(Address);
  if (shared_.guards(at, at + 1) && !heap::has_sanitizer()) {
    if (heap::owns(at) && shared_.is_frozen(at) && is_count_of_references(word))
      shared_.exempt(word, word + sizeof(Address));
    const bool has_turn = own_seat_ != nullptr && turns_.is_held_by(own_seat_->place);
    if (!has_turn && !shared_.is_frozen(at) && allowance.spend() &&
        shared_.write_beside(at, static_cast<ucontext_t*>(context)->uc_mcontext))
      return true;
  }
  return let_write(at, at + 1, Opening::kOutOfTurn);
}

// A page that was closed again before the system's write would fail that.
void MemoryWatch::before_writing(Address begin, Address end) {
  let_write(begin, end, Opening::kForGood);
}

void MemoryWatch::note_lock(Address begin, Address end) {
  // Such a thread may be unable to take a fault, as is one that the C library starts for a timer.
  if (own_seat_ == nullptr && shared_.guards(begin, end))
    shared_.open(begin, end, Opening::kForGood);
  if (shared_.is_frozen(begin)) {
    const std::lock_guard held(adding_lock_);
    if (shared_.is_frozen(begin)) locks_.add(reinterpret_cast<void*>(begin), end - begin);
    if (heap::has_sanitizer() ||
        KnownLocks::needs_open_page(reinterpret_cast<void*>(begin), end - begin))
      shared_.open(begin, end, Opening::kForGood);
    shared_.exempt(begin, end);
  }
  if (own_seat_ != nullptr && own_seat_->thread_locals)
    own_seat_->thread_locals->exempt(begin, end);
}

std::optional<Address> MemoryWatch::find_change() {
  for (;;) {
    const std::optional<Address> changed = shared_.find_change();
    const Address word = changed.value_or(0) & -sizeof(Address);
    if (!changed || !is_count_of_references(word)) return changed;
    shared_.exempt(word, word + sizeof(Address));
    if (shared_.find_change() == changed) return changed;
  }
}

std::string MemoryWatch::explain(Address changed) const {
  const Variable owner = owner_of(changed);
  return explain_change(owner, program_.word_for(owner), shared_.range_at(changed)->pointer != 0);
}

bool MemoryWatch::is_vouched_for(const std::string& name) const {
  return is_object_vouched_for(name, unchecked_);
}

std::shared_ptr<void> MemoryWatch::keep_calls_away() {
  if (Seat* const seat = own_seat_; seat != nullptr && seat->place.is_running) {
    if (!turns_.is_held_by(seat->place)) turns_.take(seat->place);
    return nullptr;
  }
  gate_.lock();
  for (must_wait_ = true; !is_still();) sleep_for(kPollGap);
  return {nullptr, [this](void*) { must_wait_ = false, gate_.unlock(); }};
}

/// On a page that stays open, a call writes without the turn. That is sound only under a lock, and
/// a sanitizer hides those.
void MemoryWatch::look_for_unguarded_change() {
  if (heap::has_sanitizer()) return;
  locks_.while_none_is_held([this] {
    if (const auto changed = find_change()) exposed_ = *changed;
  });
}

bool MemoryWatch::is_still() const {
  return std::ranges::none_of(seats_, [](const Seat& seat) { return seat.is_in_call.load(); });
}

MemoryWatch::Seat& MemoryWatch::take_seat() {
  struct Lease {
    MemoryWatch& watch;
    ~Lease() {
      const std::lock_guard lock(watch.gate_);
      Seat* const own = std::exchange(own_seat_, nullptr);
      Turns::remove_thread(own->place);
      watch.seats_.remove_if([=](const Seat& seat) { return &seat == own; });
    }
  };
  const Inside inside;
  const std::lock_guard lock(gate_);
  own_seat_ = &seats_.emplace_back(turns_.add_thread());
  own_seat_->scratch.resize(shared_.scratch_bytes());
  if (pthread_equal(pthread_self(), main_thread_) != 0) return *own_seat_;
  thread_local const Lease lease{*this};
  if (std::vector<Range> ranges = program_.find_thread_locals(); !ranges.empty())
    own_seat_->thread_locals.emplace(std::move(ranges)).freeze();
  return *own_seat_;
}

/// False if those bytes were never protected. A thread that is in no call cannot take the turn.
bool MemoryWatch::let_write(Address begin, Address end, Opening out_of_turn) {
  Seat* const seat = own_seat_;
  const bool is_in_call = seat != nullptr && seat->place.is_running;
  if (is_in_call && shared_.guards(begin, end)) {
    if (!turns_.is_held_by(seat->place)) turns_.take(seat->place);
    last_written_ = begin;
  }
  return shared_.open(begin, end, is_in_call ? Opening::kInTurn : out_of_turn) ||
         (seat != nullptr && seat->thread_locals &&
          seat->thread_locals->open(begin, end, Opening::kForGood));
}

/// For a call that waits for a lock, whose holder may be waiting for the turn.
void MemoryWatch::stand_aside(Seat& seat) {
  if (!turns_.is_held_by(seat.place)) return turns_.take(seat.place);
  if (shared_.find_change()) {
    if (seat.blocked_since == 0) seat.blocked_since = steady_seconds();
    if (steady_seconds() - seat.blocked_since < kLongestBlock) return;
    look_for_unguarded_change();
  }
  shared_.save_scratch(seat.scratch);
  shared_.close();
  turns_.leave(seat.place);
  sleep_for(kToStandAside);
  turns_.take(seat.place);
  shared_.restore_scratch(seat.scratch);
}

/// A call that is still running may put back what it has changed. So no new ones begin, until
/// either the change has gone or none is running.
std::optional<Address> MemoryWatch::find_lasting_change() {
  must_wait_ = true;
  for (;; sleep_for(kPollGap)) {
    const bool was_still = is_still();
    const std::optional<Address> changed = find_change();
    if (changed && !was_still) continue;
    must_wait_ = false;
    return changed;
  }
}

Variable MemoryWatch::owner_of(Address address) const {
  const Range* const range = shared_.range_at(address);
  return range != nullptr ? program_.owner_of(address, *range) : Variable{};
}

void MemoryWatch::warn_of_turns() {
  const Inside inside;
  const std::lock_guard lock(gate_);
  if (seats_.size() > 2)  // One is the loop's.
    fmt::print(stderr, "bellows: warning: {}\n", explain_turns(owner_of(last_written_)));
}

}  // namespace bellows::node
