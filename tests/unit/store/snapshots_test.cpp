#include "store/snapshot/snapshots.hpp"

#include <gmock/gmock.h>

#include "store/disk/files.hpp"
#include "store/snapshot/xdmf.hpp"
#include "support/fake_disk.hpp"

namespace bellows::store {
namespace {

using ::testing::ElementsAre;
using testing::EveryPoint;
using testing::FakeDisk;
using DiskPtr = std::shared_ptr<FakeDisk>;

constexpr std::size_t kTileBytes = 5000;

/// Of a line of two tiles.
wire::Manifest manifest_at(Step step, const std::string& series = "") {
  wire::Manifest manifest;
  auto& schema = *manifest.mutable_schema();
  schema.add_extent(2 * kTileBytes);
  schema.add_periodic(false);
  schema.add_tiles(2);
  auto& field = *schema.add_fields();
  field.set_name("u");
  field.set_type("u8");
  field.set_element_bytes(1);
  manifest.mutable_cursor()->set_step(step);
  manifest.mutable_snapshot()->add_fields(0);
  manifest.mutable_snapshot()->set_series(series);
  return manifest;
}

void publish(const DiskPtr& disk, Step step, NodeId publisher, const std::string& series = "") {
  const std::string draft = fmt::format("drafts/{}", publisher);
  disk->create(draft);
  Snapshots(disk).publish(manifest_at(step, series), draft, publisher);
}

std::vector<Step> frames(Disk& disk, const std::string& folder = "snapshots") {
  constexpr std::string_view kName = "Name=\"step ";
  const Bytes movie = read_file(disk, folder + "/movie.xdmf").value();
  std::vector<Step> steps;
  for (auto at = movie.find(kName); at != Bytes::npos; at = movie.find(kName, at + 1))
    steps.push_back(std::stoull(movie.substr(at + kName.size(), 12)));
  return steps;
}

TEST(Assembler, WritersOnNfsLeaveEachOthersCellsAlone) {
  const auto disk = std::make_shared<FakeDisk>();
  write_skeleton(*disk, "draft", {{{0, "head"}}, {4}, 4 + 2 * kTileBytes});
  const wire::Manifest manifest = manifest_at(1);
  const grid::Selection selection(manifest.schema(), manifest.snapshot());
  Assembler first(disk, "draft", selection, {4}, {0, 2});
  Assembler second(disk, "draft", selection, {4}, {1, 2});
  // The second has opened the file by the time that the first writes.
  second.write([&](int, TileId) {
    first.write([](int, TileId) { return share(Bytes(kTileBytes, 'a')); });
    return share(Bytes(kTileBytes, 'b'));
  });
  EXPECT_TRUE(disk->contents("draft") == "head" + Bytes(kTileBytes, 'a') + Bytes(kTileBytes, 'b'));
}

TEST(Assembler, ManySmallWritesAreSpreadOverCalls) {
  constexpr Index kPlanes = 3000;
  wire::Manifest manifest = manifest_at(1);
  const std::array<Index, 3> extent{2, 2, kPlanes};
  const std::array<std::uint32_t, 3> tiles{1, 2, 1};
  manifest.mutable_schema()->mutable_extent()->Assign(extent.begin(), extent.end());
  manifest.mutable_schema()->mutable_tiles()->Assign(tiles.begin(), tiles.end());
  manifest.mutable_schema()->mutable_periodic()->Resize(3, false);
  const grid::Selection selection(manifest.schema(), manifest.snapshot());
  const std::size_t row = 2 * selection.element_bytes(0);
  std::array<Bytes, 2> cells;
  Bytes expected;
  for (Index nth = 0; nth < 2 * kPlanes; ++nth) {
    cells[nth % 2].append(row, static_cast<char>(1 + nth % 101));
    expected.append(row, static_cast<char>(1 + nth % 101));
  }
  const auto disk = std::make_shared<FakeDisk>();
  write_skeleton(*disk, "draft", {{}, {0}, expected.size()});
  int trips = 0;
  disk->on_call = [&] { ++trips; };
  for (Assembler assembler(disk, "draft", selection, {0}, {}); !assembler.is_done(); trips = 0) {
    assembler.write([&](int, TileId tile) { return share(Bytes(cells[tile])); });
    EXPECT_LT(trips, 1000);
  }
  EXPECT_TRUE(disk->contents("draft") == expected);
}

TEST(Snapshots, APublisherThatStallsAtAnyPointCutsNoFrameOfItsSuccessors) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    publish(disk, 10, 1);
    point.once([&] {
      for (const Step step : {20, 30, 40}) publish(disk, step, 2);
    });
    try {
      publish(disk, 20, 1);
    } catch (const Error&) {
      ASSERT_TRUE(point.stop());
    }
    if (!point.stop()) return;
    EXPECT_THAT(frames(*disk), ElementsAre(10, 20, 30, 40));
  });
}

TEST(Snapshots, AMovieThatIsReadShortLosesNoFrame) {
  const auto disk = std::make_shared<FakeDisk>();
  publish(disk, 10, 1);
  disk->on_read = [once = true](Bytes& bytes) mutable {
    if (std::exchange(once, false)) bytes.resize(bytes.size() / 2);
  };
  EXPECT_THROW(publish(disk, 20, 1), Error);
  publish(disk, 20, 1);
  EXPECT_THAT(frames(*disk), ElementsAre(10, 20));
}

TEST(Snapshots, EveryFlippedBitOfAMovieIsNoticed) {
  const Bytes movie =
      xdmf_with_frame(xdmf_with_frame("", manifest_at(10, ""), "a"), manifest_at(20, ""), "b");
  EXPECT_TRUE(xdmf_is_unchanged(movie));
  EXPECT_TRUE(xdmf_is_unchanged(xdmf_without(movie, 10)));
  for (std::size_t bit = 0; bit < 8 * movie.size(); ++bit) {
    Bytes damaged = movie;
    damaged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    EXPECT_FALSE(xdmf_is_unchanged(damaged)) << damaged;
  }
}

TEST(Snapshots, ALaterFrameDoesNotHideAnEarlierOnesDamage) {
  Bytes movie = xdmf_with_frame("", manifest_at(10, ""), "a");
  movie[movie.find("Value=\"10") + 7] = '3';
  EXPECT_FALSE(xdmf_is_unchanged(xdmf_with_frame(movie, manifest_at(20, ""), "b")));
}

TEST(Snapshots, FramesOfAnOlderBellowsNeedNoChecksum) {
  Bytes movie = xdmf_with_frame("", manifest_at(10, ""), "a");
  const std::size_t seal = movie.find("<!--");
  movie.erase(seal, movie.find('\n', seal) + 1 - seal);
  EXPECT_TRUE(xdmf_is_unchanged(xdmf_with_frame(movie, manifest_at(20, ""), "b")));
}

TEST(Snapshots, AnEarlierProgramsAreSetAsideOnceTheAmendmentHoldsWhateverFails) {
  EveryPoint::play([](const DiskPtr& disk, EveryPoint& point) {
    for (const Step step : {10, 20}) {
      publish(disk, step, 1);
      publish(disk, step, 1, "slice");
    }
    const Snapshots snapshots(disk);
    snapshots.supersede(11, 1);
    EXPECT_EQ(snapshots.set_aside_superseded(0), 0);
    point.fail_once();
    try {
      snapshots.set_aside_superseded(1);
    } catch (const Error&) {
      snapshots.set_aside_superseded(1);
    }
    point.stop();
    for (const std::string folder : {"", "/slice"}) {
      EXPECT_THAT(frames(*disk, "snapshots" + folder), ElementsAre(10));
      EXPECT_FALSE(disk->size("snapshots" + folder + "/000000000020.h5"));
      EXPECT_TRUE(disk->size("snapshots/before-amendment.1" + folder + "/000000000020.h5"));
    }
    publish(disk, 20, 1);
    EXPECT_EQ(snapshots.set_aside_superseded(1), 0);
  });
}

TEST(Snapshots, ADraftWhoseSeriesHasMovedToAnotherDiskCountsAsVanished) {
  struct TwoDisks : FakeDisk {
    void rename(const std::string& from, const std::string& to) override {
      if (from == "draft") throw OtherDisk("cannot rename {}", from);
      FakeDisk::rename(from, to);
    }
  };
  const auto disk = std::make_shared<TwoDisks>();
  disk->create("draft");
  EXPECT_FALSE(Snapshots(disk).publish(manifest_at(10, "slice"), "draft", 1));
  EXPECT_FALSE(disk->size("draft"));
}

}  // namespace
}  // namespace bellows::store
