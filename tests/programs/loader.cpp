// Loads a dataset into a field, so that the digest tells what was read.
// Usage: loader FILE DATASET f32|f64|i64 [UNITS [MISSING]]

#include <bellows/bellows.hpp>
#include <bellows/hdf5.hpp>

int main(int argc, char** argv) {
  bellows::Hdf5Dataset dataset{argv[1], argv[2]};
  const std::string type = argv[3];
  if (argc > 4) dataset.units = argv[4];
  if (argc > 5) dataset.missing = std::stod(argv[5]);

  bellows::Program program({.extent = bellows::extent_of(dataset)});
  if (type == "f32") bellows::load(program, program.field<float>("u"), dataset);
  if (type == "f64") bellows::load(program, program.field<double>("u"), dataset);
  if (type == "i64") bellows::load(program, program.field<std::int64_t>("u"), dataset);
  const auto rest = program.phase("rest").kernel([](auto&) {});
  program.loop([=](auto& loop) { return loop.run(rest).step() < 1; });
  return program.run();
}
