#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.hpp"
#include "node/fresh_file.hpp"
#include "wire/peer.hpp"

namespace bellows::node {

/// A timeline in Chrome's trace format, which Perfetto opens. Each thread has a track, and each
/// direction of the halo and bulk lanes. Recording stops when the file reaches its limit.
/// Thread-safe. Times are given as steady_seconds(), and written as Unix time.
class Trace {
 public:
  enum class Direction : std::uint8_t { kIn, kOut };

  static constexpr std::size_t kMaxBytes = std::size_t{256} << 20;

  /// Throws Error.
  Trace(const std::filesystem::path& path, const std::string& node,
        std::size_t max_bytes = kMaxBytes);

  void task(const std::string& thread, std::string_view name, std::optional<TileId> tile,
            Seconds start, Seconds end);

  /// Messages that follow each other closely make one span.
  void message(wire::Lane lane, Direction direction, std::size_t bytes, Seconds now);

  /// Writes what has been recorded. The file is whole JSON after each call, so that a node which is
  /// killed leaves a trace too. May block.
  void flush();

 private:
  struct Burst {
    Seconds start = 0;
    Seconds end = 0;
    std::size_t messages = 0;
    std::size_t bytes = 0;
  };

  void end_burst(std::size_t index);
  void add_span(const std::string& track, std::string_view name, Seconds start, Seconds end,
                const std::string& arguments);

  const int pid_;
  const Seconds unix_offset_;

  std::mutex mutex_;
  std::string pending_;
  std::size_t bytes_left_;
  std::map<std::string, std::size_t> tracks_;
  std::array<Burst, 4> bursts_;

  std::mutex file_mutex_;
  FreshFile file_;
  bool has_failed_ = false;  ///< Then the file is left as it is.
};

}  // namespace bellows::node
