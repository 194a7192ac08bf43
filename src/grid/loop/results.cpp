#include "grid/loop/results.hpp"

#include <algorithm>
#include <vector>

#include "base/check.hpp"
#include "grid/slip.hpp"

namespace bellows::grid {
namespace {

using Result = wire::Trail::Result;

/// The trail goes down the tree with every superstep, and dozens of times in a stretch.
constexpr std::size_t kMaxUnsealedBytes = 512;
/// One message has the chapters of all the saves that a node holds, which may be three.
constexpr std::size_t kMaxChainBytes = std::size_t{44} << 20;

std::uint32_t kind_of(const ReductionSpec& reduction) {
  return 2 * static_cast<std::uint32_t>(reduction.combine) + (reduction.integer ? 1 : 0);
}

void label(const Definition& definition, std::uint32_t reduction, Result& result) {
  result.set_reduction(reduction);
  result.set_kind(kind_of(definition.reductions[reduction]));
  result.set_name(definition.reductions[reduction].name);
}

/// Jobs from before formats were numbered did not record the kind.
bool could_be_of(const Result& result, const ReductionSpec& reduction) {
  return (result.name().empty() || result.name() == reduction.name) &&
         (!result.has_kind() || result.kind() == kind_of(reduction)) &&
         result.values().size() == elements_of(reduction) * sizeof(double);
}

}  // namespace

void record_results(const Definition& definition, std::span<const std::uint32_t> reductions,
                    Step step, const Partial& total, wire::Trail& trail) {
  const auto is_of = [&](const Column& column, std::uint32_t reduction) {
    return column.is_of(definition.reductions[reduction]);
  };
  total.check_size();
  if (total.mismatched() || !std::ranges::equal(total.columns(), reductions, is_of)) {
    throw Error("the tiles' partials are not those of the phase");
  }
  for (std::size_t i = 0; i < reductions.size(); ++i) {
    const ReductionValues values = total.columns()[i].result(definition.reductions[reductions[i]]);
    Result& result = *trail.add_results();
    result.set_step(step);
    result.set_values(values.data(), values.size());
    label(definition, reductions[i], result);
  }
}

void seal_if_long(wire::Trail& trail, Chapters& chapters) {
  std::size_t bytes = 0;
  for (const Result& result : trail.results()) bytes += result.ByteSizeLong();
  if (bytes <= kMaxUnsealedBytes) return;
  wire::Trail sealed;
  sealed.mutable_results()->Swap(trail.mutable_results());
  chapters = std::make_shared<const Chapter>(std::move(chapters), sealed.SerializeAsString());
  trail.set_last_chapter(chapters->id());
  if (chapters->chain_bytes() <= kMaxChainBytes) return;
  throw beyond_limit(
      fmt::format("one iteration has reduced and gathered over {} MiB, all of which a new "
                  "coordinator would need: let the body return more often",
                  kMaxChainBytes >> 20));
}

wire::Trail unsealed(wire::Trail trail, const Chapters& chapters) {
  if (trail.last_chapter() != id_of(chapters))
    throw Error("the record of its iteration is damaged");
  const wire::Chapters enclosed = enclose(chapters);
  wire::Trail whole;
  for (const Bytes& results : enclosed.results()) {
    if (!whole.MergeFromString(results)) throw Error("the record of its iteration is damaged");
  }
  trail.clear_last_chapter();
  whole.MergeFrom(trail);
  return whole;
}

bool renumber_results(const Definition& definition, std::span<const std::uint32_t> reductions,
                      std::span<Result* const> results) {
  const auto fits = [&](const Result* result, std::uint32_t id) {
    const ReductionSpec& reduction = definition.reductions[id];
    // A reduction that has a result under its own name takes no other.
    return could_be_of(*result, reduction) &&
           (result->name() == reduction.name ||
            std::ranges::count(results, reduction.name, &Result::name) == 0);
  };
  std::vector<std::uint32_t> owners;
  for (const Result* const result : results) {
    const auto fits_this = [&](std::uint32_t id) { return fits(result, id); };
    const auto owner = std::ranges::find_if(reductions, [&](std::uint32_t id) {
      return fits_this(id) && std::ranges::count(owners, id) == 0;
    });
    if (owner == reductions.end()) {
      owners.push_back(kNoId);
      continue;
    }
    const auto fits_owner = [&](const Result* other) { return fits(other, *owner); };
    const bool is_only_pair = std::ranges::count_if(reductions, fits_this) == 1 &&
                              std::ranges::count_if(results, fits_owner) == 1;
    if (!is_only_pair && !definition.takeover.are_reductions_in_order) return false;
    owners.push_back(*owner);
  }
  for (std::size_t i = 0; i < results.size(); ++i) {
    results[i]->set_reduction(kNoId);
    if (owners[i] != kNoId) label(definition, owners[i], *results[i]);
  }
  return true;
}

}  // namespace bellows::grid
