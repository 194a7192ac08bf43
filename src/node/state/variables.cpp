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

constexpr std::array kSystemFolders{"/lib*", "/usr/lib*", "*/lib*/python3*/*"};
/// Wherever they are installed.
constexpr std::array kRuntimeLibraries{
    "ld-*",        "libc.so*",       "libm.so*",     "libstdc++*",   "libc++*",      "libgcc_s*",
    "lib*san.so*", "libgomp*",       "libomp*",      "libiomp*",     "libgfortran*", "libifcore*",
    "libpython*",  "libbellows.so*", "libmkl*",      "libopenblas*", "libhdf5*",     "libfmt.so*",
    "libnetcdf*",  "libfftw*",       "libblis*",     "libproto*",    "libspdlog*",   "libcrypto*",
    "libssl*",     "libclang_rt*",   "libIPSec_MB*", "lib*malloc*"};

/// Bellows, and what its headers or the compiler put into a program; as mangled names spell them.
constexpr std::array kRuntimeNamespaces{"7bellows*", "St*",          "4asio*",     "6spdlog*",
                                        "3fmt*",     "6google*",     "8nlohmann*", "8pybind11*",
                                        "[0-9]__*",  "[0-9][0-9]__*"};
/// gfortran keeps the length of a function's text in `slen`, but only within one statement.
constexpr std::array kRuntimeSymbols{"_ZT*",        "*_2eproto*", ".*",         "DW.ref.*",
                                     "__gcov*",     "__llvm*",    "__prof*",    "__*san*",
                                     "*__ubsan_*",  "__cpu_*",    "_gfortran*", "slen.*.*",
                                     "__tls_guard", "*__pyx_*",   "*Py*_Type"};
constexpr std::array kRuntimeModuleSymbols{"__bellows_MOD_*", "*_MOD___*"};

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
  const std::string preloaded = variable("LD_PRELOAD");
  // A library comes after one that needs it, and is left out if that one is.
  std::set<std::string> left_out;
  std::erase_if(modules, [&](const Module& module) {
    if (module.path.empty()) return false;
    const std::filesystem::path path = std::filesystem::absolute(module.path);
    const std::string name = path.filename();
    if (matches_any(kSystemFolders, path.c_str()) || !std::filesystem::exists(path)) return true;
    if (libraries.contains(path) && !is_foreign_library(path.c_str()) && !left_out.contains(name) &&
        preloaded.find(name) == std::string::npos)
      return false;
    const Linkage linkage = read_linkage(MappedFile(path).bytes());
    left_out.insert(linkage.needed.begin(), linkage.needed.end());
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

/// As the source spells it, with no namespace, function or module.
std::string name_in_source(std::string name) {
  // GCC numbers the static variables of C's and Fortran's functions, and all of them with -flto.
  name = name.substr(0, name.find('.'));
  const std::unique_ptr<char, decltype(&std::free)> demangled(
      abi::__cxa_demangle(name.c_str(), nullptr, nullptr, nullptr), std::free);
  if (demangled && name.starts_with("_Z")) {
    name = demangled.get();
  } else if (name.ends_with('_')) {
    name.pop_back();  // A COMMON block.
  }
  for (const std::string_view scope : {" for ", "::", "_MOD_"}) {
    if (const std::size_t at = name.rfind(scope); at != std::string::npos)
      name.erase(0, at + scope.size());
  }
  return name.substr(0, name.find('['));
}

bool holds_variables(const std::string& section) {
  constexpr std::array kSections{".data", ".bss", ".ldata", ".lbss", ".tdata", ".tbss"};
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
      if (section != contents.sections.end() && holds_variables(section->second.first) &&
          !foreign.contains(entry.st_value) && !is_the_runtimes(name))
        add(section->second.second, name, entry.st_value, entry.st_size);
    }
  }

  std::vector<Variable> take() { return std::move(found_); }

 private:
  using Places = std::map<std::uintptr_t, std::size_t>;  ///< And how many bytes are at each.

  void add(const GElf_Shdr& section, const std::string& symbol, Address place, std::size_t bytes) {
    if (bytes == 0) return;
    Variable variable{.name = name_in_source(symbol), .library = library_};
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

// malloc() asks this, so it allocates nothing.
bool is_foreign_library(const char* path) {
  const char* const slash = std::strrchr(path, '/');
  return matches_any(kSystemFolders, path) ||
         matches_any(kRuntimeLibraries, slash != nullptr ? slash + 1 : path);
}

bool is_name_of_variable(const std::string& text) {
  return std::ranges::all_of(text,
                             [](unsigned char one) { return std::isalnum(one) || one == '_'; });
}

}  // namespace bellows::node
