#pragma once

#include <string>

#include "wire/client.pb.h"

// The ways in which a job ends, and what follows from each. A `Job` is a record or a status.
namespace bellows::wire {

Stop make_stop(JobState state, Cause cause, std::string why);

/// For want of nodes, memory or time.
inline Stop suspension(std::string why) {
  return make_stop(SUSPENDED, ORDINARY, std::move(why));
}
inline Stop requested_suspension() {
  return make_stop(SUSPENDED, REQUESTED, "on request");
}
inline Stop cancellation() {
  return make_stop(FAILED, CANCELLED, "the job was cancelled");
}
/// The one that is under way.
inline Stop suspension_of(const Record& record) {
  return make_stop(SUSPENDED, record.cause(), record.outcome());
}

template <class Job>
void set_end(Job& job, const Stop& stop) {
  job.set_state(stop.state());
  job.set_cause(stop.cause());
  job.set_outcome(stop.why());
}

/// Whether a fault has stopped it, so that resuming it as it is will not help.
bool needs_mending(const auto& job) {
  return job.cause() == FAULT || job.cause() == NO_CHECKPOINT_LEFT || job.cause() == IN_DOUBT;
}

/// Whether it cannot be resumed as it is. One that failed can, unless that could end in a wrong
/// answer.
template <class Job>
bool is_over(const Job& job) {
  return job.state() == FINISHED || job.cause() == CANCELLED || job.cause() == IN_DOUBT;
}

/// Whether it has ended for now, and can be resumed.
template <class Job>
bool is_resumable(const Job& job) {
  return (job.state() == SUSPENDED || job.state() == FAILED) && !is_over(job);
}

/// Whether a user or a fault has stopped it, so that a node which is only just joining must not
/// resume it.
template <class Job>
bool awaits_user(const Job& job) {
  return job.is_held() || job.cause() == REQUESTED || needs_mending(job);
}

/// As events give it.
std::string name_of(Cause cause);
/// NO_CAUSE for any other text.
Cause cause_named(const std::string& name);

/// Gives a final status of format 2 or earlier the cause that its sentence stood for.
void migrate_cause(JobStatus& status);

}  // namespace bellows::wire
