// As if the compiler could not clear padding, which is so of clang++.
#define __builtin_clear_padding(pointer)  // NOLINT(bugprone-reserved-identifier)

#include <gtest/gtest.h>

#include "bellows/detail/bytes.hpp"

namespace bellows::detail {
namespace {

struct Empty {};

TEST(Padding, AnEmptyTypeIsZeroWithAnyCompiler) {
  auto byte = std::byte{0x47};
  clear_padding<Empty>(&byte, 1);
  EXPECT_EQ(byte, std::byte{});
}

}  // namespace
}  // namespace bellows::detail
