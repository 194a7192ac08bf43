#pragma once

#include <fmt/core.h>

#include <functional>
#include <memory>

#include "support/programs.hpp"

// A small program, whose loop each test supplies.
namespace bellows::grid::loop_tests {

struct Globals {
  std::int64_t gain = 1;
  std::int64_t rounds = 0;
};
using Body = std::function<bool(Loop<Globals>&)>;

class TimeLoop : public ::testing::Test {
 protected:
  TimeLoop() {
    program.start([this](auto& tile) {
      tile.for_each([&](Index i, Index j, Index) { tile.write(u)(i, j) = i + 10 * j; });
    });
  }

  std::shared_ptr<const Engine> engine(const Body& body) {
    program.loop(body);
    return engine_of(program.definition(), Triple{3, 2, 1});
  }

  /// A job on one thread, whose engine can be changed as a coordinator can.
  struct Job {
    Job(std::shared_ptr<const Engine> engine) : engine(engine), decision(engine->first_decision()) {
      for (TileId id = 0; id < engine->tiling().tile_count(); ++id)
        tiles.push_back(engine->start(id));
    }
    void advance() {
      for (const auto& tile : tiles) {
        for (const Face& face : tile->faces()) tiles[face.tile]->absorb(face);
      }
      Partial total;
      for (const auto& tile : tiles) total.merge(tile->compute(*decision.phase, decision.globals));
      decision = engine->decide(++step, *decision.phase, decision.globals, decision.trail, total,
                                decision.chapters);
      output.insert(output.end(), decision.output.begin(), decision.output.end());
    }
    void amend(std::shared_ptr<const Engine> amended) {
      engine = std::move(amended);
      decision = engine->take_over(step, decision.globals, decision.trail, decision.chapters);
      output.insert(output.end(), decision.output.begin(), decision.output.end());
    }
    void finish() {
      while (decision.phase) advance();
    }
    Globals globals() const { return detail::from_bytes<Globals>(decision.globals); }

    std::shared_ptr<const Engine> engine;
    Decision decision;
    std::vector<std::unique_ptr<grid::Tile>> tiles;
    Step step = 0;
    std::vector<std::string> output;
  };

  /// Inner loops, branches, locals and cells, for so many iterations.
  Body intricate(std::int64_t rounds) {
    return [=, this](Loop<Globals>& loop) {
      if (loop.iteration() == 0) loop.emit("begin");
      std::vector<std::int64_t> sums{loop.run(measure).result(total)};
      while (sums.back() % 7 != 0 && sums.size() < 5) {
        loop.globals().gain = loop.read(u, 5, 3) % 5 + 1;
        loop.run(add).run(add);
        sums.push_back(loop.run(measure).result(total));
        loop.emit(fmt::format("{} after {}", sums.back(), sums.front()));
      }
      loop.run(add);
      loop.emit(fmt::format("round {}: {}", loop.iteration(), loop.result(total)));
      return ++loop.globals().rounds < rounds;
    };
  }

  Program<Globals> program{{.extent = {6, 4}}};
  Field<std::int64_t> u = program.field<std::int64_t>("u");
  Reduction<std::int64_t> total = program.sum<std::int64_t>();
  Phase add = program.phase("add").updates(u).kernel([this](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { tile.write(u)(i, j) += tile.globals().gain; });
  });
  Phase measure = program.phase("measure").reads(u).reduces(total).kernel([this](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { tile.reduce(total, tile.read(u)(i, j)); });
  });
};

}  // namespace bellows::grid::loop_tests
