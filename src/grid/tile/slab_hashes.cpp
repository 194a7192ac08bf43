#include "grid/tile/slab_hashes.hpp"

#include <utility>

namespace bellows::grid {

SlabHashes::SlabHashes(const Blueprint& blueprint, std::uint32_t phase)
    : blueprint_(blueprint), phase_(phase) {
  const Blueprint::PhasePlan& plan = blueprint.phases[phase];
  for (const std::uint32_t field : plan.changed) {
    const FieldSpec& spec = blueprint.definition->fields[field];
    // Each array of a `width_last` field is packed whole before the next.
    if (plan.access[field] > Access::kRead && !spec.per_tile && !spec.frames && !spec.width_last)
      running_[field];
  }
}

void SlabHashes::add(KernelRun& run, const Box& slab) {
  for (auto& [field, hash] : running_)
    run.read_new_cells(field, slab, [&hash](std::string_view part) { hash.add(part); });
}

std::vector<std::optional<std::uint64_t>> SlabHashes::after(
    std::vector<std::optional<std::uint64_t>> before) const {
  std::vector<std::optional<std::uint64_t>> hashes = std::move(before);
  const Blueprint::PhasePlan& plan = blueprint_.phases[phase_];
  for (const std::uint32_t field : plan.changed) {
    if (plan.access[field] > Access::kRead) hashes[field].reset();
  }
  for (const auto& [field, hash] : running_) hashes[field] = hash.value();
  const PhaseSpec& spec = blueprint_.definition->phases[phase_];
  for (const auto& [first, second] : spec.swaps) std::swap(hashes[first], hashes[second]);
  for (const std::uint32_t field : spec.discards) hashes[field].reset();
  return hashes;
}

}  // namespace bellows::grid
