#include <future>
#include <map>
#include <vector>

#include "node/kernel_server.hpp"
#include "node/spot_checks.hpp"
#include "support/programs.hpp"

namespace bellows::grid {
namespace {

/// A row of tiles, whose kernel takes `cost(tile)` on a clock that nothing else moves.
class CheckCosts : public testing::Test {
 protected:
  static constexpr Index kTiles = 100;
  static constexpr Index kSide = 4;

  auto engine_with(const std::function<Seconds(Index)>& cost, Step steps) {
    Program<> program({.extent = {kSide * kTiles, kSide}});
    const auto u = program.field<double>("u");
    program.phase("p").updates(u).kernel([=, this](auto& tile) {
      const Index place = tile.box().lower[0] / kSide;
      now += cost(place);
      ++runs[place];
    });
    return engine_of(node::with_spot_checks(repeated(program, steps), [this] { return now; }),
                     Triple{kSide, kSide, 1});
  }

  Seconds now = 0;
  std::map<Index, Step> runs;
};

// By its turn, its price is long forgotten behind those of the cheap tiles.
Seconds with_one_costly_tile(Index place) {
  return place == 3 ? 2 : 0.02;
}

TEST_F(CheckCosts, ACostlyTileIsNotCheckedAtTheCheapOnesPrice) {
  constexpr Step kSteps = 400;
  run_to_end(engine_with(with_one_costly_tile, kSteps));
  EXPECT_EQ(runs[3], kSteps);
  EXPECT_GT(runs[0], kSteps);
}

TEST_F(CheckCosts, ACostlyTileStillGetsItsTurn) {
  constexpr Step kSteps = 6000;
  run_to_end(engine_with(with_one_costly_tile, kSteps));
  EXPECT_GT(runs[3], kSteps);
}

// A tile that first has items in the second superstep, as one does that has just moved here.
TEST(ListTurns, OneThatIsTakenLateDoesNotPutOffTheNext) {
  Program<> program({.extent = {8, 8}});
  const auto u = program.field<double>("u");
  const auto items = program.tile_list<Index>("items");
  Seconds now = 0;
  std::map<Step, int> runs;
  const auto pass = program.phase("pass").any_box().reads(items).updates(u).kernel([&](auto& tile) {
    now += 1;
    ++runs[tile.step()];
  });
  const auto fill = program.phase("fill").updates(items).kernel(
      [=](auto& tile) { tile.write(items).push_back(1); });
  program.loop([=](auto& loop) {
    loop.run(loop.step() == 1 ? fill : pass);
    return loop.step() < 70;
  });
  run_to_end(engine_of(node::with_spot_checks(program.definition(), [&] { return now; }),
                       Triple{8, 8, 1}));
  std::vector<Step> checked;
  for (const auto& [step, count] : runs) {
    if (count > 1) checked.push_back(step);
  }
  EXPECT_THAT(checked, testing::ElementsAre(1, 3, 4, 16, 64));
}

/// One superstep of the middle tile, which is owed a check.
class Debut final : public protocol::KernelSource {
 public:
  explicit Debut(std::function<void()> kernel) : kernel_(std::move(kernel)) {}

  std::size_t ready() const override { return waiting_; }
  std::size_t assigned() const override { return waiting_; }
  std::optional<Step> assigned_step(std::uint32_t) const override { return 0; }
  std::span<const TileId> take(std::uint32_t) override {
    return std::span(&tile_, std::exchange(waiting_, 0));
  }
  bool copy_pinned(std::uint32_t, std::size_t) override { return false; }
  void compute(std::uint32_t, std::size_t) override { kernel_(); }
  void computed(std::uint32_t, std::span<const Seconds> times, Seconds) override {
    took.set_value(times.front());
  }
  std::vector<std::span<const std::byte>> memory_to_move(std::uint32_t, std::size_t) override {
    return {};
  }
  void exchange(std::uint32_t) override {}
  void exchanged(std::uint32_t) override {}
  bool take_alarm() override { return false; }

  std::promise<Seconds> took;

 private:
  std::function<void()> kernel_;
  TileId tile_ = 0;
  std::size_t waiting_ = 1;
};

// By the checks' own clock they take far longer than the real one has run.
TEST_F(CheckCosts, AreNoPartOfWhatATileIsTakenToCost) {
  const auto engine = engine_with([](Index) { return 1e6; }, 1);
  const auto source = std::make_shared<Debut>([&] { run_to_end(engine); });
  node::ThreadPool pool("compute", 1, 0);
  node::KernelServer server(pool, 1, nullptr, [] {});
  server.serve(source);
  EXPECT_EQ(source->took.get_future().get(), 0);
  ASSERT_TRUE(pool.wait_until_idle(600));
  EXPECT_GT(runs[kTiles / 2], 1);
}

}  // namespace
}  // namespace bellows::grid
