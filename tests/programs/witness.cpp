// Members, a time loop that branches on reductions, and files that the tiles and the loop write.
// Every cell, line and byte depends on all that came before, so one wrong cell changes them all.

#include <CLI/CLI.hpp>
#include <bellows/bellows.hpp>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <fstream>
#include <string>
#include <thread>

using bellows::Index;

namespace {

using Word = std::uint64_t;

struct Options {
  Index edge = 96;
  Index members = 1;
  Word steps = 100;
  Word write_every = 4;
  double pace = 0;
  bool busy = false;
};

struct Globals {
  Word signal = 1;
};

Word stir(Word word) {
  word *= 0x9E3779B97F4A7C15;
  return word ^ (word >> 29);
}

double thread_seconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + 1e-9 * static_cast<double>(now.tv_nsec);
}

void take_share_of_pace(const Options& options, const bellows::Box& box) {
  if (options.pace == 0) return;
  const double seconds = options.pace * static_cast<double>(box.size(0) * box.size(1)) /
                         static_cast<double>(options.edge * options.edge * options.members);
  if (!options.busy) return std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
  for (const double end = thread_seconds() + seconds; thread_seconds() < end;) {
  }
}

/// A line that names the version, and then the same word until a last line.
void write_version(const std::string& path, Word step, Word word, int lines) {
  std::ofstream file(path);
  file << step << ' ' << lines << '\n';
  for (int line = 0; line < lines; ++line) file << word << '\n';
  file << "end " << step << '\n';
}

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app("A program with members that writes files");
  app.add_option("--edge", options.edge);
  app.add_option("--members", options.members);
  app.add_option("--steps", options.steps, "It ends with the iteration that reaches so many");
  app.add_option("--write-every", options.write_every, "In iterations");
  app.add_option("--pace", options.pace, "Node-seconds of sleep in each superstep");
  app.add_flag("--busy", options.busy, "The pace is processor time instead");
  CLI11_PARSE(app, argc, argv);

  bellows::Program<Globals> program(
      {.extent = {options.edge, options.edge}, .periodic = {true, false}});
  program.members(options.members);
  const auto cells = program.field<Word>("cells", {.outside = 7});
  const auto rock = program.field<Word>("rock");
  const auto mean = program.field<double>("mean");
  const auto total = program.per_member(program.sum<std::int64_t>("total"));
  const auto weight = program.sum<double>("weight");

  program.start([=](auto& tile) {
    const auto u = tile.write(cells);
    const auto r = tile.write(rock);
    tile.for_each([&](Index i, Index j, Index) {
      r(i, j) = stir(1 + (tile.member() * options.edge + j) * options.edge + i);
      u(i, j) = stir(r(i, j));
    });
  });

  const auto advance = [=](auto& tile) {
    const auto u = tile.read(cells);
    const auto r = tile.read(rock);
    const auto next = tile.write(cells);
    const Word signal = tile.globals().signal + tile.step();
    Word sum = 0;
    tile.for_each([&](Index i, Index j, Index) {
      const Word around = u(i - 1, j) + 3 * u(i + 1, j) + 5 * u(i, j - 1) + 7 * u(i, j + 1);
      sum += next(i, j) = stir(around + 11 * u(i, j) + r(i, j) + signal);
    });
    take_share_of_pace(options, tile.box());
    return sum;
  };
  const auto stencil = [&](const char* name) {
    return program.phase(name).reads(cells, {.depth = 1}).reads(rock).overwrites(cells);
  };
  const auto drift = stencil("drift").kernel([=](auto& tile) { advance(tile); });
  const auto tally = stencil("tally").reduces(total).kernel(
      [=](auto& tile) { tile.reduce(total, static_cast<std::int64_t>(advance(tile))); });
  const auto testify = stencil("testify").kernel([=](auto& tile) {
    const Word sum = advance(tile);
    const std::string name = std::to_string(tile.member()) + "-" +
                             std::to_string(tile.box().lower[0]) + "-" +
                             std::to_string(tile.box().lower[1]);
    std::ofstream(tile.append("tiles.log")) << tile.step() << ' ' << name << ' ' << sum << '\n';
    if (sum % 16 == 0)
      write_version(tile.replace("tiles/" + name), tile.step(), sum, sum % 128 == 0 ? 1500 : 3);
    if (sum % 64 == 1) tile.emit(name + " has " + std::to_string(sum));
  });
  const auto share =
      program.phase("share").reads(cells).updates(mean).reduces(weight).kernel([=](auto& tile) {
        const auto u = tile.read(cells);
        const auto m = tile.write(mean);
        double sum = 0;
        tile.for_each([&](Index i, Index j, Index) {
          sum += m(i, j) = m(i, j) / static_cast<double>(2 * options.members) +
                           static_cast<double>(u(i, j) >> 11) / 3e15;
        });
        tile.reduce(weight, sum);
        take_share_of_pace(options, tile.box());
      });
  const auto add_up = program.sum_over_members(mean);

  program.loop([=](auto& loop) {
    // Each node that runs the loop has this in its log.
    if (loop.iteration() % 1000 == 999) std::fputs("a thousand iterations\n", stderr);
    Word& signal = loop.globals().signal;
    const auto member = static_cast<Index>(signal % options.members);
    loop.run(tally);
    signal = stir(signal + loop.result(total) + 3 * loop.member(member).result(total));
    if (signal % 4 == 0) loop.run(drift);
    if (loop.iteration() % (4 * options.write_every) == 3) {
      signal += static_cast<Word>(loop.run(share).result(weight) * 1e9);
      loop.run(add_up);
    }
    if (loop.iteration() % options.write_every == 0) {
      loop.run(testify);
      std::ofstream(loop.append("loop.log")) << loop.step() << ' ' << signal << '\n';
      write_version(loop.replace("latest"), loop.step(), signal, signal % 3 == 0 ? 2000 : 5);
      loop.emit(std::to_string(loop.step()) + ": " + std::to_string(signal));
    }
    return loop.step() < options.steps;
  });
  return program.run();
}
