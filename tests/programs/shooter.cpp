// A wave that is shot again and again, each shot in one long iteration of the time loop.

#include <CLI/CLI.hpp>
#include <bellows/bellows.hpp>
#include <chrono>
#include <cstdio>
#include <thread>

namespace {

using bellows::Index;

struct Options {
  Index nx = 256;
  Index ny = 256;
  Index receivers = 0;
  int shot = 100'000;
  double preparing_s = 0;
  double pace = 0;
  std::uint64_t paced_after = 0;
  double first_pace = 0;
  Index paced_from = 0;
};

void sleep_for(double seconds) {
  if (seconds > 0) std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app("Shots of a wave, without an end");
  app.add_option("--nx", options.nx);
  app.add_option("--ny", options.ny);
  app.add_option("--receivers", options.receivers, "Sums in each superstep; with none, it skews");
  app.add_option("--shot", options.shot, "Supersteps in an iteration");
  app.add_option("--preparing", options.preparing_s, "Seconds that the loop needs before a shot");
  app.add_option("--pace", options.pace, "Node-seconds in a superstep");
  app.add_option("--paced-after", options.paced_after, "Supersteps that go at the first pace");
  app.add_option("--first-pace", options.first_pace, "Node-seconds in each of those");
  app.add_option("--paced-from", options.paced_from, "Boxes that begin at a lower x keep that");
  CLI11_PARSE(app, argc, argv);

  bellows::Program program({.extent = {options.nx, options.ny}});
  const auto now = program.field<float>("now");
  const auto before = program.field<float>("before");
  const auto record = program.sum<std::int64_t>(std::max<Index>(options.receivers, 1), "record");
  program.start([=](auto& tile) {
    const auto u = tile.write(now);
    const auto p = tile.write(before);
    tile.for_each([&](Index i, Index j, Index) {
      u(i, j) = p(i, j) = static_cast<float>((i * 7919 + j * 104729) % 1009) / 1009;
    });
  });
  const auto advance = [=](auto& tile) {
    const auto u = tile.read(now);
    const auto p = tile.write(before);
    const bellows::Box box = tile.box();
    const Index end = box.upper[0];
    for (Index j = box.lower[1]; j < box.upper[1]; ++j) {
      BELLOWS_INDEPENDENT
      for (Index i = box.lower[0]; i < end; ++i) {
        const float around = u(i - 1, j) + u(i + 1, j) + u(i, j - 1) + u(i, j + 1);
        p(i, j) = 2 * u(i, j) - p(i, j) + 0.1F * (around - 4 * u(i, j));
      }
    }
    const bool is_paced = tile.step() > options.paced_after && box.lower[0] >= options.paced_from;
    sleep_for((is_paced ? options.pace : options.first_pace) * static_cast<double>(box.cells()) /
              static_cast<double>(options.nx * options.ny));
  };
  const auto advance_and_listen = [=](auto& tile) {
    advance(tile);
    const auto u = tile.read(now);
    const auto heard = tile.partial(record);
    for (Index k = 0; k < options.receivers; ++k) {
      const Index i = k % options.nx;
      const Index j = k / options.nx % options.ny;
      if (tile.box().contains(i, j)) heard[k] = static_cast<std::int64_t>(1e15 * u(i, j));
    }
  };
  auto declared = program.phase("wave");
  declared.reads(now, {.depth = 1}).updates(before).swaps(now, before);
  const auto wave = options.receivers > 0 ? declared.reduces(record).kernel(advance_and_listen)
                                          : declared.any_box().kernel(advance);
  program.loop([=](auto& loop) {
    std::fputs("a shot is prepared\n", stderr);
    sleep_for(options.preparing_s);
    for (int nth = 0; nth < options.shot; ++nth) {
      // A line of output ends a stretch, so the first paced superstep is the third of the next.
      if (loop.run(wave).step() + 2 == options.paced_after) loop.emit("it slows down soon");
    }
    return true;
  });
  return program.run();
}
