#pragma once

#include <string>
#include <string_view>
#include <unordered_set>
#include <vector>

namespace bellows::node {

/// What a program or a shared library tells the dynamic linker.
struct Linkage {
  std::string soname;
  std::vector<std::string> needed;
  std::vector<std::string> imports;
  std::unordered_set<std::string> exports;
  std::vector<std::string> strong_exports;  ///< Without such as a template's instances.
  /// It calls Fortran's MATMUL on reals, or has that linked in.
  bool has_matmul = false;
  /// The loader asks it which version of a function to use, as for BELLOWS_VECTORISED.
  bool has_resolver = false;
};

/// From the bytes of an ELF file. What is missing or out of bounds is left out.
Linkage read_linkage(std::string_view file);

}  // namespace bellows::node
