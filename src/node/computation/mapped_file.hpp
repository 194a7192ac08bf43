#pragma once

#include <string>
#include <string_view>

namespace bellows::node {

/// A file's bytes, of which only those that are looked at are read.
class MappedFile {
 public:
  /// Throws Error.
  explicit MappedFile(const std::string& path);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  std::string_view bytes() const { return bytes_; }

 private:
  std::string_view bytes_;
};

}  // namespace bellows::node
