#include "store/checkpoint/part.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <climits>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "store/disk/files.hpp"

namespace bellows::store {
namespace {

constexpr std::uint64_t kLengthDigits = 10;
constexpr std::uint64_t kUnpacedPieceBytes = 16 << 20;

constexpr std::uint64_t kMaxIndexBytes = 9'999'999'999;  // What those digits can say.

// A damaged length must not make us read a whole part into memory. One beyond this is believed only
// if tiles' entries lead from there to the checksum.
constexpr std::uint64_t kLikelyIndexBytes = std::uint64_t{1} << 30;
constexpr std::uint64_t kMostHeadingBytes = 6;

/// The size of the tile's entry that `bytes` begin with, or zero. The index is a PartIndex, which
/// may be larger than protobuf can handle at once. So each entry is written and read as one by
/// itself.
std::uint64_t entry_size(std::string_view bytes) {
  constexpr std::uint32_t kTag = (wire::PartIndex::kTilesFieldNumber << 3) | 2;
  const std::string_view heading = bytes.substr(0, kMostHeadingBytes);
  google::protobuf::io::CodedInputStream stream(
      reinterpret_cast<const std::uint8_t*>(heading.data()), static_cast<int>(heading.size()));
  int size = 0;
  if (stream.ReadTag() != kTag || !stream.ReadVarintSizeAsInt(&size)) return 0;
  return std::uint64_t{0} + stream.CurrentPosition() + size;
}

bool has_entries(Disk& job, const std::string& path, std::uint64_t from, std::uint64_t to) {
  for (std::uint64_t size = 1; from < to && size > 0; from += size)
    size = entry_size(job.read(path, from, kMostHeadingBytes));
  return from == to;
}

Bytes encode(const wire::PartIndex& index) {
  Bytes bytes;
  for (const auto& tile : index.tiles()) {
    wire::PartIndex entry;
    *entry.add_tiles() = tile;
    BELLOWS_CHECK(entry.AppendToString(&bytes));
  }
  return bytes;
}

/// A bit that has flipped in memory would otherwise be found only when the checkpoint is needed.
Buffer fetch_verified(const Blob& blob) try {
  auto bytes = blob.fetch();
  if (!blob.is_intact(bytes)) throw Error("a saved copy is damaged");
  return bytes;
} catch (const Unreadable&) {
  throw;
} catch (const Error& error) {
  throw Damage("{}", error.what());
}

struct IndexPlace {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
};

IndexPlace find_index(Disk& job, const std::string& path) {
  const auto size = job.size(path);
  if (!size) throw Damage("{} is missing", path);
  const std::uint64_t index_end = *size - std::min(*size, kLengthDigits);
  const auto length = numbers_in(job.read(path, index_end, kLengthDigits));
  if (length.size() != 1 || length[0] > index_end ||
      (length[0] > kLikelyIndexBytes && !has_entries(job, path, index_end - length[0],
                                                     index_end - with_checksum({}, path).size()))) {
    throw Damage("{} is truncated or damaged", path);
  }
  return {index_end - length[0], length[0]};
}

}  // namespace

PartWriter::PartWriter(std::shared_ptr<Disk> job, std::string path, std::string tag,
                       const std::vector<Copy>& copies)
    : job_(std::move(job)), path_(std::move(path)), tag_(std::move(tag)) {
  for (const Copy& copy : copies) {
    auto& tile = *index_.add_tiles();
    tile.set_tile(copy.tile);
    tile.set_step(copy.step);
    for (const auto& [version, blob] : copy.fields) {
      auto& field = *tile.add_fields();
      field.set_version(version);
      field.set_offset(size_);
      field.set_size(blob->size());
      field.set_hash(blob->hash());
      size_ += blob->size();
      unwritten_.push_back(blob);
    }
  }
}

void PartWriter::write(std::optional<std::uint64_t> paced_bytes,
                       const std::function<void()>& on_headway) {
  if (!done_) write_part(paced_bytes, on_headway);
  if (!done_ || !sequel_) return;
  if (!paced_bytes || sequel_(remote_ ? *paced_bytes : kUnpacedPieceBytes, on_headway))
    sequel_ = nullptr;
}

void PartWriter::write_part(std::optional<std::uint64_t> paced_bytes,
                            const std::function<void()>& on_headway) {
  try {
    if (!draft_) remote_ = draft_.emplace(*job_, path_, tag_).file().is_remote();
    const bool is_paced = remote_ && paced_bytes;
    write_cells(is_paced ? *paced_bytes : kUnpacedPieceBytes, on_headway);
    if (!unwritten_.empty()) {
      // Left in the cache, the pieces would pile up and then cross the link all at once.
      if (is_paced) draft_->file().sync();
      return;
    }
    const Bytes tail = with_checksum(encode(index_), path_);
    if (tail.size() > kMaxIndexBytes)
      throw Error(
          "one node has too many tiles and frames for a checkpoint; give the job more nodes");
    append(fmt::format("{}{:0{}}", tail, tail.size(), kLengthDigits));
    draft_->commit();
    done_ = true;
  } catch (const Error&) {
    discard();
    throw;
  }
}

bool PartWriter::has_stopped_in(const Copy& copy) const {
  return !unwritten_.empty() &&
         std::ranges::count(copy.fields, unwritten_.front(), &Copy::Field::blob) > 0;
}

void PartWriter::discard() {
  if (draft_ && !done_) draft_->discard();
  draft_.reset();
}

void PartWriter::append(std::string_view bytes) {
  draft_->file().append(bytes);
  draft_->read_back(written_, bytes);
  written_ += bytes.size();
}

void PartWriter::write_cells(std::uint64_t most, const std::function<void()>& on_headway) {
  while (most > 0 && !unwritten_.empty()) {
    if (!field_) field_ = fetch_verified(*unwritten_.front());
    const auto bytes = field_.text().substr(offset_, most);
    append(bytes);
    on_headway();
    most -= bytes.size();
    offset_ += bytes.size();
    if (offset_ < field_.size()) return;
    unwritten_.pop_front();
    field_ = {};
    offset_ = 0;
  }
}

PartFile::PartFile(Disk& job, std::string path) : job_(&job), path_(std::move(path)) {
  const auto [offset, bytes] = find_index(job, path_);
  data_bytes_ = offset;
  const Bytes index = without_checksum(job.read(path_, offset, bytes), path_);
  for (std::string_view rest = index; !rest.empty();) {
    const std::uint64_t size = entry_size(rest);
    wire::PartIndex entry;
    if (size == 0 || size > std::min<std::uint64_t>(rest.size(), INT_MAX) ||
        !entry.ParseFromArray(rest.data(), static_cast<int>(size)))
      throw Damage("{} is damaged", path_);
    for (auto& tile : *entry.mutable_tiles()) tiles_[tile.tile()].Swap(&tile);
    rest.remove_prefix(size);
  }
}

const wire::PartIndex::Tile& PartFile::entry(TileId tile, Step step) const {
  const auto found = tiles_.find(tile);
  if (found == tiles_.end() || found->second.step() != step) {
    throw Damage("{} does not hold tile {} at superstep {}", path_, tile, step);
  }
  return found->second;
}

std::vector<grid::PackedField> PartFile::read(TileId tile, Step step) const {
  std::vector<grid::PackedField> fields;
  read_each(tile, step, [&](const grid::PackedField& field) { fields.push_back(field); });
  return fields;
}

void PartFile::read_each(TileId tile, Step step, const TakeField& take) const {
  const auto& listed = entry(tile, step).fields();
  for (int field = 0; field < listed.size(); ++field)
    take({listed[field].version(), read(tile, step, field)});
}

SharedBytes PartFile::read(TileId tile, Step step, int field) const {
  const auto& listed = entry(tile, step).fields();
  if (field >= listed.size()) throw Damage("{} lacks field {} of tile {}", path_, field, tile);
  const std::uint64_t offset = listed[field].offset();
  const std::uint64_t size = listed[field].size();
  const bool fits = offset <= data_bytes_ && size <= data_bytes_ - offset;
  Bytes bytes = fits ? job_->read(path_, offset, size) : Bytes();
  if (bytes.size() != size || hash_bytes(bytes) != listed[field].hash()) {
    throw Damage("{} is damaged: tile {} does not match its checksum", path_, tile);
  }
  return share(std::move(bytes));
}

}  // namespace bellows::store
