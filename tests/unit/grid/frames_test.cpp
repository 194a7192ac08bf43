#include "grid/frames.hpp"

#include "grid/check/check_mode.hpp"
#include "grid/selection.hpp"
#include "grid/slip.hpp"
#include "support/time_loop.hpp"

namespace bellows::grid::loop_tests {
namespace {

class StoredFrames : public TimeLoop {
 protected:
  static constexpr std::uint32_t kFirstFrame = 2;

  std::unique_ptr<grid::Tile> after_storing(const Engine& engine, Index frame) const {
    auto tile = engine.start(0);
    tile->compute(store.id, detail::to_bytes(Globals{}) + detail::to_bytes(frame));
    return tile;
  }

  Frames<std::int64_t> past = program.frames<std::int64_t>("past", 3);
  Phase store = program.phase("store").reads(u).stores(past).kernel([this](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { tile.write(past)(i, j) += tile.read(u)(i, j); });
  });
  Phase stack = program.phase("stack").loads(past).stores(past).kernel([this](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { ++tile.write(past)(i, j); });
  });
  Phase sum = program.phase("sum").loads(past).reduces(total).kernel([this](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { tile.reduce(total, tile.read(past)(i, j)); });
  });
  Body idle = [](auto&) { return false; };
};

TEST_F(StoredFrames, HoldWhatWasLastStoredOrElseZeros) {
  Job job(engine([this](auto& loop) {
    loop.run(store, 0).run(add).run(store, 2).run(store, 2).run(stack, 0);
    for (Index frame = 0; frame < 3; ++frame)
      loop.emit(std::to_string(loop.run(sum, frame).result(total)));
    return false;
  }));
  job.finish();
  EXPECT_THAT(job.output, ::testing::ElementsAre("444", "0", "444"));
  EXPECT_EQ(job.tiles[0]->version(kFirstFrame), 5);
  EXPECT_EQ(job.tiles[0]->version(kFirstFrame + 1), 0);
  EXPECT_EQ(job.tiles[0]->version(kFirstFrame + 2), 4);
}

TEST_F(StoredFrames, PlayNoPartInTheTilingOrTheLiveSize) {
  const auto with_frames = [&](Index count) {
    Program large({.extent = {512, 512, 512}});
    const auto wave = large.field<float>("wave");
    if (count > 0) large.frames<float>("past", count);
    large.phase("step").updates(wave).kernel([](auto&) {});
    return engine_of(repeated(large, 1));
  };
  const auto plain = with_frames(0);
  const auto framed = with_frames(1000);
  EXPECT_EQ(framed->tiling().counts(), plain->tiling().counts());
  EXPECT_EQ(framed->live_bytes(0), plain->live_bytes(0));
  EXPECT_EQ(framed->whole_bytes(0), 1001 * plain->packed_bytes(0));
}

TEST_F(StoredFrames, AreSharedWithWhoeverPinsThemAndCountInTheHash) {
  const auto made = engine(idle);
  const auto tile = after_storing(*made, 1);
  EXPECT_EQ(tile->pin(kFirstFrame + 1).blob, tile->pin(kFirstFrame + 1).blob);
  EXPECT_NE(tile->hash(), after_storing(*made, 2)->hash());

  std::vector<PackedField> pieces;
  for (std::uint32_t piece = 0; piece < made->field_count(); ++piece)
    pieces.push_back({tile->version(piece), share(tile->pack(piece))});
  EXPECT_EQ(made->unpack(0, 1, pieces, {})->hash(), tile->hash());
  pieces.back().bytes = share("short");
  EXPECT_THAT([&] { made->unpack(0, 1, pieces, {}); }, throws_error("a frame of 'past'"));
}

TEST_F(StoredFrames, OneThatIsDamagedStopsItsTile) {
  const auto made = engine(idle);
  const auto tile = after_storing(*made, 0);
  tile->pin(kFirstFrame).blob->fetch().data()[8] = std::byte{99};
  const Bytes globals = detail::to_bytes(Globals{});
  EXPECT_THROW(tile->pack(kFirstFrame), Damage);
  tile->pin(kFirstFrame);
  EXPECT_THAT([&] { tile->compute(add.id, globals); }, throws_error("frame of tile 0 is damaged"));
}

TEST_F(StoredFrames, AKernelThatWritesWhatItLoadsIsStopped) {
  const Phase spoil = program.phase("spoil").loads(past).kernel(
      [this](auto& tile) { ++*const_cast<std::int64_t*>(tile.read(past).data()); });
  const auto made = engine([&](auto& loop) { return loop.run(store, 1).run(spoil, 1), false; });
  EXPECT_THAT([&] { run_to_end(made); }, throws_error("'spoil'", "writes what it only loads"));
  EXPECT_THAT([&] { run_to_end(engine_of(with_checks(program.definition(), nullptr))); },
              throws_error("a frame of 'past', which its phase only loads"));
}

TEST_F(StoredFrames, TheLoopMustNameOneThatExistsAndNoNodeIsBlamedIfNot) {
  const auto refusal = [&](const std::function<void(Loop<Globals>&)>& run) -> std::string {
    try {
      Job job(engine([&](auto& loop) { return run(loop), false; }));
    } catch (const ProgramError& error) {
      return is_certain(error.kind()) ? error.what() : "a node would be tried";
    }
    return "";
  };
  using ::testing::HasSubstr;
  EXPECT_THAT(refusal([&](auto& loop) { loop.run(store); }), HasSubstr("which frame of 'past'"));
  EXPECT_THAT(refusal([&](auto& loop) { loop.run(sum, 3); }), HasSubstr("'past' has only 3"));
  EXPECT_THAT(refusal([&](auto& loop) { loop.run(sum, -1); }), HasSubstr("frame -1"));
  EXPECT_THAT(refusal([&](auto& loop) { loop.run(add, 0); }), HasSubstr("stores and loads none"));
}

TEST_F(StoredFrames, AnAmendedLoopMustHaveUsedTheSame) {
  const auto storing = [this](Index first, Index second) {
    return engine(
        [=, this](auto& loop) { return loop.run(store, first).run(store, second), false; });
  };
  Job job(storing(0, 1));
  job.advance();
  EXPECT_THAT([&] { job.amend(storing(2, 1)); }, throws_error("other phases"));
  job.amend(storing(0, 2));
  job.finish();
  EXPECT_EQ(job.tiles[0]->version(kFirstFrame + 2), 2);
}

TEST_F(StoredFrames, MisuseIsRefusedWhenTheJobIsCreated) {
  program.loop(idle);
  const auto refuses = [&](const std::function<void(Definition&)>& spoil, const char* words) {
    Definition spoilt = *program.definition();
    spoil(spoilt);
    EXPECT_THAT([&] { describe(spoilt); }, throws_error("'past'", words));
  };
  refuses([](Definition& it) { it.fields[1].frames = 0; }, "at least 1");
  refuses([](Definition& it) { it.fields[1].frames = kMaxFrames + 1; }, "16384 in all");
  refuses([](Definition& it) { it.fields[1].margin = Halo{}; }, "margin");
  refuses([](Definition& it) { it.edges.push_back({1, kLowX}); }, "edge");
  refuses([](Definition& it) { it.phases[0].uses.push_back({1, Access::kRead, {}}); }, "no halo");
  refuses([](Definition& it) { it.phases[0].swaps.emplace_back(0, 1); }, "swaps");
}

TEST_F(StoredFrames, ASnapshotTakesAWholeSet) {
  Job job(engine([this](auto& loop) { return loop.snapshot(past, u, past), false; }));
  wire::Snapshot snapshot = job.decision.snapshots.at(0);
  EXPECT_THAT(snapshot.fields(), ::testing::ElementsAre(2, 3, 4, 0));
  const wire::Schema schema = describe(*program.definition());
  EXPECT_EQ(Selection(schema, snapshot).bytes(), 4 * 24 * sizeof(std::int64_t));
  snapshot.mutable_fields()->Truncate(2);
  EXPECT_THAT([&] { Selection(schema, snapshot); }, throws_error("lacks some frames"));
}

}  // namespace
}  // namespace bellows::grid::loop_tests
