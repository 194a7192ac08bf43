// Dataflows that skew, on regions of any shape, with their threads' turns in any order.

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "protocol/work/tiles/dataflow.hpp"
#include "support/programs.hpp"

namespace bellows::protocol {
namespace {

constexpr Step kSteps = 40;
constexpr std::uint32_t kThreads = 3;

/// Any cell that is read too early or too late changes all that follow.
std::shared_ptr<const grid::Definition> mixer(const Grid& grid, const Halo& halo) {
  Program<> program(grid);
  const auto now = program.field<std::uint32_t>("now");
  const auto before = program.field<std::uint32_t>("before");
  program.start([=](auto& tile) {
    tile.for_each(
        [&](Index i, Index j, Index k) { tile.write(now)(i, j, k) = i + 99 * j + 9999 * k; });
  });
  const Index depth = halo.depth;
  const Index deep = grid.extent.size() > 2 ? depth : 0;
  auto phase = program.phase("mix").any_box();
  phase.reads(now, halo).updates(before).swaps(now, before).kernel([=](auto& tile) {
    const auto u = tile.read(now);
    const auto next = tile.write(before);
    tile.for_each([&](Index i, Index j, Index k) {
      auto sum = static_cast<std::uint32_t>(next(i, j, k) + tile.step());
      const auto mix = [&](Index x, Index y, Index z) { sum = sum * 31 + u(i + x, j + y, k + z); };
      for (const Index way : {-1, 1}) {
        mix(way * depth, 0, 0);
        mix(0, way * depth, 0);
        mix(0, 0, way * deep);
        if (halo.corners) mix(way * depth, -way * depth, way * deep);
      }
      next(i, j, k) = sum ^ sum >> 13;
    });
  });
  return grid::repeated(program, kSteps);
}

class Sweeps : public ::testing::TestWithParam<int> {
 protected:
  struct Node {
    std::vector<TileId> ids;
    std::unique_ptr<Dataflow> dataflow;
    std::array<int, kThreads> stage{};  ///< How far each thread is in its turn.
    std::array<std::size_t, kThreads> taken{};
    std::size_t arrived = 0;
  };

  int up_to(int most) { return 1 + static_cast<int>(random_() % most); }

  void SetUp() override {
    Grid grid{{12 + up_to(12), 20 + up_to(30)}, {up_to(3) == 1, up_to(3) == 1}};
    if (up_to(4) > 1) {
      grid.extent.push_back(12 + up_to(20));
      grid.periodic[2] = up_to(3) == 1;
    }
    const Halo halo{.depth = up_to(2), .corners = up_to(2) == 1};
    engine_ = grid::engine_of(mixer(grid, halo), Triple{4 + up_to(9), 4 + up_to(12), 4 + up_to(9)});
    const TileId count = engine_->tiling().tile_count();
    nodes_.resize(up_to(3));
    for (TileId id = 0; id < count; ++id) {
      const bool strays = up_to(12) == 1;
      owners_.push_back(strays ? up_to(6) % nodes_.size() : id * nodes_.size() / count);
      nodes_[owners_.back()].ids.push_back(id);
      tiles_.push_back(engine_->start(id));
    }
    for (Node& node : nodes_) {
      std::vector<Dataflow::Member> members;
      for (const TileId id : node.ids) members.push_back({{.id = id}, tiles_[id]});
      node.dataflow = std::make_unique<Dataflow>(*engine_, std::move(members), kThreads,
                                                 [this] { return now_ += tick_s_(); });
    }
    for (const auto& tile : tiles_) deliver(tile->faces());
  }

  void deliver(std::vector<grid::Face> faces) {
    for (grid::Face& face : faces) {
      Node& node = nodes_[owners_[face.tile]];
      const auto index = std::ranges::find(node.ids, face.tile) - node.ids.begin();
      node.dataflow->add(index, std::move(face));
    }
  }

  void allow(Step from, Step to, int band = 0) {
    std::vector<SharedCursor> cursors;
    for (Step step = from; step < to; ++step) {
      auto cursor = std::make_shared<wire::Cursor>();
      cursor->set_step(step);
      cursor->set_globals(engine_->first_decision().globals);
      cursors.push_back(cursor);
    }
    for (Node& node : nodes_) {
      const grid::Pattern pattern{band > 0 ? band : up_to(4), up_to(4), up_to(3), up_to(8),
                                  static_cast<std::uint32_t>(up_to(3))};
      SkewTuner::Choice skew{.from = std::min(to - 1, from + up_to(3) - 1)};
      if (up_to(6) > 1 || band > 0)
        skew.schedule = grid::Schedule::plan(*engine_->skewing(), node.ids, pattern, UINT64_MAX);
      node.dataflow->allow(cursors, {}, skew, 0);
      node.arrived = 0;
    }
  }

  /// One part of one thread's turn.
  void act() {
    Node& node = nodes_[up_to(6) % nodes_.size()];
    Dataflow& dataflow = *node.dataflow;
    const std::uint32_t thread = up_to(kThreads) - 1;
    if (node.stage[thread] == 0) {
      node.taken[thread] = dataflow.take(thread).size();
      if (node.taken[thread] == 0) return;
    } else if (node.stage[thread] == 1) {
      for (std::size_t nth = 0; nth < node.taken[thread]; ++nth) dataflow.compute(thread, nth);
      dataflow.computed(thread, std::vector(node.taken[thread], 1e-3), 0);
    } else {
      dataflow.exchange(thread);
      dataflow.exchanged(thread);
    }
    node.stage[thread] = (node.stage[thread] + 1) % 3;
    if (dataflow.take_alarm()) hear(node);
  }

  void hear(Node& node) {
    Dataflow::News news = node.dataflow->take_news();
    ASSERT_TRUE(news.failures.empty()) << news.failures.front().error.what;
    node.arrived += news.arrived.size();
    for (const auto& [step, sums] : news.sums) counted_ += sums.tiles;
    deliver(std::move(news.faces));
  }

  Step cut_short(Step from) {
    Step reach = from;
    for (Node& node : nodes_) {
      reach = std::max(reach, node.dataflow->brake());
      hear(node);
      for (int turns = up_to(20); turns > 0; --turns) act();
    }
    for (Node& node : nodes_) {
      node.dataflow->go_on_to(reach);
      hear(node);
      for (int turns = up_to(2) - 1; turns > 0; --turns) act();
    }
    return reach;
  }

  bool have_all_arrived() const {
    return std::ranges::all_of(nodes_, [](auto& node) { return node.arrived == node.ids.size(); });
  }

  void expect_the_bits_of_a_serial_run() const {
    EXPECT_EQ(counted_, kSteps * tiles_.size());
    const grid::SerialRun expected = grid::run_to_end(engine_);
    for (TileId id = 0; id < tiles_.size(); ++id)
      ASSERT_EQ(tiles_[id]->hash(), expected.tile(id).hash()) << "tile " << id;
  }

  /// Each stretch is cut after so many turns. Gives the most supersteps that one had.
  Step cut_tall_stretches(const std::function<int()>& turns_before) {
    Step most = 0;
    for (Step step = 0; step < kSteps;) {
      allow(step, kSteps, 12);
      for (int turns = turns_before(); turns > 0; --turns) act();
      const Step horizon = have_all_arrived() ? kSteps : cut_short(step);
      for (int turns = 0; !have_all_arrived(); ++turns) {
        if (turns == 10'000'000) throw Error("it is stuck");
        act();
      }
      most = std::max(most, horizon - std::exchange(step, horizon));
    }
    return most;
  }

  Seconds now_ = 0;
  std::function<Seconds()> tick_s_ = [] { return 0.0; };  ///< Between two looks at the clock.
  std::mt19937 random_{static_cast<std::mt19937::result_type>(GetParam())};
  std::shared_ptr<const grid::Engine> engine_;
  std::vector<std::shared_ptr<grid::Tile>> tiles_;
  std::vector<std::size_t> owners_;
  std::vector<Node> nodes_;
  std::size_t counted_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Sweeps, ::testing::Range(0, 24));

TEST_P(Sweeps, GiveTheBitsOfASerialRunThoughTheyAreCutShort) {
  for (Step step = 0; step < kSteps;) {
    Step horizon = std::min(kSteps, step + up_to(20));
    allow(step, horizon);
    const int cut_at = up_to(2) == 1 ? up_to(40 * static_cast<int>(tiles_.size())) : -1;
    for (int turns = 0; !have_all_arrived(); ++turns) {
      ASSERT_LT(turns, 10'000'000) << "it is stuck";
      if (turns == cut_at) horizon = cut_short(step);
      act();
    }
    step = horizon;
  }
  expect_the_bits_of_a_serial_run();
}

TEST_P(Sweeps, WhoseSuperstepsHaveGrownLongCanBeEndedSoon) {
  tick_s_ = [] { return 1e5; };
  EXPECT_LE(cut_tall_stretches([] { return 20'000; }), 8);
  expect_the_bits_of_a_serial_run();
}

TEST_P(Sweeps, GiveTheSameBitsWhereverTheyAreHeldUp) {
  tick_s_ = [this] { return up_to(200) == 1 ? 0 : 1e5; };
  cut_tall_stretches([this] { return up_to(40 * static_cast<int>(tiles_.size())); });
  expect_the_bits_of_a_serial_run();
}

TEST(Frontier, BoxesThatHaveOnlyLostTheirCoreHoldNothing) {
  grid::Frontier frontier(48, {.cells_per_thread = 1e8, .longest_s = 10});
  for (std::size_t level = 0; level < 48; ++level) {
    ASSERT_TRUE(frontier.enter(level));
    frontier.timed(level, 1e3, 4e-3);
    if (level > 0) frontier.timed(level - 1, 1e3, 1e-6);
  }
}

}  // namespace
}  // namespace bellows::protocol
