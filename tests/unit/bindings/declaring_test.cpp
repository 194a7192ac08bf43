#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <limits>

#include "bindings/c_program.hpp"
#include "support/programs.hpp"

namespace bellows::bindings {
namespace {

std::string mistake_with(bellows_type type, double outside) {
  const std::array<std::int64_t, 1> extent{8};
  const std::unique_ptr<bellows_program> program(bellows_create(1, extent.data(), nullptr));
  const bellows_field_options options{.outside = outside};
  bellows_add_field(program.get(), "u", type, &options);
  return program->mistake;
}

TEST(Declaring, RefusesAnOutsideValueThatMayHaveLostItsDigits) {
  constexpr auto kGreatest = static_cast<double>(std::numeric_limits<std::int64_t>::max());
  EXPECT_THAT(mistake_with(BELLOWS_INT64, kGreatest), testing::HasSubstr("integer_outside"));
  EXPECT_THAT(mistake_with(BELLOWS_INT32, 0x1p31), testing::HasSubstr("does not fit"));
  EXPECT_EQ(mistake_with(BELLOWS_INT32, -0x1p31), "");
  EXPECT_EQ(mistake_with(BELLOWS_DOUBLE, kGreatest), "");
}

TEST(Declaring, RefusesUndeclaredFieldsAndNullNames) {
  const auto mistake_of = [](const auto& declare) {
    const std::array<std::int64_t, 1> extent{8};
    const std::unique_ptr<bellows_program> program(bellows_create(1, extent.data(), nullptr));
    bellows_add_field(program.get(), "u", BELLOWS_DOUBLE, nullptr);
    bellows_add_phase(program.get(), "idle", [](const bellows_tile*, void*) {}, nullptr);
    declare(program.get());
    return program->mistake;
  };
  for (const auto hand_over : {bellows_sends, bellows_accumulates}) {
    EXPECT_THAT(mistake_of([&](bellows_program* program) { hand_over(program, {0}, {77}, {}); }),
                testing::HasSubstr("did not declare"));
  }
  EXPECT_THAT(
      mistake_of([](bellows_program* program) { bellows_load(program, {0}, nullptr, "u"); }),
      testing::HasSubstr("is null"));
  EXPECT_THAT(
      mistake_of([](bellows_program* program) { bellows_load(program, {0}, "u.h5", nullptr); }),
      testing::HasSubstr("is null"));
}

struct Particle {
  int id;
  double x;
};

/// Adds a particle member by member, in memory that had been full of `leftover`.
std::string digest_after(int leftover) {
  const std::array<std::int64_t, 1> extent{8};
  const std::unique_ptr<bellows_program> program(bellows_create(1, extent.data(), nullptr));
  bellows_add_field(program.get(), "u", BELLOWS_DOUBLE, nullptr);
  const bellows_field list =
      bellows_add_list(program.get(), "list", BELLOWS_BYTE, sizeof(Particle));
  program->definition.starts.emplace_back([=](grid::KernelContext& tile) {
    grid::AlignedBytes& bytes = tile.write_list(list.id);
    bytes.assign(sizeof(Particle), static_cast<std::byte>(leftover));
    bytes.clear();
    bytes.resize(sizeof(Particle));  // As bellows_write_list() does.
    auto* const particle = reinterpret_cast<Particle*>(bytes.data());
    particle->id = 1;
    particle->x = 2;
  });
  program->definition.phases.push_back({.name = "idle", .kernel = [](grid::KernelContext&) {}});
  program->definition.loop = [](grid::LoopContext&) { return false; };
  const auto definition = std::make_shared<const grid::Definition>(program->definition);
  return grid::run_to_end(grid::engine_of(definition)).digest();
}

TEST(Padding, StaysOutOfTheDigestInCIfMembersAreAssignedOneByOne) {
  EXPECT_EQ(digest_after(1), digest_after(2));
}

}  // namespace
}  // namespace bellows::bindings
