#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>

#include "protocol/core/view.hpp"
#include "wire/message.pb.h"

namespace bellows::protocol {

/// Reads news. Nodes on one thread that share a reader also share what it has read, which is how
/// thousands of them fit in a simulator.
class NewsReader {
 public:
  /// Null if the news is damaged, or is a delta against another record than `current`.
  std::shared_ptr<const View> read(const wire::News& news, const View* current);

 private:
  /// By the stamp of the base, and the hash of what was sent.
  std::map<std::pair<std::string, std::uint64_t>, std::weak_ptr<const View>> read_;
};

}  // namespace bellows::protocol
