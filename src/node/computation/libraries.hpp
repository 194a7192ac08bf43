#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "wire/job.pb.h"

namespace bellows::node {

/// Bellows itself, for a program that does not have it linked in.
inline constexpr const char* kSharedRuntime = "libbellows.so";

struct Libraries {
  std::vector<wire::Ingredient> counted;
  /// The names of what is known to pick an algorithm to suit the processor.
  std::vector<std::string> self_tuning;
  /// The names of those that are not the system's, and pick versions of functions as they load.
  std::vector<std::string> with_resolvers;
  bool has_resolver = false;  ///< The program itself does that.
  /// The program, or a library that is not the system's, calls such a function as expl().
  bool calls_long_double = false;
};

/// The shared libraries in this process that can bear on a result: those that the program needs or
/// has opened, those that they need in turn, and any that was preloaded to take the place of their
/// functions. Left out are the ones that only carry the runtime's messages, so that a patch to TLS
/// stops no job, and preloaded ones that only watch system calls or replace the allocator, as a
/// site's profilers do. `closed` are those that were loaded, and may no longer be. Throws Error if
/// one cannot be read.
Libraries find_libraries(const std::vector<std::string>& closed);

/// How often a library has been loaded into this process. It takes some nanoseconds.
std::uint64_t library_loadings();

/// Where those that may count are. Unlike find_libraries(), this reads none of them.
std::set<std::string> library_paths(std::vector<std::string> closed);

}  // namespace bellows::node
