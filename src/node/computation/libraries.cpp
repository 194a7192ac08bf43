#include "node/computation/libraries.hpp"

#include <fnmatch.h>
#include <link.h>
#include <sys/auxv.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <span>
#include <string>

#include "base/hash.hpp"
#include "node/computation/linkage.hpp"
#include "node/computation/mapped_file.hpp"

namespace bellows::node {
namespace {

/// The runtime's own, and the modules by which the C library looks up users and converts text.
constexpr std::array kPlumbing{
    "*/libcurl*",    "*/libssl.*",  "*/libcrypto.*",    "*/libprotobuf.*", "*/libspdlog.*",
    "*/libxxhash.*", "*/libzstd.*", "*/libprometheus*", "*/libnss_*",      "*/gconv/*"};

/// The C library's functions that compute, as opposed to those that serve the process.
constexpr std::array kComputingInLibc{"*rand*", "qsort*", "strto*", "ato*",   "*scanf*",
                                      "ldexp*", "frexp*", "modf*",  "scalb*", "copysign*"};

/// C++'s operators new and delete, and what older linkers make every library export.
constexpr std::array kHarmless{"_Zn*", "_Zd*", "_init", "_fini", "_end", "_edata", "__bss_start"};

constexpr std::array kSelfTuning{"libopenblas*", "libmkl*", "libblis*", "libfftw*"};

bool matches_any(std::span<const char* const> patterns, const std::string& text) {
  return std::ranges::any_of(
      patterns, [&](const char* pattern) { return fnmatch(pattern, text.c_str(), 0) == 0; });
}

struct Object {
  std::string path;
  Linkage linkage;
  bool counts = false;

  std::string name() const { return std::filesystem::path(path).filename(); }

  bool is_needed_by(const Object& other) const {
    return std::ranges::any_of(other.linkage.needed, [&](const std::string& needed) {
      return needed == linkage.soname || std::filesystem::path(needed).filename() == name();
    });
  }
};

/// In the order of loading: the program, what was preloaded, what is needed, and what was opened.
std::vector<Object> loaded_objects(const std::vector<std::string>& closed) {
  std::vector<Object> objects;
  dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t, void* found) {
        const bool is_kernels =
            info->dlpi_addr != 0 && info->dlpi_addr == getauxval(AT_SYSINFO_EHDR);
        if (!is_kernels) static_cast<std::vector<Object>*>(found)->push_back({info->dlpi_name});
        return 0;
      },
      &objects);
  for (const std::string& path : closed) {
    const auto is_it = [&](const Object& object) {
      std::error_code unknown;
      return std::filesystem::equivalent(object.path, path, unknown);
    };
    if (std::ranges::none_of(objects, is_it)) objects.push_back({path});
  }
  objects.front().path = "/proc/self/exe";
  for (Object& object : objects) object.linkage = read_linkage(MappedFile(object.path).bytes());
  return objects;
}

void count_with_needs(Object& object, std::vector<Object>& all) {
  if (object.counts || matches_any(kPlumbing, object.path)) return;
  object.counts = true;
  for (Object& other : all) {
    if (other.is_needed_by(object)) count_with_needs(other, all);
  }
}

bool takes_over_computing(const Object& preloaded, const Object& library) {
  return std::ranges::any_of(preloaded.linkage.strong_exports, [&](const std::string& symbol) {
    if (!library.linkage.exports.contains(symbol)) return false;
    return library.linkage.soname == "libc.so.6" ? matches_any(kComputingInLibc, symbol)
                                                 : !matches_any(kHarmless, symbol);
  });
}

}  // namespace

std::vector<wire::Ingredient> find_libraries(const std::vector<std::string>& closed) {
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
    if (std::any_of(first_needed, objects.end(), is_overridden))
      count_with_needs(preloaded, objects);
  }

  std::vector<wire::Ingredient> libraries;
  for (const Object& object : std::span(objects).subspan(1)) {
    if (!object.counts) continue;
    wire::Ingredient& library = libraries.emplace_back();
    library.set_kind(wire::Ingredient::LIBRARY);
    library.set_name(object.name());
    library.set_path(std::filesystem::absolute(object.path));
    library.set_hash(hash_bytes(MappedFile(object.path).bytes()));
  }
  return libraries;
}

bool tunes_itself(const wire::Ingredient& library) {
  return matches_any(kSelfTuning, library.name());
}

}  // namespace bellows::node
