// A program with OpenMP directives: in main(), in a library that it opens, and in a kernel that
// adds in vector lanes. It emits the sizes of the teams that it got.
// Usage: crowd [LIBRARY]

#include <dlfcn.h>

#include <bellows/bellows.hpp>
#include <cstdlib>
#include <string>

#include "team.hpp"

using bellows::Index;

BELLOWS_VECTORISED static double sum_apart(const double* row) {
  double sum = 0;
#pragma omp simd reduction(+ : sum)
  for (Index i = 0; i < 256; ++i) sum += row[i];
  return sum;
}

int main(int argc, char** argv) {
  const auto team_size =
      argc > 1 ? reinterpret_cast<int (*)()>(dlsym(dlopen(argv[1], RTLD_NOW), "team_in_library"))
               : count_team;
  const int in_main = team_size();
  const bool adds_apart = std::getenv("CROWD_ADDS_APART") != nullptr;

  bellows::Program program({.extent = {256, 8}});
  program.tiles({.least = {256, 0, 0}});
  const auto u = program.field<double>("u");
  const auto in_kernel = program.max<std::int64_t>();
  program.start([=](auto& tile) {
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { out(i, j) = 1.0 / (1 + i + 7 * j); });
  });
  const auto add = program.phase("add").updates(u).reduces(in_kernel).kernel([=](auto& tile) {
    tile.reduce(in_kernel, team_size());
    for (Index j = tile.box().lower[1]; j < tile.box().upper[1]; ++j) {
      double* const row = tile.write(u).at(0, j);
      double sum = 0;
#pragma omp simd reduction(+ : sum)
      for (Index i = 0; i < 256; ++i) sum += row[i];
      row[0] = (adds_apart ? sum_apart(row) : sum) / 256;
    }
  });
  program.loop([=](auto& loop) {
    if (std::getenv("CROWD_RUNS_IN_REGION") != nullptr) {
#pragma omp parallel
      loop.run(add);
    }
    loop.emit(std::to_string(in_main) + " " + std::to_string(loop.run(add).result(in_kernel)));
    return false;
  });
  return program.run();
}
