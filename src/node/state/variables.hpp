#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "node/state/heap.hpp"

namespace bellows::node {

/// Memory, other than the heap, in which one call of the program could leave something for another.
struct Variable {
  enum class Kind : std::uint8_t {
    kStatic,  ///< Or thread-local.
    kOfMain,
    kCaptured,   ///< By one of the program's functions.
    kObject,     ///< An interpreter's.
    kUnchecked,  ///< By the word of the source.
  };

  Kind kind = Kind::kStatic;
  std::string name{};  ///< As the source spells it. Empty if nothing says, so it may be several.
  Address begin = 0;   ///< If it is thread-local, on the thread that has found it.
  Address end = 0;
  std::string library{};  ///< The file's name, unless that is the program's.
  std::size_t tls_module = 0;
  std::size_t tls_offset = 0;

  bool is_thread_local() const { return tls_module != 0; }
  /// Where one that is thread-local begins.
  Address on_this_thread() const;
};

/// The static and thread-local variables of the program and its shared libraries. Left out are the
/// runtime's own, and those of foreign libraries, of preloaded ones, and of stripped ones that know
/// nothing of Bellows. Throws Error.
std::vector<Variable> find_variables();

/// Whether it is the system's, or a language's runtime.
bool is_foreign_library(const char* path);

/// As opposed to a file's name, or a pattern.
bool is_name_of_variable(const std::string& text);

}  // namespace bellows::node
