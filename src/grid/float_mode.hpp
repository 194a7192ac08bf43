#pragma once

#include <cfenv>

namespace bellows::grid {

/// Puts back the thread's floating-point mode: its rounding, and whether it flushes to zero. What
/// one call of the program's code sets would otherwise reach whichever calls that thread makes
/// next, and those differ with the layout, and after a recovery.
class FloatModeGuard {
 public:
  FloatModeGuard() { fegetmode(&mode_); }
  ~FloatModeGuard() { fesetmode(&mode_); }
  FloatModeGuard(const FloatModeGuard&) = delete;
  FloatModeGuard& operator=(const FloatModeGuard&) = delete;

 private:
  femode_t mode_{};
};

}  // namespace bellows::grid
