#pragma once

#include <dlfcn.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <concepts>
#include <cstdio>

#include "base/own_data.hpp"
#include "node/computation/inputs.hpp"

// What our stand-ins for the C library's calls have in common.
namespace bellows::node {

/// The definition that would have been used but for ours. Each module needs its own copy of this,
/// since the search begins after the module that asks.
template <class Function>
[[gnu::visibility("hidden")]] Function* next(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

template <class Function>
[[gnu::visibility("hidden")]] Function* sanitizers_or_next(const char* name) {
  std::array<char, 64> theirs{};
  std::snprintf(theirs.data(), theirs.size(), "__interceptor_%s", name);
  void* const found = dlsym(RTLD_DEFAULT, theirs.data());
  return found != nullptr ? reinterpret_cast<Function*>(found) : next<Function>(name);
}

// Each gets its symbol by a label, since the headers may declare the name as a macro or inline.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define BELLOWS_DEFINES(binding, find, name, Result, ...)        \
  using Call_##name = Result(__VA_ARGS__);                       \
  binding Result stand_in_##name(__VA_ARGS__) __asm__(#name);    \
  [[maybe_unused]] static Call_##name* next_##name() {           \
    [[BELLOWS_OWN_DATA]] static std::atomic<Call_##name*> found; \
    if (found == nullptr) found = find<Call_##name>(#name);      \
    return found;                                                \
  }                                                              \
  Result stand_in_##name(__VA_ARGS__)
#define BELLOWS_STANDS_IN(...) BELLOWS_DEFINES([[gnu::weak]], next, __VA_ARGS__)
/// A sanitizer that is linked into the program has weak definitions too, which come first. Without
/// these few, the job would not know its inputs, and the fence would kill threads.
#define BELLOWS_ALWAYS_STANDS_IN(...) BELLOWS_DEFINES(, sanitizers_or_next, __VA_ARGS__)
/// For one that a static library would displace, so that the linker also wraps the calls to it. The
/// body passes the call on to `real`, and may be run twice for one call.
#define BELLOWS_WRAPS(name, Result, parameters, ...)           \
  BELLOWS_STANDS_IN(name, Result, BELLOWS_UNPACK parameters) { \
    const auto real = next_##name();                           \
    __VA_ARGS__                                                \
  }                                                            \
  extern "C" [[gnu::weak]] Result __real_##name parameters;    \
  extern "C" Result __wrap_##name parameters {                 \
    const auto real = __real_##name;                           \
    __VA_ARGS__                                                \
  }
#define BELLOWS_UNPACK(...) __VA_ARGS__
// NOLINTEND(bugprone-macro-parentheses)

/// Is told before a system call writes to memory, which fails if that is write-protected.
inline std::atomic<void (*)(const void* place, std::size_t bytes)> writing_watch = nullptr;
inline void before_writing(const void* place, std::size_t bytes) {
  if (const auto watch = writing_watch.load(std::memory_order_acquire)) watch(place, bytes);
}

/// What a call is about.
struct Subject {
  int folder;               ///< Or the file itself, if there is no `path`.
  const char* path;         ///< As the program gave it.
  const char* place;        ///< That, or the job's copy.
  bool wants_more = false;  ///< Than to read.
};

/// Whether `error` may be the truth about the file or the call, which every node would hear. Any
/// other is a fault of the disk or the machine.
bool may_be_true(int error, const Subject& file);

/// The program's call has failed. Gives true if it is to be made again, and otherwise tells Inputs
/// of a fault, which the program may well swallow.
bool calls_for_retry(int error, const Subject& file, bool may_retry);

bool has_failed(std::integral auto outcome) {
  return outcome < 0;
}
inline bool has_failed(const void* outcome) {
  return outcome == nullptr;
}

/// Null unless this thread is running the program's code.
inline Inputs* programs_inputs() {
  return own_work() == Work::kProgram ? Inputs::of_process() : nullptr;
}

/// Makes the real call. The stand-in reports it, so the filter must not.
template <class Call>
auto pass_on(Call call) {
  const Inside inside;
  return call();
}

/// For a report that makes calls of its own. It leaves errno as it was.
template <class Report>
void report(Report make) {
  const int error = errno;
  pass_on(make);
  errno = error;
}

template <class Call>
auto call_watched(const Subject& file, Call call) {
  constexpr int kMostRetries = 100;
  for (int retries = 0;; ++retries) {
    const auto outcome = pass_on(call);
    if (!has_failed(outcome) || own_work() == Work::kRuntime) return outcome;
    const int error = errno;
    if (calls_for_retry(error, file, retries < kMostRetries)) continue;
    errno = error;
    return outcome;
  }
}

template <class Call>
auto read_watched(int descriptor, Call call) {
  return call_watched({descriptor, nullptr, ""}, call);
}

}  // namespace bellows::node
