#include "protocol/coordinator/record/probation.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/coordinator/record/tuning.hpp"

namespace bellows::protocol {

Seconds probation_for(const wire::Record& record, const std::string& name, Seconds now,
                      Seconds age_s, Seconds failure_timeout) {
  int losses = 0;
  bool is_restarted = true;
  for (const auto& departure : record.departures()) {
    if (departure.name() != name || departure.why() != wire::Departure::LOST ||
        now > departure.at() + tuning::kLossesRemembered * failure_timeout)
      continue;
    if (losses == 0 && departure.was_newcomer()) continue;  // That cost no rollback.
    ++losses;
    // A silence begins a timeout before its verdict, and a restart may come between the two.
    is_restarted = now - age_s > departure.at() - failure_timeout;
  }
  // Whoever restarted it may have mended it.
  if (is_restarted) --losses;
  if (losses <= 0) return 0;
  return failure_timeout *
         std::min(tuning::kFirstProbation * std::pow(tuning::kProbationGrowth, losses - 1),
                  tuning::kLongestProbation);
}

bool is_on_probation(const wire::Record& record, const wire::Member& member, Seconds now) {
  return !member.working() && now < member.probation_until() &&
         record.layout().separation() != wire::SAME_NODE;
}

}  // namespace bellows::protocol
