#include "protocol/bulk/right_of_way.hpp"

#include <gtest/gtest.h>

namespace bellows::protocol {
namespace {

/// What `less` gets of a link, if both always have a chunk to send and it goes whenever it may.
double share_of(wire::Purpose less, wire::Purpose more, bool has_deadline, Seconds chunk_s) {
  constexpr int kChunks = 20'000;
  RightOfWay link;
  link.set_deadline(has_deadline);
  int sent = 0;
  for (int chunk = 0; chunk < kChunks; ++chunk) {
    const Seconds now = chunk * chunk_s;
    const bool may_go = chunk > 0 && now >= link.waits_until(less);
    if (!may_go) link.started(more, now);
    link.carried(may_go ? less : more, 1 << 16, now);
    sent += may_go ? 1 : 0;
  }
  return static_cast<double>(sent) / kChunks;
}

TEST(RightOfWay, EachPurposeKeepsAShare) {
  for (const Seconds chunk_s : {1e-4, 0.02}) {
    EXPECT_NEAR(share_of(wire::SAVE, wire::GROW, false, chunk_s), 0.2, 0.01);
    EXPECT_NEAR(share_of(wire::GROW, wire::RECLAIM, false, chunk_s), 0.5, 0.01);
    EXPECT_NEAR(share_of(wire::GROW, wire::RECLAIM, true, chunk_s), 0.03, 0.005);
    EXPECT_NEAR(share_of(wire::RECLAIM, wire::REPAIR, true, chunk_s), 0.06, 0.005);
    EXPECT_GT(share_of(wire::SAVE, wire::REPAIR, true, chunk_s), 0);
  }
}

TEST(RightOfWay, OneThatOnlyTricklesHoldsNothingUp) {
  RightOfWay link;
  for (int chunk = 0; chunk < 100; ++chunk) link.carried(wire::SAVE, 1 << 20, 1e-3 * chunk);
  link.carried(wire::REPAIR, 1 << 10, 0.1);
  link.carried(wire::SAVE, 1 << 20, 0.1);
  EXPECT_LE(link.waits_until(wire::SAVE), 0.1);
}

}  // namespace
}  // namespace bellows::protocol
