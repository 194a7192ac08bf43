#include "protocol/work/save/piece_size.hpp"

#include <gtest/gtest.h>

#include <random>

namespace bellows::protocol {
namespace {

/// Some nodes behind one link, all writing in step with each other.
struct Path {
  double bytes_per_s = 3e9;
  double part_bytes = 24e9;
  int writers = 1;
  Seconds latency = 0.003;
  Seconds jitter = 0;
  Seconds seeds_queue = 0;  ///< Stands in the link after the first second.
  bool rate_known = false;
  Seconds turn = 0;  ///< What each piece waits for.
};

struct Outcome {
  Seconds took = 0;
  Seconds longest_queue = 0;  ///< Of the pieces' own making.
};

Outcome write(const Path& path) {
  PieceSize size(static_cast<std::uint64_t>(path.part_bytes), 300);
  std::minstd_rand random(1);
  Outcome outcome;
  for (double left = path.part_bytes; left > 0;) {
    const auto bytes = size.next(path.rate_known ? path.bytes_per_s : 0);
    const Seconds queue = static_cast<double>(bytes) * path.writers / path.bytes_per_s;
    const Seconds seeds = outcome.took > 1 ? path.seeds_queue : 0;
    const Seconds took =
        path.latency + queue + seeds + path.jitter * std::generate_canonical<double, 32>(random);
    size.arrived(bytes, took, seeds > 0);
    left -= static_cast<double>(bytes);
    size.waited(path.turn, took);
    outcome.took += path.turn + took;
    outcome.longest_queue = std::max(outcome.longest_queue, queue);
  }
  return outcome;
}

TEST(PieceSize, UsesMostOfAnIdleLinkAndLeavesItsQueueShort) {
  for (const double bytes_per_s : {1e6, 9e6, 3e9}) {
    for (const bool rate_known : {false, true}) {
      const auto outcome = write(
          {.bytes_per_s = bytes_per_s, .part_bytes = 7.5 * bytes_per_s, .rate_known = rate_known});
      EXPECT_LT(outcome.took, 7.5 / 0.7) << bytes_per_s;
      EXPECT_LT(outcome.longest_queue, 0.015) << bytes_per_s;
    }
  }
}

TEST(PieceSize, KeepsASharedUplinksQueueShort) {
  EXPECT_LT(write({.writers = 8, .rate_known = true}).longest_queue, 0.015);
}

TEST(PieceSize, GivesWayToSeedsButStillGetsDone) {
  const auto outcome = write({.seeds_queue = 0.005});
  EXPECT_GT(outcome.took, 200);
  EXPECT_LT(outcome.took, 310);
}

TEST(PieceSize, IsDoneInTimeThoughTheServerIsSlowToAnswer) {
  const auto outcome =
      write({.bytes_per_s = 1e8, .part_bytes = 6e9, .latency = 0.15, .rate_known = true});
  EXPECT_LT(outcome.took, 310);
  EXPECT_LT(outcome.longest_queue, 0.07);
}

TEST(PieceSize, IsNotStarvedByAnErraticServer) {
  EXPECT_LT(write({.latency = 0.02, .jitter = 0.2}).took, 700);
}

/// A node makes one call to the disk at a time, and a snapshot's are long.
TEST(PieceSize, IsDoneInTimeThoughEachPieceWaitsForItsTurn) {
  EXPECT_LT(write({.bytes_per_s = 1e8, .part_bytes = 6e9, .turn = 1}).took, 330);
}

}  // namespace
}  // namespace bellows::protocol
