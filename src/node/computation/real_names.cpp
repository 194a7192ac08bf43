#include "node/computation/real_names.hpp"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

constexpr const char* kFile = "/real-names";

}  // namespace

void write_real_names(store::Disk& job, const wire::Computation& computation) {
  std::string text;
  for (const wire::Ingredient& input : computation.ingredients()) {
    std::error_code unknown;
    if (!input.kept()) continue;
    const std::string path = std::filesystem::canonical(input.name(), unknown);
    if (unknown) continue;
    const std::string link = std::filesystem::read_symlink(input.name(), unknown);
    text += fmt::format("{} {:d} {}{}{}{}", link.size(), input.is_private(), input.name(), '\0',
                        path, '\0');
  }
  if (!text.empty()) store::replace_file(job, computation.folder() + kFile, "new", text);
}

std::map<std::string, RealName> read_real_names(const std::string& folder) {
  std::map<std::string, RealName> names;
  if (folder.empty()) return names;
  std::ifstream text(folder + kFile);
  RealName real;
  for (std::string name;
       std::getline(text >> real.link_bytes >> real.is_private >> std::ws, name, '\0') &&
       std::getline(text, real.path, '\0');)
    names[name] = real;
  return names;
}

}  // namespace bellows::node
