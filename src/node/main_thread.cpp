#include "node/main_thread.hpp"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "grid/loop/time_loop.hpp"
#include "node/signals.hpp"

namespace bellows::node {
namespace {

/// Runs other threads' errands, each of which waits for its own. Thread-safe.
class Servant {
 public:
  void run(const std::function<void()>& code) {
    std::packaged_task<void()> errand(code);
    std::future<void> outcome = errand.get_future();
    post(std::move(errand));
    outcome.get();
  }

  void dismiss() { post({}); }

  void serve() {
    for (auto errand = take(); errand.valid(); errand = take()) errand();
  }

 private:
  void post(std::packaged_task<void()> errand) {
    const std::lock_guard lock(mutex_);
    errands_.push_back(std::move(errand));
    posted_.notify_one();
  }

  std::packaged_task<void()> take() {
    std::unique_lock lock(mutex_);
    posted_.wait(lock, [&] { return !errands_.empty(); });
    std::packaged_task<void()> errand = std::move(errands_.front());
    errands_.pop_front();
    return errand;
  }

  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<std::packaged_task<void()>> errands_;
};

/// Never freed, since a task may outlive the node.
std::atomic<Servant*> main_thread = nullptr;

/// A demand for release must not cut short a system call in the program's code.
void mask_demands(int how) {
  const sigset_t demands = stop_signals();
  pthread_sigmask(how, &demands, nullptr);
}

}  // namespace

// A sandbox is a copy of the process, whose only thread has the process's id too.
void run_where_loop_runs(const std::function<void()>& code) {
  Servant* const servant = main_thread;
  servant != nullptr&& gettid() != getpid() ? servant -> run(code) : code();
}

int spare_main_thread(const std::function<int()>& node) {
  main_thread = new Servant;
  grid::let_loops_run_by(run_where_loop_runs);
  std::packaged_task<int()> task(node);
  std::future<int> outcome = task.get_future();
  std::thread thread([&] {
    task();
    main_thread.load()->dismiss();
  });
  mask_demands(SIG_BLOCK);
  main_thread.load()->serve();
  thread.join();
  mask_demands(SIG_UNBLOCK);
  return outcome.get();
}

}  // namespace bellows::node
