#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "store/disk/disk.hpp"

// What the store's kinds of file have in common.
namespace bellows::store {

/// Adds a checksum that also covers `path`, so that a file is not believed in another's place.
Bytes with_checksum(Bytes bytes, std::string_view path);

/// Undoes with_checksum(). Throws Error, naming `path`, if the checksum does not match.
Bytes without_checksum(Bytes bytes, std::string_view path);

/// Far more than any of a job's records has. The largest is a manifest with an iteration's results.
inline constexpr std::uint64_t kMaxRecordBytes = 256 << 20;

/// Gives nothing if the file is absent. Throws Damage, unread, for one that is larger than `most`:
/// a wrong truncate or a repair of the file system can leave any size.
std::optional<Bytes> read_file(Disk& disk, const std::string& path,
                               std::uint64_t most = kMaxRecordBytes);

/// For text of any length. It ends with the first zero byte, if there is one, since no text has
/// any. Empty if the file is absent.
Bytes read_text(Disk& disk, const std::string& path);

/// Of a file's first `size` bytes, as FileCrc::text() gives it.
std::string crc_of(
    Disk& disk, const std::string& path, std::uint64_t size,
    const std::function<void()>& on_headway = [] {});

inline constexpr std::uint64_t kToTheEnd = ~std::uint64_t{0};

/// Appends a file's bytes from `begin` up to `end`, or as many as it has.
void copy_bytes(Disk& disk, const std::string& path, std::uint64_t begin, std::uint64_t end,
                Disk::Writer& to);

/// False where there are no hard links, or `to` is on another disk.
bool try_link(Disk& disk, const std::string& from, const std::string& to);

/// Empty for a path without a slash.
std::string folder_above(const std::string& path);

/// A file in the making. It takes the place of `path`, atomically and durably, once committed.
/// Writers that may work on one path at the same time must give different tags.
class Draft {
 public:
  /// `disk` must outlive it.
  Draft(Disk& disk, std::string path, std::string_view tag);

  Disk::Writer& file() const { return *file_; }
  /// Throws Error unless the draft has these bytes there. A mount or a memory that garbles what it
  /// writes gives no error of its own.
  void read_back(std::uint64_t offset, std::string_view bytes) const;
  void commit();
  void discard();

 private:
  Disk* disk_;
  std::string path_;
  std::string draft_;
  std::unique_ptr<Disk::Writer> file_;
};

/// The same in one go. It leaves nothing behind if it fails.
void replace_file(Disk& disk, const std::string& path, std::string_view tag,
                  const std::function<void(Disk::Writer&)>& fill);
void replace_file(Disk& disk, const std::string& path, std::string_view tag,
                  std::string_view bytes);

/// The same for a small file, which is read back before it takes that place.
void write_verified(Disk& disk, const std::string& path, std::string_view tag,
                    std::string_view bytes);

/// For whoever has found damage, which may be in its own reading. Throws Error if a trial file at
/// `path` reads back wrong. A disk that refuses the file shows nothing, and gives false.
bool check_reading(Disk& disk, const std::string& path);

/// Where a draft is kept until it is whole.
std::string draft_path(std::string_view path, std::string_view tag);

/// Makes the name of a file durable, and those of the folders above it.
void sync_path(Disk& disk, std::string path);

/// Removes a file that does no harm if it stays. Says whether it went.
bool try_remove(Disk& disk, const std::string& path);

/// The numbers in a name such as "12-3-45". Empty if the name has any other form.
std::vector<std::uint64_t> numbers_in(std::string_view name);

}  // namespace bellows::store
