// Usage: thread_keeper STEPS [telling|drawing]. With the first, it prints when each body begins and
// ends, and also has supersteps that reduce nothing. With the second, its loop takes a few random
// numbers from the C library, half-way.
// Its supersteps are short enough for open orders, and each iteration of its loop counts on staying
// in one thread, as one does that holds a lock.

#include <unistd.h>

#include <bellows/bellows.hpp>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string_view>

using bellows::Index;

struct Globals {
  std::int64_t salt = 1;
};

int main(int argc, char** argv) {
  const std::uint64_t steps = argc > 1 ? std::strtoull(argv[1], nullptr, 10) : 0;
  const std::string_view mode = argc > 2 ? argv[2] : "";
  const bool tells = mode == "telling";
  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<std::int64_t>("u");
  const auto total = program.sum<std::int64_t>();
  const auto stir = program.phase("stir")
                        .reads(u, {.depth = 1})
                        .overwrites(u)
                        .reduces(total)
                        .kernel([=](auto& tile) {
                          const auto in = tile.read(u);
                          const auto out = tile.write(u);
                          tile.for_each([&](Index i, Index j, Index) {
                            out(i, j) =
                                (in(i - 1, j) + 3 * in(i, j + 1) + tile.globals().salt + i) % 1009;
                            tile.reduce(total, out(i, j));
                          });
                        });
  const auto turn = program.phase("turn").updates(u).kernel([=](auto& tile) {
    const auto cells = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { cells(i, j) = 1008 - cells(i, j); });
  });
  program.loop([=](auto& loop) {
    if (tells) std::fputs("body begins\n", stderr);
    const pid_t thread = gettid();
    for (int n = 0; n < 7 && loop.step() < steps; ++n) {
      for (int turns = 0; tells && turns < n; ++turns) loop.run(turn);
      const std::int64_t sum = loop.run(stir).result(total);
      loop.globals().salt = sum % 97 + (gettid() == thread ? 0 : 1);
      if (mode == "drawing" && (loop.step() == steps / 2 || loop.step() == steps / 2 + 7))
        loop.globals().salt = lrand48() % 1000;
    }
    if (tells) std::fputs("body ends\n", stderr);
    return loop.step() < steps;
  });
  return program.run();
}
