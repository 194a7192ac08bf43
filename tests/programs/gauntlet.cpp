#include "programs/gauntlet.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <stdexcept>
#include <thread>

namespace gauntlet {
namespace {

using bellows::Index;
using Tile = bellows::Tile<Globals>;

constexpr std::size_t kBins = 16;

/// Has padding, as does the next.
struct Marker {
  std::uint8_t visits;
  double level;
};

struct Hit {
  std::uint16_t step;
  std::uint64_t value;
};

struct State {
  Options options;
  bellows::Field<std::uint64_t> mix;
  bellows::Field<std::uint16_t> rock;  // Never changes, yet is read through a halo.
  bellows::Field<double> wave;
  bellows::Field<double> before;
  bellows::Field<Marker> markers;
  bellows::TileList<Hit> hits;
  bellows::Reduction<std::int64_t> checksum;
  bellows::Reduction<double> energy;
  bellows::Reduction<double> lowest;
  bellows::ArrayReduction<std::int64_t> counts;
  bellows::ArrayReduction<double> levels;
  bellows::ArrayReduction<double> peaks;

  Index has(std::size_t dimension) const { return dimension < options.extent.size() ? 1 : 0; }

  /// The offsets to a cell and all that touch it.
  bellows::Box around() const { return {{-1, -has(1), -has(2)}, {2, 1 + has(1), 1 + has(2)}}; }
};

std::uint64_t stir(std::uint64_t state, std::uint64_t value) {
  state = (state ^ value) * 0x9e3779b97f4a7c15;
  return state ^ (state >> 29);
}

void apply_switches(const Options& options, const Tile& tile) {
  if (tile.step() == options.throw_at && tile.box().contains(0)) {
    throw std::runtime_error("the gauntlet was told to throw");
  }
  if (options.pace <= 0) return;
  double seconds = options.pace * static_cast<double>(tile.box().cells());
  for (const Index extent : options.extent) seconds /= static_cast<double>(extent);
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}

std::uint64_t impurity(const Options& options) {
  // Among the runtime's variables, it is outside the freeze, as a library's would be.
  [[gnu::section("bellows_own")]] static std::atomic<std::uint64_t> calls;
  if (options.by_process) return stir(getpid(), 0);
  return options.impure ? stir(getpid(), ++calls) : 0;
}

void start_kernel(const State& state, Tile& tile) {
  const auto mix = tile.write(state.mix);
  const auto rock = tile.write(state.rock);
  const auto wave = tile.write(state.wave);
  tile.for_each([&](Index i, Index j, Index k) {
    mix(i, j, k) = stir(stir(stir(1, i), j), k);
    rock(i, j, k) = static_cast<std::uint16_t>(mix(i, j, k) >> 8);
    wave(i, j, k) = static_cast<double>(mix(i, j, k) % 1000) / 1000;
  });
}

void mix_kernel(const State& state, Tile& tile) {
  const auto in = tile.read(state.mix);
  const auto rock = tile.read(state.rock);
  const auto out = tile.write(state.mix);
  const std::uint64_t salt = stir(tile.globals().salt, tile.step()) + impurity(state.options);
  std::int64_t checksum = 0;
  tile.for_each([&](Index i, Index j, Index k) {
    std::uint64_t value = salt;
    for (Index r = -state.options.depth; r <= state.options.depth; ++r) {
      value = stir(value, in(i + r, j, k));
      value = stir(value, in(i, j + r * state.has(1), k));
      value = stir(value, in(i, j, k + r * state.has(2)));
    }
    state.around().for_each(
        [&](Index x, Index y, Index z) { value = stir(value, rock(i + x, j + y, k + z)); });
    out(i, j, k) = value;
    checksum += static_cast<std::int64_t>(value >> 44);
  });
  tile.reduce(state.checksum, checksum);
}

void wave_kernel(const State& state, Tile& tile) {
  const auto wave = tile.read(state.wave);
  const auto mix = tile.read(state.mix);
  const auto next = tile.write(state.before);
  const auto neighbours = static_cast<double>(state.around().cells());
  const auto noise = static_cast<double>(impurity(state.options) % 1'000'000);
  double energy = 0;
  tile.for_each([&](Index i, Index j, Index k) {
    double sum = noise;
    state.around().for_each([&](Index x, Index y, Index z) { sum += wave(i + x, j + y, k + z); });
    next(i, j, k) =
        sum / neighbours - 0.5 * next(i, j, k) + static_cast<double>(mix(i, j, k) % 64) / 64;
    energy += next(i, j, k) * next(i, j, k);
    tile.reduce(state.lowest, next(i, j, k));
  });
  tile.reduce(state.energy, energy);
}

void survey_kernel(const State& state, Tile& tile) {
  const auto mix = tile.read(state.mix);
  const auto wave = tile.read(state.wave);
  const auto markers = tile.write(state.markers);
  const auto hits = tile.write(state.hits);
  const auto counts = tile.partial(state.counts);
  const auto levels = tile.partial(state.levels);
  const auto peaks = tile.partial(state.peaks);
  const auto noise = static_cast<double>(impurity(state.options) % 1'000'000);
  if (hits.size() > 20) hits.resize(3);
  tile.for_each([&](Index i, Index j, Index k) {
    const std::uint64_t value = stir(mix(i - 1, j, k), mix(i + 1, j, k));
    const Marker old = markers(i, j, k);
    markers(i, j, k) = {static_cast<std::uint8_t>(old.visits + 1),
                        old.level / 2 + wave(i - 1, j, k) + noise};
    const std::size_t bin = value % kBins;
    ++counts[bin];
    levels[bin] += old.level;
    peaks[bin] = std::max(peaks[bin], old.level);
    if (value % 251 == 0) hits.push_back({static_cast<std::uint16_t>(tile.step()), value});
  });
  if (tile.box().contains(0)) {
    tile.emit(fmt::format("step {}: the first tile has {} hits", tile.step(), hits.size()));
  }
}

State declare_state(bellows::Program<Globals>& program, const Options& options) {
  return {.options = options,
          .mix = program.field<std::uint64_t>("mix", {.outside = 7}),
          .rock = program.field<std::uint16_t>("rock", {.outside = 3}),
          .wave = program.field<double>("wave", {.outside = 0.25}),
          .before = program.field<double>("before"),
          .markers = program.field<Marker>("markers"),
          .hits = program.tile_list<Hit>("hits"),
          .checksum = program.sum<std::int64_t>(),
          .energy = program.sum<double>(),
          .lowest = program.min<double>(),
          .counts = program.sum<std::int64_t>(kBins),
          .levels = program.sum<double>(kBins),
          .peaks = program.max<double>(kBins)};
}

auto kernel_of(const State& state, void (*kernel)(const State&, Tile&)) {
  return [=](Tile& tile) {
    apply_switches(state.options, tile);
    kernel(state, tile);
  };
}

}  // namespace

bellows::Program<Globals> make_program(const Options& options) {
  bellows::Program<Globals> program({.extent = options.extent, .periodic = {true, false, true}});
  const State state = declare_state(program, options);
  program.start([=](Tile& tile) { start_kernel(state, tile); });

  const bellows::Halo all_around{.depth = 1, .corners = true};
  const auto mix = program.phase("mix")
                       .reads(state.mix, {.depth = options.depth})
                       .reads(state.rock, all_around)
                       .overwrites(state.mix)
                       .reduces(state.checksum)
                       .kernel(kernel_of(state, mix_kernel));
  const auto wave = program.phase("wave")
                        .reads(state.wave, all_around)
                        .reads(state.mix)
                        .updates(state.before)
                        .swaps(state.wave, state.before)
                        .reduces(state.energy, state.lowest)
                        .kernel(kernel_of(state, wave_kernel));
  const auto survey = program.phase("survey")
                          .reads(state.mix, {.depth = 1})
                          .reads(state.wave, {.depth = 1})
                          .updates(state.markers, state.hits)
                          .reduces(state.counts, state.levels, state.peaks)
                          .kernel(kernel_of(state, survey_kernel));

  program.loop([=](bellows::Loop<Globals>& loop) {
    if (options.steps == 0) return false;
    Globals& globals = loop.globals();
    const bellows::Phase phase =
        loop.step() == 0 ? mix : std::array{mix, wave, mix, survey}[globals.salt % 4];
    loop.run(phase);
    globals.last_phase = static_cast<std::uint8_t>(phase.id);
    globals.salt = stir(globals.salt, loop.step());
    if (phase == mix) globals.salt = stir(globals.salt, loop.result(state.checksum));
    if (phase == wave) globals.energy += loop.result(state.energy) + loop.result(state.lowest);
    for (std::size_t bin = 0; phase == survey && bin < kBins; ++bin) {
      globals.salt = stir(globals.salt, loop.result(state.counts)[bin]);
      globals.energy +=
          loop.result(state.levels)[bin] + std::max(loop.result(state.peaks)[bin], 0.0);
    }
    loop.emit(fmt::format("step {}: salt {:016x}", loop.step(), globals.salt));
    return loop.step() < options.steps;
  });
  program.expect_steps(options.steps);
  return program;
}

}  // namespace gauntlet
