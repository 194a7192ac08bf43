#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "node/sockets.hpp"
#include "node/thread_pool.hpp"
#include "node/trace.hpp"
#include "protocol/world.hpp"

namespace bellows::net {
class ChannelSet;
}

namespace bellows::node {

/// Waking the protocol's thread for each short kernel would cost half as much as the kernel, and
/// would send each face in a packet of its own. So their results are gathered for this long.
inline constexpr Seconds kGathering = 0.002;

/// Has the threads of a pool go round a KernelSource, for as long as it has tiles ready. A thread
/// that finds none goes back to the pool, and is sent for when there are.
class KernelServer {
 public:
  /// `alarm` wakes the protocol's thread. Threads that wait for tiles attend to the `channels`.
  /// Those and `trace` may be null. The pool must be stopped before this is destroyed.
  KernelServer(ThreadPool& pool, std::uint32_t threads, Trace* trace, std::function<void()> alarm,
               net::ChannelSet* channels = nullptr);

  void serve(std::shared_ptr<protocol::KernelSource> source);
  /// On any thread.
  void with_lock(const std::function<void()>& change);

  /// Has one of the threads do something else, as soon as it has no tile or ends an assigned one.
  void post(ThreadPool::Job job);

  /// Whether tiles are waiting for a thread. If so, the alarm rings when the last of them is taken.
  bool watch_backlog();

 private:
  using Lock = std::unique_lock<std::mutex>;

  Lock lock();
  void unlock(Lock& held, protocol::KernelSource* source);
  void gather(const protocol::KernelSource& source, Seconds began_at, Seconds now);
  void go_round(const std::string& name);
  void exchange(Lock& held, protocol::KernelSource& source);
  void compute(protocol::KernelSource& source, std::span<const TileId> tiles,
               const std::string& name, std::vector<Seconds>& took) const;
  void bring_near(protocol::KernelSource& source, std::size_t count) const;
  bool linger(bool are_all_awake, Seconds at_least_until) const;

  ThreadPool& pool_;
  const std::uint32_t threads_;
  const bool owns_cores_;  ///< It has a thread for each that it may use.
  Trace* const trace_;
  const std::function<void()> alarm_;
  net::ChannelSet* const channels_;
  const Sockets sockets_ = Sockets::of_this_process();
  const bool keeps_to_sockets_ = sockets_.matter_to(threads_);

  std::mutex mutex_;
  std::shared_ptr<protocol::KernelSource> source_;
  std::uint32_t serving_ = 0;       ///< Threads that have been sent for, and have not gone back.
  std::uint32_t looking_ = 0;       ///< Those of them that have no tiles.
  std::optional<Seconds> ring_by_;  ///< For assigned kernels that have ended.
  bool rings_ = false;
  Seconds awake_until_ = 0;
  std::atomic<std::size_t> posted_ = 0;  ///< Jobs that have yet to begin.
  // Hints, for threads that are waiting.
  alignas(64) std::atomic<bool> has_ready_ = false;
  std::atomic<bool> is_backlog_watched_ = false;
  alignas(64) std::atomic<bool> is_locked_ = false;
};

}  // namespace bellows::node
