#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace bellows {

/// Empty if it is not set.
std::string variable(const char* name);

/// Its parts between commas.
std::vector<std::string> list_in_variable(const char* name);

bool is_program(const std::filesystem::path& path);

/// The program that a shell would run for `name`, or else one in `last_resort`, by absolute path.
std::optional<std::filesystem::path> find_on_path(const std::string& name,
                                                  const std::filesystem::path& last_resort);

}  // namespace bellows
