#include "net/reactor.hpp"

#include <fcntl.h>

#include <algorithm>
#include <utility>

namespace bellows::net {
namespace {

// How many of each priority are served in a turn. Each may move a batch each way, or do its half of
// a handshake, so that a turn takes a few milliseconds at worst.
constexpr std::array<std::size_t, 4> kServedInATurn = {256, 32, 8, 8};

constexpr Seconds kDay = 86400;

}  // namespace

Clock::time_point from_now(Seconds seconds) {
  const std::chrono::duration<Seconds> wait(std::clamp(seconds, Seconds{0}, kDay));
  return Clock::now() + std::chrono::ceil<Clock::duration>(wait);
}

Reactor::Reactor(const Doorbell* doorbell) : doorbell_(doorbell) {
  if (doorbell_ == nullptr) return;
  doorbell_descriptor_.assign(fcntl(doorbell_->descriptor(), F_DUPFD_CLOEXEC, 0));
  await_ring();
}

void Reactor::await_ring() {
  doorbell_descriptor_.async_wait(asio::posix::descriptor_base::wait_read,
                                  [this](asio::error_code error) { rung_ = !error; });
}

bool Reactor::take_ring() {
  if (!std::exchange(rung_, false)) return false;
  doorbell_->silence();
  await_ring();
  return true;
}

void Reactor::schedule(std::shared_ptr<Work> work, Priority priority) {
  if (std::exchange(work->scheduled_, true)) return;
  ready_[static_cast<std::size_t>(priority)].push_back(std::move(work));
}

// An alarm that is set too early is left alone: one idle turn costs less than setting it every
// time.
void Reactor::wake_at(Clock::time_point deadline) {
  if (alarm_at_ && *alarm_at_ <= deadline) return;
  alarm_at_ = deadline;
  alarm_.expires_at(deadline);
  alarm_.async_wait([this](asio::error_code error) {
    if (!error) alarm_at_.reset();
  });
}

void Reactor::wait(Clock::time_point deadline, Clock::time_point doze_until) {
  const Clock::time_point now = Clock::now();
  if (deadline <= now) return;
  if (doorbell_ != nullptr && doze_until > now) {
    const std::chrono::duration<Seconds> doze = std::min(deadline, doze_until) - now;
    return doorbell_->wait(doze.count());
  }
  wake_at(deadline);
  io_.run_one();
}

void Reactor::turn(Clock::time_point deadline, Clock::time_point doze_until) {
  io_.restart();
  if (std::ranges::all_of(ready_, [](const auto& queue) { return queue.empty(); })) {
    wait(deadline, doze_until);
  }
  io_.poll();

  for (std::size_t priority = 0; priority < ready_.size(); ++priority) {
    auto& queue = ready_[priority];
    for (auto left = std::min(queue.size(), kServedInATurn[priority]); left > 0; --left) {
      const std::shared_ptr<Work> work = std::move(queue.front());
      queue.pop_front();
      work->scheduled_ = false;
      work->serve();
    }
  }
}

}  // namespace bellows::net
