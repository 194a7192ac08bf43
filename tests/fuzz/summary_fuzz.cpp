// A job's summary, which another user may have written: whatever is accepted can be passed on.

#include "fuzz/target.hpp"
#include "store/job_summary.hpp"

namespace bellows::fuzz {

std::vector<Bytes> seeds() {
  wire::JobSummary summary;
  summary.set_t(1e9);
  summary.set_job("/scratch/quake");
  summary.set_state(wire::RUNNING);
  summary.set_nodes(4);
  summary.mutable_returnable()->set_fewest(2);
  summary.mutable_speeds()->mutable_last_grow()->mutable_after()->set_step_s(0.5);
  return {store::encode_summary(summary)};
}

void decode(std::string_view input) {
  const auto summary = store::decode_summary(input);
  if (!summary) throw Error("no summary");
  BELLOWS_CHECK(wire::JobState_IsValid(summary->state()) && summary->t() > 0);
  store::encode_summary(*summary);
}

}  // namespace bellows::fuzz
