#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "node/computation/descriptor_hint.hpp"

namespace bellows::node {

/// The program's open FILEs that can be read. The C library's own reads and writes reach no
/// stand-in, so a stream's state has to tell of them. That lasts until the stream is moved, cleared
/// or closed, and C demands a move between a read and a write. Thread-safe.
class Streams {
 public:
  enum class Event : std::uint8_t { kRead, kWritten, kFailed };
  struct Stream {
    FILE* file;
    std::string name;
    bool is_writable;
    off_t position = 0;                  ///< When it was added.
    std::optional<Event> reported = {};  ///< The last since then.
    bool may_have_been_read = false;     ///< Whatever its position says.
  };
  using Report = std::function<void(const Stream&, Event)>;

  explicit Streams(Report report) : report_(std::move(report)) {}

  void add(Stream stream);
  /// Reports on a stream that is about to lose its state, and gives it up.
  std::optional<Stream> take(FILE* file);
  /// The descriptor is used directly, as C++'s streams do, so its stream has nothing to tell.
  void bypassed(int descriptor);
  /// Its file may be read through memory, though the stream does not move.
  void mapped(int descriptor);
  void report_all();

 private:
  void report(Stream& stream) const;
  std::optional<Stream> extract(int descriptor);

  const Report report_;
  DescriptorHint hint_;
  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::map<int, Stream> streams_;
};

}  // namespace bellows::node
