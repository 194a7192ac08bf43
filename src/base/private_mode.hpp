#pragma once

#include <filesystem>
#include <system_error>

namespace bellows {

/// Lets only its owner into a folder. The bit that keeps new files in a project's group stays.
inline std::error_code keep_to_owner(const std::filesystem::path& folder) {
  using std::filesystem::perms;
  std::error_code why;
  const perms before = std::filesystem::status(folder, why).permissions();
  if (!why) std::filesystem::permissions(folder, perms::owner_all | (before & perms::set_gid), why);
  return why;
}

}  // namespace bellows
