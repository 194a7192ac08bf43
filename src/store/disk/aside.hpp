#pragma once

#include <cstdint>
#include <string>

#include "store/disk/disk.hpp"

// How bytes that may be a user's are put out of the way. They go to `place`, or if that holds
// others, to `place.again`, `place.again-2` and so on. A call that gives a path has chosen that
// one. Each may block, and throws Error when the disk fails.
namespace bellows::store {

/// Takes the place of an empty file. Throws OtherDisk as a rename does.
std::string rename_aside(Disk& disk, const std::string& file, const std::string& place);

/// Gives the file's bytes from `offset` on a second, durable home, on any disk. It leaves the file
/// alone, and a second call finds what the first has made.
std::string keep_aside(Disk& disk, const std::string& file, std::uint64_t offset,
                       const std::string& place);

/// Where nothing lies yet.
std::string free_place(Disk& disk, const std::string& place);

}  // namespace bellows::store
