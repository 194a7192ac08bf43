#include <gtest/gtest.h>

#include "base/types.hpp"

namespace bellows {
namespace {

TEST(SharedBytes, AreCopiedOnlyForTheSakeOfAnotherHolder) {
  const Bytes cells(1000, 'x');
  SharedBytes shared = share(cells);
  const char* const place = shared->data();
  EXPECT_EQ(unshare(shared), cells);
  EXPECT_EQ(*shared, cells);
  const Bytes taken = unshare(std::move(shared));
  EXPECT_EQ(static_cast<const void*>(taken.data()), place);
}

}  // namespace
}  // namespace bellows
