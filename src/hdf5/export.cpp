#include "hdf5/export.hpp"

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/check.hpp"
#include "grid/schema.hpp"
#include "hdf5/handle.hpp"
#include "hdf5/number_type.hpp"
#include "hdf5/xdmf.hpp"
#include "store/disk/files.hpp"
#include "store/disk/posix_disk.hpp"

namespace bellows::hdf5 {
namespace {

using Shape = std::vector<hsize_t>;

constexpr hsize_t kListChunkBytes = 64 << 10;
constexpr std::size_t kCacheBytesPerField = 20 << 20;
constexpr std::size_t kCacheSlots = 10007;

/// The slowest dimension first, as HDF5 has it.
Shape reversed(const Triple& triple, int dimensions) {
  return {triple.rend() - dimensions, triple.rend()};
}

Handle space_of(const Shape& shape, const hsize_t* limit = nullptr) {
  return Handle(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), limit));
}

Handle create_dataset(hid_t file, const std::string& name, hid_t type, const Handle& space,
                      const Shape& chunk) {
  const Handle link(H5Pcreate(H5P_LINK_CREATE));
  checked(H5Pset_create_intermediate_group(*link, 1));
  const Handle storage(H5Pcreate(H5P_DATASET_CREATE));
  checked(H5Pset_chunk(*storage, static_cast<int>(chunk.size()), chunk.data()));
  checked(H5Pset_fill_time(*storage, H5D_FILL_TIME_NEVER));
  return Handle(H5Dcreate2(file, name.c_str(), type, *space, *link, *storage, H5P_DEFAULT));
}

void write_attribute(hid_t file, const char* name, hid_t type, const Shape& shape,
                     const void* values) {
  const Handle attribute(H5Acreate2(file, name, type, *space_of(shape), H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(*attribute, type, values));
}

/// One field's datasets. Tiles must be written in order.
class FieldWriter {
 public:
  FieldWriter(hid_t file, const wire::Schema& schema, const wire::FieldSchema& field)
      : file_(file),
        tiling_(grid::tiling_of(schema)),
        dimensions_(schema.extent_size()),
        field_(field),
        type_(type_of(field)),
        dataset_(field.per_tile() ? create_list() : create_grid()) {}

  void write(TileId tile, const Bytes& bytes) {
    const Box box = grid::box_of(tiling_, field_, tile);
    const hsize_t count = field_.per_tile() ? bytes.size() / field_.element_bytes()
                                            : static_cast<hsize_t>(box.cells());
    if (bytes.size() != count * field_.element_bytes()) {
      throw Error("field {} of tile {} has the wrong size", field_.name(), tile);
    }
    if (field_.per_tile()) {
      const hsize_t start = offsets_.back();
      offsets_.push_back(start + count);
      checked(H5Dset_extent(*dataset_, with_bytes({start + count}).data()));
      if (count > 0) write_box({start}, {count}, bytes);
    } else {
      const Shape start = reversed(box.lower, dimensions_);
      Shape size = reversed(box.upper, dimensions_);
      std::ranges::transform(size, start, size.begin(), std::minus());
      write_box(start, size, bytes);
    }
  }

  void finish() {
    dataset_.close();
    if (!field_.per_tile()) return;
    const Shape shape{offsets_.size()};
    Handle offsets =
        create_dataset(file_, list_path("offsets"), H5T_NATIVE_UINT64, space_of(shape), shape);
    checked(H5Dwrite(*offsets, H5T_NATIVE_UINT64, H5S_ALL, H5S_ALL, H5P_DEFAULT, offsets_.data()));
    offsets.close();
  }

 private:
  static hid_t type_of(const wire::FieldSchema& field) {
    if (field.type() == "opaque" && field.element_bytes() > 0) return H5T_NATIVE_UINT8;
    const auto found = number_type(field.type());
    if (!found || H5Tget_size(*found) * std::max(1U, field.width()) != field.element_bytes()) {
      throw Error("field {} has an unknown type", field.name());
    }
    return *found;
  }

  Shape with_bytes(Shape shape) const {
    const hsize_t width = std::max(1U, field_.width());
    if (width > 1) shape.insert(field_.width_last() ? shape.begin() : shape.end(), width);
    if (field_.type() == "opaque") shape.push_back(field_.element_bytes() / width);
    return shape;
  }

  std::string list_path(const char* part) const {
    return fmt::format("per_tile/{}/{}", field_.name(), part);
  }

  Handle create_list() const {
    const Shape chunk =
        with_bytes({std::max<hsize_t>(1, kListChunkBytes / field_.element_bytes())});
    const Handle space = space_of(with_bytes({0}), with_bytes({H5S_UNLIMITED}).data());
    return create_dataset(file_, list_path("values"), type_, space, chunk);
  }

  // Chunks the size of a tile keep each write in a few places, however long the grid's rows are.
  Handle create_grid() const {
    const Triple extent = grid::box_of(tiling_, field_, tiling_.tile_count() - 1).upper;
    Triple chunk{};
    for (int d = 0; d < 3; ++d) chunk[d] = (tiling_.extent()[d] - 1) / tiling_.counts()[d] + 1;
    const Handle space = space_of(with_bytes(reversed(extent, dimensions_)));
    return create_dataset(file_, field_.name(), type_, space,
                          with_bytes(reversed(chunk, dimensions_)));
  }

  void write_box(Shape start, const Shape& cells, const Bytes& bytes) const {
    const Shape size = with_bytes(cells);
    if (field_.width_last()) start.insert(start.begin(), 0);
    start.resize(size.size());
    const Handle box(H5Dget_space(*dataset_));
    checked(H5Sselect_hyperslab(*box, H5S_SELECT_SET, start.data(), nullptr, size.data(), nullptr));
    checked(H5Dwrite(*dataset_, type_, *space_of(size), *box, H5P_DEFAULT, bytes.data()));
  }

  hid_t file_;
  grid::Tiling tiling_;
  int dimensions_;
  wire::FieldSchema field_;
  hid_t type_;
  Handle dataset_;
  std::vector<std::uint64_t> offsets_{0};
};

void write_file(store::CheckpointReader& checkpoint, const std::filesystem::path& path) {
  const wire::Schema& schema = checkpoint.manifest().schema();
  const grid::Tiling tiling = grid::tiling_of(schema);
  const Handle access(H5Pcreate(H5P_FILE_ACCESS));
  // The oldest format allows no attribute over 64 KiB, and globals can be larger.
  checked(H5Pset_libver_bounds(*access, H5F_LIBVER_V18, H5F_LIBVER_V18));
  // Uneven tiles straddle chunks, and a chunk that does not fit the cache is written row by row.
  checked(H5Pset_cache(*access, 0, kCacheSlots, kCacheBytesPerField, 0.75));
  Handle file(H5Fcreate(path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, *access));

  const Step step = checkpoint.manifest().cursor().step();
  const Bytes& globals = checkpoint.manifest().cursor().globals();
  const Shape tiles = reversed(tiling.counts(), schema.extent_size());
  write_attribute(*file, "step", H5T_NATIVE_UINT64, {}, &step);
  write_attribute(*file, "globals", H5T_NATIVE_UINT8, {globals.size()}, globals.data());
  write_attribute(*file, "tiles", H5T_NATIVE_HSIZE, {tiles.size()}, tiles.data());

  std::vector<FieldWriter> writers;
  for (const wire::FieldSchema& field : schema.fields()) writers.emplace_back(*file, schema, field);
  for (TileId tile = 0; tile < tiling.tile_count(); ++tile) {
    const auto fields = checkpoint.read(tile);
    if (fields.size() != writers.size()) throw Error("tile {} has the wrong fields", tile);
    for (std::size_t i = 0; i < fields.size(); ++i) writers[i].write(tile, *fields[i].bytes);
  }
  for (FieldWriter& writer : writers) writer.finish();
  file.close();
}

}  // namespace

void export_checkpoint(store::CheckpointReader& checkpoint, const std::filesystem::path& path) {
  // HDF5 1.10 crashes in its exit handler after a file has failed to close, as on a full disk.
  H5dont_atexit();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);

  const std::string name = path.filename();
  const std::string index = path.filename().replace_extension(".xdmf");
  if (name.empty() || name == index)
    throw Error("cannot export to {}: name a .h5 file", path.native());
  const auto folder = std::filesystem::absolute(path).parent_path();
  const auto disk = store::posix_disk(folder);
  const std::string tag = std::to_string(::getpid());
  try {
    // HDF5 writes into the draft by its name; syncing any descriptor of a file syncs all of it.
    store::replace_file(*disk, name, tag, [&](store::Disk::Writer&) {
      write_file(checkpoint, folder / store::draft_path(name, tag));
    });
    store::replace_file(*disk, index, tag, xdmf_index(checkpoint.manifest(), name));
  } catch (const Error& error) {
    throw Error("cannot export to {}: {}", path.native(), error.what());
  }
}

}  // namespace bellows::hdf5
