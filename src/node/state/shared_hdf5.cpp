#include "node/state/shared_hdf5.hpp"

#include <algorithm>
#include <array>
#include <filesystem>
#include <set>
#include <string>
#include <string_view>

#include "hdf5/sharing.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/linkage.hpp"
#include "node/computation/mapped_file.hpp"
#include "node/computation/own_program.hpp"
#include "node/state/variables.hpp"

namespace bellows::node {
namespace {

/// In C, C++ and Fortran. The runtime calls none of them.
constexpr auto kClosings = std::to_array<std::string_view>(
    {"H5close", "_ZN2H59H5Library5closeEv", "__h5lib_MOD_h5close_f"});

bool can_close_hdf5(const std::string& path) {
  if (!std::filesystem::exists(path)) return false;
  const MappedFile file(path);
  const Linkage linkage = read_linkage(file.bytes());
  return std::ranges::any_of(linkage.dynamic, [](const Linkage::Symbol& one) {
    return one.entry.st_shndx == SHN_UNDEF && std::ranges::count(kClosings, one.name) > 0;
  });
}

}  // namespace

void keep_hdf5_apart() {
  const Inside inside;
  std::set<std::string> paths = library_paths({});
  std::erase_if(paths, [](const std::string& path) { return is_foreign_library(path.c_str()); });
  paths.insert(kOwnProgram);
  hdf5::must_be_alone = !hdf5::is_thread_safe() || std::ranges::any_of(paths, can_close_hdf5);
}

}  // namespace bellows::node
