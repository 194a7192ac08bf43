#include "store/snapshot/seal.hpp"

#include <algorithm>
#include <cstring>
#include <istream>
#include <set>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "store/disk/identity.hpp"

namespace bellows::store {
namespace {

constexpr std::uint64_t kMagic = 0x314c'4145'5357'4c42;  // "BLWSEAL1"
constexpr std::uint64_t kNoArray = ~std::uint64_t{0};
constexpr std::uint64_t kBlockBytes = 4 << 20;

/// A seal is one of these for each array, and a last one that has the hash of its maker.
struct Entry {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t crc = 0;
  std::uint64_t own_offset = 0;  ///< So that no cells pass for an entry.
  std::uint64_t magic = kMagic;
};

Bytes read_at(std::istream& file, std::uint64_t offset, std::uint64_t size) {
  Bytes bytes(size, '\0');
  if (!file.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes)))
    throw Error("its bytes from {} on cannot be read", offset);
  return bytes;
}

void check(std::istream& file, const Entry& entry) {
  FileCrc crc;
  for (std::uint64_t at = entry.begin; at < entry.end; at += kBlockBytes)
    crc.add(at, read_at(file, at, std::min(kBlockBytes, entry.end - at)));
  if (crc.partial() == entry.crc) return;
  throw Error(
      "it is damaged: its cells do not fit the checksum that `export` gave them; restore it, or if "
      "you changed its bytes on purpose, open it once for writing with HDF5");
}

std::uint32_t crc_within(const Skeleton& skeleton, std::uint64_t begin, std::uint64_t end) {
  FileCrc crc;
  for (const auto& [offset, bytes] : skeleton.pieces) {
    if (offset <= begin && end <= offset + bytes.size())
      crc.add(begin, std::string_view(bytes).substr(begin - offset, end - begin));
  }
  return crc.partial();
}

}  // namespace

void write_seal(Disk& disk, const std::string& path, const Skeleton& skeleton,
                const ArrayCrcs& crcs, const std::string& maker) {
  std::set<std::uint64_t> borders(skeleton.offsets.begin(), skeleton.offsets.end());
  borders.insert(skeleton.size);
  for (const auto& piece : skeleton.pieces) borders.insert(piece.first);
  Bytes seal;
  const auto add = [&](std::uint64_t begin, std::uint64_t end, std::uint64_t crc) {
    const Entry entry{begin, end, crc, skeleton.size + seal.size()};
    seal.append(reinterpret_cast<const char*>(&entry), sizeof entry);
  };
  for (const auto& [begin, crc] : crcs) {
    if (begin >= skeleton.size) throw Error("a checksum is of no array");
    add(begin, *borders.upper_bound(begin), crc);
  }
  for (const auto& [begin, end] : skeleton.coordinates)
    add(begin, end, crc_within(skeleton, begin, end));
  add(kNoArray, hash_bytes(maker.substr(0, maker.find('-'))), hash_bytes(maker));
  const auto file = disk.patch(path);
  file->write_at(skeleton.size, seal);
  file->sync();
  if (disk.read(path, skeleton.size, seal.size()) != seal)
    throw Error("{} does not read back as it was written", path);
}

Sealer sealer_of(Disk& disk, const std::string& path, std::string maker) {
  const std::uint64_t size = disk.size(path).value_or(0);
  if (size < sizeof(Entry)) return Sealer::kOther;
  const Bytes bytes = disk.read(path, size - sizeof(Entry), sizeof(Entry));
  Entry last;
  std::memcpy(&last, bytes.data(), bytes.size());
  if (last.magic != kMagic || last.begin != kNoArray || last.own_offset != size - sizeof(Entry))
    return Sealer::kOther;
  while (last.crc != hash_bytes(maker) && is_amended(maker)) maker.resize(maker.rfind('/'));
  if (last.crc == hash_bytes(maker)) return Sealer::kSame;
  return last.end == hash_bytes(maker.substr(0, maker.find('-'))) ? Sealer::kInItsPlace
                                                                  : Sealer::kOther;
}

void check_seal(std::istream& file, std::uint64_t end, std::uint64_t offset) {
  const std::streamoff size = file.seekg(0, std::ios::end).tellg();
  if (size < 0) throw Error("it cannot be read");
  for (auto at = end; at + sizeof(Entry) <= static_cast<std::uint64_t>(size); at += sizeof(Entry)) {
    Entry entry;
    std::memcpy(&entry, read_at(file, at, sizeof entry).data(), sizeof entry);
    if (entry.magic != kMagic || entry.own_offset != at) {
      throw Error(
          "it is damaged: the checksums that `export` put at its end are gone; restore it, or if "
          "you are sure of its cells, open it once for writing with HDF5");
    }
    if (entry.begin == offset) return check(file, entry);
  }
}

}  // namespace bellows::store
