#include "wire/stop.hpp"

#include <cctype>
#include <utility>

namespace bellows::wire {
namespace {

/// The sentences are those of the old formats, whatever today's are.
Cause cause_in_old_format(const JobStatus& status) {
  const std::string& why = status.outcome();
  if (status.state() == FAILED) {
    if (why == "the job was cancelled") return CANCELLED;
    const bool is_in_doubt =
        why.ends_with("all results since that node began to work are in doubt") ||
        why.ends_with("the program is at fault, and its results so far are in doubt");
    return is_in_doubt ? IN_DOUBT : FAULT;
  }
  if (why == "on request") return REQUESTED;
  if (why.starts_with("its checkpoints are all damaged or missing")) return NO_CHECKPOINT_LEFT;
  return status.needs_mending() ? FAULT : ORDINARY;
}

}  // namespace

Stop make_stop(JobState state, Cause cause, std::string why) {
  Stop stop;
  stop.set_state(state);
  stop.set_cause(cause);
  stop.set_why(std::move(why));
  return stop;
}

std::string name_of(Cause cause) {
  std::string name = Cause_Name(cause);
  for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
  return name;
}

Cause cause_named(const std::string& name) {
  for (int cause = Cause_MIN; cause <= Cause_MAX; ++cause) {
    if (name_of(static_cast<Cause>(cause)) == name) return static_cast<Cause>(cause);
  }
  return NO_CAUSE;
}

void migrate_cause(JobStatus& status) {
  if (status.cause() == NO_CAUSE) status.set_cause(cause_in_old_format(status));
}

}  // namespace bellows::wire
