#include "node/computation/kept_inputs.hpp"

#include <algorithm>
#include <filesystem>

#include "node/computation/caller.hpp"
#include "node/computation/file_names.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

/// Compares last parts first, since the runtime's own calls come this way too, and must stay cheap.
template <class Map>
const typename Map::value_type* find_name(const Map& map, int folder, const char* path) {
  const std::string_view whole = path;
  const std::string_view last = whole.substr(whole.rfind('/') + 1);
  if (std::ranges::none_of(map, [&](const auto& entry) { return entry.first.ends_with(last); }))
    return nullptr;
  const Inside inside;
  const auto found = map.find(name_of(folder, path));
  return found == map.end() ? nullptr : &*found;
}

}  // namespace

KeptInputs::KeptInputs(const std::string& folder)
    : real_names_(read_real_names(fs::path(folder).parent_path())) {
  std::error_code error;  // What cannot be listed is read from the original, and checked.
  for (fs::recursive_directory_iterator at(folder, error), end; !error && at != end;
       at.increment(error)) {
    const std::string& copy = at->path();
    if (!at->is_directory(error)) copies_[copy.substr(folder.size())] = copy;
  }
}

const char* KeptInputs::substitute(int folder, const char* path) const {
  const auto* const entry = find_name(copies_, folder, path);
  return entry == nullptr ? path : entry->second.c_str();
}

std::string KeptInputs::original_of(const std::string& name) const {
  const auto is_its = [&](const auto& entry) { return target_of(entry.second) == name; };
  const auto found = std::ranges::find_if(copies_, is_its);
  return found == copies_.end() ? name : found->first;
}

const std::pair<const std::string, RealName>* KeptInputs::real_name(int folder,
                                                                    const char* path) const {
  return find_name(real_names_, folder, path);
}

}  // namespace bellows::node
