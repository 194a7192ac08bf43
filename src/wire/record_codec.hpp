#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "base/types.hpp"
#include "wire/record.pb.h"

namespace bellows::wire {

inline constexpr std::size_t kMaxRecordBytes = std::size_t{64} << 20;

/// The outcome of a job that a user suspended, as opposed to one that ran out of room.
inline constexpr const char* kSuspendedOnRequest = "on request";
inline constexpr const char* kNoCheckpointVerifies = "its checkpoints are all damaged or missing";
inline constexpr const char* kCancelled = "the job was cancelled";
inline constexpr const char* kAmendedSince =
    "the job was amended after this node or its coordinator had started; start the node again";

/// How the outcome ends if the job's checkpoints may hold wrong results.
inline constexpr const char* kInDoubt = "all results since that node began to work are in doubt";
inline constexpr const char* kProgramInDoubt =
    "the program is at fault, and its results so far are in doubt";

inline bool is_in_doubt(std::string_view outcome) {
  return outcome.ends_with(kInDoubt) || outcome.ends_with(kProgramInDoubt);
}

/// Whether a job cannot be resumed as it is, given its record or its status. One that failed can,
/// unless that could end in a wrong answer.
template <class Job>
bool is_over(const Job& job) {
  if (job.state() != FAILED) return job.state() == FINISHED;
  return job.outcome() == kCancelled || is_in_doubt(job.outcome());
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
  return job.is_held() || job.outcome() == kSuspendedOnRequest || job.needs_mending();
}

/// A line of the program's output, or the `step` event without which such lines do not count.
inline bool is_for_output(const Event& event) {
  return event.event() == "output" || event.event() == "step";
}

/// A `saved` event, or an abridgement of those and of `step` events.
inline bool is_progress(const Event& event) {
  return event.event() == "saved" || event.has_abridgement();
}

/// The record as the ledger stores it.
Bytes pack_record(const Record& record);

/// Gives nothing if the bytes are damaged, or the record's indices are out of range.
std::optional<Record> unpack_record(std::string_view packed);

/// The same for bytes that are not compressed.
std::optional<Record> parse_record(std::string_view plain);

}  // namespace bellows::wire
