#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace bellows::node {

/// What tells that a file has changed, without reading it.
struct Version {
  std::uint64_t size = 0;
  std::int64_t modified_ns = 0;
  /// Of the inode and the time of its last change, which nobody can put back. But it also differs
  /// after a chmod, and between copies, so it only tells when the bytes must be read.
  std::uint64_t stamp = 0;

  bool operator==(const Version&) const = default;
  bool looks_like(const Version& other) const {
    return size == other.size && modified_ns == other.modified_ns;
  }
};
/// Of a file that was not there to be opened.
inline constexpr Version kAbsent{.modified_ns = -1};

Version version_of(const struct stat& status);
Version version_of(const std::string& name);

/// Gives a copy the time of its original, if the file system lets it.
void set_modified(const std::string& name, std::int64_t modified_ns);

/// Of all of an input's bytes if it is small enough to be kept, and otherwise of a sample.
std::uint64_t hash_of_input(std::string_view bytes, bool is_whole);
inline constexpr std::uint64_t kMaxKeptFileBytes = std::uint64_t{64} << 20;
/// That, for a file that may or may not come to be kept. Throws Error.
std::uint64_t hash_of_file(const std::string& path);

}  // namespace bellows::node
