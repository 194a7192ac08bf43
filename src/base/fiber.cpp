#include "base/fiber.hpp"

#include <cxxabi.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <boost/context/detail/fcontext.hpp>
#include <cstddef>
#include <new>
#include <utility>

#include "base/check.hpp"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace bellows {
namespace {

constexpr std::size_t kGuardBytes = std::size_t{64} << 10;

struct Abandoned {};

// Boost's own fiber class is built on these two calls. It cannot end a fiber without unwinding it,
// and it hides some changes of stack from the sanitizers.
namespace context = boost::context::detail;

/// The exceptions that a thread is in the middle of, as the Itanium C++ ABI lays them out.
struct Exceptions {
  void* caught = nullptr;
  unsigned int uncaught = 0;
};

Exceptions& exceptions_of_thread() {
  return *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals());
}

}  // namespace

std::size_t stack_bytes() {
  constexpr std::size_t kStacksToFit = 512;  // Under `ulimit -v`, untouched pages count too.
  rlimit stack{};
  rlimit space{};
  getrlimit(RLIMIT_STACK, &stack);
  getrlimit(RLIMIT_AS, &space);
  const std::size_t wanted =
      stack.rlim_cur == RLIM_INFINITY ? space.rlim_cur / kStacksToFit : stack.rlim_cur;
  return std::clamp(wanted, std::size_t{8} << 20, std::size_t{256} << 20);
}

/// The stack and the registers. Sanitizers must be told of each change of stack.
struct Fiber::Machine {
  explicit Machine(Fiber& fiber) : owner(fiber) {
    void* const mapped = mmap(nullptr, kGuardBytes + size, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
    if (mapped == MAP_FAILED) throw std::bad_alloc();
    mprotect(mapped, kGuardBytes, PROT_NONE);
    stack = static_cast<std::byte*>(mapped) + kGuardBytes;
    inside = context::make_fcontext(stack + size, size, enter);
  }

  static void enter(context::transfer_t from) {
    Fiber& fiber = *static_cast<Fiber*>(from.data);
    fiber.machine_->come_in(from);
    fiber.run_body();
  }

  ~Machine() {
#ifdef __SANITIZE_THREAD__
    __tsan_destroy_fiber(tsan_inside);
#endif
#ifdef __SANITIZE_ADDRESS__
    __asan_unpoison_memory_region(stack, size);
#endif
    munmap(stack - kGuardBytes, kGuardBytes + size);
  }

  /// A body may pause inside a `catch`. If it shared the thread's list of exceptions, the next
  /// handler to end would destroy the wrong one.
  void go_in() {
    std::swap(exceptions, exceptions_of_thread());
    switch_in();
    std::swap(exceptions, exceptions_of_thread());
  }

  void switch_in() {
#ifdef __SANITIZE_THREAD__
    tsan_outside = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(tsan_inside, 0);
#endif
#ifdef __SANITIZE_ADDRESS__
    void* frames = nullptr;
    __sanitizer_start_switch_fiber(&frames, stack, size);
    inside = context::jump_fcontext(inside, &owner).fctx;
    __sanitizer_finish_switch_fiber(frames, nullptr, nullptr);
#else
    inside = context::jump_fcontext(inside, &owner).fctx;
#endif
  }

  void come_in(context::transfer_t from) {
    outside = from.fctx;
#ifdef __SANITIZE_ADDRESS__
    __sanitizer_finish_switch_fiber(asan_frames, &outer_stack, &outer_size);
#endif
  }

  void go_out([[maybe_unused]] bool for_good) {
#ifdef __SANITIZE_THREAD__
    __tsan_switch_to_fiber(tsan_outside, 0);
#endif
#ifdef __SANITIZE_ADDRESS__
    __sanitizer_start_switch_fiber(for_good ? nullptr : &asan_frames, outer_stack, outer_size);
#endif
    come_in(context::jump_fcontext(outside, nullptr));
  }

  Fiber& owner;
  const std::size_t size = stack_bytes();
  std::byte* stack = nullptr;
  Exceptions exceptions;  ///< Of whichever side is not running.
  context::fcontext_t inside = nullptr;
  context::fcontext_t outside = nullptr;
#ifdef __SANITIZE_THREAD__
  void* tsan_inside = __tsan_create_fiber(0);
  void* tsan_outside = nullptr;
#endif
#ifdef __SANITIZE_ADDRESS__
  void* asan_frames = nullptr;
  const void* outer_stack = nullptr;
  std::size_t outer_size = 0;
#endif
};

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)), machine_(std::make_unique<Machine>(*this)) {}

Fiber::~Fiber() {
  is_abandoned_ = true;
  if (is_paused_) machine_->go_in();
}

void Fiber::run_body() {
  try {
    body_();
  } catch (...) {
    error_ = std::current_exception();
  }
  has_ended_ = true;
  machine_->go_out(true);
}

void Fiber::resume() {
  BELLOWS_CHECK(!has_ended_);
  machine_->go_in();
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void Fiber::quit(std::exception_ptr error) {
  error_ = std::move(error);
  has_ended_ = true;
  machine_->go_out(true);
}

void Fiber::pause() {
  is_paused_ = true;
  if (!is_abandoned_) machine_->go_out(false);
  is_paused_ = false;
  if (is_abandoned_) throw Abandoned();  // NOLINT(misc-throw-by-value-catch-by-reference)
}

}  // namespace bellows
