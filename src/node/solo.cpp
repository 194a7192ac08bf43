#include "node/solo.hpp"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <optional>
#include <string_view>

#include "base/environment.hpp"
#include "grid/check/check_mode.hpp"
#include "grid/program.hpp"
#include "grid/serial_run.hpp"

namespace bellows::node {
namespace {

void run_to_end(std::shared_ptr<const grid::Definition> definition) {
  const std::string tile = variable("BELLOWS_TILE");
  const wire::Schema schema = grid::describe(
      *definition, tile.empty() ? std::nullopt : std::optional(grid::parse_tile_shape(tile)));
  if (variable("BELLOWS_CHECK") == "1") definition = grid::with_checks(std::move(definition));

  grid::SerialRun run(grid::make_engine(std::move(definition), schema));
  while (!run.finished()) {
    run.advance();
    for (const std::string& line : run.decision().output) fmt::print("{}\n", line);
    std::fflush(stdout);
  }
  fmt::print("digest {}\n", run.digest());
}

}  // namespace

int run_solo(std::shared_ptr<const grid::Definition> definition) {
  try {
    run_to_end(std::move(definition));
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print(stderr, "bellows: {}\n", error.what());
    return EXIT_FAILURE;
  }
}

}  // namespace bellows::node
