// One iteration, with many large reductions that only a local variable remembers.
// Usage: tallier ROUNDS NUMBERS_IN_EACH [MILLISECONDS_A_TILE]

#include <bellows/bellows.hpp>
#include <chrono>
#include <cstdlib>
#include <string>
#include <thread>

using bellows::Index;

struct Globals {
  std::uint64_t salt = 0;
};

std::uint64_t mix(std::uint64_t a, std::uint64_t b) {
  return ((a ^ b) + 1) * 0x9e3779b97f4a7c15 >> 11;
}

int main(int argc, char** argv) {
  const Index rounds = std::atol(argv[1]);
  const std::size_t numbers = std::atol(argv[2]);
  const std::chrono::milliseconds pace(argc > 3 ? std::atol(argv[3]) : 0);
  bellows::Program<Globals> program({.extent = {64}});
  const auto u = program.field<std::uint64_t>("u");
  const auto sums = program.sum<std::int64_t>(numbers, "sums");
  const auto tally = program.phase("tally").updates(u).reduces(sums).kernel([=](auto& tile) {
    tile.for_each([&](Index i, Index, Index) {
      const std::uint64_t cell = tile.write(u)(i) = mix(tile.read(u)(i), tile.globals().salt + i);
      for (std::size_t nth = i; nth < numbers; nth += 64) tile.partial(sums)[nth] += mix(cell, nth);
    });
    std::this_thread::sleep_for(pace);
  });
  program.loop([=](auto& loop) {
    std::uint64_t seen = 0;
    for (Index round = 1; round <= rounds; ++round) {
      loop.globals().salt = seen % 1000;
      for (const std::int64_t sum : loop.run(tally).result(sums)) seen = mix(seen, sum);
      if (round % 50 == 0) loop.emit(std::to_string(round) + " " + std::to_string(seen));
    }
    return false;
  });
  return program.run();
}
