// A subtree's reductions and output: whatever is accepted can be merged, rounded and sent on.

#include "fuzz/small_job.hpp"
#include "fuzz/target.hpp"
#include "grid/reduce/partial.hpp"

namespace bellows::fuzz {

namespace {

constexpr std::uint32_t kSupersteps = 8;

/// The decision that began each superstep.
std::vector<grid::Decision> first_decisions() {
  std::vector<grid::Decision> decisions;
  for (SmallJob job; decisions.size() < kSupersteps; job.superstep())
    decisions.push_back(job.decision());
  return decisions;
}

}  // namespace

std::vector<Bytes> seeds() {
  std::vector<Bytes> partials;
  SmallJob job;
  for (std::uint32_t step = 0; step < kSupersteps; ++step)
    partials.push_back(static_cast<char>(step) + job.superstep().encode());
  return partials;
}

void decode(std::string_view input) {
  static const SmallJob job;
  static const auto decisions = first_decisions();
  // The first byte picks a superstep. Its high bits give that a phase that it did not have.
  const std::uint32_t choice = take_byte(input);
  const Step step = choice % kSupersteps;
  const auto& before = decisions[step];
  const std::uint32_t phase = before.phase.value() ^ (choice / kSupersteps);
  auto partial = grid::Partial::decode(input);
  if (!partial) return;
  const auto again = grid::Partial::decode(partial->encode());
  BELLOWS_CHECK(again && again->lines() == partial->lines());
  grid::Partial twice = *partial;
  twice.merge(*again);
  job.engine().decide(step + 1, phase, before.globals, before.trail, *partial, before.chapters);
  job.engine().decide(step + 1, phase, before.globals, before.trail, twice, before.chapters);
}

}  // namespace bellows::fuzz
