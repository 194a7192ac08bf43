#include <array>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <functional>
#include <numeric>

#include "bellows/hdf5.hpp"
#include "hdf5/handle.hpp"
#include "support/programs.hpp"
#include "support/temp_folder.hpp"

namespace bellows::hdf5 {
namespace {

using grid::throws_error;

class Load : public ::testing::Test {
 protected:
  /// Each cell holds its own index, stored as a big-endian double.
  std::vector<float> write(const std::vector<hsize_t>& shape) const {
    std::vector<float> cells(std::reduce(shape.begin(), shape.end(), 1UL, std::multiplies()));
    std::iota(cells.begin(), cells.end(), 0.0F);
    const Handle file(H5Fcreate(dataset.path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT));
    const Handle space(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), nullptr));
    const Handle data(
        H5Dcreate2(*file, "v", H5T_IEEE_F64BE, *space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
    checked(H5Dwrite(*data, H5T_NATIVE_FLOAT, H5S_ALL, H5S_ALL, H5P_DEFAULT, cells.data()));
    return cells;
  }

  template <class T = float>
  std::shared_ptr<const grid::Definition> loading(std::vector<Index> extent) const {
    Program<> program({.extent = std::move(extent)});
    const auto field = program.field<T>("v");
    load(program, field, dataset);
    program.phase("p").reads(field, {.depth = 2}).kernel([](auto&) {});
    return grid::repeated(program, 1);
  }

  testing::TempFolder folder;
  Hdf5Dataset dataset{folder.path() / "input.h5", "v"};
};

TEST_F(Load, EachTileGetsItsOwnCells) {
  for (const std::vector<hsize_t>& shape : {std::vector<hsize_t>{13}, {7, 13}, {5, 7, 13}}) {
    const std::vector<float> expected = write(shape);
    const auto engine = grid::engine_of(loading(extent_of(dataset)), Triple{4, 4, 3});
    EXPECT_EQ(engine->tiling().extent()[0], 13);
    EXPECT_EQ(grid::cells_of<float>(*engine, grid::run_to_end(engine), 0), expected);
  }
}

TEST_F(Load, TheProgramsOwnFileIsFinishedAtItsExit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process, in which Bellows comes first.
  const auto leave_open = [&] {
    // It runs after HDF5's own handler, which is registered later.
    static const std::string kOwn = dataset.path;
    static const std::filesystem::path kFolder = folder.path();
    std::atexit([] {
      const bool is_whole = datasets_in(kOwn).value_or(DatasetShapes()).contains("v");
      std::filesystem::remove_all(kFolder);
      std::_Exit(is_whole ? 0 : 1);
    });
    datasets_in("/dev/null");
    const hsize_t cells = 4;
    const hid_t file = H5Fcreate(kOwn.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
    H5Dcreate2(file, "v", H5T_NATIVE_INT, H5Screate_simple(1, &cells, nullptr), H5P_DEFAULT,
               H5P_DEFAULT, H5P_DEFAULT);
    H5Fclose(file);
    std::exit(2);
  };
  EXPECT_EXIT(leave_open(), ::testing::ExitedWithCode(0), "");
}

TEST_F(Load, TheProgramsErrorHandlerHearsItsOwnErrorsAlone) {
  write({4, 4});
  int heard = 0;
  const auto expect_only_own = [&] {
    heard = 0;
    EXPECT_THAT([&] { extent_of({dataset.path, "absent"}); }, throws_error("doesn't exist"));
    EXPECT_EQ(heard, 0);
    H5Fclose(H5I_INVALID_HID);
    EXPECT_EQ(heard, 1);
  };
  H5Eset_auto2(H5E_DEFAULT, [](hid_t, void* count) { return ++*static_cast<int*>(count); }, &heard);
  expect_only_own();
#ifndef H5_NO_DEPRECATED_SYMBOLS
  H5Eset_auto1([](void* count) { return ++*static_cast<int*>(count); }, &heard);
  expect_only_own();
#endif
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
}

TEST_F(Load, TheProgramMayHaveTheSameFileOpen) {
  write({2, 3});
  const auto open = [&](unsigned how) {
    return Handle(H5Fopen(dataset.path.c_str(), how, H5P_DEFAULT));
  };
  {
    const Handle own = open(H5F_ACC_RDONLY);
    EXPECT_EQ(extent_of(dataset), (std::vector<Index>{3, 2}));
  }
  const InputArray array(dataset);
  EXPECT_NO_THROW(open(H5F_ACC_RDONLY));
  EXPECT_NO_THROW(open(H5F_ACC_RDWR));
  EXPECT_EQ(array.read({.upper = {2, 1, 1}}), (std::vector<double>{0, 1}));
}

TEST_F(Load, BadFilesAreRefusedBeforeTheStart) {
  const auto describing = [](auto definition) { return [=] { grid::describe(*definition); }; };
  EXPECT_THAT(describing(loading({30, 20})), throws_error(dataset.path, "No such file"));

  write({20, 30});
  EXPECT_NO_THROW(describing(loading({30, 20}))());
  EXPECT_THAT(describing(loading({20, 30})), throws_error("is (20, 30)", "needs (30, 20)"));
  EXPECT_THAT(describing(loading<int>({30, 20})), throws_error("fit a field of i32"));
  dataset.name = "w";
  EXPECT_THAT(describing(loading({30, 20})), throws_error("'w'", "doesn't exist"));

  dataset.name = "v";
  std::filesystem::resize_file(dataset.path, std::filesystem::file_size(dataset.path) - 1);
  EXPECT_THAT(describing(loading({30, 20})), throws_error("truncated"));
  std::ofstream(dataset.path) << "not HDF5";
  EXPECT_THAT(describing(loading({30, 20})), throws_error("signature"));
}

TEST_F(Load, ANumberThatDoesNotFitTheFieldIsRefused) {
  const auto store = [&](hid_t type, double value) {
    const hsize_t one = 1;
    const Handle file(H5Fcreate(dataset.path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT));
    const Handle space(H5Screate_simple(1, &one, nullptr));
    const Handle data(H5Dcreate2(*file, "v", type, *space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT));
    checked(H5Dwrite(*data, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, H5P_DEFAULT, &value));
  };
  const auto starting = [&]<class T>(T) {
    Program<> program({.extent = {1}});
    load(program, program.field<T>("v"), dataset);
    program.phase("p").kernel([](auto&) {});
    return [definition = grid::repeated(program, 1)] { grid::describe(*definition); };
  };
  for (const bool is_big_endian : {false, true}) {
    store(is_big_endian ? H5T_STD_I64BE : H5T_STD_I64LE, 3e9);
    EXPECT_THAT(starting(std::int32_t{}), throws_error("does not fit a field of i32"));
    EXPECT_NO_THROW(starting(std::uint32_t{})());
    EXPECT_NO_THROW(starting(float{})());
    store(is_big_endian ? H5T_STD_I64BE : H5T_STD_I64LE, -1);
    EXPECT_THAT(starting(std::uint32_t{}), throws_error("does not fit"));
    EXPECT_THAT(starting(std::uint64_t{}), throws_error("does not fit"));
    store(is_big_endian ? H5T_STD_U32BE : H5T_STD_U32LE, 3e9);
    EXPECT_THAT(starting(std::int32_t{}), throws_error("does not fit"));
    store(is_big_endian ? H5T_STD_U32BE : H5T_STD_U32LE, 2e9);
    EXPECT_NO_THROW(starting(std::int32_t{})());
    store(H5T_STD_U8LE, is_big_endian ? 1 : 0);
    EXPECT_NO_THROW(starting(bool{})());
    store(H5T_STD_U8LE, 255);
    EXPECT_THAT(starting(bool{}), throws_error("does not fit a field of bool"));
    const hid_t real = is_big_endian ? H5T_IEEE_F64BE : H5T_IEEE_F64LE;
    store(real, 1e300);
    EXPECT_THAT(starting(float{}), throws_error("does not fit"));
    for (const double value : {1e-300, -1e-300, 0.1, HUGE_VAL, -HUGE_VAL, std::nan("")}) {
      store(real, value);
      EXPECT_NO_THROW(starting(float{})()) << value;
    }
  }
}

/// Makes `path` a dataset of 20 x 30 whose cells lie where `place` says.
void wrap(const std::string& path, const std::function<void(hid_t creation, hid_t space)>& place) {
  const std::array<hsize_t, 2> shape{20, 30};
  const Handle file(H5Fcreate(path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT));
  const Handle space(H5Screate_simple(2, shape.data(), nullptr));
  const Handle creation(H5Pcreate(H5P_DATASET_CREATE));
  place(*creation, *space);
  const Handle data(
      H5Dcreate2(*file, "v", H5T_NATIVE_FLOAT, *space, H5P_DEFAULT, *creation, H5P_DEFAULT));
}

TEST_F(Load, AVirtualDatasetNeedsAllOfItsSources) {
  const std::vector<float> expected = write({20, 30});
  const Hdf5Dataset source = dataset;
  for (const char* name : {"inner.h5", "outer.h5"}) {
    const std::string inner = std::filesystem::path(dataset.path).filename();
    dataset.path = folder.path() / name;
    wrap(dataset.path, [&](hid_t creation, hid_t space) {
      checked(H5Pset_virtual(creation, space, inner.c_str(), "v", space));
    });
  }
  const auto definition = loading({30, 20});
  const auto engine = grid::engine_of(definition);
  EXPECT_EQ(grid::cells_of<float>(*engine, grid::run_to_end(engine), 0), expected);

  dataset = source;
  write({10, 30});
  EXPECT_THAT([&] { grid::describe(*definition); }, throws_error("input.h5", "smaller"));
  std::filesystem::remove(source.path);
  EXPECT_THAT([&] { grid::describe(*definition); }, throws_error("input.h5", "cannot be opened"));
  EXPECT_THAT([&] { engine->start(0); }, throws_error("input.h5", "cannot be opened"));
}

/// Of the dataset that `wrap` made.
void write_rows(const std::string& path, hsize_t first, hsize_t rows) {
  const Handle file(H5Fopen(path.c_str(), H5F_ACC_RDWR, H5P_DEFAULT));
  const Handle data(H5Dopen2(*file, "v", H5P_DEFAULT));
  const Handle space(H5Dget_space(*data));
  const std::array<hsize_t, 2> start{first, 0}, size{rows, 30};
  checked(H5Sselect_hyperslab(*space, H5S_SELECT_SET, start.data(), nullptr, size.data(), nullptr));
  const std::vector<float> cells(rows * 30, 1);
  const Handle in_memory(H5Screate_simple(2, size.data(), nullptr));
  checked(H5Dwrite(*data, H5T_NATIVE_FLOAT, *in_memory, *space, H5P_DEFAULT, cells.data()));
}

void cut_into_chunks(hid_t creation, hid_t /*space*/) {
  const std::array<hsize_t, 2> chunk{8, 7};
  checked(H5Pset_chunk(creation, 2, chunk.data()));
}

TEST_F(Load, CellsThatWereNeverWrittenAreRefused) {
  const auto describing = [&] { grid::describe(*loading({30, 20})); };
  wrap(dataset.path, [](hid_t, hid_t) {});
  EXPECT_THAT(describing, throws_error("never written"));
  for (const bool is_compressed : {false, true}) {
    wrap(dataset.path, [&](hid_t creation, hid_t space) {
      cut_into_chunks(creation, space);
      if (is_compressed) checked(H5Pset_deflate(creation, 1));
    });
    EXPECT_THAT(describing, throws_error("never written"));
    write_rows(dataset.path, 0, 16);
    EXPECT_THAT(describing, throws_error("never written"));
    write_rows(dataset.path, 16, 4);
    EXPECT_NO_THROW(grid::run_to_end(grid::engine_of(loading({30, 20}), Triple{4, 5, 1})));
  }
}

TEST_F(Load, SoAreThoseOfAVirtualDataset) {
  const std::string source = folder.path() / "source.h5";
  wrap(source, cut_into_chunks);
  write_rows(source, 0, 10);
  const auto describing_halves = [&](std::vector<hsize_t> from_rows) {
    wrap(dataset.path, [&](hid_t creation, hid_t space) {
      const auto half = [&](hsize_t row) {
        Handle part(H5Scopy(space));
        const std::array<hsize_t, 2> start{row, 0}, size{10, 30};
        checked(H5Sselect_hyperslab(*part, H5S_SELECT_SET, start.data(), nullptr, size.data(),
                                    nullptr));
        return part;
      };
      for (std::size_t nth = 0; nth < from_rows.size(); ++nth)
        checked(
            H5Pset_virtual(creation, *half(10 * nth), source.c_str(), "v", *half(from_rows[nth])));
    });
    return [&] { grid::describe(*loading({30, 20})); };
  };
  EXPECT_NO_THROW(describing_halves({0, 0})());
  EXPECT_THAT(describing_halves({0, 10}), throws_error("source.h5", "never written"));
  EXPECT_THAT(describing_halves({0}), throws_error("300 of its cells have no source"));
}

TEST_F(Load, ExternalStorageMustBeWhole) {
  const std::string raw = folder.path() / "raw";
  std::ofstream(raw) << std::string(8 + sizeof(float) * 20 * 30, '\1');
  wrap(dataset.path, [&](hid_t creation, hid_t) {
    checked(H5Pset_external(creation, raw.c_str(), 8, H5F_UNLIMITED));
  });
  const auto definition = loading({30, 20});
  const auto engine = grid::engine_of(definition);
  std::filesystem::resize_file(raw, std::filesystem::file_size(raw) - 1);
  EXPECT_THAT([&] { grid::describe(*definition); }, throws_error(raw, "truncated"));
  EXPECT_THAT([&] { engine->start(0); }, throws_error(raw, "truncated"));
}

}  // namespace
}  // namespace bellows::hdf5
