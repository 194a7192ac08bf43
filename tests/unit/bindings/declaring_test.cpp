#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <limits>

#include "bindings/c_program.hpp"

namespace bellows::bindings {
namespace {

std::string mistake_with(bellows_type type, double outside) {
  const std::array<std::int64_t, 1> extent{8};
  const std::unique_ptr<bellows_program> program(bellows_create(1, extent.data(), nullptr));
  const bellows_field_options options{.outside = outside};
  bellows_add_field(program.get(), "u", type, &options);
  return program->mistake;
}

TEST(Declaring, RefusesAnOutsideValueThatMayHaveLostItsDigits) {
  constexpr auto kGreatest = static_cast<double>(std::numeric_limits<std::int64_t>::max());
  EXPECT_THAT(mistake_with(BELLOWS_INT64, kGreatest), testing::HasSubstr("integer_outside"));
  EXPECT_THAT(mistake_with(BELLOWS_INT32, 0x1p31), testing::HasSubstr("does not fit"));
  EXPECT_EQ(mistake_with(BELLOWS_INT32, -0x1p31), "");
  EXPECT_EQ(mistake_with(BELLOWS_DOUBLE, kGreatest), "");
}

}  // namespace
}  // namespace bellows::bindings
