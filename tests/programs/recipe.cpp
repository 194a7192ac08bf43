// A program whose answer depends on the maths library, on a shared library of its own, and on files
// that main() reads in all the usual ways.
// Usage: recipe STEPS [WAY FILE]...

#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <bellows/bellows.hpp>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

extern "C" double seasoning();

namespace {

using bellows::Index;

double read_descriptor(int file) {
  std::array<char, 32> text{};
  return read(file, text.data(), text.size() - 1) > 0 ? std::atof(text.data()) : 0;
}

double take(const std::string& way, const char* path) {
  double value = 0;
  if (way == "stream") std::ifstream(path) >> value;
  if (way == "open") value = read_descriptor(open(path, O_RDONLY));
  if (way == "fortran") value = read_descriptor(open(path, O_RDWR | O_CREAT, 0666));
  if (way == "stdio") value = read_descriptor(fileno(std::fopen(path, "r")));
  if (way == "size") value = take("open", path) + 1e-3 * std::filesystem::file_size(path);
  if (way == "log") dprintf(open(path, O_RDWR | O_CREAT, 0666), "process %d\n", getpid());
  if (way == "glance") take("stream", path);
  if (way == "plugin" || way == "visitor") {
    void* const library = dlopen(path, RTLD_NOW);
    value = reinterpret_cast<double (*)()>(dlsym(library, "seasoning"))();
    if (way == "visitor") dlclose(library);
  }
  return value;
}

struct Globals {
  std::int64_t mood = std::getenv("RECIPE_MOOD") != nullptr ? 1 : 0;
};

}  // namespace

int main(int argc, char** argv) {
  const std::uint64_t steps = std::atol(argv[1]);
  double spice = 0;
  std::string late;  // Each tile's start reads this one.
  int held = -1;     // And this one, which stays open.
  for (int at = 2; at + 1 < argc; at += 2) {
    spice = spice / 2 + take(argv[at], argv[at + 1]);
    if (argv[at] == std::string("late")) late = argv[at + 1];
    if (argv[at] == std::string("held")) held = open(argv[at + 1], O_RDONLY);
  }

  bellows::Program<Globals> program({.extent = {64, 64}});
  const auto u = program.field<double>("u");
  if (std::getenv("RECIPE_SIDE_DISH") != nullptr) program.field<float>("side");
  if (!late.empty()) program.preflight([=] { take("stream", late.c_str()); });
  program.start([=](auto& tile) {
    double base = 0;
    if (!late.empty() && !(std::ifstream(late) >> base)) throw std::runtime_error("no " + late);
    if (char digit = 0; pread(held, &digit, 1, 0) == 1) base += digit;
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { out(i, j) = base + (i * 79 + j * 31) % 101; });
  });
  const auto stir = program.phase("stir").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
    const auto in = tile.read(u);
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) {
      const double around = in(i - 1, j) + in(i + 1, j) + in(i, j - 1) + in(i, j + 1);
      out(i, j) = std::sin(3.1 * around + spice) * std::exp(in(i, j) / 200) * seasoning();
    });
    if (std::getenv("RECIPE_HURRY") == nullptr) usleep(100);
  });
  program.between([=](auto& step) { return step.number() < steps ? stir : bellows::stop; });
  return program.run();
}
