#include "node/solo.hpp"

#include <fmt/core.h>

#include <cstdio>
#include <optional>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "grid/check/check_mode.hpp"
#include "grid/program.hpp"
#include "grid/serial_run.hpp"
#include "node/spot_checks.hpp"

namespace bellows::node {

void run_solo(std::shared_ptr<const grid::Definition> definition) {
  const std::string tile = variable("BELLOWS_TILE");
  const wire::Schema schema = grid::describe(
      *definition, tile.empty() ? std::nullopt : std::optional(grid::parse_tile_shape(tile)));
  definition = variable("BELLOWS_CHECK") == "1"
                   ? grid::with_checks(std::move(definition))
                   : with_spot_checks(std::move(definition), steady_seconds);

  grid::SerialRun run(grid::make_engine(std::move(definition), schema));
  for (;; run.advance()) {
    for (const std::string& line : run.decision().output) fmt::print("{}\n", line);
    std::fflush(stdout);
    if (run.finished()) break;
  }
  fmt::print("digest {}\n", run.digest());
}

}  // namespace bellows::node
