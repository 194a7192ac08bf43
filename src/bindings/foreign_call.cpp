#include "bindings/foreign_call.hpp"

#include <fmt/core.h>

#include <cstdlib>

#include "base/check.hpp"
#include "bellows/bellows.h"
#include "bellows/unchecked.h"
#include "node/entry.hpp"
#include "node/state/freeze.hpp"

namespace bellows::bindings {
namespace {

thread_local ForeignCall* current_call = nullptr;

}  // namespace

// Not inlined, so that no caller keeps the variable's address across a change of thread.
[[gnu::noinline]] ForeignCall* ForeignCall::current() {
  return current_call;
}

[[gnu::noinline]] void ForeignCall::set_current(ForeignCall* call) {
  current_call = call;
  node::OpenUnits::set_current(call != nullptr ? &call->units_ : nullptr);
}

/// An interpreter can go on only in the thread that called it. A node ends its waiting loop in
/// another when it exits, after that thread has gone.
[[gnu::noinline]] bool ForeignCall::can_return() const {
  return returns_by_itself_ && thread_ == std::this_thread::get_id();
}

}  // namespace bellows::bindings

using bellows::bindings::ForeignCall;

void bellows_fail(const char* message) {
  if (ForeignCall* const call = ForeignCall::current())
    return call->serve([&] { throw bellows::Error("{}", message); });
  fmt::print(stderr, "bellows: {}\n", message);
  std::exit(EXIT_FAILURE);
}

void bellows_note_state(const char* variable) {
  if (ForeignCall* const call = ForeignCall::current())
    call->serve([&] { bellows::node::refuse_change(variable); });
}

/// For the Python module alone, as are the next two.
extern "C" void bellows_note_object(const char* name, const void* place, size_t bytes) {
  bellows::node::note_object(name, place, bytes);
}

extern "C" void bellows_note_handle(const char* name, const void* place, size_t bytes) {
  bellows::node::note_handle(name, place, bytes);
}

extern "C" bool bellows_is_vouched_for(const char* variable) {
  return bellows::node::is_vouched_for(variable);
}

void bellows_unchecked_environment(const char* name) {
  bellows::node::unchecked_environment().insert(name);
}

bool bellows_must_return() {
  const ForeignCall* const call = ForeignCall::current();
  return call != nullptr && call->has_failed();
}
