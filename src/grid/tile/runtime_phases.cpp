#include "grid/tile/runtime_phases.hpp"

#include <utility>

#include "grid/tile/cell_reading.hpp"
#include "grid/tile/gathering.hpp"

namespace bellows::grid {

std::shared_ptr<const Definition> with_runtime_phases(
    std::shared_ptr<const Definition> definition) {
  auto extended = std::make_shared<Definition>(*definition);
  add_cell_reading(*extended);
  for (PhaseSpec& phase : gathering_phases(*definition))
    extended->phases.push_back(std::move(phase));
  for (PhaseSpec& phase : delivery_phases(*definition))
    extended->phases.push_back(std::move(phase));
  return extended;
}

}  // namespace bellows::grid
