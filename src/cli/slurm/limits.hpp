#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

#include "cli/client/job.hpp"

namespace bellows::cli::slurm {

struct Limit {
  std::uint32_t value = 0;
  std::uint32_t serial = 0;  ///< How often it has been set, so that the same value counts again.

  bool is_set() const { return serial > 0; }
  void set(std::uint32_t newer) { *this = {newer, serial + 1}; }
  bool operator==(const Limit&) const = default;
};

/// What `bellows limit` has said. It has a file of its own, which no batch script writes.
struct Limits {
  Limit core;
  Limit extras;
  Limit keeps_extras;

  bool operator==(const Limits&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Limit, value, serial)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Limits, core, extras, keeps_extras)

/// None is set unless that command has been used. Both throw Error.
Limits read_limits(const Job& job);
void write_limits(const Job& job, const Limits& limits);

}  // namespace bellows::cli::slurm
