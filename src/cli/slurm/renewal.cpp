#include "cli/slurm/renewal.hpp"

#include <algorithm>
#include <cmath>

#include "wire/record_codec.hpp"

namespace bellows::cli::slurm {
namespace {

constexpr std::uint32_t kMostInVain = 3;

}  // namespace

Seconds margin_before(Seconds time_limit, const Submission& submission) {
  // A checkpoint that is under way may have to end before the last one can begin.
  constexpr double kCheckpoints = 2;
  constexpr Seconds kSlack = 15;
  const Seconds asked = submission.margin_s;
  const Seconds needed = std::max(asked, kCheckpoints * submission.checkpoint_s + kSlack);
  const std::uint32_t doublings = std::min(submission.renewals_in_vain, kMostInVain);
  const Seconds wanted = std::ldexp(needed, static_cast<int>(doublings));
  return std::max(asked, std::min(wanted, time_limit / 2));
}

// One slow checkpoint counts at once, and is forgotten only over several quick ones.
void note_checkpoint(Submission& submission, Seconds took) {
  constexpr double kMemory = 0.8;
  submission.checkpoint_s = std::max(took, kMemory * submission.checkpoint_s);
}

// The margin stays long, since it may still be too short for a last checkpoint.
void note_progress(Submission& submission, Step checkpoint) {
  if (checkpoint <= submission.resumed_from) return;
  submission.renewals_in_vain = std::min(submission.renewals_in_vain, kMostInVain - 1);
  submission.renewals_forgiven = submission.renewals_in_vain;
}

bool is_getting_anywhere(const Submission& submission) {
  return submission.renewals_in_vain < submission.renewals_forgiven + kMostInVain;
}

bool is_worth_renewing(const Submission& submission) {
  return submission.renew && is_getting_anywhere(submission);
}

bool can_go_on(const wire::JobStatus& last, bool was_asked_by_leader) {
  if (last.state() != wire::SUSPENDED || needs_mending(last)) return false;
  return was_asked_by_leader || last.cause() != wire::REQUESTED;
}

}  // namespace bellows::cli::slurm
