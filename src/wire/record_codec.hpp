#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "base/types.hpp"
#include "wire/output.hpp"
#include "wire/record.pb.h"
#include "wire/stop.hpp"

namespace bellows::wire {

/// For the most tiles that a job may have, 2^24, this is 64 bytes each. Two layouts, a resize and
/// the moves of two copies take about half of that.
inline constexpr std::size_t kMaxRecordBytes = std::size_t{1} << 30;

inline constexpr const char* kAmendedSince =
    "the job was amended after this node or its coordinator had started; start the node again";

/// The program's output, or the `step` event without which that does not count.
inline bool is_for_output(const Event& event) {
  return is_output(event) || event.event() == "step";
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
