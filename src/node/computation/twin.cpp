#include "node/computation/twin.hpp"

#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "base/hash.hpp"
#include "grid/tile/array_shape.hpp"
#include "grid/tile/blueprint.hpp"

namespace bellows::node {
namespace {

/// A kernel that waits for the file must hear the truth in the end.
constexpr int kMostLies = 1000;
constexpr Seconds kLongestKernel = 3600;
/// The copy may spin for ever on what it was told. It has this long, and some multiple of
/// what the real kernel took.
constexpr Seconds kPatience = 5;

thread_local Twin* own_twin = nullptr;

std::uint64_t hash_results(const grid::Definition& definition, const grid::PhaseSpec& phase,
                           grid::KernelContext& tile) {
  std::uint64_t hash = 0;
  const auto add = [&](const std::byte* values, std::size_t bytes) {
    hash = hash_bytes({reinterpret_cast<const char*>(values), bytes}, hash);
  };
  for (const std::uint32_t reduction : phase.reductions)
    add(tile.partial(reduction), definition.reductions[reduction].size * sizeof(double));
  const std::vector<grid::Access> access = grid::access_of(definition, phase);
  for (std::uint32_t field = 0; field < access.size(); ++field) {
    if (access[field] <= grid::Access::kRead) continue;
    const grid::FieldSpec& spec = definition.fields[field];
    const auto add_values = [&](std::byte* values, std::size_t bytes) {
      if (spec.clear_padding != nullptr) spec.clear_padding(values, bytes / spec.value_bytes());
      add(values, bytes);
    };
    if (spec.per_tile) {
      add_values(tile.write_list(field).data(), tile.write_list(field).size());
      continue;
    }
    const grid::RawView view = tile.write(field);
    const grid::ArrayShape shape(spec, view.box, view.bounds);
    shape.for_each_row(shape.own(), [&](Index row) {
      add_values(const_cast<std::byte*>(shape.array_of(view)) + row, shape.row_bytes(shape.own()));
    });
  }
  return hash;
}

}  // namespace

Twin::Twin(InputWatch& watch) : watch_(watch) {
  own_twin = this;
}

Twin::~Twin() {
  own_twin = nullptr;
}

Twin* Twin::of_thread() {
  return own_twin;
}

bool Twin::answer(const std::string& name, bool exists) {
  const Inside inside;
  if (!copy_ && watch_.is_worth_a_twin(name, exists)) {
    name_ = name;
    existed_ = !exists;
    split_at_ = steady_seconds();
    copy_.emplace(kLongestKernel, Sandbox::Rules::kAsInANode);
  }
  const bool lies = copy_ && copy_->is_inside() && name == name_ && ++lies_ <= kMostLies;
  return lies ? existed_ : exists;
}

void Twin::compare(const grid::Definition& definition, const grid::PhaseSpec& phase,
                   grid::KernelContext& tile) {
  if (!copy_) return;
  const Words ours{hash_results(definition, phase, tile)};
  if (copy_->is_inside()) copy_->leave(ours);
  const Seconds patience = kPatience + 4 * (steady_seconds() - split_at_);
  if (copy_->wait(patience).value_or(ours) != ours) watch_.fail_for_presence(name_);
}

}  // namespace bellows::node
