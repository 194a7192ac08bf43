#include "node/solo.hpp"

#include <fmt/core.h>

#include <charconv>
#include <cstdio>
#include <optional>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/environment.hpp"
#include "grid/check/check_mode.hpp"
#include "grid/program.hpp"
#include "grid/serial_run.hpp"
#include "node/entry.hpp"
#include "node/spot_checks.hpp"

namespace bellows::node {

wire::Schema cut_into_tiles(const grid::Definition& definition, const std::string& tile) {
  const std::string most = variable(kMaxNodesVariable);
  std::uint32_t max_nodes = 0;
  const char* const end = most.data() + most.size();
  if (!most.empty() && std::from_chars(most.data(), end, max_nodes).ptr != end) {
    throw Error("{} is '{}': give a number of nodes", kMaxNodesVariable, most);
  }
  return grid::describe(definition,
                        tile.empty() ? std::nullopt : std::optional(grid::parse_tile_shape(tile)),
                        max_nodes);
}

void run_solo(std::shared_ptr<const grid::Definition> definition) {
  const wire::Schema schema = cut_into_tiles(*definition, variable("BELLOWS_TILE"));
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
