#pragma once

#include <hdf5.h>

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

namespace bellows::hdf5 {

/// To be held while HDF5 is used: not every site's is built thread-safe. The program may use HDF5
/// too, so HDF5 is kept from printing its errors only meanwhile, and where the two could disturb
/// each other, none of the program's calls runs. A thread may hold several.
class LibraryLock {
 public:
  LibraryLock();
  LibraryLock(const LibraryLock&) = delete;
  LibraryLock& operator=(const LibraryLock&) = delete;
  ~LibraryLock();

 private:
  std::shared_ptr<void> solitude_;
  std::unique_lock<std::recursive_mutex> lock_;
  std::function<void()> restore_printing_;
};

/// Throws Error with the innermost reason on HDF5's error stack.
[[noreturn]] void throw_last_error();

/// Passes on the result of an HDF5 call, unless it failed.
template <class Result>
Result checked(Result result) {
  if (result < 0) throw_last_error();
  return result;
}

/// A name that HDF5 gives. `get` takes a buffer and its size.
std::string text_from(const auto& get) {
  constexpr std::size_t kMaxNameBytes = 4096;
  std::array<char, kMaxNameBytes> text{};
  checked(get(text.data(), text.size() - 1));
  return text.data();
}

/// Owns an HDF5 object of any kind.
class Handle {
 public:
  explicit Handle(hid_t id) : id_(checked(id)) {}
  Handle(Handle&& other) noexcept : id_(std::exchange(other.id_, H5I_INVALID_HID)) {}
  Handle& operator=(Handle&&) = delete;
  ~Handle() {
    if (id_ != H5I_INVALID_HID) H5Idec_ref(id_);
  }

  hid_t operator*() const { return id_; }

  /// Unlike the destructor, reports a failure to write what HDF5 had held back.
  void close() { checked(H5Idec_ref(std::exchange(id_, H5I_INVALID_HID))); }

 private:
  hid_t id_;
};

}  // namespace bellows::hdf5
