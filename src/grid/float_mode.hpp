#pragma once

#include <cfenv>

namespace bellows::grid {

/// The floating-point traps that main() turned on. They are for the program's own code alone, since
/// the runtime reckons with infinities.
inline int program_traps = 0;

/// Call this before the runtime starts any thread.
inline void set_traps_aside() {
  program_traps |= fegetexcept();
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
    feclearexcept(program_traps);  // The x87 unit would trap for what the runtime has raised.
    feenableexcept(program_traps);
  }
  ~FloatModeGuard() { fesetmode(&mode_); }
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
