#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "bellows/geometry.hpp"

namespace bellows::grid {

/// The threads that share one task, each in a lane of its own. Lanes go front by front, and none
/// gets far ahead of its neighbours.
///
/// No thread depends on another's coming, or on its having a core. One that is held up works in
/// lanes that have no thread, and leaves if there is nothing to do for long.
class Crew {
 public:
  /// A failure ends the task. A front that is held up is asked for again.
  enum class Outcome : std::uint8_t { kDone, kHeldUp, kFailed };
  /// Computes one front of one lane, or the rest of it.
  using Advance = std::function<Outcome(std::uint32_t lane, Index front)>;

  Crew(std::uint32_t lanes, Index fronts, Index lead, bool is_ring)
      : lanes_(lanes), fronts_(fronts), lead_(lead), is_ring_(is_ring) {}

  // ---- Under the caller's lock.

  /// Lanes that are worth sending a thread to.
  std::uint32_t vacancies() const;
  /// Gives a vacant lane: that one, if it can.
  std::uint32_t join(std::uint32_t preferred);
  void leave(std::uint32_t lane);
  bool is_deserted() const { return members_ == 0; }

  // ---- On any thread.

  /// Until the task is done or has failed, or there has been nothing to do for long.
  void work(std::uint32_t lane, const Advance& advance);
  bool is_done() const;

 private:
  static constexpr std::size_t kTwoCacheLines = 128;

  struct alignas(kTwoCacheLines) Lane {
    std::atomic<Index> done = 0;  ///< Fronts.
    alignas(kTwoCacheLines) std::atomic<bool> is_busy = false;
    alignas(kTwoCacheLines) std::atomic<bool> has_thread = false;
  };

  bool may_advance(std::uint32_t lane) const;
  bool try_to_advance(std::uint32_t lane, const Advance& advance);
  bool try_to_help(const Advance& advance);

  std::vector<Lane> lanes_;
  const Index fronts_;
  const Index lead_;
  const bool is_ring_;
  std::uint32_t members_ = 0;
  /// A thread has left, since the one that it waited for seems to have lost its core.
  std::atomic<bool> is_stalled_ = false;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace bellows::grid
