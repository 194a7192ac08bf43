#include "grid/transit.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string>

#include "base/check.hpp"

namespace bellows::grid {
namespace {

void validate_handover(const Definition& definition, const PhaseSpec& phase,
                       const HandoverSpec& handover) {
  const char* const verb = handover.is_of_items ? "sends" : "accumulates";
  if (handover.field >= definition.fields.size() || handover.field == definition.transit ||
      definition.fields[handover.field].per_tile != handover.is_of_items ||
      definition.fields[handover.field].frames) {
    throw Error("phase '{}' {} something that is no {} of this program", phase.name, verb,
                handover.is_of_items ? "list" : "field");
  }
  const FieldSpec& field = definition.fields[handover.field];
  const auto refusal = [&](const char* why) {
    return Error("phase '{}' {} '{}', {}", phase.name, verb, field.name, why);
  };
  const auto is_its_swap = [&](const auto& swap) {
    return swap.first == handover.field || swap.second == handover.field;
  };
  if (std::ranges::count(phase.handovers, handover.field, &HandoverSpec::field) > 1)
    throw refusal("and says so twice: say it once");
  if (phase.any_box) throw refusal("which needs whole tiles: take any_box() off the phase");
  if (std::ranges::any_of(phase.swaps, is_its_swap))
    throw refusal("and swaps it too: swap it in another phase");
  if (handover.is_of_items) return;
  if (field.type == "opaque")
    throw refusal("whose cells are not numbers: use a field with a width");
  for (const FieldUse& use : phase.uses) {
    if (use.field == handover.field && use.access != Access::kRead && use.access != Access::kWrite)
      throw refusal("which then begins as zeros: do not update or overwrite it too");
  }
}

}  // namespace

void validate_handovers(const Definition& definition) {
  for (const PhaseSpec& phase : definition.phases) {
    for (const HandoverSpec& handover : phase.handovers)
      validate_handover(definition, phase, handover);
  }
}

// A staggered point at a neighbour's far end belongs to the tile beyond that one too.
void check_handovers(const Definition& definition, const Tiling& tiling) {
  for (const PhaseSpec& phase : definition.phases) {
    for (const auto& [id, is_of_items, reach] : phase.handovers) {
      const FieldSpec& field = definition.fields[id];
      for (int d = 0; d < 3; ++d) {
        const int depth = std::max(reach.below[d], reach.above[d]);
        const Index thinnest = tiling.thinnest(d) / field.coarsen[d];
        const bool has_neighbours = tiling.counts()[d] > 1 || tiling.periodic()[d];
        if (!has_neighbours || depth + (field.staggered[d] ? 1 : 0) <= thinnest) continue;
        throw Error(
            "phase '{}' {} '{}' to a depth of {}, but tiles are only {} across along {}: use "
            "larger tiles (--tile) or a larger grid",
            phase.name, is_of_items ? "sends" : "accumulates", field.name, depth, thinnest,
            "xyz"[d]);
      }
    }
  }
}

std::uint32_t transit_of(const wire::Schema& schema) {
  for (int field = 0; field < schema.fields_size(); ++field) {
    if (schema.fields(field).name() == kTransitName) return field;
  }
  return kNoId;
}

const Halo* reach_of(const PhaseSpec& phase, std::uint32_t field) {
  const auto found = std::ranges::find(phase.handovers, field, &HandoverSpec::field);
  return found == phase.handovers.end() ? nullptr : &found->reach;
}

// The name says what is delivered, so `amend` can tell whether another program would do the same.
// The tile itself does the work, since it alone has the faces.
std::vector<PhaseSpec> delivery_phases(const Definition& definition) {
  std::vector<PhaseSpec> deliveries;
  for (const PhaseSpec& phase : definition.phases) {
    if (phase.handovers.empty()) continue;
    PhaseSpec& delivery = deliveries.emplace_back();
    delivery.uses.push_back({definition.transit, Access::kWrite});
    std::set<std::string> names;
    for (const auto& [field, is_of_items, reach] : phase.handovers) {
      delivery.uses.push_back({field, is_of_items ? Access::kUpdate : Access::kWrite});
      names.insert(definition.fields[field].name);
    }
    delivery.name = fmt::format("(deliver {})", fmt::join(names, ", "));
    delivery.kernel = [](KernelContext&) {};
  }
  return deliveries;
}

std::uint32_t count_deliveries(std::span<const PhaseSpec> phases) {
  return static_cast<std::uint32_t>(std::ranges::count_if(
      phases, [](const PhaseSpec& phase) { return !phase.handovers.empty(); }));
}

}  // namespace bellows::grid
