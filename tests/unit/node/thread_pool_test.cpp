#include "node/thread_pool.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>
#include <set>

namespace bellows::node {
namespace {

TEST(ThreadPool, OneThreadKeepsTheOrder) {
  std::vector<int> order;
  ThreadPool pool("test", 1, 0);
  for (int n = 0; n < 1000; ++n) pool.post([&, n](const std::string&) { order.push_back(n); });
  ASSERT_TRUE(pool.wait_until_idle(60));
  EXPECT_EQ(order.size(), 1000U);
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TEST(ThreadPool, GrowsToItsLimitAndNoFurther) {
  std::latch together(4);
  std::mutex mutex;
  std::set<std::string> threads;
  ThreadPool pool("test", 4, 0);
  for (int n = 0; n < 100; ++n) {
    pool.post([&, n](const std::string& thread) {
      if (n < 4) together.arrive_and_wait();
      const std::lock_guard lock(mutex);
      threads.insert(thread);
    });
  }
  ASSERT_TRUE(pool.wait_until_idle(60));
  EXPECT_EQ(threads.size(), 4U);
}

TEST(ThreadPool, CancellingWaitsForNothingAndDropsWhatHasNotBegun) {
  std::latch begun(1);
  std::latch may_end(1);
  ThreadPool pool("test", 1, 0);
  pool.post([&](const std::string&) {
    begun.count_down();
    may_end.wait();
  });
  pool.post([](const std::string&) { ADD_FAILURE(); });
  begun.wait();
  pool.cancel();
  pool.post([](const std::string&) { ADD_FAILURE(); });
  EXPECT_FALSE(pool.wait_until_idle(0));
  may_end.count_down();
  EXPECT_TRUE(pool.wait_until_idle(60));
}

}  // namespace
}  // namespace bellows::node
