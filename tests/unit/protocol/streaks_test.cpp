#include "protocol/core/streaks.hpp"

#include <gtest/gtest.h>

namespace bellows::protocol {
namespace {

/// One save a second, of which one in `gap` fails. Says whether the node was ever found at fault.
bool is_blamed(int gap, bool is_out_of_room) {
  Streaks streaks;
  for (int second = 0; second < 10 * gap; ++second) {
    const bool fails = second % gap == 0;
    streaks.note(Chore::kSave, fails ? "it failed" : "", second, fails && is_out_of_room);
    if (streaks.keeps_failing(Chore::kSave)) return true;
  }
  return false;
}

TEST(Streaks, AFullDiskIsFoundThoughFewSavesSpill) {
  EXPECT_TRUE(is_blamed(45, true));
}

TEST(Streaks, MishapsFarApartAreNoLastingFault) {
  EXPECT_FALSE(is_blamed(45, false));
  EXPECT_FALSE(is_blamed(3600, true));
}

}  // namespace
}  // namespace bellows::protocol
