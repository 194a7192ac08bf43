#include "base/buffer_pool.hpp"

#include <gtest/gtest.h>

#include <chrono>
#include <cstring>
#include <future>
#include <set>

#include "base/buffer.hpp"

namespace bellows {
namespace {

constexpr std::size_t kBlock = 256 << 10;

class Pool : public ::testing::Test {
 protected:
  void SetUp() override {
    pool_.give_back(pool_.take(kBlock), kBlock);
    if (pool_.spare_bytes() == 0) GTEST_SKIP() << "a sanitizer has the pool leave all to malloc";
    pool_.free_beyond(0);
  }

  BufferPool pool_;
};

constexpr std::size_t kLarge = 9 << 20;

TEST_F(Pool, ALargeCopyThatWouldPassTheCeilingWaitsForAnotherToComeBack) {
  pool_.set_ceiling(kLarge / 2, std::chrono::minutes(10));
  std::byte* first = pool_.take_in_turn(kLarge);
  auto second = std::async(std::launch::async, [&] { return pool_.take_in_turn(kLarge); });
  EXPECT_EQ(second.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  pool_.give_back(first, kLarge);
  EXPECT_EQ(second.get(), first);
  EXPECT_EQ(pool_.add_spare({{kLarge, 1}}), 0U);
}

TEST_F(Pool, CopiesThatAreKeptHoldNobodyUpForGood) {
  pool_.set_ceiling(kLarge, std::chrono::milliseconds(10));
  for (int copy = 0; copy < 3; ++copy) pool_.take_in_turn(kLarge);
  EXPECT_EQ(pool_.used_bytes(), 3 * kLarge);
}

TEST(SmallBlocks, AreClearedIfAsked) {
  constexpr std::size_t kSize = 512;
  BufferPool pool;
  pool.clear_small_blocks();
  for (int round = 0; round < 100; ++round) {
    std::byte* const block = pool.take(kSize);
    EXPECT_EQ(std::count(block, block + kSize, std::byte{0}), kSize);
    std::fill_n(block, kSize, std::byte{1});
    pool.give_back(block, kSize);
  }
}

TEST_F(Pool, ReusesASpareUntilItHasLainIdle) {
  std::byte* block = pool_.take(kBlock);
  pool_.give_back(block, kBlock);
  pool_.free_idle(1);
  EXPECT_EQ(pool_.take(kBlock), block);
  pool_.give_back(block, kBlock);
  pool_.free_idle(1);
  EXPECT_EQ(pool_.spare_bytes(), kBlock);
  pool_.free_idle(1);
  EXPECT_EQ(pool_.spare_bytes(), 0);
}

TEST_F(Pool, FreeingABlockLeavesItsNeighboursAsTheyWere) {
  std::vector<std::byte*> blocks;
  for (int i = 0; i < 100; ++i) std::memset(blocks.emplace_back(pool_.take(kBlock)), i, kBlock);
  for (int i = 0; i < 100; ++i) {
    if (i % 3 != 0) pool_.give_back(blocks[i], kBlock);
  }
  pool_.free_beyond(0);
  for (int i = 0; i < 70; ++i) std::memset(pool_.take(kBlock), 255, kBlock);
  for (int i = 0; i < 100; i += 3) {
    EXPECT_EQ(std::set(blocks[i], blocks[i] + kBlock), std::set{static_cast<std::byte>(i)});
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(blocks[i]) % 64, 0);
  }
}

TEST_F(Pool, MakesSparesAheadOfTimeAndKeepsThemWhileTheyAreWanted) {
  const BlockCounts wanted{{kBlock, 3}, {100, 5}};
  EXPECT_EQ(pool_.shortfall(wanted), 3 * kBlock);
  while (pool_.add_spare(wanted) > 0) {
  }
  EXPECT_EQ(pool_.spare_bytes(), 3 * kBlock);
  pool_.keep({{kBlock, 2}});
  pool_.free_idle(0);
  EXPECT_EQ(pool_.shortfall(wanted), kBlock);
  pool_.keep({});
  pool_.free_idle(0);
  EXPECT_EQ(pool_.spare_bytes() + pool_.used_bytes(), 0);
}

TEST_F(Pool, MakesSparesOfEachSizeInProportion) {
  const BlockCounts wanted{{32 << 10, 20}, {48 << 10, 10}};
  for (int made = 0; made < 15; ++made) pool_.add_spare(wanted);
  EXPECT_EQ(pool_.shortfall({{32 << 10, 9}, {48 << 10, 4}}), 0);
}

TEST(Buffer, IsNotRecycledWhileAnotherHoldsIt) {
  Buffer live = Buffer::copy_of("cells");
  const Buffer pinned = live;
  EXPECT_TRUE(live.is_shared());
  Buffer::recycle(std::move(live));
  EXPECT_FALSE(pinned.is_shared());
  EXPECT_NE(Buffer::zeroed(5).data(), pinned.data());
  EXPECT_EQ(pinned.text(), "cells");
}

TEST(PoolOfLists, LengthsThatNeverComeAgainLeaveNoSparesBehind) {
  BufferPool pool;
  for (std::size_t size = 1 << 20; size < (1 << 20) + 100; ++size)
    pool.give_back(pool.take(size), size);
  EXPECT_LT(pool.spare_bytes(), 2U << 20);
}

}  // namespace
}  // namespace bellows
