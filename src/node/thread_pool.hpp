#pragma once

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/types.hpp"

namespace bellows::node {

/// Kernels fill every core. A face that arrives must still be read, and a heartbeat sent, at once.
inline constexpr int kBackgroundNiceness = 5;

/// Starts jobs in the order given, on threads that are made only when needed. The queue is as long
/// as the protocol makes it, which is at most a few tasks for each tile.
class ThreadPool {
 public:
  /// Is told the name of the thread that runs it.
  using Job = std::function<void(const std::string& thread)>;

  /// `niceness` is added to that of the threads.
  ThreadPool(std::string name, std::size_t max_threads, int niceness);

  /// Cancels, and waits for the jobs that are running.
  ~ThreadPool();

  void post(Job job);

  /// For a job: which of its pool's threads runs it, counting from zero.
  static std::uint32_t own_number();

  /// Whether more jobs are waiting than there are threads.
  bool has_backlog() const { return queued_ > max_threads_; }
  bool has_queued() const { return queued_ > 0; }

  /// Of all its threads together, as the scheduler has counted. Zero where that is not known.
  struct Times {
    Seconds ran_s = 0;
    Seconds waited_s = 0;  ///< For a core.
  };
  Times times();

  /// Drops the jobs that have not begun, and any that are posted later.
  void cancel();

  /// Whether no job is running any longer, after at most `timeout`.
  bool wait_until_idle(Seconds timeout);

 private:
  void work(std::uint32_t number);

  const std::string name_;
  const std::size_t max_threads_;
  const int niceness_;

  std::mutex mutex_;
  std::condition_variable posted_;
  std::condition_variable finished_;
  std::deque<Job> jobs_;
  std::atomic<std::size_t> queued_ = 0;  ///< Their number, for those who do not hold the lock.
  std::size_t running_ = 0;
  bool cancelled_ = false;
  std::vector<int> thread_ids_;
  std::vector<std::jthread> threads_;
};

}  // namespace bellows::node
