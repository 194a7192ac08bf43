#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "base/types.hpp"
#include "hdf5/handle.hpp"

namespace bellows::hdf5 {

/// A file in memory for HDF5 to write in, which takes room only where it is written.
///
/// HDF5 does not recover from a write that fails: version 1.10 cannot close that file, and crashes
/// in its exit handler. So it never gets a disk to write on. Its own driver for memory would not
/// do, since that allocates the holes too.
class SparseImage {
 public:
  /// The caller holds a LibraryLock, and closes the file before this is destroyed.
  Handle create_file(hid_t creation, hid_t access);

  std::uint64_t size() const { return size_; }
  void resize(std::uint64_t size) { size_ = size; }
  /// Zeros wherever nothing was written.
  void read(std::uint64_t offset, std::span<char> bytes) const;
  void write(std::uint64_t offset, std::span<const char> bytes);

 private:
  std::map<std::uint64_t, Bytes> pages_;  ///< By number.
  std::uint64_t size_ = 0;
};

}  // namespace bellows::hdf5
