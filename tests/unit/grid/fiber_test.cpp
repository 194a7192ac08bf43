#include "base/fiber.hpp"

#include <gtest/gtest.h>

#include <exception>

namespace bellows {
namespace {

void pause_in_a_handler(Fiber& fiber, int thrown) try { throw thrown; } catch (int) {
  fiber.pause();
  throw;
}

int thrown_by(Fiber& fiber) try {
  fiber.resume();
  return 0;
} catch (int thrown) {
  return thrown;
}

// As two copies of a time loop do, if it runs a phase from within a `catch`.
TEST(Fiber, EachKeepsTheExceptionThatItIsHandling) {
  Fiber first([&] { pause_in_a_handler(first, 1); });
  Fiber second([&] { pause_in_a_handler(second, 2); });
  first.resume();
  second.resume();
  EXPECT_EQ(std::current_exception(), nullptr);
  EXPECT_EQ(thrown_by(first), 1);
  EXPECT_EQ(thrown_by(second), 2);
}

}  // namespace
}  // namespace bellows
