#include <gtest/gtest.h>

#include <array>
#include <string>

#include "bellows/detail/bytes.hpp"

namespace bellows::detail {
namespace {

struct Source {
  double strength;
  int cell;
};

template <std::size_t kCount>
struct Survey {
  double time;
  std::array<Source, kCount> sources;
  bool is_done;
};

template <std::size_t kCount>
void expect_only_padding_cleared() {
  std::string expected = "xxxxxxxx";
  for (std::size_t n = 0; n < kCount; ++n) expected += "xxxxxxxxxxxx....";
  expected += "x.......";
  std::vector<std::byte> bytes(2 * sizeof(Survey<kCount>), std::byte{0xff});
  clear_padding<Survey<kCount>>(bytes.data(), 2);
  std::string left;
  for (const std::byte byte : bytes) left += byte == std::byte{} ? '.' : 'x';
  EXPECT_EQ(left, expected + expected);
}

TEST(Padding, NoValueIsClearedAfterALongArray) {
  expect_only_padding_cleared<4>();
  expect_only_padding_cleared<5>();
  expect_only_padding_cleared<100>();
}

}  // namespace
}  // namespace bellows::detail
