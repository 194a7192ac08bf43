#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "store/disk.hpp"

// What the store's kinds of file have in common.
namespace bellows::store {

/// Adds a checksum that also covers `path`, so that a file is not believed in another's place.
Bytes with_checksum(Bytes bytes, std::string_view path);

/// Undoes with_checksum(). Throws Error, naming `path`, if the checksum does not match.
Bytes without_checksum(Bytes bytes, std::string_view path);

/// Gives nothing if the file is absent.
std::optional<Bytes> read_file(Disk& disk, const std::string& path);

/// Makes or replaces a file, atomically and durably, with what `fill` appends. Writers that may
/// work on one path at the same time must give different tags.
void replace_file(Disk& disk, const std::string& path, std::string_view tag,
                  const std::function<void(Disk::Writer&)>& fill);
void replace_file(Disk& disk, const std::string& path, std::string_view tag,
                  std::string_view bytes);

/// Where replace_file() keeps a file until it is whole.
std::string draft_path(std::string_view path, std::string_view tag);

/// Makes the name of a file durable, and those of the folders above it.
void sync_path(Disk& disk, std::string path);

/// Removes a file that does no harm if it stays. Says whether it went.
bool try_remove(Disk& disk, const std::string& path);

/// The numbers in a name such as "12-3-45". Empty if the name has any other form.
std::vector<std::uint64_t> numbers_in(std::string_view name);

}  // namespace bellows::store
