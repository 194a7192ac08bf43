#pragma once

#include <cstdint>
#include <set>
#include <vector>

namespace bellows::node {

/// The Fortran units that one call of the program has opened, and its WRITEs that are under way. A
/// call that is left by a jump, as in a rollback, would leave them so for its repeat to find.
/// fortran_calls.cpp fills this in.
struct OpenUnits {
  std::set<std::int32_t> units;  ///< They may have been closed.
  std::vector<void*> writes;
  void (*end_all)(OpenUnits&) = nullptr;

  /// Just before the jump, since a WRITE lies on the call's stack.
  void end() {
    if (end_all != nullptr) end_all(*this);
  }

  /// Those of the call that this thread is in, or null.
  static OpenUnits* current();
  static void set_current(OpenUnits* units);
};

}  // namespace bellows::node
