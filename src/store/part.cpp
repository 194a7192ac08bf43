#include "store/part.hpp"

#include "base/check.hpp"
#include "base/hash.hpp"
#include "store/files.hpp"

namespace bellows::store {
namespace {

constexpr std::uint64_t kLengthDigits = 10;

// A damaged length must not make us read a whole part into memory.
constexpr std::uint64_t kMaxIndexBytes = std::uint64_t{256} << 20;

}  // namespace

void write_part_file(Disk& job, const std::string& path, std::span<const Copy> copies,
                     const std::function<bool()>& is_wanted) {
  replace_file(job, path, "new", [&](Disk::Writer& file) {
    wire::PartIndex index;
    std::uint64_t offset = 0;
    for (const Copy& copy : copies) {
      auto& tile = *index.add_tiles();
      tile.set_tile(copy.tile);
      tile.set_step(copy.step);
      for (const auto& [version, blob] : copy.fields) {
        if (is_wanted && !is_wanted()) throw Error("{} is no longer wanted", path);
        auto& field = *tile.add_fields();
        field.set_version(version);
        field.set_offset(offset);
        field.set_size(blob->size());
        field.set_hash(blob->hash());
        file.append(*blob->fetch());
        offset += blob->size();
      }
    }
    const Bytes tail = with_checksum(index.SerializeAsString(), path);
    file.append(fmt::format("{}{:0{}}", tail, tail.size(), kLengthDigits));
  });
}

PartFile::PartFile(Disk& job, std::string path) : job_(&job), path_(std::move(path)) {
  const auto size = job.size(path_);
  if (!size) throw Error("{} is missing", path_);
  const std::uint64_t index_end = *size - std::min(*size, kLengthDigits);
  const auto length = numbers_in(job.read(path_, index_end, kLengthDigits));
  if (length.size() != 1 || length[0] > std::min(index_end, kMaxIndexBytes)) {
    throw Error("{} is truncated or damaged", path_);
  }
  data_bytes_ = index_end - length[0];
  wire::PartIndex index;
  if (!index.ParseFromString(without_checksum(job.read(path_, data_bytes_, length[0]), path_))) {
    throw Error("{} is damaged", path_);
  }
  for (auto& tile : *index.mutable_tiles()) tiles_[tile.tile()].Swap(&tile);
}

std::vector<grid::PackedField> PartFile::read(TileId tile, Step step) const {
  const auto found = tiles_.find(tile);
  if (found == tiles_.end() || found->second.step() != step) {
    throw Error("{} does not hold tile {} at superstep {}", path_, tile, step);
  }
  std::vector<grid::PackedField> fields;
  for (const auto& field : found->second.fields()) {
    const bool fits = field.offset() <= data_bytes_ && field.size() <= data_bytes_ - field.offset();
    Bytes bytes = fits ? job_->read(path_, field.offset(), field.size()) : Bytes();
    if (bytes.size() != field.size() || hash_bytes(bytes) != field.hash()) {
      throw Error("{} is damaged: tile {} does not match its checksum", path_, tile);
    }
    fields.push_back({field.version(), share(std::move(bytes))});
  }
  return fields;
}

}  // namespace bellows::store
