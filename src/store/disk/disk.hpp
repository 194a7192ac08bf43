#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "base/types.hpp"

namespace bellows::store {

/// The disk is full, or the user's quota is used up.
class NoRoom : public Error {
 public:
  using Error::Error;
};

/// A rename would have to cross to another file system.
class OtherDisk : public Error {
 public:
  using Error::Error;
};

/// As nanoseconds, it still fits in 63 bits.
inline constexpr std::int64_t kLatestUnixSeconds = 9'000'000'000;

/// A folder, real or simulated. Paths are relative to it. Every call may block, is thread-safe, and
/// throws Error, naming the file, when it fails. The folder itself is "". An absent folder lists as
/// empty, and a rename replaces its target.
class Disk {
 public:
  class Writer {
   public:
    virtual ~Writer() = default;
    virtual void append(std::string_view bytes) = 0;
    /// If this or a write fails, what was written since the last sync may never reach the disk,
    /// though it reads back well and a second sync succeeds. It has to be written again.
    virtual void sync() = 0;
    /// What is appended next goes over the bytes from there on.
    virtual void rewind(std::uint64_t offset) = 0;
    /// For a file that is not synced: a network file system may refuse the bytes only now.
    virtual void close() {}
    /// Whether another file has come to have its name.
    virtual bool is_replaced() const { return false; }
    /// Reads the file even if it has lost its name. Gives nothing if that cannot be done.
    virtual Bytes salvage(std::uint64_t /*offset*/, std::uint64_t /*size*/) const { return {}; }
    /// Whether the bytes may have to cross this machine's network link.
    virtual bool is_remote() const { return false; }
  };

  /// Writes into a file that other nodes are writing other bytes of.
  class Patcher {
   public:
    virtual ~Patcher() = default;
    /// Makes the file this long, by cutting it or with a hole that takes no room.
    virtual void extend(std::uint64_t size) = 0;
    virtual void write_at(std::uint64_t offset, std::string_view bytes) = 0;
    virtual void sync() = 0;
  };

  struct Status {
    std::uint64_t size = 0;
    bool is_folder = false;
    bool has_other_names = false;
    std::optional<std::int64_t> modified_ns{};  ///< Since 1970.
  };

  virtual ~Disk() = default;

  /// Makes a new file, and the folders above it. Gives null if the file exists already.
  virtual std::unique_ptr<Writer> create(const std::string& path) = 0;

  /// For a file that exists.
  virtual std::unique_ptr<Patcher> patch(const std::string& path) {
    throw Error("cannot write into the middle of {}", path);
  }

  /// Reads what a Patcher has written, and leaves none of it in a network file system's cache.
  virtual Bytes read_patch(const std::string& path, std::uint64_t offset, std::uint64_t size) {
    return read(path, offset, size);
  }

  /// Gives fewer bytes only at the end of the file.
  virtual Bytes read(const std::string& path, std::uint64_t offset, std::uint64_t size) = 0;
  virtual std::optional<std::uint64_t> size(const std::string& path) = 0;  ///< None if absent.
  virtual std::vector<std::string> list(const std::string& folder) = 0;    ///< Sorted names.
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& path) = 0;  ///< With all that is in it, if it exists.

  /// None if absent.
  virtual std::optional<Status> status(const std::string& path) {
    const std::optional<std::uint64_t> bytes = size(path);
    return bytes ? std::optional(Status{.size = *bytes}) : std::nullopt;
  }
  /// Sets the time of a file's last modification, where that can be done.
  virtual void set_modified(const std::string& /*path*/, std::int64_t /*unix_seconds*/) {}

  /// Gives a file a second name, which must be free. Throws OtherDisk if that cannot be done there.
  virtual void link(const std::string& from, const std::string& /*to*/) {
    throw OtherDisk("cannot link {}", from);
  }
  /// With those above it, unless it exists.
  virtual void make_folder(const std::string& /*folder*/) {}
  /// Throws Error if that name is a link, a pipe or a device.
  virtual void refuse_link(const std::string& /*path*/) {}

  /// False only if nobody has that file open for writing.
  virtual bool may_be_open(const std::string& /*path*/) { return true; }

  /// Of the names without a dot, those that are links, or have another file system mounted there.
  virtual std::vector<std::string> list_elsewhere(const std::string& /*folder*/) { return {}; }

  /// Makes a file's bytes durable, whoever wrote them.
  virtual void sync_file(const std::string& path) = 0;
  /// The same, even if the bytes from `offset` on were given up after another process's failed
  /// sync.
  virtual void sync_anew(const std::string& path, std::uint64_t /*offset*/) { sync_file(path); }

  /// Makes the names in a folder durable.
  virtual void sync_folder(const std::string& folder) = 0;

  /// Lets every process see that this one is using a file, until the result is dropped or the
  /// process dies; or, where locks cannot be relied on, some minutes after it has died.
  virtual std::shared_ptr<void> hold(const std::string& /*path*/) { return nullptr; }
  virtual bool is_held(const std::string& /*path*/) { return false; }

  /// Of the job whose folder this is, if that is known. It is set before the disk is shared.
  const std::optional<std::string>& identity() const { return identity_; }
  void set_identity(const std::string& identity) { identity_ = identity; }

 private:
  std::optional<std::string> identity_;
};

}  // namespace bellows::store
