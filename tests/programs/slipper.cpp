// Diffusion with one of the slips that users make, named by the first argument. The second is the
// number of supersteps.

#include <atomic>
#include <bellows/bellows.hpp>
#include <cfenv>
#include <chrono>
#include <cstdlib>
#include <string>
#include <thread>

namespace {

using bellows::Index;

// Among the runtime's variables, it is outside the freeze, as a library's would be.
[[gnu::section("bellows_own")]] std::uint64_t unseen = 0;
double rate = 0.2;  // As a variable of a Fortran module would be.

/// Sampling picks other supersteps than this one.
constexpr std::uint64_t kRareStep = 107;

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return EXIT_FAILURE;
  const std::string slip = argv[1];
  const std::uint64_t steps = std::strtoull(argv[2], nullptr, 10);
  const bool is_newcomer = std::getenv("SLIPPER_NEWCOMER") != nullptr;

  bellows::Program program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto kind = program.field<int>("kind");
  const auto depth = program.field<int>("depth");  // With no halo.
  const auto taps = program.tile_list<bellows::Triple>("taps");
  program.start([=](auto& tile) {
    if (tile.box().contains(3, 3)) tile.write(taps).push_back({3, 3, 0});
    tile.for_each([&](Index i, Index j, Index) {
      tile.write(u)(i, j) = (i * 7919 + j * 104729) % 1009;
      tile.write(kind)(i, j) = 1 + (i + j) % 3;
    });
  });
  const auto kernel = [=](bellows::Tile<bellows::NoGlobals>& tile) {
    std::this_thread::sleep_for(std::chrono::microseconds(100));
    const auto in = tile.read(u);
    const auto kinds = tile.read(kind);
    const auto out = tile.write(u);
    const auto [x, y, z] = tile.box().lower;
    tile.for_each([&](Index i, Index j, Index) {
      out(i, j) = in(i, j) + rate * (in(i - 1, j) + in(i, j + 1) - 2 * in(i, j)) / kinds(i, j);
    });
    const bool is_rare_step = tile.step() == kRareStep;
    if (slip == "deep" && tile.step() >= kRareStep && x + y == 0) out(x, y) += kinds(-2, 0);
    if (slip == "corner-on-newcomer" && is_newcomer) out(x, y) += in(x - 1, y - 1);
    if (slip == "rare-corner" && is_rare_step) out(x, y) += in(x - 1, y - 1);
    if (slip == "rare-deep" && is_rare_step) out(x, y) += kinds(x - 2, y);
    if (slip.ends_with("label") && is_rare_step) {
      tile.for_each([&](Index i, Index j, Index) { out(i, j) += kinds(i - 1, j - 1); });
    }
    if (slip.ends_with("trapped") && is_rare_step) {
      tile.for_each([&](Index i, Index j, Index) { out(i, j) += in(i - 1, j - 1); });
    }
    if (slip == "rare-write" && is_rare_step) const_cast<int&>(tile.read(depth)(x + 5, y + 5)) = 7;
    if (slip == "rare-halo-write" && is_rare_step) const_cast<int&>(kinds(x - 1, y)) = 7;
    if (slip == "random" || (slip == "rare-random" && is_rare_step))
      out(x, y) += 1e-9 * std::rand();  // NOLINT: it is the slip.
    static std::atomic<int> calls = 0;
    if (slip == "rare-static" && is_rare_step) out(x, y) += 1e-9 * ++calls;
    if (slip == "write-back") {  // As Fortran does with a section of an array.
      volatile int& cell = const_cast<int&>(kinds(x, y));
      cell = kinds(x, y);
    }
    if (slip == "rare-write-between-changes" && is_rare_step) const_cast<int&>(kinds(x, y)) = 7;
  };
  if (slip.ends_with("trapped")) feenableexcept(FE_INVALID);
  const bellows::Halo halo{.corners = slip.starts_with("declared")};
  const auto spread =
      program.phase("spread").reads({u, kind}, halo).reads(depth).writes(u).kernel(kernel);
  const auto warm = program.phase("warm").updates(u).kernel([=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { tile.write(u)(i, j) += 100; });
    if (slip == "rare-noise" && tile.step() == kRareStep)
      tile.write(u)(tile.box().lower[0], tile.box().lower[1]) += drand48();
  });
  const auto age = program.phase("age").updates(kind).kernel([=](auto& tile) {
    tile.for_each([&](Index i, Index j, Index) { ++tile.write(kind)(i, j); });
  });

  const auto drip = program.phase("drip").any_box().updates(u).reads(taps).kernel([=](auto& tile) {
    for (const auto [i, j, k] : tile.read(taps)) *tile.write(u).at(i, j) += 1;
  });

  std::uint64_t done = 0;
  program.loop([&](auto& loop) {
    if (slip == "rate-set-once") rate = 0.1;
    const std::uint64_t stage = 1 + loop.step() / 50;
    if (slip == "rate") rate = 0.2 / static_cast<double>(stage);
    loop.run(slip == "rare-noise" ? warm : spread);
    if (slip == "source-in-every-box") loop.run(drip);
    if (slip == "rare-write-between-changes") loop.run(age);
    if (slip == "own-rare-count" && ++done == 200) loop.run(warm);
    if (slip == "unseen-count") return ++unseen < steps;
    return (slip == "own-count" ? ++done : loop.step()) < steps;
  });
  return program.run();
}
