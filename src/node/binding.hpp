#pragma once

namespace bellows::node {

/// Whether an entry of the environment has an OpenMP runtime bind each thread to a core. A node's
/// teams have one thread each, so all of its threads would get the same core.
///
/// It calls nothing, so that it can run before any library or sanitizer has been initialised.
__attribute__((no_sanitize("address", "thread", "undefined"))) inline bool binds_threads(
    const char* entry) {
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): std::array has functions.
  static constexpr const char* kPrefixes[] = {"OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY",
                                              "KMP_AFFINITY", "KMP_HW_SUBSET"};
  for (const char* prefix : kPrefixes) {
    int same = 0;
    while (prefix[same] != '\0' && prefix[same] == entry[same]) ++same;
    if (prefix[same] == '\0') return true;
  }
  return false;
}

}  // namespace bellows::node
