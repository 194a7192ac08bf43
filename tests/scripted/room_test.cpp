// What a release is told about the room on the nodes that would remain.

#include "script.hpp"

namespace bellows::sim {
namespace {

using ::testing::HasSubstr;

class Room : public Script {
 protected:
  /// Releases two nodes of four. Two have the memory for the live tiles, and little more.
  std::string warning_with_scratch_for(double states) {
    adjust_ = [states](Scenario& scenario) {
      const auto& engine = scenario.workload.engine();
      const double tiles = engine.tiling().tile_count();
      const auto packed = static_cast<double>(engine.packed_bytes(0));
      const auto live = static_cast<double>(engine.live_bytes(0));
      scenario.memory_bytes = static_cast<std::uint64_t>(0.7 * tiles * live);
      scenario.scratch_bytes = static_cast<std::uint64_t>(states * tiles * packed / 2);
    };
    begin(4);
    wire::Request request;
    request.mutable_release()->set_any(2);
    request.mutable_release()->set_within_s(120);
    client().ask(request);
    run_until([&] { return !releases_.empty(); });
    run_until([&] { return cluster().alive().size() == 2; });
    return releases_.at(0).warning();
  }
};

TEST_P(Room, TooLittleForASaveIsKnownWhenAskedFor) {
  EXPECT_THAT(warning_with_scratch_for(1.5), HasSubstr("--scratch"));
}

TEST_P(Room, EnoughIsNotWarnedOf) {
  EXPECT_EQ(warning_with_scratch_for(2.5), "");
}

INSTANTIATE_TEST_SUITE_P(Once, Room, ::testing::Values(1));

}  // namespace
}  // namespace bellows::sim
