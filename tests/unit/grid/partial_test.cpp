#include "grid/reduce/partial.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <random>

#include "base/check.hpp"

namespace bellows::grid {
namespace {

const ReductionSpec kSum{Combine::kSum, false, 1};
const ReductionSpec kMin{Combine::kMin, false, 1};
const ReductionSpec kMax{Combine::kMax, false, 1};
const ReductionSpec kCount{Combine::kSum, true, 1};

template <class T>
Column column(const ReductionSpec& spec, T value) {
  ReductionValues values(sizeof value);
  std::memcpy(values.data(), &value, sizeof value);
  return {spec, values};
}

template <class T>
T combined(const ReductionSpec& spec, T first, T second) {
  Column total = column(spec, first);
  total.merge(column(spec, second));
  T result{};
  std::memcpy(&result, total.result(spec).data(), sizeof result);
  return result;
}

Partial random_partial(TileId tile, std::size_t max_line, std::mt19937_64& random) {
  const double value = std::ldexp(static_cast<double>(random()) - 0x1p63, random() % 200);
  return {tile,
          {column(kSum, value), column(kMin, value), column(kMax, value), column(kCount, random())},
          std::vector(random() % 3, std::string(random() % max_line, 'x'))};
}

RC_GTEST_PROP(Partial, AnyTreeGivesTheSameTotal, (std::uint64_t seed, bool long_lines)) {
  std::mt19937_64 random(seed);
  std::vector<Partial> parts(3);
  Partial in_order;
  std::size_t lines = 0;
  for (TileId tile = 0; tile < 100; ++tile) {
    parts.push_back(random_partial(tile, long_lines ? 16'000 : 20, random));
    in_order.merge(parts.back());
    lines += parts.back().lines().size();
  }
  for (; parts.size() > 1; parts.pop_back()) {
    std::ranges::shuffle(parts, random);
    parts.front().merge(Partial::decode(parts.back().encode()).value());
  }
  RC_ASSERT(parts.front().encode() == in_order.encode());
  RC_ASSERT(in_order.lines().size() == lines);
}

TEST(Partial, TooMuchOutputIsAnErrorAndTakesNoRoom) {
  Partial total;
  for (TileId tile = 0; tile < 30; ++tile) total.merge({tile, {}, {std::string(1 << 20, 'x')}});
  EXPECT_LT(total.encode().size(), 100U);
  EXPECT_THROW(Partial::decode(total.encode())->lines(), Error);
}

TEST(Partial, ItsHashCoversReductionsAndOutput) {
  const auto hash = [](double value, const char* line) {
    return Partial(0, {column(kSum, value)}, {line}).hash();
  };
  EXPECT_EQ(hash(1, "a"), hash(1, "a"));
  EXPECT_NE(hash(1, "a"), hash(std::nextafter(1.0, 2.0), "a"));
  EXPECT_NE(hash(1, "a"), hash(1, "b"));
}

TEST(Partial, OutputComesInTileOrder) {
  Partial total(7, {}, {"c"});
  total.merge({2, {}, {"b", "a"}});
  EXPECT_THAT(total.lines(), testing::ElementsAre("b", "a", "c"));
}

TEST(Partial, MinimaAndMaximaOrderZerosAndKeepNan) {
  EXPECT_EQ(combined(kMin, -2.0, -3.0), -3.0);
  EXPECT_EQ(combined(kMax, -2.0, -3.0), -2.0);
  EXPECT_TRUE(std::signbit(combined(kMin, 0.0, -0.0)));
  EXPECT_FALSE(std::signbit(combined(kMax, -0.0, 0.0)));
  EXPECT_TRUE(std::isnan(combined(kMin, 1.0, std::nan(""))));
  EXPECT_TRUE(std::isnan(combined(kMax, -std::nan(""), 1.0)));
  EXPECT_EQ(combined<std::int64_t>({Combine::kMin, true, 1}, INT64_MIN, 5), INT64_MIN);
  EXPECT_EQ(combined<std::int64_t>(kCount, INT64_MAX, 1), INT64_MIN);
}

TEST(Partial, RemembersAMergeOfUnlikePhases) {
  Partial total(0, {column(kSum, 1.0)}, {});
  total.merge({1, {column(kMin, 1.0)}, {}});
  EXPECT_TRUE(Partial::decode(total.encode())->mismatched());
}

// Under the sanitizers this also shows that whatever is accepted is safe to use.
TEST(Partial, DamagedBytesAreRefusedOrHarmless) {
  std::mt19937_64 random(1);
  int refused = 0;
  for (int i = 0; i < 50'000; ++i) {
    Partial total = random_partial(1, 4, random);
    Bytes bytes = random_partial(2, 4, random).encode();
    bytes[random() % bytes.size()] = static_cast<char>(random());
    const std::optional<Partial> damaged = Partial::decode(bytes);
    refused += damaged ? 0 : 1;
    if (damaged) total.merge(*damaged);
    ASSERT_TRUE(Partial::decode(total.encode()));
    total.columns().front().result(kSum);
  }
  EXPECT_GT(refused, 5000);
}

}  // namespace
}  // namespace bellows::grid
