#include "node/timed_calls.hpp"

#include <chrono>
#include <future>
#include <thread>
#include <utility>

#include "base/check.hpp"

namespace bellows::node {

void TimedCalls::operator()(std::function<void()> call) const {
  const auto hung = [&] { return Error("{} has not answered for {:.0f} s", disk_, patience_); };
  if (*left_behind_ > 0) throw hung();
  // Set by the first to be done: the call, or the wait for it.
  const auto is_settled = std::make_shared<std::atomic<bool>>(false);
  std::packaged_task<void()> task(std::move(call));
  auto outcome = task.get_future();
  std::thread thread([task = std::move(task), is_settled, left_behind = left_behind_]() mutable {
    task();
    if (is_settled->exchange(true)) --*left_behind;
  });
  // In slices, so that a pause of this whole process is not held against the disk.
  constexpr int kSlices = 16;
  const std::chrono::duration<Seconds> slice(patience_ / kSlices);
  int waited = 0;
  while (waited < kSlices && outcome.wait_for(slice) == std::future_status::timeout) ++waited;
  if (waited == kSlices && !is_settled->exchange(true)) {
    ++*left_behind_;
    thread.detach();
    throw hung();
  }
  thread.join();
  outcome.get();
}

}  // namespace bellows::node
