// A blast in a closed box, on Bellows. flow_mpi.cpp is the same on MPI: see docs/porting.md.
// Usage: flow [SIZE [TIME_STEPS [SNAPSHOT_EVERY]]]

#include <bellows/bellows.hpp>
#include <cstdlib>
#include <string>

#include "euler.hpp"

using bellows::Index;

struct Globals {
  double time = 0;
  double dt = 0;
  double base_share = 0;
};

template <class Value>
euler::Cells<Value> cells(const bellows::ArrayView<Value>& view) {
  return {view.data(), view.box().size(0), view.box().size(1), view.bounds().size(0)};
}

int main(int argc, char** argv) {
  const Index size = argc > 1 ? std::atol(argv[1]) : 256;
  const std::uint64_t steps = argc > 2 ? std::atol(argv[2]) : 1000;
  const std::uint64_t snapshot_every = argc > 3 ? std::atol(argv[3]) : 100;

  bellows::Program<Globals> program({.extent = {size, size}});
  const auto state = program.field<double>("state", euler::kValues);
  const auto base = program.field<double>("base", euler::kValues);
  const auto fastest = program.max<double>("fastest");
  program.mirror(state, bellows::kEdgesX, {1, -1, 1, 1});
  program.mirror(state, bellows::kEdgesY, {1, 1, -1, 1});

  program.start([=](auto& tile) {
    euler::set_up(cells(tile.write(state)), tile.box().lower[0], tile.box().lower[1], size);
  });

  const auto begin_step =
      program.phase("begin").reads(state).overwrites(base).reduces(fastest).kernel([=](auto& tile) {
        tile.reduce(fastest, euler::begin_step(cells(tile.read(state)), cells(tile.write(base))));
      });

  const bellows::Halo ghosts{.depth = euler::kGhosts};
  const auto stage =
      program.phase("stage")
          .reads(state, ghosts)
          .reads(base)
          .overwrites(state)
          .any_box()
          .kernel([=](auto& tile) {
            euler::stage(cells(tile.read(state)), cells(tile.read(base)), cells(tile.write(state)),
                         tile.globals().base_share, tile.globals().dt * size);
          });

  program.loop([=](auto& loop) {
    Globals& now = loop.globals();
    now.dt = euler::time_step(loop.run(begin_step).result(fastest), size);
    for (const double share : euler::kStages) {
      now.base_share = share;
      loop.run(stage);
    }
    now.time += now.dt;
    const std::uint64_t done = loop.iteration() + 1;
    if (done % snapshot_every == 0) {
      loop.emit("step " + std::to_string(done) + ": t = " + std::to_string(now.time));
      loop.snapshot({.time = now.time}, state);
    }
    return done < steps;
  });
  program.expect_steps(4 * steps);
  return program.run();
}
