#include "node/computation/twin.hpp"

#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "base/hash.hpp"
#include "grid/check/rehearsal.hpp"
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
/// A rehearsal sleeps for real. One that still asks this long after its first question, and some
/// multiple of a real run, is waiting for the file.
constexpr Seconds kLongestLie = 1;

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

Twin::Twin(InputWatch& watch, Cues& cues) : watch_(watch), cues_(cues) {
  own_twin = this;
}

Twin::~Twin() {
  own_twin = nullptr;
}

Twin* Twin::of_thread() {
  return own_twin;
}

void Twin::rehearse(const grid::Definition& definition, const grid::PhaseSpec& phase,
                    grid::KernelContext& tile) {
  rehearsed_ = cues_.to_rehearse();
  if (rehearsed_.empty()) return;
  last_lie_ = rehearsed_.begin()->first;
  const Seconds began = steady_seconds();
  is_rehearsing_ = true;
  try {
    grid::Rehearsal copies(definition, phase, tile, {}, {.guard_cells = 0});
    phase.kernel(copies);
    rehearsed_hash_ = hash_results(definition, phase, copies);
  } catch (...) {
    lies_ = kMostLies + 1;
  }
  is_rehearsing_ = false;
  if (std::exchange(lies_, 0) > kMostLies) {
    for (const auto& [name, existed] : std::exchange(rehearsed_, {})) cues_.distrust(name);
  }
  rehearsed_at_ = steady_seconds();
  rehearsal_s_ = rehearsed_at_ - began;
}

bool Twin::answer_in_rehearsal(const std::string& name, bool exists) {
  const auto first = rehearsed_.find(name);
  if (first == rehearsed_.end()) return exists;
  if (first->second == exists) {
    cues_.forget(name);
    return exists;
  }
  const Seconds now = steady_seconds();
  if (lies_ == 0) lies_end_at_ = now + kLongestLie + 4 * cues_.longest_real_run();
  if (now > lies_end_at_) lies_ = kMostLies;
  if (++lies_ > kMostLies) return exists;
  last_lie_ = name;
  return first->second;
}

bool Twin::answer(const std::string& name, bool exists) {
  const Inside inside;
  if (is_rehearsing_) return answer_in_rehearsal(name, exists);
  if (!copy_ && !rehearsed_.contains(name) && watch_.contradicts(name, exists) &&
      cues_.is_worth_a_split(name)) {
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
  if (!copy_ && rehearsed_.empty()) return;
  const std::uint64_t ours = hash_results(definition, phase, tile);
  if (copy_) compare_with_copy(ours);
  if (!rehearsed_.empty()) compare_with_rehearsal(ours);
}

void Twin::compare_with_copy(std::uint64_t ours) {
  if (copy_->is_inside()) copy_->leave({ours, static_cast<std::uint64_t>(lies_)});
  const Seconds real_s = steady_seconds() - split_at_;
  cues_.note_real_run(real_s);
  const std::optional<Words> its = copy_->wait(kPatience + 4 * real_s);
  if (its && its->front() != ours) watch_.fail_for_presence(name_);
  its && its->back() <= kMostLies ? cues_.trust(name_, existed_) : cues_.distrust(name_);
}

void Twin::compare_with_rehearsal(std::uint64_t ours) {
  constexpr Seconds kUnnoticed = 0.05;
  if (rehearsed_hash_ != ours) watch_.fail_for_presence(last_lie_);
  const Seconds real_s = steady_seconds() - rehearsed_at_;
  cues_.note_real_run(real_s);
  cues_.note_pace(rehearsal_s_ > kUnnoticed + 10 * real_s);
  if (changes_in_rehearsal_ > real_changes_) {
    for (const auto& [name, existed] : rehearsed_) cues_.distrust_for_good(name);
  }
}

}  // namespace bellows::node
