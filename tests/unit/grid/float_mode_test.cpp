#include "grid/float_mode.hpp"

#include <gtest/gtest.h>
#include <xmmintrin.h>

#include <csignal>
#include <cstdlib>
#include <limits>

namespace bellows::grid {
namespace {

void trap_denormals_in_main() {
  _mm_setcsr(_mm_getcsr() & ~_MM_MASK_DENORM);
  set_traps_aside();
}

[[noreturn]] void use_a_denormal() {
  const volatile double tiny = std::numeric_limits<double>::denorm_min();
  std::_Exit(tiny + 1 == 1 ? 0 : 1);
}

TEST(FloatModeDeathTest, TheTrapForDenormalsIsOffInTheRuntime) {
  const auto run = [] {
    trap_denormals_in_main();
    {
      const FloatModeGuard in_a_call;
    }
    use_a_denormal();
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "");
}

TEST(FloatModeDeathTest, TheTrapForDenormalsIsOnInTheProgramsCalls) {
  const auto run = [] {
    std::signal(SIGFPE, [](int number) { std::_Exit(number); });
    trap_denormals_in_main();
    const FloatModeGuard in_a_call;
    use_a_denormal();
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(SIGFPE), "");
}

TEST(FloatModeDeathTest, WhatWasRaisedWithoutATrapDoesNotTrapLater) {
  const auto run = [] {
    feenableexcept(FE_DIVBYZERO);
    set_traps_aside();
    const FloatModeGuard in_a_call;
    volatile long double number = 0;
    {
      const FloatModeGuard in_its_kernel;
      fedisableexcept(FE_DIVBYZERO);
      number = 1 / number;
    }
    number = number + 1;
    std::_Exit(fegetexcept() == FE_DIVBYZERO ? 0 : 1);
  };
  EXPECT_EXIT(run(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace bellows::grid
