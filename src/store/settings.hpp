#pragma once

#include <optional>

#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

// JOB/settings.json. Every call throws Error, saying what is wrong, for settings that make no
// sense.
namespace bellows::store {

inline constexpr const char* kSettingsFile = "settings.json";

wire::Settings parse_settings(const std::string& text);

/// Gives nothing if the folder holds no job.
std::optional<wire::Settings> read_settings(Disk& job);

/// Makes or replaces the file, atomically and durably.
void write_settings(Disk& job, const wire::Settings& settings);

void check_settings(const wire::Settings& settings);

}  // namespace bellows::store
