#include "protocol/coordinator/lookahead.hpp"

#include <gtest/gtest.h>

#include "bellows/bellows.hpp"
#include "grid/program.hpp"

namespace bellows::protocol {
namespace {

constexpr Seconds kStep = 1e-4;

/// Has made its decisions from the start of a program that runs phase 0 so often in a row, and then
/// reduces.
Lookahead looking_at(Index members, int in_a_row, bool is_for_skewing) {
  Program program({.extent = {8, 8}});
  program.members(members);
  const auto u = program.field<float>("u");
  const Phase step = program.phase("step").any_box().updates(u).kernel([](auto&) {});
  const Phase sum = program.phase("sum").reduces(program.sum<double>()).kernel([](auto&) {});
  program.loop([=](auto& loop) {
    for (int done = 0; done < in_a_row; ++done) loop.run(step);
    loop.run(sum);
    return true;
  });
  const auto definition = program.definition();
  const auto engine = grid::make_engine(definition, grid::describe(*definition, Triple{8, 8, 1}));
  Lookahead lookahead(members);
  lookahead.timed(0, kStep, Lookahead::LongStretch{1, is_for_skewing});
  lookahead.decide(*engine, 1, engine->first_decision(), {}, true);
  return lookahead;
}

TEST(Lookahead, MembersGoFurtherThanOneGridBeforeTheyWaitForEachOther) {
  EXPECT_EQ(looking_at(1, 1000, true).stretch(0, 1000), tuning::kStepsInLongStretch);
  EXPECT_EQ(looking_at(8, 1000, true).stretch(0, 1000), tuning::kStepsInMembersStretch);
}

TEST(Lookahead, SmallMembersThatOftenReduceAreLeftToOpenOrders) {
  EXPECT_FALSE(looking_at(8, 3, false).does_better(0));
  EXPECT_TRUE(looking_at(8, 100, false).does_better(0));
  EXPECT_TRUE(looking_at(8, 3, true).does_better(0));
}

}  // namespace
}  // namespace bellows::protocol
