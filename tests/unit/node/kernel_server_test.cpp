#include "node/kernel_server.hpp"

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <future>

namespace bellows::node {
namespace {

constexpr Seconds kPatience = 600;

/// Assigned kernels that do nothing.
class Assigned final : public protocol::KernelSource {
 public:
  explicit Assigned(std::size_t count) : waiting_(count) {}

  std::size_t ready() const override { return waiting_; }
  std::size_t assigned() const override { return waiting_; }
  std::optional<Step> assigned_step(std::uint32_t) const override { return 0; }
  std::span<const TileId> take(std::uint32_t) override {
    static constexpr std::array<TileId, 1> kTile{};
    if (waiting_ == 0) return {};
    --waiting_;
    return kTile;
  }
  bool copy_pinned(std::uint32_t, std::size_t) override { return false; }
  void compute(std::uint32_t, std::size_t) override {}
  void computed(std::uint32_t, std::span<const Seconds>, Seconds) override { ++ended; }
  std::vector<std::span<const std::byte>> memory_to_move(std::uint32_t, std::size_t) override {
    return {};
  }
  void exchange(std::uint32_t) override {}
  void exchanged(std::uint32_t) override {}
  bool take_alarm() override { return false; }

  std::atomic<std::size_t> ended = 0;

 private:
  std::size_t waiting_;
};

bool comes(std::promise<void>& promise) {
  return promise.get_future().wait_for(std::chrono::duration<Seconds>(kPatience)) ==
         std::future_status::ready;
}

TEST(KernelServer, WakesTheProtocolAfterTheLastAssignedKernel) {
  constexpr std::size_t kCount = 1000;
  const auto source = std::make_shared<Assigned>(kCount);
  std::promise<void> heard;
  std::atomic<bool> has_heard = false;
  ThreadPool pool("compute", 3, 0);
  KernelServer server(pool, 3, nullptr, [&] {
    if (source->ended == kCount && !has_heard.exchange(true)) heard.set_value();
  });
  server.serve(source);
  EXPECT_TRUE(comes(heard));
  ASSERT_TRUE(pool.wait_until_idle(kPatience));
}

TEST(KernelServer, ATaskDoesNotWaitUntilAssignedKernelsRunOut) {
  std::promise<void> ran;
  ThreadPool pool("compute", 1, 0);
  KernelServer server(pool, 1, nullptr, [] {});
  server.serve(std::make_shared<Assigned>(SIZE_MAX));
  server.post([&](const std::string&) { ran.set_value(); });
  EXPECT_TRUE(comes(ran));
  server.serve(nullptr);
  ASSERT_TRUE(pool.wait_until_idle(kPatience));
}

}  // namespace
}  // namespace bellows::node
