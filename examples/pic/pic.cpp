// Particles that cross from tile to tile: see plasma.hpp. At the end their density is deposited on
// the mesh, for `bellows export`. pic_mpi.cpp is the same on MPI, without that.
// Usage: pic SIZE PARTICLES STEPS [RATIO [K [M]]]

#include <bellows/bellows.hpp>

#include "plasma.hpp"

using bellows::Index;
using plasma::Particle;

/// Shares a particle among the four corners of its cell.
void deposit(const Particle& particle, const bellows::View<double>& density) {
  const auto i = static_cast<Index>(particle.x);
  const auto j = static_cast<Index>(particle.y);
  const double right = particle.x - static_cast<double>(i);
  const double up = particle.y - static_cast<double>(j);
  density(i, j) += (1 - right) * (1 - up);
  density(i + 1, j) += right * (1 - up);
  density(i, j + 1) += (1 - right) * up;
  density(i + 1, j + 1) += right * up;
}

int main(int argc, char** argv) {
  const plasma::Problem problem(argc, argv);
  bellows::Program program({.extent = {problem.size, problem.size}, .periodic = {true, true}});
  const auto charges = program.field<double>("charges", {.staggered = {true, true}});
  const auto density = program.field<double>("density");
  const auto particles = program.tile_list<Particle>("particles");
  const auto on_course = program.sum<std::int64_t>("on course");
  const auto numbers = program.sum<std::int64_t>("numbers");

  program.start([=](auto& tile) {
    const auto out = tile.write(charges);
    out.box().for_each([&](Index i, Index j, Index) { out(i, j) = plasma::charge_of_column(i); });
    tile.write(particles).resize(count_in(problem, tile.box()));
    place(problem, tile.box(), tile.write(particles).data());
  });

  const auto step =
      program.phase("push")
          .reads(charges)
          .updates(particles)
          .sends(particles, {.depth = 0, .above = {problem.stride(), problem.m}})
          .kernel([=](auto& tile) {
            const auto in = tile.read(charges);
            const plasma::Mesh mesh{in.data(), in.box(), in.stride(1)};
            tile.migrate(particles, [&](Particle& one) { return push(problem, mesh, one); });
          });

  const auto measure = program.phase("measure")
                           .reads(particles)
                           .accumulates(density)
                           .reduces(on_course, numbers)
                           .kernel([=](auto& tile) {
                             const auto out = tile.write(density);
                             for (const Particle& one : tile.read(particles)) deposit(one, out);
                             const auto tally = check(problem, tile.box(), tile.read(particles));
                             tile.reduce(on_course, tally.on_course);
                             tile.reduce(numbers, tally.numbers);
                           });

  program.loop([=](auto& loop) {
    if (static_cast<Index>(loop.iteration()) < problem.steps) {
      loop.run(step);
      return true;
    }
    loop.run(measure);
    loop.emit(problem.report(loop.result(on_course), loop.result(numbers)));
    return false;
  });
  program.expect_steps(2 * problem.steps + 2);
  return program.run();
}
