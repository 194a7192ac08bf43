#include "node/computation/real_names.hpp"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

constexpr const char* kKeptFile = "/real-names";
constexpr const char* kFollowedFile = "/followed-names";

std::string entry_of(const std::string& name) {
  std::error_code unknown;
  const std::string path = std::filesystem::canonical(name, unknown);
  if (unknown) return "";
  const std::string link = std::filesystem::read_symlink(name, unknown);
  return fmt::format("{0}{3}{1}{3}{2}{3}", name, path, link, '\0');
}

}  // namespace

void write_real_names(store::Disk& job, const wire::Computation& computation) {
  std::string text;
  for (const wire::Ingredient& input : computation.ingredients()) {
    if (input.kept()) text += entry_of(input.name());
  }
  if (!text.empty()) store::replace_file(job, computation.folder() + kKeptFile, "new", text);
}

void write_followed_names(store::Disk& job, const std::string& folder,
                          const std::vector<std::string>& names) {
  std::string text;
  for (const std::string& name : names) text += entry_of(name);
  if (!text.empty()) store::replace_file(job, folder + kFollowedFile, "new", text);
}

std::map<std::string, RealName> read_real_names(const std::string& folder) {
  std::map<std::string, RealName> names;
  if (folder.empty()) return names;
  for (const char* const file : {kKeptFile, kFollowedFile}) {
    std::ifstream text(folder + file);
    RealName real;
    for (std::string name; std::getline(text, name, '\0') && std::getline(text, real.path, '\0') &&
                           std::getline(text, real.link, '\0');)
      names[name] = real;
  }
  return names;
}

}  // namespace bellows::node
