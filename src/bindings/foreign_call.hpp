#pragma once

#include <csetjmp>
#include <exception>
#include <thread>
#include <type_traits>

#include "node/computation/open_units.hpp"

namespace bellows::bindings {

/// One call of a program's function through the C interface. No exception may unwind through that
/// function: it may have no unwind tables, or be an interpreter, with a stack of its own to undo.
///
/// So what the runtime throws inside it is caught at the interface, and thrown again once the
/// function has been left: by a jump, or if it has asked for that, by its own return.
class ForeignCall {
 public:
  explicit ForeignCall(bool returns_by_itself) : returns_by_itself_(returns_by_itself) {}
  ForeignCall(const ForeignCall&) = delete;
  ForeignCall& operator=(const ForeignCall&) = delete;

  /// Calls the program's function. `function` may own nothing that needs a destructor.
  template <class Function>
  void run(const Function& function) {
    set_current(this);
    if (setjmp(exit_) == 0) function();
    set_current(nullptr);
    if (error_) std::rethrow_exception(error_);
  }

  /// Does what the function has asked of the runtime. After a failure it does nothing, and gives
  /// zeros. Its caller may own nothing that needs a destructor either.
  template <class Action>
  std::invoke_result_t<Action> serve(const Action& action) {
    try {
      if (!error_) return action();
    } catch (...) {
      error_ = std::current_exception();
    }
    if (!can_return()) {
      units_.end();
      std::longjmp(exit_, 1);
    }
    set_current(this);
    return std::invoke_result_t<Action>();
  }

  bool has_failed() const { return error_ != nullptr; }

  /// The one that this thread is in, or null. A loop's body is not current while it waits, and may
  /// go on in another thread.
  static ForeignCall* current();
  static void set_current(ForeignCall* call);

 private:
  bool can_return() const;

  const bool returns_by_itself_;
  const std::thread::id thread_ = std::this_thread::get_id();
  std::exception_ptr error_;
  node::OpenUnits units_;
  std::jmp_buf exit_;
};

}  // namespace bellows::bindings
