#pragma once

#include <cstdint>
#include <iosfwd>
#include <map>

#include "store/snapshot/assembler.hpp"

// The checksums of an export's arrays. They follow the end of the HDF5 file, where readers do not
// look. The library cuts that off whenever it has had the file open for writing, so a file that was
// edited on purpose has no seal, and one that was damaged has a seal that does not fit.
namespace bellows::store {

/// Adds it to a file that is whole, durably. Throws Error.
void write_seal(Disk& disk, const std::string& path, const Skeleton& skeleton,
                const ArrayCrcs& crcs, const std::string& maker);

enum class Sealer : std::uint8_t {
  kSame,        ///< That job, perhaps before an amendment.
  kInItsPlace,  ///< An earlier job in its folder.
  kOther,       ///< Or the file is no export, or has been edited.
};
/// A `maker` is a word for the job's folder, a dash, and its identity. Throws Error.
Sealer sealer_of(Disk& disk, const std::string& path, std::string maker);

/// For a file of Bellows's own, which HDF5 takes to stop at `end`. If anything follows, reads all
/// of the array that begins at `offset`. Throws Error if that or the seal has changed.
void check_seal(std::istream& file, std::uint64_t end, std::uint64_t offset);

}  // namespace bellows::store
