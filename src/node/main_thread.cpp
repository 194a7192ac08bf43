#include "node/main_thread.hpp"

#include <link.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string_view>
#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "grid/check/rehearsal.hpp"
#include "grid/loop/time_loop.hpp"
#include "grid/slip.hpp"
#include "node/computation/inputs.hpp"
#include "node/draws.hpp"

namespace bellows::node {
namespace {

/// Whether this thread's variables in `module` are no longer as a new thread gets them. The
/// system's libraries keep only their own affairs there, such as `errno`.
int has_changed_variables(dl_phdr_info* module, std::size_t /*size*/, void* /*unused*/) {
  const std::string_view path = module->dlpi_name;
  if (module->dlpi_tls_data == nullptr || path.starts_with("/lib") || path.starts_with("/usr/lib"))
    return 0;
  const std::span parts(module->dlpi_phdr, module->dlpi_phnum);
  const auto part = std::ranges::find(parts, PT_TLS, &ElfW(Phdr)::p_type);
  if (part == parts.end()) return 0;
  const std::string_view now(static_cast<const char*>(module->dlpi_tls_data), part->p_memsz);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* const first = reinterpret_cast<const char*>(module->dlpi_addr + part->p_vaddr);
  const bool is_as_new = now.starts_with(std::string_view(first, part->p_filesz)) &&
                         now.find_first_not_of('\0', part->p_filesz) == now.npos;
  return is_as_new ? 0 : 1;
}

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
  sigset_t demands;
  sigemptyset(&demands);
  sigaddset(&demands, SIGTERM);
  sigaddset(&demands, SIGINT);
  pthread_sigmask(how, &demands, nullptr);
}

/// Compares one run at a time, for a second at first and then a hundredth of the time. Thread-safe.
class Comparer {
 public:
  explicit Comparer(std::shared_ptr<const grid::Definition> definition)
      : definition_(std::move(definition)) {}

  void check_if_due(const grid::PhaseSpec& phase, grid::KernelContext& real) {
    constexpr double kShareOfTime = 0.01;
    constexpr Step kLongestGap = 16;
    const Seconds now = steady_seconds();
    if (now < rests_until_) return;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return;
    Step& due = due_[{&phase, real.tile}];
    if (real.step < due) return;
    due = real.step + std::clamp<Step>(real.step / kLongestGap, 1, kLongestGap);
    check(phase, real);
    rests_until_ = std::max<Seconds>(rests_until_, now - kBurst / kShareOfTime) +
                   std::exchange(spent_, 0) / kShareOfTime;
  }

 private:
  /// Nothing, if the kernel threw.
  using Outcome = std::optional<grid::Rehearsal::Outcome>;

  static constexpr Seconds kBurst = 1;

  Outcome rehearse(const grid::PhaseSpec& phase, grid::KernelContext& real) {
    constexpr grid::Stage kAsReal{.guard_cells = 0, .forbids = grid::Stage::Forbids::kNoWrites};
    constexpr Seconds kToWakeAThread = 20e-6;
    const Seconds began = steady_seconds();
    Outcome outcome;
    try {
      outcome = grid::Rehearsal(*definition_, phase, real, {}, kAsReal).run();
      outcome->erase("its output");  // Its lines may name the thread.
    } catch (...) {  // NOLINT(bugprone-empty-catch): that is for the real run to report.
    }
    spent_ += steady_seconds() - began + kToWakeAThread;
    return outcome;
  }

  Outcome rehearse_on_main(const grid::PhaseSpec& phase, grid::KernelContext& real) {
    Outcome outcome;
    main_thread.load()->run([&, call = grid::own_call().value_or(grid::Call{})] {
      const grid::InCall in_call(call);
      outcome = rehearse(phase, real);
    });
    return outcome;
  }

  /// A difference must repeat, or it comes from a passing fault, or an impure kernel.
  void check(const grid::PhaseSpec& phase, grid::KernelContext& real) {
    const Outcome here = rehearse(phase, real);
    const Outcome on_main = here ? rehearse_on_main(phase, real) : std::nullopt;
    if (!on_main || on_main == here) return;
    for (int repeats = 0; repeats < 2; ++repeats) {
      if (rehearse(phase, real) != here || rehearse_on_main(phase, real) != on_main) return;
    }
    throw grid::impurity(
        "it gives other results on the thread of main(), which has set a thread-local or "
        "threadprivate variable: make that an ordinary one, or let each kernel set it");
  }

  const std::shared_ptr<const grid::Definition> definition_;
  std::atomic<Seconds> rests_until_ = -1e9;
  std::mutex mutex_;
  std::map<std::pair<const grid::PhaseSpec*, TileId>, Step> due_;
  Seconds spent_ = 0;
};

/// A comparison takes two more runs, which a timeout or a resize may have no room for. So it waits
/// until the kernel has been seen to be short.
grid::Kernel with_comparisons(std::shared_ptr<Comparer> comparer, grid::Kernel kernel,
                              const grid::PhaseSpec& plain) {
  constexpr Seconds kLongestRun = 0.5;
  constexpr double kFading = 0.9;  // A run that lost its core for a while is soon forgotten.
  return [comparer = std::move(comparer), kernel = std::move(kernel),
          phase = std::make_shared<const grid::PhaseSpec>(plain),
          run_s = std::make_shared<std::atomic<Seconds>>(kLongestRun)](grid::KernelContext& real) {
    if (*run_s < kLongestRun) comparer->check_if_due(*phase, real);
    const Seconds began = steady_seconds();
    kernel(real);
    *run_s = std::max(steady_seconds() - began, kFading * *run_s);
  };
}

}  // namespace

int spare_main_thread_if_needed(const std::function<int()>& node) {
  forget_draws();
  if (dl_iterate_phdr(has_changed_variables, nullptr) == 0) return node();
  main_thread = new Servant;
  // A sandbox is a copy of the process, with only the thread that made it.
  static const pid_t owner = getpid();
  grid::let_loops_run_by([](const std::function<void()>& code) {
    getpid() == owner ? main_thread.load()->run(code) : code();
  });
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

std::shared_ptr<const grid::Definition> with_checks_on_main_thread(
    std::shared_ptr<const grid::Definition> checked,
    std::shared_ptr<const grid::Definition> plain) {
  if (main_thread == nullptr) return checked;
  auto compared = std::make_shared<grid::Definition>(*checked);
  const auto comparer = std::make_shared<Comparer>(plain);
  const auto wrap = [&](grid::Kernel& kernel, const grid::PhaseSpec& phase) {
    kernel = with_comparisons(comparer, std::move(kernel), phase);
  };
  for (std::size_t nth = 0; nth < plain->starts.size(); ++nth)
    wrap(compared->starts[nth], as_phase(*plain, plain->starts[nth]));
  for (std::size_t nth = 0; nth < plain->phases.size(); ++nth) {
    if (plain->phases[nth].kernel) wrap(compared->phases[nth].kernel, plain->phases[nth]);
  }
  return compared;
}

}  // namespace bellows::node
