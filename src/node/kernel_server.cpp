#include "node/kernel_server.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "base/relax.hpp"
#include "net/channel_set.hpp"
#include "node/machine.hpp"
#include "node/spot_checks.hpp"
#include "node/vigil.hpp"

namespace bellows::node {
namespace {

// The lock is held for a microsecond or so, which is far less than it takes to fall asleep.
constexpr int kTriesToLock = 3000;
// To yield takes several times as long as to look for faces.
constexpr int kLooksToYield = 16;

}  // namespace

KernelServer::KernelServer(ThreadPool& pool, std::uint32_t threads, Trace* trace,
                           std::function<void()> alarm, net::ChannelSet* channels)
    : pool_(pool),
      threads_(threads),
      owns_cores_(threads == usable_cores()),
      trace_(trace),
      alarm_(std::move(alarm)),
      channels_(channels) {}

void KernelServer::serve(std::shared_ptr<protocol::KernelSource> source) {
  // The old one may take long to free, which happens after the lock is let go.
  with_lock([&] { source_.swap(source); });
}

void KernelServer::with_lock(const std::function<void()>& change) {
  Lock held = lock();
  change();
  unlock(held, nullptr);
}

void KernelServer::post(ThreadPool::Job job) {
  ++posted_;
  pool_.post([this, job = std::move(job)](const std::string& name) {
    --posted_;
    job(name);
  });
}

bool KernelServer::watch_backlog() {
  is_backlog_watched_ = true;
  if (has_ready_) return true;
  is_backlog_watched_ = false;
  return false;
}

KernelServer::Lock KernelServer::lock() {
  Lock held(mutex_, std::defer_lock);
  for (int tries = 0; tries < kTriesToLock && threads_ > 1; ++tries) {
    // To try a lock takes its cache line from the holder, so that is done only when it seems free.
    if (!is_locked_.load(std::memory_order_relaxed) && held.try_lock()) break;
    relax();
  }
  if (!held) held.lock();
  is_locked_.store(true, std::memory_order_relaxed);
  return held;
}

/// Then does what `source`, and the tiles that are ready, call for.
void KernelServer::unlock(Lock& held, protocol::KernelSource* source) {
  const std::size_t ready = source_ ? source_->ready() : 0;
  bool rings = source != nullptr && source->take_alarm();
  rings |= std::exchange(rings_, false);
  if (has_ready_.load(std::memory_order_relaxed) != (ready > 0)) {
    has_ready_ = ready > 0;
    rings |= ready == 0 && is_backlog_watched_.exchange(false);
  }
  auto wanted = static_cast<std::uint32_t>(
      std::min<std::size_t>(threads_ - serving_, ready - std::min<std::size_t>(ready, looking_)));
  serving_ += wanted;
  looking_ += wanted;
  is_locked_.store(false, std::memory_order_relaxed);
  held.unlock();
  if (rings) alarm_();
  for (; wanted > 0; --wanted) pool_.post([this](const std::string& name) { go_round(name); });
}

/// An assigned kernel has ended. While others wait, one of them is sure to end later.
void KernelServer::gather(const protocol::KernelSource& source, Seconds began_at, Seconds now) {
  const Seconds due = began_at + kGathering;
  ring_by_ = std::min(ring_by_.value_or(due), due);
  rings_ = now >= *ring_by_ || source.assigned() == 0 || posted_ > 0;
  if (rings_) ring_by_.reset();
}

void KernelServer::go_round(const std::string& name) {
  const std::uint32_t thread = ThreadPool::own_number();
  std::shared_ptr<protocol::KernelSource> source;
  std::vector<Seconds> took;
  bool may_linger = true;
  Lock held = lock();
  --looking_;
  source = source_;
  while (source && source == source_) {
    const auto tiles = source->take(thread);
    if (tiles.empty() && source->take_errand(thread)) {
      may_linger = true;
      exchange(held, *source);
      awake_until_ = steady_seconds() + Vigil::kLeastAfterVote;
      continue;
    }
    if (tiles.empty()) {
      if (!may_linger) break;
      ++looking_;
      const bool are_all_awake = serving_ == threads_;
      const Seconds awake_until = awake_until_;
      unlock(held, source.get());
      may_linger = linger(are_all_awake, awake_until) && owns_cores_;
      held = lock();
      --looking_;
      continue;
    }
    may_linger = true;
    const bool is_assigned = source->assigned_step(thread).has_value();
    unlock(held, source.get());
    if (is_assigned && channels_ != nullptr) channels_->end_watch();  // The protocol needs them.
    compute(*source, tiles, name, took);
    const Seconds now = steady_seconds();
    if (keeps_to_sockets_) bring_near(*source, tiles.size());
    held = lock();
    source->computed(thread, took, now);
    if (is_assigned) {
      gather(*source, now - took.front(), now);
      if (posted_ > 0) break;
      may_linger = false;  // Transfers need the core.
      continue;
    }
    exchange(held, *source);
  }
  --serving_;
  unlock(held, source.get());
  if (channels_ != nullptr) channels_->end_watch();
}

void KernelServer::exchange(Lock& held, protocol::KernelSource& source) {
  unlock(held, &source);
  source.exchange(ThreadPool::own_number());
  held = lock();
  source.exchanged(ThreadPool::own_number());
}

void KernelServer::compute(protocol::KernelSource& source, std::span<const TileId> tiles,
                           const std::string& name, std::vector<Seconds>& took) const {
  took.clear();
  Seconds start = steady_seconds();
  for (const TileId tile : tiles) {
    if (source.copy_pinned(ThreadPool::own_number(), took.size())) start = steady_seconds();
    const Seconds checked_s = own_time_in_checks();
    source.compute(ThreadPool::own_number(), took.size());
    const Seconds end = steady_seconds();
    if (trace_ != nullptr) trace_->task(name, "compute", tile, start, end);
    const Seconds checks_s = own_time_in_checks() - checked_s;
    took.push_back(std::max(0.0, end - std::exchange(start, end) - checks_s));
  }
}

void KernelServer::bring_near(protocol::KernelSource& source, std::size_t count) const {
  const std::uint32_t thread = ThreadPool::own_number();
  const Sockets::Socket& socket = sockets_.of_thread(thread, threads_);
  thread_local bool is_bound = false;
  if (!std::exchange(is_bound, true)) Sockets::bind_this_thread(socket);
  for (std::size_t nth = 0; nth < count; ++nth) {
    for (const auto bytes : source.memory_to_move(thread, nth)) Sockets::move_memory(bytes, socket);
  }
}

/// Lets any other thread go first meanwhile. Says whether tiles came.
bool KernelServer::linger(bool are_all_awake, Seconds at_least_until) const {
  thread_local Vigil vigil;
  const auto have_come = [&] { return has_ready_.load(std::memory_order_relaxed); };
  const auto wait_until = [&](Seconds until) {
    for (int looks = 1; !have_come() && !pool_.has_queued() && steady_seconds() < until; ++looks) {
      if (channels_ != nullptr) channels_->attend(are_all_awake);
      if (!have_come() && (!owns_cores_ || looks % kLooksToYield == 0)) std::this_thread::yield();
    }
  };
  if (!owns_cores_) {
    wait_until(steady_seconds() + Vigil::kLeast);
  } else if (wait_until(at_least_until); !have_come()) {
    wait_until(steady_seconds() + vigil.begin(processor_time_of_this_thread()));
    vigil.end(processor_time_of_this_thread());
  }
  return have_come();
}

}  // namespace bellows::node
