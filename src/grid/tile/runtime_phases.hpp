#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "bellows/detail/definition.hpp"
#include "grid/transit.hpp"

namespace bellows::grid {

/// The same program, followed by the phases by which its loop reads cells, gathers and scatters,
/// and by the deliveries.
std::shared_ptr<const Definition> with_runtime_phases(std::shared_ptr<const Definition> definition);

/// Their numbers, in a definition that has been given them.
class RuntimePhases {
 public:
  explicit RuntimePhases(const Definition& definition)
      : phases_(definition.phases),
        first_delivery_(static_cast<std::uint32_t>(phases_.size()) -
                        (definition.transit == kNoId ? 0 : count_deliveries(phases_))),
        first_(first_delivery_ - static_cast<std::uint32_t>(definition.fields.size()) - 2) {}

  /// The first after the program's own.
  std::uint32_t cell_reading() const { return first_; }
  std::uint32_t gathering() const { return first_ + 1; }
  std::uint32_t scattering(std::uint32_t field) const { return first_ + 2 + field; }
  /// What follows a phase that has handovers.
  std::uint32_t delivery(std::uint32_t phase) const {
    return first_delivery_ + count_deliveries(phases_.first(phase));
  }
  bool is_delivery(std::uint32_t phase) const { return phase >= first_delivery_; }

 private:
  std::span<const PhaseSpec> phases_;
  std::uint32_t first_delivery_;
  std::uint32_t first_;
};

}  // namespace bellows::grid
