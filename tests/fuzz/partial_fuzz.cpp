// A subtree's reductions and output: whatever is accepted can be merged, rounded and sent on.

#include "fuzz/small_job.hpp"
#include "fuzz/target.hpp"
#include "grid/reduce/partial.hpp"

namespace bellows::fuzz {

std::vector<Bytes> seeds() {
  std::vector<Bytes> partials;
  SmallJob job;
  for (int step = 0; step < 8; ++step) {
    const auto phase = static_cast<char>(job.decision().phase.value());
    partials.push_back(phase + job.superstep().encode());
  }
  return partials;
}

void decode(std::string_view input) {
  static const SmallJob job;
  const std::uint32_t phase = take_byte(input);
  auto partial = grid::Partial::decode(input);
  if (!partial) return;
  const auto again = grid::Partial::decode(partial->encode());
  BELLOWS_CHECK(again && again->lines() == partial->lines());
  grid::Partial twice = *partial;
  twice.merge(*again);
  job.engine().decide(1, phase, job.decision().globals, job.decision().trail, *partial);
  job.engine().decide(1, phase, job.decision().globals, job.decision().trail, twice);
}

}  // namespace bellows::fuzz
