#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace bellows {

/// The checksum used for every copy, file and digest.
std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed = 0);

/// Is given some bytes part by part, each for the length of the call.
using TakePart = std::function<void(std::string_view part)>;

/// Gives hash_bytes() of all the parts end to end, however they were cut.
class RunningHash {
 public:
  RunningHash();
  RunningHash(const RunningHash&) = delete;
  RunningHash& operator=(const RunningHash&) = delete;
  ~RunningHash();

  void add(std::string_view part);
  std::uint64_t value() const;

 private:
  void* state_;  ///< The library's, whose size may change with its version.
};

}  // namespace bellows
