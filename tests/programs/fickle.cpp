// Diffusion whose kernel, or whose decision between supersteps, misbehaves once. It does so only on
// a node that has FICKLE set, to one of the words in `misbehave`, so the answer is always the same.
// The exception is `odd`, which makes every kernel on that node compute wrongly. SIGUSR2 turns that
// on and off.

#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <bellows/bellows.hpp>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

#include "machine_flag.hpp"

namespace {

using bellows::Index;

BELLOWS_UNCHECKED_VARIABLE std::atomic<bool>& is_odd = make_machine_flag();

void sleep_for(double seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
}

[[gnu::noinline]] int recurse_without_end(int depth) {
  const volatile int kept = depth;  // Or the compiler would make a loop of it.
  return kept < 0 ? 0 : recurse_without_end(kept + 1) + kept;
}

[[gnu::noinline]] void write_through_null() {
  volatile int* volatile nowhere = nullptr;
  *nowhere = 1;
}

[[gnu::noinline]] void misbehave(const std::string& how) {
  if (how == "segfault") write_through_null();
  if (how == "overflow") recurse_without_end(0);
  if (how == "abort") std::abort();
  if (how == "exit") std::exit(0);
  if (how.starts_with("exit_after_")) {
    sleep_for(std::stod(how.substr(how.rfind('_') + 1)));
    std::exit(0);
  }
  if (how == "_exit") _exit(3);
  if (how == "quick_exit") std::quick_exit(4);
  if (how == "killed") kill(getpid(), SIGKILL);
  if (how == "bad_alloc") throw std::bad_alloc();
  if (how == "thread") std::jthread(write_through_null).join();  // As in an OpenMP loop.
  if (how == "thread_exit") std::jthread([] { std::exit(0); }).join();
  if (how == "longish") sleep_for(5);
  if (how == "long") sleep_for(8);
  while (how == "hang") pause();
}

}  // namespace

int main(int argc, char** argv) {
  std::uint64_t steps = 120;
  double pace = 0.08;
  double weight = 0.2;
  std::string place = "tile";
  CLI::App app("A program that misbehaves in superstep 60");
  app.add_option("--steps", steps, "Supersteps to run");
  app.add_option("--in", place,
                 "Where: one `tile`, `all` tiles, `between`, or `often` there. With `start`, "
                 "supersteps 1 and 2 are long instead, on every node");
  app.add_option("--pace", pace, "Seconds that a superstep takes on one thread");
  app.add_option("--weight", weight, "Of each cell in the stencil");
  CLI11_PARSE(app, argc, argv);
  const std::string how = std::getenv("FICKLE") != nullptr ? std::getenv("FICKLE") : "";
  is_odd = how == "odd";
  std::signal(SIGUSR2, [](int) { is_odd = !is_odd; });
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);

  bellows::Program program({.extent = {128, 128}});
  const auto u = program.field<double>("u");
  program.start([=](auto& tile) {
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { out(i, j) = (i * 7919 + j * 104729) % 1009; });
  });
  const auto spread =
      program.phase("spread").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
        const bool is_here = place == "all" || (place == "tile" && tile.box().contains(0, 0, 0));
        if (is_here && tile.step() == 60) misbehave(how);
        if (place == "start" && tile.step() <= 2) sleep_for(5);
        sleep_for((how == "sluggish" ? 1.6 : 1) * pace * static_cast<double>(tile.box().cells()) /
                  (128 * 128));
        const bool errs = is_odd || (how == "odd_once" && is_here && tile.step() == 10);
        const double bias = how == "odd_here" && is_here ? 1e-9 * getpid() : 0;
        const auto in = tile.read(u);
        const auto out = tile.write(u);
        tile.for_each([&](Index i, Index j, Index) {
          out(i, j) = (errs ? 0.1999 : weight - bias) *
                      (in(i, j) + in(i - 1, j) + in(i + 1, j) + in(i, j - 1) + in(i, j + 1));
        });
      });
  program.loop([=](auto& loop) {
    loop.run(spread);
    if (place == "between" && loop.step() == 60) misbehave(how);
    if (place == "often" && loop.step() % 30 == 0) misbehave(how);
    return loop.step() < steps;
  });
  return program.run();
}
