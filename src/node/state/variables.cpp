#include "node/state/variables.hpp"

#include <cxxabi.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <span>
#include <sstream>
#include <utility>

#include "base/environment.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/file_names.hpp"
#include "node/computation/libraries.hpp"
#include "node/computation/linkage.hpp"
#include "node/computation/mapped_file.hpp"
#include "node/computation/own_program.hpp"

extern "C" {
void* __tls_get_addr(std::size_t* module_and_offset);
}

namespace bellows::node {
namespace {

constexpr std::array kSystemFolders{"/lib/*",     "/lib32/*",     "/lib64/*",
                                    "/usr/lib/*", "/usr/lib32/*", "/usr/lib64/*"};
constexpr std::array kPythonFolders{"*/lib*/python3*/*"};
/// These are the names of files up to `.so`, and hold wherever those are installed.
constexpr std::string_view kSanitizers =
    " libasan libhwasan liblsan libtsan libubsan libclang_rt.asan libclang_rt.asan-x86_64"
    " libclang_rt.tsan libclang_rt.tsan-x86_64 libclang_rt.ubsan_standalone"
    " libclang_rt.ubsan_standalone-x86_64 ";
constexpr std::string_view kRuntimeLibraries =
    " ld-linux-x86-64 libc libm libstdc++ libc++ libc++abi libgcc_s libgomp libomp libomp5 libiomp5"
    " libgfortran libifcore libifcoremt libbellows libfmt libspdlog libprotobuf libprotobuf-lite"
    " libcrypto libssl libIPSec_MB libopenblas libopenblas64_ libblis libblis-mt libfftw3 libfftw3f"
    " libfftw3l libfftw3q libfftw3_omp libfftw3f_omp libfftw3_threads libfftw3f_threads libhdf5"
    " libhdf5_hl libhdf5_cpp libhdf5_hl_cpp libhdf5_fortran libhdf5_hl_fortran libhdf5hl_fortran"
    " libhdf5_serial libhdf5_serial_hl libhdf5_serial_cpp libhdf5_serial_fortran libhdf5_openmpi"
    " libhdf5_openmpi_hl libhdf5_openmpi_fortran libhdf5_mpich libhdf5_mpich_hl"
    " libhdf5_mpich_fortran libnetcdf libnetcdff libnetcdf_c++4 libnetcdf-cxx4 libnetcdf_mpi"
    " libjemalloc libtcmalloc libtcmalloc_minimal libmimalloc libtbbmalloc libtbbmalloc_proxy ";
/// Likewise those that have a version or a processor in their names.
constexpr std::array kRuntimeFamilies{"libpython3.*", "libmkl_*.so*", "libopenblas*-r0.*.so*"};

/// Bellows, and what its headers or the compiler put into a program; as mangled names spell them.
constexpr std::array kRuntimeNamespaces{"7bellows*", "St*",          "4asio*",     "6spdlog*",
                                        "3fmt*",     "6google*",     "8nlohmann*", "8pybind11*",
                                        "[0-9]__*",  "[0-9][0-9]__*"};
/// Threads wait there for a std::atomic, which they cannot on a protected page.
constexpr std::string_view kWaiters = "_ZZNSt8__detail18__waiter_pool_base";
/// Where gfortran keeps the length of a function's text, even with -frecursive.
constexpr std::array kScratchSymbols{"slen.*.*"};
constexpr std::array kRuntimeSymbols{
    "_ZT*",    "*_2eproto*", ".*",      "DW.ref.*",   "__gcov*",     "__llvm*",  "__prof*",
    "__*san*", "*__ubsan_*", "__cpu_*", "_gfortran*", "__tls_guard", "*__pyx_*", "*Py*_Type"};
constexpr std::array kRuntimeModuleSymbols{"__bellows_MOD_*", "*_MOD___*", "__gcov*.*"};

const char* file_in(const char* path) {
  const char* const slash = std::strrchr(path, '/');
  return slash != nullptr ? slash + 1 : path;
}

bool is_listed(std::string_view list, std::string_view file) {
  const std::string_view stem = file.substr(0, file.find(".so"));
  for (auto at = list.find(stem, 1); !stem.empty() && at != list.npos;
       at = list.find(stem, at + 1)) {
    if (list[at - 1] == ' ' && list.substr(at + stem.size()).starts_with(' ')) return true;
  }
  return false;
}

/// The program, or a shared library.
struct Module {
  std::string path;
  std::uintptr_t base = 0;
  std::size_t tls_module = 0;
};

std::vector<Module> watched_modules() {
  std::vector<Module> modules;
  const auto add = [](dl_phdr_info* info, std::size_t, void* all) {
    static_cast<std::vector<Module>*>(all)->push_back(
        {info->dlpi_name, info->dlpi_addr, info->dlpi_tls_modid});
    return 0;
  };
  dl_iterate_phdr(add, &modules);
  const std::set<std::string> libraries = library_paths({});
  std::vector<std::string> preloaded;
  std::string list = variable("LD_PRELOAD");
  std::ranges::replace(list, ':', ' ');
  std::istringstream entries(list);
  for (std::string entry; entries >> entry;) preloaded.emplace_back(file_in(entry.c_str()));
  // A library comes after one that needs it, and is left out if that one is.
  std::set<std::string> left_out;
  std::vector<std::string> unread;
  const auto is_left_out = [&](const std::string& name) {
    for (const std::string& path : std::exchange(unread, {})) {
      const Linkage linkage = read_linkage(MappedFile(path).bytes());
      left_out.insert(linkage.needed.begin(), linkage.needed.end());
    }
    return left_out.contains(name);
  };
  std::erase_if(modules, [&](const Module& module) {
    if (module.path.empty()) return false;
    const std::filesystem::path path = std::filesystem::absolute(module.path);
    const std::string name = path.filename();
    if (matches_any(kPythonFolders, path.c_str()) || !std::filesystem::exists(path)) return true;
    if (libraries.contains(path) && !is_foreign_library(path.c_str()) &&
        std::ranges::count(preloaded, name) == 0 && !is_left_out(name))
      return false;
    unread.push_back(path);
    return true;
  });
  modules.front().path = kOwnProgram;
  return modules;
}

/// A function's static variable has a guard, which says whether it has been set. That counts as
/// part of it, since the value may happen to be zero.
bool is_the_runtimes(const std::string& symbol) {
  if (symbol.find("_MOD_") != std::string::npos)
    return matches_any(kRuntimeModuleSymbols, symbol.c_str());
  if (matches_any(kRuntimeSymbols, symbol.c_str())) return true;
  const std::size_t outermost = symbol.find_first_not_of("_ZGVRNKL");
  return symbol.starts_with("_Z") && outermost != std::string::npos &&
         matches_any(kRuntimeNamespaces, &symbol[outermost]);
}

/// As in `module::name`, with no parameters, templates' arguments or lambdas.
std::string full_name_of(std::string name) {
  // GCC numbers the static variables of C's and Fortran's functions, and all of them with -flto.
  name = name.substr(0, name.find('.'));
  const std::unique_ptr<char, decltype(&std::free)> demangled(
      abi::__cxa_demangle(name.c_str(), nullptr, nullptr, nullptr), std::free);
  if (!demangled || !name.starts_with("_Z")) {
    if (name.ends_with('_')) name.pop_back();  // A COMMON block.
    const std::size_t at = name.rfind("_MOD_");
    return at == name.npos ? name : name.substr(2, at - 2) + "::" + name.substr(at + 5);
  }
  name = demangled.get();
  if (const std::size_t at = name.rfind(" for "); at != name.npos) name.erase(0, at + 5);
  const std::size_t last = name.rfind("::");
  std::string full, part;
  int depth = 0;
  for (const char one : name.substr(0, last + 1)) {
    depth += std::strchr("(<{[", one) != nullptr ? 1 : 0;
    if (depth == 0 && one == ':') {
      if (!part.empty() && part != "operator") full += part + "::";
      part.clear();
    } else if (depth == 0) {
      part += one;
      if (part.ends_with(" const")) part.resize(part.size() - 6);
    }
    depth -= depth > 0 && std::strchr(")>}]", one) != nullptr ? 1 : 0;
  }
  if (last != name.npos) name.erase(0, last + 2);
  return (is_name_of_variable(full) ? full : "") + name.substr(0, name.find('['));
}

std::string last_part_of(const std::string& full_name) {
  return full_name.substr(full_name.rfind(':') + 1);
}

bool holds_variables(const std::string& section) {
  constexpr std::array kSections{".data",  ".bss",  ".ldata",        ".lbss",
                                 ".tdata", ".tbss", "bellows_copies"};
  return matches_any(kSections, section.c_str());
}

bool mentions(const Linkage& file, std::string_view part) {
  return std::ranges::any_of(file.dynamic, [&](const auto& symbol) {
    return symbol.name.find(part) != std::string::npos;
  });
}

class Finder {
 public:
  /// Libraries go first. The loader copies into the program those variables of theirs that it uses,
  /// and such a copy counts only if its library does: `std::cout` does not.
  void add(const Module& module, bool is_program) {
    const Linkage contents = read_linkage(MappedFile(module.path).bytes());
    if (is_program && mentions(contents, "Py_BytesMain")) return;  // It is Python itself.
    module_ = &module;
    library_ = is_program ? "" : std::filesystem::path(module.path).filename();
    if (contents.variables.empty() && !is_program && !mentions(contents, "bellows")) return;
    for (const auto& [name, section] : std::views::values(contents.sections)) {
      const Address begin = module.base + section.sh_addr;
      if (name == "bellows_unchecked")  // See bellows/unchecked.h.
        found_.push_back({Variable::Kind::kUnchecked, "", begin, begin + section.sh_size});
    }
    Places foreign;
    for (const std::size_t nth : contents.copied) {
      const auto& [name, entry] = contents.dynamic.at(nth);
      if (!exported_.contains(name)) foreign[entry.st_value] = entry.st_size;
    }
    exported_.insert(contents.exports.begin(), contents.exports.end());
    if (contents.variables.empty()) return add_sections(contents, foreign);
    for (const auto& [name, entry] : contents.variables) {
      const auto section = contents.sections.find(entry.st_shndx);
      if (section == contents.sections.end() || !holds_variables(section->second.first) ||
          foreign.contains(entry.st_value))
        continue;
      const Address begin = module.base + entry.st_value;
      if (name.starts_with(kWaiters))
        found_.push_back({Variable::Kind::kUnchecked, "", begin, begin + entry.st_size});
      if (!is_the_runtimes(name)) add(section->second.second, name, entry.st_value, entry.st_size);
    }
  }

  std::vector<Variable> take() { return std::move(found_); }

 private:
  using Places = std::map<std::uintptr_t, std::size_t>;  ///< And how many bytes are at each.

  void add(const GElf_Shdr& section, const std::string& symbol, Address place, std::size_t bytes) {
    if (bytes == 0) return;
    const bool is_guard = symbol.starts_with("_ZGV");
    Variable variable{.library = library_,
                      .full_name = full_name_of(symbol),
                      .symbol = is_guard ? "_Z" + symbol.substr(4) : symbol,
                      .is_guard = is_guard || symbol.starts_with("_ZGR")};
    variable.name = last_part_of(variable.full_name);
    if (matches_any(kScratchSymbols, symbol.c_str())) variable.kind = Variable::Kind::kScratch;
    if ((section.sh_flags & SHF_TLS) != 0) {
      variable.tls_module = module_->tls_module;
      variable.tls_offset = place;
    }
    variable.begin = variable.is_thread_local() ? variable.on_this_thread() : module_->base + place;
    variable.end = variable.begin + bytes;
    found_.push_back(std::move(variable));
  }

  /// For a stripped file. The runtime's own variables lie in other sections: see bellows.ld.in.
  void add_sections(const Linkage& contents, const Places& foreign) {
    Address tls_base = ~Address{0};  // Those sections come in the order of their addresses.
    for (const auto& named : std::views::values(contents.sections)) {
      const GElf_Shdr& section = named.second;
      const bool is_tls = (section.sh_flags & SHF_TLS) != 0;
      if (is_tls) tls_base = std::min(tls_base, section.sh_addr);
      if (!holds_variables(named.first)) continue;
      std::uintptr_t from = section.sh_addr;
      const auto add_up_to = [&](std::uintptr_t to) {
        add(section, "", from - (is_tls ? tls_base : 0), to - from);
      };
      for (const auto& [place, bytes] : foreign) {
        if (is_tls || place < from || place >= section.sh_addr + section.sh_size) continue;
        add_up_to(place);
        from = place + bytes;
      }
      add_up_to(section.sh_addr + section.sh_size);
    }
  }

  const Module* module_ = nullptr;
  std::string library_;
  std::set<std::string> exported_;
  std::vector<Variable> found_;
};

}  // namespace

Address Variable::on_this_thread() const {
  std::array<std::size_t, 2> index{tls_module, tls_offset};
  return address_of(__tls_get_addr(index.data()));
}

std::vector<Variable> find_variables() {
  const Inside inside;
  const std::vector<Module> modules = watched_modules();
  Finder finder;
  for (const Module& library : std::span(modules).subspan(1)) finder.add(library, false);
  finder.add(modules.front(), true);
  return finder.take();
}

bool has_static_variable(const std::string& program, const std::string& name) {
  const Linkage contents = read_linkage(MappedFile(program).bytes());
  return !mentions(contents, "Py_BytesMain") &&
         std::ranges::any_of(contents.variables, [&](const Linkage::Symbol& one) {
           const auto section = contents.sections.find(one.entry.st_shndx);
           return section != contents.sections.end() && holds_variables(section->second.first) &&
                  !is_the_runtimes(one.name) && last_part_of(full_name_of(one.name)) == name;
         });
}

// malloc() asks these three, so they allocate nothing.
bool is_of_system(const char* path) {
  return matches_any(kSystemFolders, path);
}

bool is_sanitizer(const char* path) {
  return is_listed(kSanitizers, file_in(path));
}

bool is_foreign_library(const char* path) {
  return is_of_system(path) || matches_any(kPythonFolders, path) || is_sanitizer(path) ||
         is_listed(kRuntimeLibraries, file_in(path)) ||
         matches_any(kRuntimeFamilies, file_in(path));
}

bool is_name_of_variable(std::string_view text) {
  if (text.starts_with("*::")) text.remove_prefix(1);
  return !text.empty() && std::ranges::all_of(text, [](unsigned char one) {
    return std::isalnum(one) || one == '_' || one == ':';
  });
}

}  // namespace bellows::node
