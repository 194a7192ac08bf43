#include "node/list_rota.hpp"

#include <algorithm>

namespace bellows::node {

ListRota::ListRota(const grid::Definition& definition, const grid::PhaseSpec& phase) {
  for (std::uint32_t field = 0; field < definition.fields.size(); ++field) {
    if (definition.fields[field].per_tile &&
        std::ranges::count(phase.uses, field, &grid::FieldUse::field) > 0)
      turns_.emplace_back().list = field;
  }
}

bool ListRota::is_due(grid::KernelContext& call) {
  constexpr Step kGrowth = 4;
  if (call.is_debut) debut_ = call.step;
  const Step debut = debut_.load(std::memory_order_relaxed);
  if (call.step < debut) return false;
  const Step age = call.step - debut + 1;
  // A turn that is taken late does not put off the next, so that all nodes' delays overlap.
  Step next = 1;
  while (next <= age) next *= kGrowth;
  return std::ranges::any_of(turns_, [&](Turn& turn) {
    Step due = turn.age.load(std::memory_order_relaxed);
    return age >= due && !call.read_list(turn.list).empty() &&
           turn.age.compare_exchange_strong(due, next);
  });
}

}  // namespace bellows::node
