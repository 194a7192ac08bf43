// Tiles keep a share of a path against other users' traffic.

#include "timed_script.hpp"

namespace bellows::sim {
namespace {

class Shares : public TimedScript {
 protected:
  /// Two racks of three. A tile is many chunks, and a save crosses an uplink in 1.3 s.
  void begin_in_two_racks() {
    adjust_ = [](Scenario& scenario) {
      scenario.workload = Workload::with_large_tiles(64, 24);
      *scenario.settings.mutable_schema() = scenario.workload.schema();
      const auto tile_bytes = static_cast<double>(scenario.workload.engine().packed_bytes(0));
      scenario.fabric.chunk_scale = 0.02 * scenario.fabric.link_bytes_per_s / tile_bytes;
      scenario.fabric.face_scale = 0.01;
    };
    begin(6, 0, 3);
  }

  Seconds time_for_saves(int count) {
    const Seconds began = cluster().now();
    for (int save = 0; save < count; ++save) run_until_event("saved");
    return cluster().now() - began;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Shares, ::testing::Range(1, 3));

// The neighbour leaves a third of the uplink, and its queue slows every message too. Tiles that
// gave way to it would take fifteen times as long.
TEST_P(Shares, SavesGoOnBesideANeighboursTcp) {
  begin_in_two_racks();
  const Seconds alone = time_for_saves(2);
  cluster().network().share_uplink(0, 0.1, 1.0 / 3);
  EXPECT_LT(time_for_saves(2), 8 * alone);
}

}  // namespace
}  // namespace bellows::sim
