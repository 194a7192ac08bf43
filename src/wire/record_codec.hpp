#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "base/types.hpp"
#include "wire/record.pb.h"

namespace bellows::wire {

inline constexpr std::size_t kMaxRecordBytes = std::size_t{64} << 20;

/// A leaver's deadline, for SIGTERM and for a request that names none.
inline constexpr Seconds kReleaseWithin = 120;

/// The outcome of a job that a user suspended, as opposed to one that ran out of room.
inline constexpr const char* kSuspendedOnRequest = "on request";
inline constexpr const char* kCancelled = "the job was cancelled";

/// The record as the ledger stores it.
Bytes pack_record(const Record& record);

/// Gives nothing if the bytes are damaged, or the record's indices are out of range.
std::optional<Record> unpack_record(std::string_view packed);

/// The same for bytes that are not compressed.
std::optional<Record> parse_record(std::string_view plain);

}  // namespace bellows::wire
