// Sets a latch in superstep 20, and reads it just once, 23 supersteps before the end. The arguments
// are the way, whose variable it is (`static`, `main` or `far`), and the number of supersteps.

#include <array>
#include <atomic>
#include <bellows/bellows.hpp>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <mutex>
#include <stdexcept>
#include <string>
#include <vector>

namespace {

using Tile = bellows::Tile<bellows::NoGlobals>;
using Loop = bellows::Loop<bellows::NoGlobals>;

constexpr std::uint64_t kSetAt = 20;

struct Switch {
  std::atomic<bool> is_on = false;
  double amount = 1;
  std::vector<double> grown;
};

Switch latch;

struct Scene {
  /// Correct, from whichever function and however late. The flag must not travel without the table.
  double from_table() {
    const std::lock_guard lock(mutex);
    if (!it.is_on) (way.ends_with("new-table") ? it.grown : table).assign(table.size(), 3);
    it.is_on = true;
    return way.ends_with("new-table") ? it.grown.at(0) : table[0];
  }

  double in_kernel(std::uint64_t step) {
    if (way.starts_with("loops-")) return step == read_at ? from_table() : 0;
    if (way.starts_with("kernels-")) return step == kSetAt ? from_table() : 0;
    if (way == "relay" && !it.is_on && step == kSetAt) it.is_on = true;
    if (way == "too-early") return step == kSetAt && it.is_on;
    if (!way.starts_with("alarm")) return step == read_at && it.is_on ? it.amount : 0;
    if (!it.is_on && step == kSetAt) it.is_on = true;
    return 0;
  }

  void set_in_loop(Loop& loop) {
    if (way == "window" && it.is_on && loop.step() == 2 * kSetAt) it.is_on = false;
    if (way == "chain" && it.is_on && it.amount == 1 && loop.step() == 2 * kSetAt) it.amount = 2;
    if (way == "beside-table" && loop.step() == kSetAt && it.grown.empty()) it.grown = table;
    // The far end of a large frame may be looked at late, so there the condition lasts a while.
    if (it.is_on || loop.step() - kSetAt >= (is_far ? kSetAt : 1)) return;
    it.is_on = true;
    if (way == "allocating") it.grown = table;
    if (way != "announced") return;
    it.amount = 5;
    loop.emit("the source has been switched on, and stays on");
    std::printf("on at %d\n", static_cast<int>(loop.step()));
    std::cout << "on" << std::endl;
    log << "on at " << 0.5 * loop.step() << '\n';
  }

  void in_loop(Loop& loop) {
    if (way.ends_with("-table") && way != "beside-table") {
      if (way.starts_with("loops-") && loop.step() == kSetAt) from_table();
      if (way.starts_with("kernels-") && loop.step() == read_at)
        loop.emit(std::to_string(from_table()));
    } else if (!way.starts_with("alarm")) {
      if (way != "relay") set_in_loop(loop);
    } else if (loop.step() == (way == "alarm-at-once" ? kSetAt : read_at) && it.is_on) {
      if (way == "alarm-throws") throw std::runtime_error("it has blown up");
      if (way == "alarm-exits") std::exit(EXIT_FAILURE);
      loop.emit("it has blown up");
    }
  }

  const std::string way;
  Switch& it;
  const std::uint64_t read_at;
  const bool is_far;
  std::mutex mutex{};
  std::vector<double> table = std::vector<double>(100);
  std::ofstream log{"/dev/null"};
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return EXIT_FAILURE;
  std::array<Switch, 300> of_main;
  const std::string whose = argv[2];
  const std::uint64_t steps = std::strtoull(argv[3], nullptr, 10);
  Scene scene{argv[1], whose == "static" ? latch : of_main[whose == "far" ? 299 : 0],
              steps > 100 ? steps - 23 : 0, whose == "far"};

  bellows::Program program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  // With no reduction, the loop runs ahead of the kernels.
  const auto add = program.phase("add").updates(u).kernel([&](Tile& tile) {
    if (tile.box().contains(31, 31, 0)) tile.write(u)(31, 31) += scene.in_kernel(tile.step());
  });
  program.loop([&](Loop& loop) {
    scene.in_loop(loop.run(add));
    return loop.step() < steps;
  });
  return program.run();
}
