#include <gtest/gtest.h>

#include <limits>

#include "grid/reduce/partial.hpp"
#include "grid/user_code.hpp"
#include "grid/validate.hpp"
#include "net/frames.hpp"
#include "protocol/coordinator/lookahead.hpp"
#include "wire/message.pb.h"

namespace bellows {
namespace {

/// Each of so many sums is as long as one can be.
grid::Partial with_longest_sums(std::size_t count, const std::string& line) {
  const grid::ReductionSpec sums{.size = count};
  const auto all = [&](double value) {
    const std::vector values(sums.size, value);
    const auto bytes = std::as_bytes(std::span(values));
    return grid::Column(sums, {bytes.begin(), bytes.end()});
  };
  grid::Partial last(0, {all(std::numeric_limits<double>::max())}, {line});
  last.merge({1, {all(std::numeric_limits<double>::denorm_min())}, {}});
  return last;
}

std::size_t most_longest_sums() {
  return grid::kMaxPartialBytes / with_longest_sums(1, "").columns().at(0).values().size();
}

TEST(LargestMessage, LongerSumsAreDroppedAndStopTheJob) {
  const grid::Partial dropped = with_longest_sums(most_longest_sums() + 1, "");
  EXPECT_LT(dropped.encode().size(), 100);
  EXPECT_THROW(grid::Partial::decode(dropped.encode())->check_size(), Error);
}

TEST(LargestMessage, AFrameHoldsTheLargestTallyThatAProgramCanCause) {
  const std::string line(grid::kMaxOutputBytes - grid::kLineOverheadBytes, 'x');
  const grid::Partial last = with_longest_sums(most_longest_sums(), line);

  wire::Message message;
  auto& tally = *message.mutable_tally()->mutable_step();
  tally.set_partial(last.encode());
  for (std::size_t step = 1; step < protocol::tuning::kStepsInStretch; ++step)
    tally.add_earlier()->set_partial(grid::Partial(0, {}, {line}).encode());
  EXPECT_GT(tally.partial().size(), 2 * line.size());
  EXPECT_LT(message.ByteSizeLong() + (1 << 20), net::kMaxFrameBytes);
}

TEST(LargestMessage, TheOutputOfMembersInTheirLongestStretchFitsOne) {
  EXPECT_LT(protocol::tuning::kStepsInMembersStretch * grid::kMaxBoxOutputBytes + (8 << 20),
            net::kMaxFrameBytes);
}

TEST(LargestMessage, ALongStretchHasNoMoreOutputThanAShortOne) {
  using namespace protocol::tuning;
  EXPECT_LE(kStepsInLongStretch * grid::kMaxBoxOutputBytes,
            kStepsInStretch * grid::kMaxOutputBytes);
  const auto half = [](TileId tile) {
    grid::Partial partial(tile, {}, {std::string(grid::kMaxBoxOutputBytes / 2, 'x')});
    partial.hold_to_long_stretch();
    return *grid::Partial::decode(partial.encode());
  };
  grid::Partial total = half(0);
  EXPECT_EQ(total.lines().size(), 1);
  total.merge(half(1));
  EXPECT_THROW(total.lines(), Error);
}

}  // namespace
}  // namespace bellows
