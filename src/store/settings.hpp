#pragma once

#include <optional>

#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

// JOB/settings.json. Every call throws Error, saying what is wrong, for settings that make no
// sense.
namespace bellows::store {

inline constexpr const char* kSettingsFile = "settings.json";

/// Of all that a job's program shares with the `bellows` command and with other nodes. It must rise
/// with every release in which the settings gain a field, or files or messages change their
/// meaning. A job of a lower format can be read and amended, but not run. One of a higher cannot be
/// opened.
inline constexpr std::uint32_t kFormat = 6;

wire::Settings parse_settings(const std::string& text);

/// Gives nothing if the folder holds no job.
std::optional<wire::Settings> read_settings(Disk& job);

/// Makes or replaces the file, atomically and durably.
void write_settings(Disk& job, const wire::Settings& settings);

void check_settings(const wire::Settings& settings);

}  // namespace bellows::store
