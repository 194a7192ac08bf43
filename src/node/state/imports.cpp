#include "node/state/imports.hpp"

#include <array>
#include <filesystem>
#include <set>
#include <string>

#include "node/computation/caller.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/linkage.hpp"
#include "node/computation/mapped_file.hpp"
#include "node/computation/own_program.hpp"
#include "node/state/variables.hpp"

namespace bellows::node {
namespace {

// The runtime calls none of these.
constexpr std::array kClosings{"H5close", "_ZN2H59H5Library5closeEv", "__h5lib_MOD_h5close_f"};
constexpr std::array kOtherLocks{"GOMP_critical*", "GOMP_atomic_start", "__kmpc_critical*",
                                 "omp_set_*lock*", "omp_test_*lock*",   "sem_t*wait"};

}  // namespace

Imports find_imports() {
  const Inside inside;
  std::set<std::string> paths = library_paths({});
  std::erase_if(paths, [](const std::string& path) {
    return is_foreign_library(path.c_str()) || !std::filesystem::exists(path);
  });
  paths.insert(kOwnProgram);
  Imports found;
  for (const std::string& path : paths) {
    const Linkage linkage = read_linkage(MappedFile(path).bytes());
    for (const Linkage::Symbol& one : linkage.dynamic) {
      if (one.entry.st_shndx != SHN_UNDEF) continue;
      found.closes_hdf5 |= matches_any(kClosings, one.name.c_str());
      found.has_other_locks |= matches_any(kOtherLocks, one.name.c_str());
    }
  }
  return found;
}

}  // namespace bellows::node
