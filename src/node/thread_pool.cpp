#include "node/thread_pool.hpp"

#include <fmt/core.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <fstream>
#include <utility>

#include "node/signals.hpp"

namespace bellows::node {
namespace {

thread_local std::uint32_t thread_number = 0;

}  // namespace

ThreadPool::ThreadPool(std::string name, std::size_t max_threads, int niceness)
    : name_(std::move(name)), max_threads_(max_threads), niceness_(niceness) {}

ThreadPool::~ThreadPool() {
  cancel();
}

void ThreadPool::post(Job job) {
  {
    const std::lock_guard lock(mutex_);
    if (cancelled_) return;
    jobs_.push_back(std::move(job));
    queued_ = jobs_.size();
    if (running_ + jobs_.size() > threads_.size() && threads_.size() < max_threads_) {
      threads_.emplace_back(&ThreadPool::work, this, threads_.size());
    }
  }
  posted_.notify_one();
}

void ThreadPool::cancel() {
  std::deque<Job> dropped;
  const std::lock_guard lock(mutex_);
  cancelled_ = true;
  dropped.swap(jobs_);
  queued_ = 0;
  posted_.notify_all();
}

bool ThreadPool::wait_until_idle(Seconds timeout) {
  std::unique_lock lock(mutex_);
  return finished_.wait_for(lock, std::chrono::duration<Seconds>(timeout),
                            [this] { return running_ == 0 && jobs_.empty(); });
}

ThreadPool::Times ThreadPool::times() {
  std::unique_lock lock(mutex_);
  const std::vector<int> ids = thread_ids_;
  lock.unlock();
  Times sum;
  for (const int id : ids) {
    double ran_ns = 0;
    double waited_ns = 0;
    std::ifstream(fmt::format("/proc/self/task/{}/schedstat", id)) >> ran_ns >> waited_ns;
    sum = {sum.ran_s + 1e-9 * ran_ns, sum.waited_s + 1e-9 * waited_ns};
  }
  return sum;
}

std::uint32_t ThreadPool::own_number() {
  return thread_number;
}

void ThreadPool::work(std::uint32_t number) {
  thread_number = number;
  const std::string thread = fmt::format("{} {}", name_, number);
  pthread_setname_np(pthread_self(), thread.c_str());
  const auto self = static_cast<id_t>(gettid());
  setpriority(PRIO_PROCESS, self, getpriority(PRIO_PROCESS, self) + niceness_);
  // A demand for release must not cut short a system call in someone's kernel.
  const sigset_t blocked = stop_signals();
  pthread_sigmask(SIG_BLOCK, &blocked, nullptr);

  std::unique_lock lock(mutex_);
  thread_ids_.push_back(gettid());
  while (true) {
    posted_.wait(lock, [this] { return cancelled_ || !jobs_.empty(); });
    if (cancelled_) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    queued_ = jobs_.size();
    ++running_;
    lock.unlock();
    std::exchange(job, nullptr)(thread);
    lock.lock();
    if (--running_ == 0) finished_.notify_all();
  }
}

}  // namespace bellows::node
