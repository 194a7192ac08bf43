// Kernels that change a rate, compute with it, and put it back. Usage: borrower WAY STEPS [BESIDE]

#include <bellows/unchecked.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <bellows/bellows.hpp>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <string>
#include <thread>

#ifdef WITH_HDF5
#include <hdf5.h>
#endif

namespace {

/// These share a page, wherever the linker puts them.
struct alignas(256) {
  std::mutex mutex;
  double rate = 1;
} shared;
int answer = -1;  ///< Linux writes to it.
/// These share one too.
auto* const calls = new std::atomic<long>;
auto* const rate_beside_calls = new double(1);

/// Its page cannot be protected.
void share_with_processes(std::mutex& mutex) {
  pthread_mutexattr_t how;
  pthread_mutexattr_init(&how);
  pthread_mutexattr_setpshared(&how, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(mutex.native_handle(), &how);
}

/// The timer's thread has all signals blocked.
void lock_on_a_timers_thread() {
  BELLOWS_UNCHECKED_VARIABLE static std::atomic<bool> has_rung;
  sigevent how{};
  how.sigev_notify = SIGEV_THREAD;
  how.sigev_notify_function = [](sigval) {
    shared.mutex.lock(), shared.mutex.unlock(), has_rung = true;
  };
  timer_t timer{};
  const itimerspec soon{.it_value = {.tv_nsec = 1000}};
  if (timer_create(CLOCK_MONOTONIC, &how, &timer) != 0) return;  // As in a copy.
  timer_settime(timer, 0, &soon, nullptr);
  while (!has_rung) std::this_thread::yield();
}

/// Writes to what may change, but lies beside a rate. Gives that rate.
double& write_beside(const std::string& what, const std::shared_ptr<double>& owner) {
  for (int round = what == "busy" ? 1000 : 2; round > 0; --round) {
    if (what == "counter") {
      ++*calls;
    } else if (what == "owner") {
      const volatile auto copy = owner;
    } else {
      const std::lock_guard lock(shared.mutex);
    }
  }
  return what == "owner" ? *owner : what == "counter" ? *rate_beside_calls : shared.rate;
}

/// Returns once two calls are running side by side. Before that, calls are long enough to be
/// shared.
double meet_another(std::uint64_t step) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  if (step < 5) return 1;
  BELLOWS_UNCHECKED_VARIABLE static std::atomic<int> arrivals;
  const auto until = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  for (++arrivals; arrivals < 2; std::this_thread::yield()) {
    if (std::chrono::steady_clock::now() > until) throw std::runtime_error("it runs alone");
  }
  return 1;
}

double slowly(const double& rate) {
  std::this_thread::sleep_for(std::chrono::microseconds(300));
  const double seen = static_cast<const volatile double&>(rate);
  std::this_thread::sleep_for(std::chrono::microseconds(300));
  return seen;
}

/// No call ends while the rate differs: the first tile's change lies within the others' calls.
double briefly(double& rate, bool is_first) {
  const std::atomic_ref own(rate);
  const auto until = std::chrono::steady_clock::now() + std::chrono::milliseconds(200);
  double least = 1;
  if (is_first) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    own = 0.5, slowly(rate), own = 1;
  }
  while (std::chrono::steady_clock::now() < until) least = std::min(least, own.load());
  return least;
}

double borrow(double& rate) {
  rate /= 2;
  const double sum = slowly(rate) + 3 * slowly(rate);
  rate *= 2;
  return sum;
}

/// The runtime does not know that lock. Some take it before they write, and some afterwards.
double beside_stream(double& rate, bool is_first) {
  const double before = is_first ? borrow(rate) : 0;
  flockfile(stderr);
  const double within = is_first ? slowly(rate) : borrow(rate);
  funlockfile(stderr);
  return before + within;
}

/// As a lock does that never sleeps.
double under_spin_lock(double& rate) {
  BELLOWS_UNCHECKED_VARIABLE static std::atomic_flag is_held;
  while (is_held.test_and_set()) {
  }
  const double sum = borrow(rate);
  is_held.clear();
  return sum;
}

#ifdef WITH_HDF5
/// As a routine does that tidies up after itself. It would close what the runtime has open.
void use_hdf5_and_close_it() {
  for (int round = 0; round < 5; ++round) {
    H5Sclose(H5Screate(H5S_SCALAR));
    H5close();
  }
}
#endif

}  // namespace

int main(int count, char** words) {
  const std::string way = words[1], beside = count > 3 ? words[3] : "";
  const auto steps = std::stoul(words[2]);
  double of_main = 1;
  const auto on_heap = std::make_unique<double>(1);
  const auto owner = std::make_shared<double>(1);
  double& own_rate = way == "main" ? of_main : way == "heap" ? *on_heap : shared.rate;
  if (beside == "open") share_with_processes(shared.mutex);
  bellows::Program program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto add = program.phase("add").updates(u).kernel([&](auto& tile) {
    const bellows::Index x = tile.box().lower[0], y = tile.box().lower[1];
    double& rate = beside.empty() ? own_rate : write_beside(beside, owner);
    std::unique_lock lock(shared.mutex, std::defer_lock);
    if (way == "guarded") lock.lock();
#ifdef _OPENMP
#pragma omp critical
#endif
    tile.write(u)(x, y) += way == "spin"     ? under_spin_lock(rate)
                           : way == "brief"  ? briefly(rate, x + y == 0)
                           : way == "meet"   ? meet_another(tile.step())
                           : way == "stream" ? beside_stream(rate, x == 0)
                           : x + y == 0      ? borrow(rate)
                                             : slowly(rate);
    // So that no spot check meets the change sooner than the freeze.
    if (way == "unseen") tile.write(u)(x, y) = 0;
  });
  program.loop([&](auto& loop) {
    loop.run(add);
    if (way == "timer") lock_on_a_timers_thread();
    if (way == "system" && prctl(PR_GET_PDEATHSIG, &answer) != 0)
      throw std::runtime_error("EFAULT");
#ifdef WITH_HDF5
    loop.snapshot(u);
    use_hdf5_and_close_it();
#endif
    return loop.step() < steps;
  });
  return program.run();
}
