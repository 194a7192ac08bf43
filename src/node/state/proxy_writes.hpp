#pragma once

#include <cstddef>

#include "base/types.hpp"
#include "node/state/store_instruction.hpp"

// A lock, a count of references or a vouched counter may share its page with frozen memory. If the
// page were opened for it, any call could write there unseen. So the handler of the fault writes in
// the thread's stead, and the page stays protected. See journal/calls-take-turns.md.

namespace bellows::node {

/// Writes to a protected page, as a debugger does. False if Linux will not.
/// One thread at a time may call it.
bool write_by_proxy(const Store& store);

/// Such a write takes microseconds. So a thread that makes very many does better to take the turn.
class ProxyAllowance {
 public:
  void begin_call();
  /// False if there is none left.
  bool spend();

 private:
  int spent_ = 0;
  Seconds since_ = 0;
  int calls_without_ = 0;
};

}  // namespace bellows::node
