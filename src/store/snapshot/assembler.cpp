#include "store/snapshot/assembler.hpp"

#include <algorithm>
#include <cstring>

#include "base/check.hpp"

namespace bellows::store {
namespace {

using Pieces = std::vector<std::pair<std::uint64_t, std::string_view>>;

constexpr std::uint64_t kPieceBytes = 32 << 20;
/// A write counts for at least so many, as it takes several trips to a file server whatever its
/// size. A call that lasts too long is taken for a disk that hangs. See journal/nfs.md.
constexpr std::uint64_t kLeastWriteBytes = 256 << 10;

/// Shares are whole rows of tiles, if there are enough of those.
TileId first_tile(const grid::Selection& selection, std::uint64_t share, std::uint64_t shares) {
  const auto row = static_cast<std::uint64_t>(selection.tiling().counts()[0]);
  const std::uint64_t unit = selection.tile_count() / row >= shares ? row : 1;
  return selection.first_tile() +
         static_cast<TileId>(selection.tile_count() / unit * share / shares * unit);
}

/// The file has no checksums, so nobody would ever find what a sick node had written wrongly.
void read_back(Disk& disk, const std::string& path, const Pieces& pieces) {
  for (const auto& [offset, bytes] : pieces) {
    if (disk.read_patch(path, offset, bytes.size()) != bytes)
      throw Error("{} does not read back as it was written", path);
  }
}

}  // namespace

std::size_t count_offsets(const grid::Selection& selection) {
  return selection.field_count() + selection.lists().size();
}

void write_skeleton(Disk& disk, const std::string& path, const Skeleton& skeleton) {
  disk.remove(path);
  disk.create(path);
  const auto file = disk.patch(path);
  // An NFS client that writes beyond the end of a file, as it knows it, fills the rest of the page
  // with zeros, and sends those too: over another writer's cells. So nobody ever writes there.
  file->extend(skeleton.size);
  for (const auto& [offset, bytes] : skeleton.pieces) file->write_at(offset, bytes);
  file->sync();
  check_skeleton(disk, path, skeleton);
}

void check_skeleton(Disk& disk, const std::string& path, const Skeleton& skeleton) {
  if (disk.size(path) != skeleton.size) throw Error("{} has not the size that it was given", path);
  read_back(disk, path, {skeleton.pieces.begin(), skeleton.pieces.end()});
}

Assembler::Assembler(std::shared_ptr<Disk> disk, std::string path, grid::Selection selection,
                     std::vector<std::uint64_t> offsets, Share share)
    : disk_(std::move(disk)),
      path_(std::move(path)),
      selection_(std::move(selection)),
      offsets_(std::move(offsets)),
      only_compares_(share.is_written),
      next_(first_tile(selection_, share.index, share.count)),
      end_(first_tile(selection_, share.index + 1, share.count)) {
  BELLOWS_CHECK(offsets_.size() == count_offsets(selection_));
  for (int nth = 0; nth < selection_.field_count(); ++nth) crcs_.try_emplace(offsets_[nth]);
  crcs_.try_emplace(0);  // Where an empty array lies.
}

std::uint32_t Assembler::crc() const {
  std::uint32_t all = 0;
  for (const auto& [offset, crc] : crcs_) all ^= crc.partial();
  return all;
}

ArrayCrcs Assembler::array_crcs() const {
  ArrayCrcs crcs;
  for (const auto& [offset, crc] : crcs_) crcs[offset] = crc.partial();
  crcs.erase(0);
  return crcs;
}

void Assembler::write(const Cells& cells) {
  // Another process has named the file, and must not have us write over a job's program.
  if (!path_.substr(path_.rfind('/') + 1).starts_with("draft"))
    throw Error("{} is no draft", path_);
  if (!file_ && !only_compares_) file_ = disk_->patch(path_);
  write_fields(cells);
  if (has_cells_to_write()) return;
  write_lists(cells);
  if (next_listed_ < end_) return;
  if (file_) file_->sync();
  file_.reset();
  done_ = true;
}

void Assembler::write_fields(const Cells& cells) {
  for (std::uint64_t written = 0; has_cells_to_write() && written < kPieceBytes;) {
    if (unwritten_.empty()) take_next_run(cells);
    Pieces pieces;
    while (pieces.size() < unwritten_.size() && written < kPieceBytes) {
      pieces.push_back(unwritten_[pieces.size()]);
      written += std::max<std::uint64_t>(pieces.back().second.size(), kLeastWriteBytes);
    }
    put(pieces);
    unwritten_.erase(unwritten_.begin(), unwritten_.begin() + std::ssize(pieces));
  }
}

void Assembler::take_next_run(const Cells& cells) {
  const TileId end = end_of_run();
  if (const int nth = next_field_; nth < selection_.field_count()) {
    const Box run{selection_.place(nth, next_).lower, selection_.place(nth, end - 1).upper};
    if (!selection_.field(nth).per_tile() && run.cells() > 0) {
      gather(nth, run, end, cells);
      cut_run(nth, run);
    }
  }
  if (++next_field_ < selection_.field_count()) return;
  next_field_ = 0;
  next_ = end;
}

void Assembler::write_lists(const Cells& cells) {
  const std::vector<int> lists = selection_.lists();
  const TileId first = next_listed_;
  std::vector<Bytes> items(lists.size());
  for (std::uint64_t gathered = 0; next_listed_ < end_ && gathered < kPieceBytes; ++next_listed_) {
    for (std::size_t list = 0; list < lists.size(); ++list) {
      const SharedBytes bytes = cells(lists[list], next_listed_);
      items[list].append(bytes->data(), bytes->size());
      gathered += bytes->size();
    }
  }
  for (std::size_t list = 0; list < lists.size(); ++list) {
    const std::uint64_t item = selection_.field(lists[list]).element_bytes();
    const std::uint64_t begin = items_before(list, first) * item;
    if (begin + items[list].size() != items_before(list, next_listed_) * item)
      throw Error("{} does not read back as it was laid out", path_);
    if (!items[list].empty()) put({{offsets_[lists[list]] + begin, items[list]}});
  }
}

std::uint64_t Assembler::items_before(std::size_t table, TileId tile) const {
  std::uint64_t count = 0;
  const std::uint64_t offset =
      offsets_[selection_.field_count() + table] + (tile - selection_.first_tile()) * sizeof count;
  const Bytes bytes = disk_->read_patch(path_, offset, sizeof count);
  if (bytes.size() != sizeof count) throw Error("{} was read short", path_);
  std::memcpy(&count, bytes.data(), sizeof count);
  return count;
}

/// The rest of the row of tiles, or as much of it as can be held in memory.
TileId Assembler::end_of_run() const {
  const auto row = static_cast<TileId>(selection_.tiling().counts()[0]);
  std::uint64_t widest = 1;
  for (int nth = 0; nth < selection_.field_count(); ++nth)
    widest = std::max<std::uint64_t>(widest, selection_.field(nth).element_bytes());
  const std::uint64_t tile_bytes = widest * selection_.tiling().cells(next_);
  const auto most = std::clamp<std::uint64_t>(8 * kPieceBytes / tile_bytes, 1, row - next_ % row);
  return std::min(end_, next_ + static_cast<TileId>(most));
}

void Assembler::gather(int nth, const Box& run, TileId end, const Cells& cells) {
  const std::size_t element = selection_.element_bytes(nth);
  const std::size_t rows = selection_.arrays(nth) * run.size(1) * run.size(2);
  const std::size_t row_bytes = run.size(0) * element;
  run_.resize(rows * row_bytes);
  for (TileId tile = next_; tile < end; ++tile) {
    const Box place = selection_.place(nth, tile);
    if (place.cells() == 0) continue;
    const SharedBytes bytes = cells(nth, tile);
    const std::size_t width = place.size(0) * element;
    if (bytes->size() != rows * width)
      throw Damage("field {} of tile {} has the wrong size", selection_.field(nth).name(), tile);
    char* const first = run_.data() + (place.lower[0] - run.lower[0]) * element;
    for (std::size_t row = 0; row < rows; ++row)
      std::memcpy(first + row * row_bytes, bytes->data() + row * width, width);
  }
}

void Assembler::cut_run(int nth, const Box& run) {
  const Triple extent = selection_.extent(nth);
  const std::size_t element = selection_.element_bytes(nth);
  Index rows_at_once = run.size(0) == extent[0] ? run.size(1) : 1;
  if (rows_at_once == extent[1] && run.size(0) == extent[0]) rows_at_once *= run.size(2);
  const std::size_t row_bytes = run.size(0) * element;
  for (Index row = 0; row * row_bytes < run_.size(); row += rows_at_once) {
    const Index plane = row / run.size(1);
    const Index j = run.lower[1] + row % run.size(1);
    const Index grid =
        plane / run.size(2) * selection_.members() + selection_.place_of_member(next_);
    const Index k = run.lower[2] + plane % run.size(2) + grid * extent[2];
    unwritten_.emplace_back(
        offsets_[nth] + (run.lower[0] + extent[0] * (j + extent[1] * k)) * element,
        std::string_view(run_).substr(row * row_bytes, rows_at_once * row_bytes));
  }
}

void Assembler::put(const Pieces& pieces) {
  for (const auto& [offset, bytes] : pieces) {
    FileCrc& crc = std::prev(crcs_.upper_bound(offset))->second;
    only_compares_ ? crc.add(offset, bytes) : file_->write_at(offset, bytes);
  }
  read_back(*disk_, path_, pieces);
}

}  // namespace bellows::store
