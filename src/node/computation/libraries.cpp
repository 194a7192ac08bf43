#include "node/computation/libraries.hpp"

#include <link.h>
#include <sys/auxv.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <iterator>
#include <span>
#include <string>

#include "base/hash.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/linkage.hpp"
#include "node/computation/mapped_file.hpp"
#include "node/computation/own_program.hpp"

namespace bellows::node {
namespace {

/// The runtime's own, and the modules by which the C library looks up users.
constexpr std::array kPlumbing{
    "libcurl.so.*",          "libcurl-gnutls.so.*", "libssl.so.*",
    "libcrypto.so.*",        "libprotobuf.so.*",    "libspdlog.so.*",
    "libxxhash.so.*",        "libzstd.so.*",        "libprometheus-cpp-*.so.*",
    "libnss_*.so.2",         "libseccomp.so.*",     "libelf.so.*",
    "libboost_context.so.*", "libdw.so.*",          "libIPSec_MB.so.*"};
/// Where those keep modules of their own.
constexpr std::array kPlumbingFolders{"/usr/lib*/gconv/*", "/usr/lib*/ossl-modules/*",
                                      "/usr/lib*/engines-3/*", "/usr/lib*/sasl2/*"};

/// The C library's functions that compute, as opposed to those that serve the process.
constexpr std::array kComputingInLibc{"*rand*", "qsort*", "strto*", "ato*",   "*scanf*",
                                      "ldexp*", "frexp*", "modf*",  "scalb*", "copysign*"};

/// C++'s operators new and delete, and what older linkers make every library export.
constexpr std::array kHarmless{"_Zn*", "_Zd*", "_init", "_fini", "_end", "_edata", "__bss_start"};

constexpr std::array kSelfTuning{"libopenblas*", "libmkl*", "libblis*", "libfftw*"};

constexpr std::array kLongDouble{"exp*l",  "log*l",  "powl",  "sin*l",   "cos*l", "tan*l", "asin*l",
                                 "acos*l", "atan*l", "erf*l", "?gammal", "cexpl", "clogl", "cpowl"};

bool is_plumbing(const std::string& path) {
  return matches_any(kPlumbing, std::filesystem::path(path).filename().c_str()) ||
         matches_any(kPlumbingFolders, path.c_str());
}

struct Object {
  std::string path;
  Linkage linkage;
  bool counts = false;

  std::string name() const { return std::filesystem::path(path).filename(); }

  bool is_the_systems() const { return path.starts_with("/lib") || path.starts_with("/usr/lib"); }

  bool calls_long_double() const {
    const auto is_one = [](const Linkage::Symbol& one) {
      return one.entry.st_shndx == SHN_UNDEF && matches_any(kLongDouble, one.name.c_str());
    };
    return counts && !is_the_systems() && std::ranges::any_of(linkage.dynamic, is_one);
  }

  bool is_needed_by(const Object& other) const {
    return std::ranges::any_of(other.linkage.needed, [&](const std::string& needed) {
      return needed == linkage.soname || std::filesystem::path(needed).filename() == name();
    });
  }
};

/// In the order of loading: the program, what was preloaded, what is needed, and what was opened.
std::vector<std::string> loaded_paths() {
  std::vector<std::string> paths;
  dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t, void* found) {
        const bool is_kernels =
            info->dlpi_addr != 0 && info->dlpi_addr == getauxval(AT_SYSINFO_EHDR);
        if (!is_kernels)
          static_cast<std::vector<std::string>*>(found)->emplace_back(info->dlpi_name);
        return 0;
      },
      &paths);
  return paths;
}

std::vector<Object> loaded_objects(const std::vector<std::string>& closed) {
  std::vector<Object> objects;
  for (const std::string& path : loaded_paths()) objects.push_back({path});
  for (const std::string& path : closed) {
    const auto is_it = [&](const Object& object) {
      std::error_code unknown;
      return std::filesystem::equivalent(object.path, path, unknown);
    };
    if (std::ranges::none_of(objects, is_it)) objects.push_back({path});
  }
  objects.front().path = kOwnProgram;
  for (Object& object : objects) object.linkage = read_linkage(MappedFile(object.path).bytes());
  return objects;
}

void count_with_needs(Object& object, std::vector<Object>& all) {
  if (object.counts || is_plumbing(object.path)) return;
  object.counts = true;
  for (Object& other : all) {
    if (other.is_needed_by(object)) count_with_needs(other, all);
  }
}

bool takes_over_computing(const Object& preloaded, const Object& library) {
  // Not such as a template's instances.
  return std::ranges::any_of(preloaded.linkage.dynamic, [&](const Linkage::Symbol& one) {
    return GELF_ST_BIND(one.entry.st_info) == STB_GLOBAL &&
           preloaded.linkage.exports.contains(one.name) &&
           library.linkage.exports.contains(one.name) &&
           (library.linkage.soname == "libc.so.6" ? matches_any(kComputingInLibc, one.name.c_str())
                                                  : !matches_any(kHarmless, one.name.c_str()));
  });
}

}  // namespace

Libraries find_libraries(const std::vector<std::string>& closed) {
  std::vector<Object> objects = loaded_objects(closed);
  const auto is_programs = [&](const Object& object) { return object.is_needed_by(objects[0]); };
  const auto first_needed = std::ranges::find_if(objects, is_programs);
  count_with_needs(objects[0], objects);
  for (auto object = first_needed; object != objects.end(); ++object) {
    const auto needs_it = [&](const Object& other) { return object->is_needed_by(other); };
    if (std::none_of(objects.begin(), object, needs_it)) count_with_needs(*object, objects);
  }
  for (Object& preloaded : std::span(objects.begin() + 1, first_needed)) {
    const auto is_overridden = [&](const Object& library) {
      return library.counts && takes_over_computing(preloaded, library);
    };
    if (preloaded.name() == kSharedRuntime ||
        std::any_of(first_needed, objects.end(), is_overridden))
      count_with_needs(preloaded, objects);
  }

  Libraries found;
  found.calls_long_double = std::ranges::any_of(objects, &Object::calls_long_double);
  found.has_resolver = objects[0].linkage.has_resolver;
  bool has_matmul = objects[0].linkage.has_matmul;
  for (const Object& object : std::span(objects).subspan(1)) {
    if (!object.counts) continue;
    wire::Ingredient& library = found.counted.emplace_back();
    library.set_kind(wire::Ingredient::LIBRARY);
    library.set_name(object.name());
    library.set_path(std::filesystem::absolute(object.path));
    library.set_hash(hash_bytes(MappedFile(object.path).bytes()));
    if (matches_any(kSelfTuning, object.name().c_str())) found.self_tuning.push_back(object.name());
    if (object.linkage.has_resolver && !object.is_the_systems())
      found.with_resolvers.push_back(object.name());
    has_matmul |= object.linkage.has_matmul && !object.name().starts_with("libgfortran");
  }
  if (has_matmul) found.self_tuning.emplace_back("libgfortran's MATMUL");
  return found;
}

std::uint64_t library_loadings() {
  std::uint64_t count = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t, void* found) {
        *static_cast<std::uint64_t*>(found) = info->dlpi_adds;
        return 1;
      },
      &count);
  return count;
}

std::set<std::string> library_paths(std::vector<std::string> closed) {
  std::ranges::move(loaded_paths(), std::back_inserter(closed));
  std::set<std::string> paths;
  for (const std::string& path : closed) {
    if (!path.empty() && !is_plumbing(path)) paths.insert(std::filesystem::absolute(path));
  }
  return paths;
}

}  // namespace bellows::node
