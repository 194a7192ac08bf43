#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "protocol/coordinator/costs/survey.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

constexpr std::uint32_t kNodes = 2400;
constexpr std::uint32_t kStaying = 2000;
constexpr TileId kSide = 63;
constexpr TileId kTiles = kSide * kSide * kSide;

/// A whole cluster in mid-drain, whose layout is cubes of tiles dealt out at random.
class FragmentedJob {
 public:
  explicit FragmentedJob(TileId cube_side) : cube_side_(cube_side) {
    auto& problem = situation_.problem;
    problem.work.assign(kTiles, 1);
    problem.bytes.assign(kTiles, 1);
    problem.live_bytes = problem.bytes;
    record_.add_receipts();
    for (std::uint32_t node = 0; node < kNodes; ++node) add_member(node);
    problem.owners = deal_among(kNodes);
    *record_.mutable_layout() = make_layout(situation_, problem.owners);
    add_drain();
  }

  const wire::Record& record() const { return record_; }

 private:
  void add_member(std::uint32_t node) {
    auto& member = *record_.add_members();
    auto& info = *member.mutable_info();
    info.set_id(random_());
    info.set_host(fmt::format("tallgrass-{:04}", node));
    info.set_name(fmt::format("{}-{}", info.host(), random_() % 10'000'000));
    info.set_address(fmt::format("10.4.{}.{}:{}", node / 250, node % 250, random_() % 65536));
    info.set_rack(fmt::format("rack{}", node / 40));
    info.set_pid(random_() % 4'000'000);
    member.set_joined_at(std::uniform_real_distribution(1.8e9, 1.8e9 + 1e5)(random_));
    situation_.ids.push_back(info.id());
    situation_.problem.nodes.push_back({.host = node, .rack = node / 40});
    if (node < kStaying) return;
    member.set_deadline(member.joined_at() + 1e5);
    record_.mutable_receipts(0)->add_ids(info.id());
    record_.mutable_receipts(0)->add_names(info.name());
    for (const char* kind : {"receipt", "release_requested"}) {
      auto& event = *record_.add_events();
      event.set_event(kind);
      event.set_node(info.name());
      event.set_deadline(member.deadline());
    }
  }

  plan::Assignment deal_among(std::uint32_t nodes) {
    plan::Assignment owners(kTiles);
    for (TileId tile = 0; tile < kTiles; ++tile) {
      TileId corner = tile;
      for (const TileId stride : {TileId{1}, kSide, kSide * kSide}) {
        corner -= tile / stride % kSide % cube_side_ * stride;
      }
      owners[tile] = corner == tile ? random_() % nodes : owners[corner];
    }
    return owners;
  }

  void add_drain() {
    auto& resize = *record_.add_resizes();
    for (std::uint32_t node = 0; node < kStaying; ++node) resize.add_nodes(situation_.ids[node]);
    auto target = situation_.problem.owners;
    const auto receivers = deal_among(kStaying);
    for (TileId tile = 0; tile < kTiles; ++tile) {
      if (target[tile] < kStaying) continue;
      resize.add_tiles(tile);
      resize.add_to(target[tile] = receivers[tile]);
    }
    *record_.mutable_target() = make_layout(situation_, target);
  }

  TileId cube_side_;
  std::mt19937_64 random_{1};
  Situation situation_{{grid::Tiling({kSide, kSide, kSide}, {}, {kSide, kSide, kSide})}};
  wire::Record record_;
};

constexpr std::size_t kEtcdRequestBytes = 3 << 19;

// Each node's 104 tiles are in 13 places, where the planner would leave them in one or two.
TEST(RecordSize, AWholeClusterInPiecesTakesUnderHalfOfOneRequest) {
  EXPECT_LT(wire::pack_record(FragmentedJob(2).record()).size(), kEtcdRequestBytes / 2);
}

// This one is written in two requests; see ledger/etcd.cpp.
TEST(RecordSize, EvenWithEveryTileApartItCanBeReadBack) {
  const FragmentedJob job(1);
  const auto read = wire::unpack_record(wire::pack_record(job.record()));
  ASSERT_TRUE(read);
  EXPECT_TRUE(read->SerializeAsString() == job.record().SerializeAsString());
}

TEST(RecordSize, TheMostTilesThatAJobMayHaveCanBeReadBack) {
  constexpr int kMostTiles = 1 << 24;
  wire::Record record;
  auto& layout = *record.mutable_layout();
  layout.mutable_nodes()->Resize(200, 1);
  layout.mutable_owners()->Resize(kMostTiles, 198);
  layout.mutable_keepers()->Resize(kMostTiles, 199);
  const auto read = wire::unpack_record(wire::pack_record(record));
  ASSERT_TRUE(read);
  EXPECT_EQ(read->layout().keepers_size(), kMostTiles);
}

}  // namespace
}  // namespace bellows::protocol
