#include "net/lanes.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <utility>

namespace bellows::net {

void Lanes::expect(NodeId from, std::uint64_t transfer, std::vector<Buffer> places) {
  landings_.open(from, transfer, std::move(places));
}

void Lanes::forget(std::uint64_t transfer) {
  landings_.close(transfer);
}

void Lanes::send(const wire::Peer& to, wire::Message header, std::vector<Slice> bytes) {
  constexpr std::uint64_t kSoonSent = 256 << 10;
  if (station_ == nullptr) return;
  choose(&LaneThread::backlog_bytes, kSoonSent).send(to, std::move(header), std::move(bytes));
}

void Lanes::take_over(Handover handover) {
  choose(&LaneThread::incoming_connections, 1).take_over(std::move(handover));
}

template <class Load>
LaneThread& Lanes::choose(Load load, std::uint64_t light) {
  const auto load_of = [&](const auto& thread) -> std::uint64_t {
    return std::invoke(load, *thread);
  };
  for (const auto& thread : threads_) {
    if (load_of(thread) < light) return *thread;
  }
  if (threads_.size() >= std::max(1U, station_->options.lanes)) {
    return **std::ranges::min_element(threads_, {}, load_of);
  }
  const auto sink = [this](std::vector<Event> events, const std::exception_ptr& error) {
    collect(std::move(events), error);
  };
  return *threads_.emplace_back(std::make_unique<LaneThread>(
      *station_, landings_, fmt::format("lane {}", threads_.size()), sink));
}

void Lanes::disconnect(NodeId node) {
  for (const auto& thread : threads_) thread->disconnect(node);
}

void Lanes::collect(std::vector<Event> events, const std::exception_ptr& error) {
  std::unique_lock lock(mutex_);
  const bool has_rung = !events_.empty();
  std::ranges::move(events, std::back_inserter(events_));
  if (error) error_ = error;
  lock.unlock();
  if (!has_rung && station_->options.doorbell != nullptr) station_->options.doorbell->ring();
}

void Lanes::take_events(std::vector<Event>& events) {
  const std::lock_guard lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  std::ranges::move(events_, std::back_inserter(events));
  events_.clear();
}

void Lanes::stop() {
  threads_.clear();
  station_ = nullptr;
}

}  // namespace bellows::net
