#pragma once

#include <atomic>
#include <cstdio>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "node/computation/descriptor_hint.hpp"

namespace bellows::node {

/// The FILEs that the program has open for reading. The C library's own reads reach no stand-in, so
/// only a stream's flag tells that one has failed. That lasts until the stream is moved, cleared or
/// closed. Thread-safe.
class Streams {
 public:
  using Report = std::function<void(const std::string& name)>;
  explicit Streams(Report failed) : failed_(std::move(failed)) {}

  void add(FILE* file, std::string name);
  /// Reports on a stream that is about to lose its flag, forgets it, and gives its name.
  std::optional<std::string> take(FILE* file);
  void report_all();

 private:
  struct Stream {
    FILE* file;
    std::string name;
  };

  const Report failed_;
  DescriptorHint hint_;
  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::map<int, Stream> streams_;
};

}  // namespace bellows::node
