#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>

namespace bellows::node {

/// The files that main()'s children of fork() have used, in memory that it shares with them.
/// Thread-safe, and lasts as long as the process.
class ForkedReads {
 public:
  /// Each outweighs those before it.
  enum class Use : std::uint8_t { kAsked = 1, kListed, kRead };

  ForkedReads();

  void add(Use use, const std::string& name);
  /// Throws if any could not be recorded.
  std::map<std::string, Use> uses() const;

 private:
  struct Shared;
  Shared* shared_;  ///< Null if there was no memory.
};

}  // namespace bellows::node
