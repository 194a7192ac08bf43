#include <CLI/CLI.hpp>

#include "programs/gauntlet.hpp"

int main(int argc, char** argv) {
  gauntlet::Options options;
  CLI::App app("A program that uses every feature of the Bellows API");
  app.add_option("--grid", options.extent, "NX[,NY[,NZ]]")->delimiter(',')->expected(1, 3);
  app.add_option("--depth", options.depth, "Depth of the deepest halo")->check(CLI::PositiveNumber);
  app.add_option("--steps", options.steps, "Supersteps to run");
  app.add_option("--pace", options.pace, "Node-seconds of sleep in each superstep");
  app.add_option("--throw-at", options.throw_at, "Throw in this superstep");
  app.add_flag("--impure", options.impure, "Let results depend on the process and its past");
  app.add_flag("--by-process", options.by_process, "Let them depend on the process alone");
  CLI11_PARSE(app, argc, argv);
  return gauntlet::make_program(options).run();
}
