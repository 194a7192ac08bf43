#pragma once

#include <cstdint>
#include <memory>

#include "bellows/detail/definition.hpp"

namespace bellows::grid {

/// The same program, followed by the phases by which its loop reads cells, gathers and scatters.
std::shared_ptr<const Definition> with_runtime_phases(std::shared_ptr<const Definition> definition);

/// Their numbers, in a definition that has been given them.
class RuntimePhases {
 public:
  explicit RuntimePhases(const Definition& definition)
      : first_(
            static_cast<std::uint32_t>(definition.phases.size() - definition.fields.size() - 2)) {}

  /// The first after the program's own.
  std::uint32_t cell_reading() const { return first_; }
  std::uint32_t gathering() const { return first_ + 1; }
  std::uint32_t scattering(std::uint32_t field) const { return first_ + 2 + field; }

 private:
  std::uint32_t first_;
};

}  // namespace bellows::grid
