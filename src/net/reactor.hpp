#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "base/types.hpp"
#include "net/doorbell.hpp"

namespace bellows::net {

using Clock = std::chrono::steady_clock;

/// So many seconds from now, but no more than a day.
Clock::time_point from_now(Seconds seconds);

/// Most urgent first. The first three are the lanes.
enum class Priority : std::uint8_t { kControl, kHalo, kBulk, kHandshake };

/// Decides whose turn it is. Asio says which sockets are ready; they are then served by priority, a
/// bounded number at a time, so that neither bulk traffic nor a flood keeps the control lane
/// waiting.
class Reactor {
 public:
  class Work {
   public:
    virtual ~Work() = default;

    /// Does a bounded amount, and schedules itself again if there is more.
    virtual void serve() = 0;

   private:
    friend class Reactor;
    bool scheduled_ = false;
  };

  explicit Reactor(const Doorbell* doorbell);

  asio::io_context& io() { return io_; }

  void schedule(std::shared_ptr<Work> work, Priority priority);

  /// One round of serving. If there is nothing to do, it first waits, at most until `deadline`.
  /// Until `doze_until`, only the doorbell ends that wait.
  void turn(Clock::time_point deadline, Clock::time_point doze_until = {});

  /// Whether the doorbell has rung since the last call.
  bool take_ring();

 private:
  void await_ring();
  void wait(Clock::time_point deadline, Clock::time_point doze_until);
  void wake_at(Clock::time_point deadline);

  asio::io_context io_{1};
  asio::steady_timer alarm_{io_};
  std::optional<Clock::time_point> alarm_at_;
  const Doorbell* doorbell_;
  asio::posix::stream_descriptor doorbell_descriptor_{io_};
  bool rung_ = false;
  std::array<std::deque<std::shared_ptr<Work>>, 4> ready_;
};

}  // namespace bellows::net
