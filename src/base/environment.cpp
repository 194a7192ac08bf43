#include "base/environment.hpp"

#include <unistd.h>

#include <cstdlib>
#include <sstream>

namespace bellows {

namespace fs = std::filesystem;

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::vector<std::string> list_in_variable(const char* name) {
  std::vector<std::string> parts;
  std::istringstream text(variable(name));
  for (std::string part; std::getline(text, part, ',');) parts.push_back(part);
  return parts;
}

bool is_program(const fs::path& path) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored) && access(path.c_str(), X_OK) == 0;
}

std::optional<fs::path> find_on_path(const std::string& name, const fs::path& last_resort) {
  std::istringstream folders(variable("PATH") + ":" + last_resort.string());
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (is_program(fs::path(folder) / name)) return fs::absolute(fs::path(folder) / name);
  }
  return std::nullopt;
}

}  // namespace bellows
