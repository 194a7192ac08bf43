#include "hdf5/export.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <numeric>

#include "grid/program.hpp"
#include "hdf5/handle.hpp"
#include "hdf5/skeleton.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/snapshot/export_folder.hpp"
#include "store/snapshot/xdmf.hpp"
#include "support/programs.hpp"
#include "support/temp_folder.hpp"

namespace bellows::hdf5 {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

template <class T>
grid::PackedField pack(const std::vector<T>& values) {
  return {0, share(Bytes(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)))};
}

/// Each cell holds its own index, as a double and as three bytes. Tile i lists i % 3 copies of i.
class Numbered final : public store::CheckpointReader {
 public:
  explicit Numbered(const std::vector<std::int64_t>& extent) {
    auto& schema = *manifest_.mutable_schema();
    for (const std::int64_t cells : extent) {
      schema.add_extent(cells);
      schema.add_periodic(false);
      schema.add_tiles(2);
    }
    add_field("index", "f64", 8, false);
    add_field("rgb", "opaque", 3, false);
    add_field("marks", "i32", 4, true);
    manifest_.mutable_cursor()->set_step(42);
    manifest_.mutable_cursor()->set_globals(Bytes(extent.size() == 1 ? 0 : 70'000, 'g'));
  }

  std::optional<TileId> damaged;

  const wire::Manifest& manifest() const override { return manifest_; }

  wire::Manifest& manifest() { return manifest_; }

  std::vector<grid::PackedField> read(TileId tile) override {
    if (tile == damaged) throw Error("part-1 is damaged");
    const auto tiling = grid::tiling_of(manifest_.schema());
    std::vector<double> indices;
    std::vector<std::uint8_t> bytes;
    const auto from = tiling.lower(tile);
    const auto to = tiling.upper(tile);
    for (auto z = from[2]; z < to[2]; ++z) {
      for (auto y = from[1]; y < to[1]; ++y) {
        for (auto x = from[0]; x < to[0]; ++x) {
          const auto index = x + tiling.extent()[0] * (y + tiling.extent()[1] * z);
          indices.push_back(static_cast<double>(index));
          for (int i = 0; i < 3; ++i) bytes.push_back(3 * index + i);
        }
      }
    }
    return {pack(indices), pack(bytes), pack(std::vector<TileId>(tile % 3, tile))};
  }

  SharedBytes read_field(TileId tile, int field) override { return read(tile).at(field).bytes; }

 private:
  void add_field(const char* name, const char* type, int bytes, bool per_tile) {
    auto& field = *manifest_.mutable_schema()->add_fields();
    field.set_name(name);
    field.set_type(type);
    field.set_element_bytes(bytes);
    field.set_per_tile(per_tile);
  }

  wire::Manifest manifest_;
};

struct Dataset {
  std::vector<hsize_t> shape;
  std::vector<int> values;
};

class Export : public ::testing::Test {
 protected:
  Dataset read(const char* name) const {
    const Handle file(H5Fopen(path_.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
    const Handle dataset(H5Dopen2(*file, name, H5P_DEFAULT));
    const Handle space(H5Dget_space(*dataset));
    Dataset result{std::vector<hsize_t>(H5Sget_simple_extent_ndims(*space)),
                   std::vector<int>(H5Sget_simple_extent_npoints(*space))};
    H5Sget_simple_extent_dims(*space, result.shape.data(), nullptr);
    checked(H5Dread(*dataset, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, H5P_DEFAULT, result.values.data()));
    return result;
  }

  static std::vector<int> up_to(int count) {
    std::vector<int> values(count);
    std::iota(values.begin(), values.end(), 0);
    return values;
  }

  testing::TempFolder folder_;
  std::filesystem::path path_ = folder_.path() / "out.h5";
  std::shared_ptr<store::Disk> disk_ = store::posix_disk(folder_.path());
};

TEST_F(Export, PutsUnevenTilesInTheirPlaces) {
  Numbered checkpoint({7, 4, 3});
  export_checkpoint(checkpoint, path_);
  EXPECT_THAT(read("index").shape, ElementsAre(3, 4, 7));
  EXPECT_EQ(read("index").values, up_to(84));
  EXPECT_THAT(read("rgb").shape, ElementsAre(3, 4, 7, 3));
  EXPECT_EQ(read("rgb").values, up_to(252));
  EXPECT_THAT(read("per_tile/marks/values").values, ElementsAre(1, 2, 2, 4, 5, 5, 7));
  EXPECT_THAT(read("per_tile/marks/offsets").values, ElementsAre(0, 0, 1, 3, 3, 4, 6, 6, 7));
  EXPECT_THAT(*store::read_file(*disk_, "out.xdmf"), HasSubstr(R"("3 4 7">out.h5:/index<)"));
}

TEST_F(Export, WritesAStructWhoseMembersOverlapAsBytes) {
  Numbered checkpoint({7, 4, 3});
  wire::CellType& cell = *checkpoint.manifest().mutable_schema()->mutable_fields(1)->mutable_cell();
  cell.set_bytes(3);
  for (const char* name : {"empty", "red"}) {
    wire::CellType& member = *cell.add_members();
    member.set_name(name);
    member.set_number("u8");
    member.set_bytes(1);
  }
  export_checkpoint(checkpoint, path_);
  EXPECT_EQ(read("rgb").values, up_to(252));
}

TEST_F(Export, HasOneIndexForEachDimension) {
  Numbered line({9});
  export_checkpoint(line, path_);
  EXPECT_THAT(read("index").shape, ElementsAre(9));
  Numbered plane({5, 3});
  export_checkpoint(plane, path_);
  EXPECT_THAT(read("index").shape, ElementsAre(3, 5));
  EXPECT_EQ(read("index").values, up_to(15));
}

// ParaView shows whatever was in its memory if the numbers of indices differ.
TEST_F(Export, NamesAComponentInTheIndexAsTheFileHasIt) {
  wire::Manifest manifest = Numbered({5, 3}).manifest();
  manifest.mutable_snapshot()->add_fields(0);
  wire::FieldSchema& field = *manifest.mutable_schema()->mutable_fields(0);
  field.set_width_last(true);
  field.set_width(2);
  field.set_element_bytes(16);
  const std::string index = store::xdmf_of_one(manifest, "out.h5");
  EXPECT_THAT(index, HasSubstr(R"("3 3">1 0 0 1 1 1 1 3 5<)"));
  EXPECT_THAT(index, HasSubstr(R"("2 3 5">out.h5:/index<)"));
}

TEST_F(Export, RecordsStepAndGlobals) {
  Numbered checkpoint({4, 4});
  export_checkpoint(checkpoint, path_);
  const Handle file(H5Fopen(path_.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  int step = 0;
  Bytes globals(70'000, ' ');
  H5Aread(*Handle(H5Aopen(*file, "step", H5P_DEFAULT)), H5T_NATIVE_INT, &step);
  H5Aread(*Handle(H5Aopen(*file, "globals", H5P_DEFAULT)), H5T_NATIVE_UINT8, globals.data());
  EXPECT_EQ(step, 42);
  EXPECT_EQ(globals, checkpoint.manifest().cursor().globals());
}

/// The body advances its clock before each superstep, so the next one's globals are a step ahead.
TEST_F(Export, RecordsTheGlobalsThatGoWithTheCells) {
  Program<std::int64_t> program({.extent = {4, 4}});
  const auto u = program.field<double>("u");
  const Phase tick = program.phase("tick").updates(u).kernel([](auto&) {});
  program.loop([=](auto& loop) {
    ++loop.globals();
    loop.run(tick).allow_export();
    ++loop.globals();
    loop.run(tick).snapshot(u);
    ++loop.globals();
    loop.read(u, 0);
    return loop.iteration() < 1;
  });
  grid::SerialRun run(grid::engine_of(program.definition(), Triple{2, 2, 1}));
  for (std::int64_t step = 1; step <= 6; ++step) {
    run.advance();
    Numbered checkpoint({4, 4});
    wire::Cursor& cursor = *checkpoint.manifest().mutable_cursor();
    cursor.set_step(step);
    cursor.set_finished(!run.decision().phase);
    cursor.set_globals(run.decision().globals);
    cursor.set_trail(run.decision().trail);
    for (const wire::Snapshot& snapshot : run.decision().snapshots)
      *checkpoint.manifest().mutable_snapshot() = snapshot;
    export_checkpoint(checkpoint, path_);
    const Handle file(H5Fopen(path_.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
    const Handle attribute(H5Aopen(*file, "globals", H5P_DEFAULT));
    std::int64_t clock = 0;
    ASSERT_EQ(H5Aget_storage_size(*attribute), sizeof(clock)) << step;
    H5Aread(*attribute, H5T_NATIVE_UINT8, &clock);
    EXPECT_EQ(clock, step);
  }
}

TEST_F(Export, LeavesTheOldFileIfTheCheckpointIsDamaged) {
  Numbered good({9});
  export_checkpoint(good, path_);
  Numbered bad({5, 3});
  bad.damaged = 2;
  EXPECT_THAT([&] { export_checkpoint(bad, path_); }, ThrowsMessage<Error>(HasSubstr("part-1")));
  EXPECT_EQ(read("index").values, up_to(9));
  EXPECT_THAT(disk_->list(""), ElementsAre("out.h5", "out.xdmf"));
}

TEST_F(Export, IsWholeWhateverItsWritersDo) {
  Numbered checkpoint({7, 4, 3});
  const auto invite = [&](const std::filesystem::path& path) {
    const auto disk = store::posix_disk(path);
    const auto folder = store::ExportFolder::open(disk);
    EXPECT_EQ(folder.plan().shares(), 8);
    EXPECT_EQ(folder.write_any(checkpoint, 0), 0);
    Numbered misread({7, 4, 3});
    misread.damaged = 1;
    EXPECT_THROW(folder.write_any(misread, 0), Error);
    EXPECT_EQ(folder.write_any(checkpoint, 3), 4);
    EXPECT_EQ(folder.write_any(checkpoint, 3), 5);
    return nullptr;
  };
  EXPECT_EQ(
      export_checkpoint(checkpoint, path_, {.threads = 2, .share_bytes = 1, .invite = invite}),
      0.375);
  EXPECT_EQ(read("index").values, up_to(84));
  EXPECT_EQ(read("rgb").values, up_to(252));
  EXPECT_THAT(disk_->list(""), ElementsAre("out.h5", "out.xdmf"));
}

TEST_F(Export, IsNotSpoiltByAWriterThatDiesOrWakesAfterwards) {
  Numbered checkpoint({7, 4, 3});
  std::unique_ptr<store::Disk::Patcher> stalled;
  std::uint64_t offset = 0;
  const auto invite = [&](const std::filesystem::path& path) {
    const auto disk = store::posix_disk(path);
    offset = store::ExportFolder::open(disk).plan().offsets(0);
    disk->rename("0.free", "0.taken");
    stalled = disk->patch(store::ExportFolder::kDraft);
    return nullptr;
  };
  export_checkpoint(checkpoint, path_, {.threads = 2, .share_bytes = 1, .invite = invite});
  stalled->write_at(offset, "@@@@@@@@");
  EXPECT_EQ(read("index").values, up_to(84));
  EXPECT_EQ(read("rgb").values, up_to(252));
  EXPECT_THAT(disk_->list(""), ElementsAre("out.h5", "out.xdmf"));
}

TEST_F(Export, LeavesTheOldFileIfTheDraftIsSpoiltAfterAShareWasWritten) {
  Numbered older({9});
  export_checkpoint(older, path_);
  for (const bool is_in_cells : {true, false}) {
    Numbered checkpoint({7, 4, 3});
    const auto invite = [&](const std::filesystem::path& path) {
      const auto disk = store::posix_disk(path);
      const auto folder = store::ExportFolder::open(disk);
      EXPECT_EQ(folder.write_any(checkpoint, 0), 0);
      disk->patch(store::ExportFolder::kDraft)
          ->write_at(is_in_cells ? folder.plan().offsets(0) : 0, "rot");
      return nullptr;
    };
    const ExportOptions options{.share_bytes = 1, .invite = invite};
    EXPECT_THAT([&] { export_checkpoint(checkpoint, path_, options); },
                ThrowsMessage<Error>(HasSubstr("does not read back")));
    EXPECT_EQ(read("index").values, up_to(9));
  }
}

TEST_F(Export, LeavesTheOldFileIfTheIndexCannotBeWritten) {
  Numbered older({9});
  export_checkpoint(older, path_);
  disk_->remove("out.xdmf");
  disk_->create("out.xdmf/in-the-way");
  Numbered newer({5, 3});
  EXPECT_THROW(export_checkpoint(newer, path_), Error);
  EXPECT_EQ(read("index").values, up_to(9));
}

TEST_F(Export, LeavesNothingForWritersOnceItIsInterrupted) {
  Numbered checkpoint({7, 4, 3});
  std::optional<store::ExportFolder> writer;
  const auto invite = [&](const std::filesystem::path& path) {
    writer = store::ExportFolder::open(store::posix_disk(path));
    return nullptr;
  };
  const ExportOptions options{
      .share_bytes = 1, .invite = invite, .is_interrupted = [] { return true; }};
  EXPECT_THAT([&] { export_checkpoint(checkpoint, path_, options); },
              ThrowsMessage<Error>(HasSubstr("interrupted")));
  EXPECT_FALSE(writer.value().write_any(checkpoint, 0));
  EXPECT_THAT(disk_->list(""), ElementsAre());
}

TEST_F(Export, SaysSoIfTheFileCannotGrow) {
  const auto export_under_limit = [&] {
    const rlimit limit{200'000, 200'000};
    std::signal(SIGXFSZ, SIG_IGN);
    ::setrlimit(RLIMIT_FSIZE, &limit);
    Numbered checkpoint({50, 50, 50});
    try {
      export_checkpoint(checkpoint, path_);
    } catch (const Error& error) {
      fmt::print(stderr, "{}\n", error.what());
      std::exit(1);
    }
  };
  EXPECT_EXIT(export_under_limit(), ::testing::ExitedWithCode(1), "out.h5: .*File too large");
  EXPECT_THAT(disk_->list(""), ElementsAre());
}

TEST(Skeleton, HoldsNoListInMemory) {
  Numbered checkpoint({8, 8, 8});
  checkpoint.manifest().mutable_snapshot()->add_fields(2);
  const SharedBytes list = share(Bytes(1 << 20, 'x'));
  const auto skeleton = lay_out(checkpoint.manifest(), [&](int, TileId) { return list; });
  std::size_t held = 0;
  for (const auto& [offset, bytes] : skeleton.pieces) held += bytes.size();
  EXPECT_LT(held, list->size());
  EXPECT_GT(skeleton.size, 8 * list->size());
}

/// After the first superstep.
class Interrupted final : public store::CheckpointReader {
 public:
  explicit Interrupted(const std::shared_ptr<const grid::Definition>& definition)
      : run_(grid::engine_of(definition)) {
    *manifest_.mutable_schema() = grid::describe(*definition);
    run_.advance();
  }

  const wire::Manifest& manifest() const override { return manifest_; }
  std::vector<grid::PackedField> read(TileId) override { return {}; }
  SharedBytes read_field(TileId tile, int field) override {
    return share(run_.tile(tile).pack(field));
  }

 private:
  grid::SerialRun run_;
  wire::Manifest manifest_;
};

TEST_F(Export, ItemsInTransitAreListedWithTheirSenders) {
  Program program({.extent = {16}, .periodic = {true}});
  const auto cells = program.tile_list<int>("cells");
  program.start([=](auto& tile) {
    for (const Index i : {7, 0}) tile.write(cells).push_back(tile.box().lower[0] + i);
  });
  program.phase("move").updates(cells).sends(cells).kernel(
      [=](auto& tile) { tile.migrate(cells, [](int& cell) { return Triple{++cell}; }); });
  Interrupted checkpoint(grid::repeated(program, 2));
  export_checkpoint(checkpoint, path_, {});
  EXPECT_THAT(read("per_tile/cells/values").values, ElementsAre(1, 8, 9, 16));
}

}  // namespace
}  // namespace bellows::hdf5
