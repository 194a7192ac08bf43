#pragma once

#include <gelf.h>

#include <map>
#include <string>
#include <string_view>
#include <unordered_set>
#include <vector>

namespace bellows::node {

/// What the file of a program or a shared library tells the dynamic linker, and of its variables.
struct Linkage {
  struct Symbol {
    std::string name;
    GElf_Sym entry{};
  };

  std::string soname;
  std::vector<std::string> needed;
  std::map<std::size_t, std::pair<std::string, GElf_Shdr>> sections;  ///< By their numbers.
  std::vector<Symbol> variables;  ///< None if the file is stripped.
  std::vector<Symbol> dynamic;
  std::vector<std::size_t> copied;  ///< Of those, the ones that the loader copies from a library.
  std::unordered_set<std::string> exports;
  /// It calls Fortran's MATMUL on reals, or has that linked in.
  bool has_matmul = false;
  /// The loader asks it which version of a function to use, as for BELLOWS_VECTORISED.
  bool has_resolver = false;
};

/// From the bytes of an ELF file. What is missing or out of bounds is left out.
Linkage read_linkage(std::string_view file);

}  // namespace bellows::node
