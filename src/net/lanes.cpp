#include "net/lanes.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <utility>
#include "base/knob.hpp"

namespace bellows::net {

void Lanes::expect(NodeId from, std::uint64_t transfer, std::vector<Buffer> places) {
  landings_.open(from, transfer, std::move(places));
}

void Lanes::forget(std::uint64_t transfer) {
  landings_.close(transfer);
}

std::vector<std::optional<std::uint64_t>> Lanes::finish(std::uint64_t transfer) {
  const auto landing = landings_.close(transfer);
  return landing ? landing->hashes() : std::vector<std::optional<std::uint64_t>>();
}

/// A buffer stays on one connection, so that its bytes come in order and can be hashed as they do.
void Lanes::send(const wire::Peer& to, wire::Message header, std::vector<Slice> bytes) {
  constexpr std::uint64_t kSoonSent = 256 << 10;
  // Far more than are ever under way. Only those that were cancelled add up.
  constexpr std::size_t kMostUnfinished = 4096;
  if (station_ == nullptr) return;
  const std::pair key(to.id, header.chunk().transfer());
  const auto earlier = unfinished_.extract(key);
  LaneThread& thread = earlier ? *earlier.mapped() : choose(&LaneThread::backlog_bytes, kSoonSent);
  if (unfinished_.size() >= kMostUnfinished) unfinished_.clear();
  if (!bytes.empty() && bytes.back().offset + bytes.back().size < bytes.back().buffer.size())
    unfinished_[key] = &thread;
  thread.send(to, std::move(header), std::move(bytes));
}

void Lanes::take_over(Handover handover) {
  if (KNOB("SPREAD", 0) > 0) {
    static std::map<std::pair<NodeId, const LaneThread*>, std::size_t> from;
    const NodeId peer = handover.peer.id;
    LaneThread& thread = choose([&](const LaneThread& it) { return from[{peer, &it}] * 1000 + it.incoming_connections(); }, 1);
    ++from[{peer, &thread}];
    return thread.take_over(std::move(handover));
  }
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
  if (threads_.size() >= most_threads_) {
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
  unfinished_.clear();
  threads_.clear();
  station_ = nullptr;
}

}  // namespace bellows::net
