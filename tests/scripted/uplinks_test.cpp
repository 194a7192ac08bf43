// A grow onto a rack of its own, most of which is put off until the uplink has room.

#include <algorithm>
#include <ranges>

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::IsEmpty;

class Uplinks : public Script {
 protected:
  static constexpr int kRack = 8;

  void begin_growing() {
    begin(kRack, kRack, kRack);
    for (int number = kRack; number < 2 * kRack; ++number) start(number);
    run_until([&] { return !cluster().record().resizes().empty(); });
  }
  bool all_work_from(int first) {
    return std::ranges::all_of(std::views::iota(first, 2 * kRack), [&](int n) { return works(n); });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Uplinks, ::testing::Range(1, 9));

TEST_P(Uplinks, SomeNewcomersWorkWhileOthersWait) {
  begin_growing();
  run_until_event("resize_commit");
  EXPECT_FALSE(all_work_from(kRack));
  run_until([&] { return all_work_from(kRack); });
  EXPECT_THAT(events("resize_abort"), IsEmpty());
}

TEST_P(Uplinks, TheLossOfANewcomerHoldsUpNoOther) {
  begin_growing();
  node(kRack).crash();
  run_until([&] { return all_work_from(kRack + 1); });
  EXPECT_THAT(events("rollback"), IsEmpty());
}

TEST_P(Uplinks, WhatWasPutOffOutlivesTheCoordinator) {
  begin_growing();
  node(0).crash();
  run_until([&] { return all_work_from(1); });
}

}  // namespace
}  // namespace bellows::sim
