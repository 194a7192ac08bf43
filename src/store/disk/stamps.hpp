#pragma once

#include <string>

namespace bellows::store {

/// A Disk may also be this. A stamp is a short text that goes with a file when it is renamed, and
/// is none of its bytes: an extended attribute. Some file systems keep none, so neither call fails.
class Stamps {
 public:
  virtual ~Stamps() = default;

  virtual void stamp(const std::string& path, const std::string& text) = 0;
  /// Empty if it has none.
  virtual std::string stamp_of(const std::string& path) = 0;
};

}  // namespace bellows::store
