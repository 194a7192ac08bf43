// Two sums, which it declares and lists in either order, and of which the loop keeps the
// difference. Usage: traders STEPS low-first|high-first FACTOR [named]

#include <bellows/bellows.hpp>
#include <cstdlib>
#include <string>

int main(int argc, char** argv) {
  if (argc < 4) return EXIT_FAILURE;
  const std::uint64_t steps = std::strtoull(argv[1], nullptr, 10);
  const bool is_low_first = argv[2] == std::string("low-first");
  const double factor = std::strtod(argv[3], nullptr);

  bellows::Program<double> program({.extent = {16}});
  const auto u = program.field<double>("u");
  const auto name = [=](bool is_low) { return argc == 4 ? "" : is_low ? "low" : "high"; };
  const auto first = program.sum<double>(name(is_low_first));
  const auto second = program.sum<double>(name(!is_low_first));
  const auto low = is_low_first ? first : second;
  const auto high = is_low_first ? second : first;
  const auto measure =
      program.phase("measure").reads(u).reduces(first, second).kernel([=](auto& tile) {
        const double value = factor * (1 + tile.read(u)(tile.box().lower[0]));
        tile.reduce(low, value);
        tile.reduce(high, 8 * value);
      });
  program.loop([=](auto& loop) {
    loop.run(measure);
    loop.globals() = loop.result(high) - loop.result(low);
    return loop.step() < steps;
  });
  return program.run();
}
