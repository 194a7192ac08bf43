#include <cmath>
#include <complex>

#include "grid/check/check_mode.hpp"
#include "support/programs.hpp"

namespace bellows::grid {
namespace {

template <class Cell>
std::string digest_with(Cell value) {
  Program<> program({.extent = {9, 5}});
  const auto u = program.field<Cell>("u");
  const auto items = program.tile_list<Cell>("items");
  program.phase("fill").updates(u).updates(items).kernel([=](auto& tile) {
    tile.write(u)(8, 4) = value;
    tile.write(items).push_back(value);
  });
  return run_to_end(engine_of(repeated(program, 1), Triple{9, 5, 1})).digest();
}

TEST(NormalForm, TheSignOfANanIsNoPartOfTheDigest) {
  const double nan = std::nan("");
  EXPECT_EQ(digest_with(nan), digest_with(-nan));
  EXPECT_EQ(digest_with(std::nanf("")), digest_with(-std::nanf("")));
  EXPECT_EQ(digest_with(std::complex(1.0, nan)), digest_with(std::complex(1.0, -nan)));
}

TEST(NormalForm, EveryOtherValueStaysAsItIs) {
  for (const double value : {0.0, 1.0, HUGE_VAL, std::nan("7")})
    EXPECT_NE(digest_with(value), digest_with(-value));
  EXPECT_NE(digest_with(0xffc0'0000U), digest_with(0x7fc0'0000U));
}

/// One cell of a row so long is -NaN or NaN. The halo leaves gaps between the rows.
template <class Real>
std::string digest_with_nan_at(Index length, Index place, Real nan) {
  Program<> program({.extent = {length, 3, 2}});
  const auto u = program.field<Real>("u");
  program.phase("fill").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
    tile.write(u)(place, place % 3, place % 2) = nan;
  });
  return run_to_end(engine_of(repeated(program, 1), Triple{length, 3, 2})).digest();
}

TEST(NormalForm, ANanIsFoundAnywhereInARowOfAnyLength) {
  for (const Index length : {1, 3, 4, 7, 8, 15, 16, 17, 32, 33, 48, 49, 67}) {
    for (Index place = 0; place < length; ++place) {
      ASSERT_EQ(digest_with_nan_at(length, place, NAN), digest_with_nan_at(length, place, -NAN));
      ASSERT_EQ(digest_with_nan_at(length, place, std::nan("")),
                digest_with_nan_at(length, place, -std::nan("")));
    }
  }
}

TEST(NormalForm, EachSlabOfALargeTileIsNormalBeforeTheNextIsComputed) {
  Program<> program({.extent = {128, 64, 32}});
  const auto u = program.field<double>("u", {.staggered = {false, false, true}});
  int calls = 0;
  program.phase("land").any_box().updates(u).kernel([&](auto& tile) {
    const auto cells = tile.write(u);
    const Index below = tile.box().lower[2] - 1;
    if (below >= 0) {  // No real kernel may look there.
      EXPECT_FALSE(std::signbit(cells.data()[-1]));
    }
    cells.box().for_each([&](Index i, Index j, Index k) { cells(i, j, k) = -std::nan(""); });
    ++calls;
  });
  program.phase("look").reads(u).kernel([&](auto& tile) {
    const auto cells = tile.read(u);
    cells.box().for_each([&](Index i, Index j, Index k) {
      ASSERT_TRUE(std::isnan(cells(i, j, k)) && !std::signbit(cells(i, j, k)));
    });
  });
  program.loop([](auto& loop) {
    loop.run(Phase{0});
    loop.run(Phase{1});
    return false;
  });
  run_to_end(engine_of(program.definition(), Triple{128, 64, 32}));
  EXPECT_GT(calls, 4);
}

TEST(NormalForm, AFieldThatIsUpdatedThroughWhatReadGivesIsSearchedToo) {
  const auto digest = [](double nan) {
    Program<> program({.extent = {9, 5}});
    const auto u = program.field<double>("u");
    program.phase("fill").updates(u).kernel(
        [=](auto& tile) { const_cast<double&>(tile.read(u)(8, 4)) = nan; });
    return run_to_end(engine_of(repeated(program, 1), Triple{9, 5, 1})).digest();
  };
  EXPECT_EQ(digest(std::nan("")), digest(-std::nan("")));
}

struct Base {
  float single;
  std::uint32_t bits;
};

struct Mixed : Base {
  Mixed() = default;
  Mixed(double real, std::uint64_t word)
      : Base{static_cast<float>(real), static_cast<std::uint32_t>(word >> 32)},
        reals{1, real},
        word(word) {}

  std::array<double, 2> reals;
  std::uint64_t word;
};

TEST(NormalForm, OnlyTheRealsOfAClassLoseTheirSigns) {
  EXPECT_EQ(digest_with(Mixed(std::nan(""), 0)), digest_with(Mixed(-std::nan(""), 0)));
  for (const std::uint64_t word : {0x7ff8ULL << 48, 0x7fc0ULL << 48})
    EXPECT_NE(digest_with(Mixed(1, word)), digest_with(Mixed(1, word | 1ULL << 63)));
}

class Secret {
 public:
  Secret() = default;
  explicit Secret(double real) : real_(real) {}

 private:
  [[maybe_unused]] double real_ = 0;
};

TEST(NormalForm, TilesAreNotCutIfTheirNansCannotBeFound) {
  Program<> program({.extent = {16, 16}});
  const auto u = program.field<Secret>("u");
  program.phase("land").any_box().updates(u).kernel([=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) {
      tile.write(u)(i, j) = Secret(i == tile.box().lower[0] ? std::nan("") : -std::nan(""));
    });
  });
  EXPECT_NO_THROW(run_to_end(engine_of(with_checks(repeated(program, 4)))));
}

TEST(NormalForm, TheSignOfANanMayDependOnWhereABoxBegins) {
  Program<> program({.extent = {16, 16}});
  const auto u = program.field<double>("u");
  const auto heard = program.tile_list<double>("heard");
  program.phase("land").any_box().updates(u).appends(heard).kernel([=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) {
      const double land = i == tile.box().lower[0] ? std::nan("") : -std::nan("");
      tile.write(u)(i, j) = land;
      tile.append(heard, land, 0);
    });
  });
  EXPECT_NO_THROW(run_to_end(engine_of(with_checks(repeated(program, 4)))));
}

}  // namespace
}  // namespace bellows::grid
