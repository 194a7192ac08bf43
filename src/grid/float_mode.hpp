#pragma once

#include <cfenv>

namespace bellows::grid {

/// The floating-point traps that main() turned on. They are for the program's own code alone, since
/// the runtime reckons with infinities.
inline int program_traps = 0;

/// That of denormal operands, which the C library leaves out of FE_ALL_EXCEPT.
inline constexpr int kDenormalTrap = 2;

inline bool has_denormal_trap(const femode_t& mode) {
  return (mode.__mxcsr & kDenormalTrap << 7) == 0;
}

inline void set_denormal_trap(femode_t mode, bool is_on) {
  const unsigned mask = is_on ? 0 : kDenormalTrap;
  mode.__control_word |= kDenormalTrap;  // The x87 unit's flag could not be cleared.
  mode.__mxcsr = (mode.__mxcsr & ~(kDenormalTrap << 7)) | mask << 7;
  fesetmode(&mode);
}

/// Call this before the runtime starts any thread.
inline void set_traps_aside() {
  femode_t mode{};
  fegetmode(&mode);
  program_traps |= fegetexcept() | (has_denormal_trap(mode) ? kDenormalTrap : 0);
  set_denormal_trap(mode, false);
  fedisableexcept(FE_ALL_EXCEPT);
}

/// Turns on the program's traps. It puts back the thread's floating-point mode: its rounding, and
/// whether it flushes to zero. What one call of the program's code sets would otherwise reach
/// whichever calls that thread makes next, and those differ with the layout, and after a recovery.
class FloatModeGuard {
 public:
  FloatModeGuard() {
    fegetmode(&mode_);
    if (program_traps == 0) return;
    if ((program_traps & kDenormalTrap) != 0) set_denormal_trap(mode_, true);
    feclearexcept(program_traps);  // The x87 unit would trap for what the runtime has raised.
    feenableexcept(program_traps);
  }
  ~FloatModeGuard() {
    // Within another guard, the x87 unit would trap for what was raised while a trap was lifted.
    if (const int traps = ~mode_.__control_word & FE_ALL_EXCEPT) feclearexcept(traps);
    fesetmode(&mode_);
  }
  FloatModeGuard(const FloatModeGuard&) = delete;
  FloatModeGuard& operator=(const FloatModeGuard&) = delete;

 private:
  femode_t mode_{};
};

/// As FloatModeGuard, but with no traps. What is raised meanwhile is forgotten.
class TraplessGuard {
 public:
  TraplessGuard() { feholdexcept(&environment_); }
  ~TraplessGuard() { fesetenv(&environment_); }
  TraplessGuard(const TraplessGuard&) = delete;
  TraplessGuard& operator=(const TraplessGuard&) = delete;

 private:
  fenv_t environment_{};
};

}  // namespace bellows::grid
