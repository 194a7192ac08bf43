// The benchmark's workload as a Bellows program.

#include <fmt/format.h>

#include <bellows/bellows.hpp>

#include "cost.hpp"
#include "kernel.hpp"
#include "options.hpp"

namespace {

struct Globals {
  std::uint64_t checksum = 0;
};

int run(const wave::Options& options) {
  const wave::Index side = options.side();
  bellows::Program<Globals> program({.extent = {side, side, side}, .periodic = {true, true, true}});
  const auto pressure = program.field<float>("pressure");
  const auto rate = program.field<float>("rate");
  const auto memory = program.field<float>("memory");
  const auto stiffness = program.field<float>("stiffness");
  const auto image = program.field<float>("image");
  const auto bits = program.sum<std::int64_t>();
  const auto fields_of = [=](auto& tile) {
    return wave::Fields{tile.write(pressure), tile.write(rate), tile.write(memory),
                        tile.write(stiffness), tile.write(image)};
  };

  program.start(
      [=](auto& tile) { wave::fill_with_noise(fields_of(tile), tile.box(), side, options.seed); });

  const auto propagate =
      program.phase("propagate")
          .reads(pressure, {.depth = wave::kDepth})
          .overwrites(pressure)
          .updates(rate, memory, stiffness, image)
          .reduces(bits)
          .kernel([=](auto& tile) {
            const auto began = std::chrono::steady_clock::now();
            tile.reduce(bits, wave::advance(tile.read(pressure), fields_of(tile), tile.box()));
            wave::spend_extra_time(options, tile.box(), began);
          });

  program.loop([=](auto& loop) {
    loop.run(propagate);
    std::uint64_t& checksum = loop.globals().checksum;
    checksum = wave::fold(checksum, static_cast<std::uint32_t>(loop.result(bits)));
    if (loop.step() < options.steps) return true;
    loop.emit(fmt::format("checksum {:016x}", checksum));
    return false;
  });
  program.expect_steps(options.steps);
  return program.run();
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("A wave in noise, for benchmarks");
  wave::Options options;
  options.add_to(app);
  CLI11_PARSE(app, argc, argv);
  return run(options);
}
