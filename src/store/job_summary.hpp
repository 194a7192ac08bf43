#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.hpp"
#include "wire/summary.pb.h"

// What a running job tells whoever may watch it: JOB/summary.json, and a copy on the board, which
// is a folder that many jobs share. It holds no secret, and nothing that a job computes rests on
// it.
namespace bellows::store {

inline constexpr const char* kSummaryFile = "summary.json";
inline constexpr const char* kBoardExtension = ".summary";
inline constexpr std::size_t kMostSummaryBytes = 16 << 10;

inline constexpr Seconds kSummaryEvery = 2;
/// A summary that is older no longer says what the job is doing.
inline constexpr Seconds kSummaryHolds = 10;
/// One that a killed job has left on the board counts for so long.
inline constexpr Seconds kBoardHolds = 24 * 3600;

std::string encode_summary(const wire::JobSummary& summary);

/// Nothing unless it is a summary. The text may be another user's.
std::optional<wire::JobSummary> decode_summary(std::string_view text);

}  // namespace bellows::store
