#include "store/publish/file_kinds.hpp"

#include <fmt/core.h>

#include <string_view>
#include <utility>
#include <vector>

#include "base/hash.hpp"
#include "wire/output.hpp"

namespace bellows::store {

std::string FileKinds::admit(const wire::Event& record) {
  const std::string_view name = record.file();
  if (const std::string_view flaw = wire::flaw_of_file_name(name); !flaw.empty())
    return fmt::format("a record names a file that no program can ask for, since {}", flaw);
  std::vector<std::pair<std::string_view, Kind>> parts;
  for (auto slash = name.find('/'); slash != name.npos; slash = name.find('/', slash + 1))
    parts.emplace_back(name.substr(0, slash), Kind::kFolder);
  parts.emplace_back(name, record.event() == wire::kAppend ? Kind::kLog : Kind::kReplaced);
  for (const auto& [part, kind] : parts) {
    const auto known = kinds_.find(hash_bytes(part));
    if (known == kinds_.end() || known->second == kind) continue;
    const bool is_folder = kind == Kind::kFolder || known->second == Kind::kFolder;
    return fmt::format("the program has used '{}' both {}: give each a name of its own", part,
                       is_folder ? "as a file and as a folder" : "with append() and replace()");
  }
  for (const auto& [part, kind] : parts) kinds_.emplace(hash_bytes(part), kind);
  return "";
}

}  // namespace bellows::store
