#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "node/state/heap.hpp"

namespace bellows::node {

/// Memory, other than the heap, in which one call of the program could leave something for another.
struct Variable {
  enum class Kind : std::uint8_t {
    kStatic,  ///< Or thread-local.
    kOfMain,
    kCaptured,   ///< By one of the program's functions.
    kBlock,      ///< Of the heap, to which no variable is known to point.
    kObject,     ///< An interpreter's.
    kHandle,     ///< One of those that may point to blocks. Its own bytes are not frozen.
    kUnchecked,  ///< By the word of the source.
    kScratch,    ///< The compiler's, which holds something only within one statement.
  };

  Kind kind = Kind::kStatic;
  std::string name{};  ///< As the source spells it. Empty if nothing says, so it may be several.
  Address begin = 0;   ///< If it is thread-local, on the thread that has found it.
  Address end = 0;
  std::string library{};  ///< The file's name, unless that is the program's.
  std::size_t tls_module = 0;
  std::size_t tls_offset = 0;
  std::string
      full_name{};  ///< After its namespaces, function or module, as far as those are known.
  std::string symbol{};
  bool is_guard = false;  ///< It says whether the variable of that symbol has been set.

  bool is_thread_local() const { return tls_module != 0; }
  /// Where one that is thread-local begins.
  Address on_this_thread() const;
};

/// The static and thread-local variables of the program and its shared libraries. Left out are the
/// runtime's own, and those of foreign libraries, of preloaded ones, and of stripped ones that know
/// nothing of Bellows. Throws Error.
std::vector<Variable> find_variables();

/// Whether the file of that program has one of that name.
bool has_static_variable(const std::string& program, const std::string& name);

/// Whether it lies in one of the system's folders.
bool is_of_system(const char* path);
/// Whether it is a sanitizer's runtime.
bool is_sanitizer(const char* path);
/// Whether it is the system's, or a language's runtime.
bool is_foreign_library(const char* path);

/// As opposed to a file's name, or a pattern.
bool is_name_of_variable(std::string_view text);

}  // namespace bellows::node
