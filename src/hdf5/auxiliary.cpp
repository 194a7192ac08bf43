#include "hdf5/auxiliary.hpp"

#include <algorithm>
#include <filesystem>
#include <iterator>
#include <optional>
#include <set>
#include <sstream>

#include "base/check.hpp"

namespace bellows::hdf5 {
namespace {

namespace fs = std::filesystem;

/// By CF's rules for groups: a path begins at the root or at the referrer's group, and a bare name
/// is sought in that group and then in each above it.
std::optional<std::string> resolve(const ArrayFile& file, const std::string& referrer,
                                   const fs::path& reference) {
  for (fs::path group = (fs::path("/") / referrer).parent_path();; group = group.parent_path()) {
    std::string path = (group / reference).lexically_normal().relative_path();
    if (file.has(path)) return path;
    if (reference.has_parent_path() || !group.has_relative_path()) return std::nullopt;
  }
}

/// Some writers put commas between them.
std::vector<std::string> names_in(std::string list) {
  std::ranges::replace(list, ',', ' ');
  std::istringstream words(list);
  return {std::istream_iterator<std::string>(words), {}};
}

std::optional<Dimension> only_dimension(const ArrayFile& file, const std::string& name) {
  const Variable outline = file.outline(name);
  if (outline.type.empty() || outline.dimensions.size() != 1) return std::nullopt;
  return file.describe(name).dimensions[0];
}

void add_if_map(const ArrayFile& file, const std::string& name, const Variable& variable,
                const Dimension& dimension, std::vector<Map>& maps) {
  const Variable outline = file.outline(name);
  std::vector<std::size_t> wide;
  for (std::size_t d = 0; d < outline.dimensions.size(); ++d) {
    if (outline.dimensions[d].size > 1) wide.push_back(d);
  }
  if (outline.type.empty() || wide.size() < 2 || std::ranges::count(outline.shape(), 0) > 0) return;
  const std::vector<Dimension> own = file.describe(name).dimensions;
  for (const std::size_t side : wide) {
    const Dimension& along = own[side];
    const std::size_t across = side == wide.back() ? wide[wide.size() - 2] : wide.back();
    // Dimensions without names are matched from the last, as NumPy does.
    const bool is_it = along.name.empty() || dimension.name.empty()
                           ? &own.back() - &along == &variable.dimensions.back() - &dimension
                           : along.identity == dimension.identity;
    if (is_it && along.size == dimension.size) maps.push_back({name, side, across});
  }
}

}  // namespace

Auxiliaries auxiliaries_of(const ArrayFile& file, const std::string& name, const Variable& variable,
                           const Dimension& dimension) {
  Auxiliaries found;
  for (const std::string& listed : names_in(variable.text("coordinates"))) {
    const auto path = resolve(file, name, listed);
    if (!path) {
      found.absent = listed;
      continue;
    }
    add_if_map(file, *path, variable, dimension, found.maps);
    const auto along = only_dimension(file, *path);
    if (!along) continue;
    // In plain HDF5, only its length may tell along which dimension it lies.
    const bool is_named = !along->name.empty() && !dimension.name.empty();
    if (is_named ? along->name != dimension.name && along->identity != dimension.identity
                 : along->size != dimension.size)
      continue;
    if (!is_named && std::ranges::count(variable.shape(), along->size) > 1) {
      const std::string own_name = fs::path(*path).filename();
      if (std::ranges::count(variable.dimensions, own_name, &Dimension::name) != 1 &&
          dimension.coordinates.empty()) {
        throw Error(
            "its attribute 'coordinates' lists '{}', which could lie along several of its "
            "dimensions; attach it to one as a scale",
            listed);
      }
      if (own_name != dimension.name) continue;
    }
    found.own.push_back(*path);
  }
  found.all = found.own;
  if (dimension.name.empty()) return found;

  std::set<std::string> seen(found.own.begin(), found.own.end());
  for (const std::string& other : file.names()) {
    for (const std::string& listed : names_in(file.outline(other).text("coordinates"))) {
      const auto path = resolve(file, other, listed);
      if (!path || !seen.insert(*path).second) continue;
      add_if_map(file, *path, variable, dimension, found.maps);
      const auto along = only_dimension(file, *path);
      if (along && along->identity == dimension.identity && along->size == dimension.size)
        found.all.push_back(*path);
    }
  }
  return found;
}

}  // namespace bellows::hdf5
