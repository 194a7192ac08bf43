#include "hdf5/skeleton.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>

#include "base/check.hpp"
#include "grid/labels.hpp"
#include "grid/loop/snapshot_request.hpp"
#include "hdf5/handle.hpp"
#include "hdf5/naming.hpp"
#include "hdf5/number_type.hpp"
#include "hdf5/sparse_image.hpp"

namespace bellows::hdf5 {
namespace {

using Shape = std::vector<hsize_t>;

/// Large arrays begin on a page.
constexpr hsize_t kPage = 4096;
constexpr hsize_t kLarge = 16 * kPage;

/// The slowest dimension first, as HDF5 has it.
Shape reversed(const Triple& triple, int dimensions) {
  return {triple.rend() - dimensions, triple.rend()};
}

Handle space_of(const Shape& shape) {
  return Handle(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), nullptr));
}

/// The type of a cell's items. Its dimensions are added to `shape`.
Handle type_of(const wire::CellType& cell, Shape& shape) {
  shape.insert(shape.end(), cell.dims().begin(), cell.dims().end());
  const auto as_bytes = [&] {
    shape.push_back(cell.bytes());
    return Handle(H5Tcopy(H5T_NATIVE_UINT8));
  };
  if (cell.members().empty()) {
    if (cell.number() == "opaque") return as_bytes();
    const auto number = number_type(cell.number());
    if (!number) throw Error("a field has the unknown type '{}'", cell.number());
    return Handle(H5Tcopy(*number));
  }
  Handle compound(H5Tcreate(H5T_COMPOUND, cell.bytes()));
  for (const wire::CellType& member : cell.members()) {
    Shape dims;
    const Handle item = type_of(member, dims);
    const Handle type(dims.empty() ? H5Tcopy(*item)
                                   : H5Tarray_create2(*item, dims.size(), dims.data()));
    // An empty member may lie where another does, which HDF5 cannot express.
    if (H5Tinsert(*compound, member.name().c_str(), member.offset(), *type) < 0) return as_bytes();
  }
  return compound;
}

Handle type_of(const wire::FieldSchema& field, Shape& shape) {
  const hsize_t width = std::max(1U, field.width());
  if (field.width() > 0) shape.insert(field.width_last() ? shape.begin() : shape.end(), width);
  wire::CellType cell = field.cell();
  if (!field.has_cell()) {
    cell.set_number(field.type());
    cell.set_bytes(field.element_bytes() / width);
  }
  return type_of(cell, shape);
}

Handle create_dataset(hid_t file, const std::string& name, hid_t type, const Shape& shape) {
  const Handle link(H5Pcreate(H5P_LINK_CREATE));
  checked(H5Pset_create_intermediate_group(*link, 1));
  const Handle storage(H5Pcreate(H5P_DATASET_CREATE));
  checked(H5Pset_alloc_time(*storage, H5D_ALLOC_TIME_EARLY));
  checked(H5Pset_fill_time(*storage, H5D_FILL_TIME_NEVER));
  checked(H5Pset_obj_track_times(*storage, false));
  return Handle(
      H5Dcreate2(file, name.c_str(), type, *space_of(shape), *link, *storage, H5P_DEFAULT));
}

void create_group(hid_t file, const std::string& name) {
  if (checked(H5Lexists(file, name.c_str(), H5P_DEFAULT)) > 0) return;
  const Handle options(H5Pcreate(H5P_GROUP_CREATE));
  checked(H5Pset_obj_track_times(*options, false));
  Handle(H5Gcreate2(file, name.c_str(), H5P_DEFAULT, *options, H5P_DEFAULT)).close();
}

void write_attribute(hid_t file, const char* name, hid_t type, const Shape& shape,
                     const void* values) {
  const Handle attribute(H5Acreate2(file, name, type, *space_of(shape), H5P_DEFAULT, H5P_DEFAULT));
  checked(H5Awrite(*attribute, type, values));
}

void write_attributes(hid_t file, const wire::Manifest& manifest,
                      const grid::Selection& selection) {
  const Step step = manifest.cursor().step();
  const Bytes globals = grid::globals_of(manifest);
  const double time = manifest.snapshot().time();
  write_attribute(file, "step", H5T_NATIVE_UINT64, {}, &step);
  write_attribute(file, "globals", H5T_NATIVE_UINT8, {globals.size()}, globals.data());
  if (manifest.snapshot().has_time()) write_attribute(file, "time", H5T_NATIVE_DOUBLE, {}, &time);
  if (const std::uint32_t member = manifest.snapshot().member(); manifest.snapshot().has_member())
    write_attribute(file, "member", H5T_NATIVE_UINT32, {}, &member);
  const auto write_triple = [&](const char* name, const Triple& triple) {
    const Shape values = reversed(triple, manifest.schema().extent_size());
    write_attribute(file, name, H5T_NATIVE_HSIZE, {values.size()}, values.data());
  };
  write_triple("tiles", selection.tiling().counts());
  write_triple("origin", selection.origin());
  write_triple("every", selection.every());
}

/// The number of items before each tile, and then of all.
using Table = std::vector<std::uint64_t>;

Table count_items(const grid::Selection& selection, int nth, const store::Cells& cells) {
  const wire::FieldSchema& field = selection.field(nth);
  Table table{0};
  for (TileId tile = selection.first_tile(); table.size() <= selection.tile_count(); ++tile) {
    const std::size_t bytes = cells(nth, tile)->size();
    if (field.element_bytes() == 0 || bytes % field.element_bytes() != 0)
      throw Damage("field {} of tile {} has the wrong size", field.name(), tile);
    table.push_back(table.back() + bytes / field.element_bytes());
  }
  return table;
}

/// Where an array lies that is left to the writers.
struct Hole {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
};

Hole leave_hole(hid_t file, const std::string& name, const wire::FieldSchema& field, Shape shape) {
  const hsize_t cell_bytes = hsize_t{field.element_bytes()} * std::max(1U, field.frames());
  const hsize_t bytes = std::reduce(shape.begin(), shape.end(), cell_bytes, std::multiplies());
  const Handle type = type_of(field, shape);
  if (field.frames() > 0) shape.insert(shape.begin(), field.frames());
  const Handle dataset = create_dataset(file, name, *type, shape);
  if (H5Dget_storage_size(*dataset) != bytes)
    throw Error("field {} has an unknown type", field.name());
  if (const Shape factors(field.coarsen().rbegin(), field.coarsen().rend()); !factors.empty())
    write_attribute(*dataset, "coarsen", H5T_NATIVE_HSIZE, {factors.size()}, factors.data());
  if (!field.units().empty()) write_text_attribute(*dataset, "units", field.units());
  return {bytes == 0 ? 0 : H5Dget_offset(*dataset), bytes};
}

std::string create_list_group(hid_t file, const wire::FieldSchema& field) {
  std::string group = "per_tile/" + field.name();
  create_group(file, "per_tile");
  if (field.name().find('/') == std::string::npos) create_group(file, group);
  return group;
}

/// Gives its offset.
std::uint64_t write_table(hid_t file, const std::string& name, const Table& table) {
  const Handle dataset = create_dataset(file, name, H5T_NATIVE_UINT64, {table.size()});
  checked(H5Dwrite(*dataset, H5T_NATIVE_UINT64, H5S_ALL, H5S_ALL, H5P_DEFAULT, table.data()));
  return H5Dget_offset(*dataset);
}

/// `holes` has the end of each by its beginning.
std::vector<std::pair<std::uint64_t, Bytes>> read_around(const SparseImage& image,
                                                         std::map<haddr_t, haddr_t> holes) {
  holes[image.size()] = image.size();
  std::vector<std::pair<std::uint64_t, Bytes>> pieces;
  std::uint64_t from = 0;
  for (const auto& [begin, end] : holes) {
    if (begin > from) image.read(from, pieces.emplace_back(from, Bytes(begin - from, '\0')).second);
    from = end;
  }
  return pieces;
}

Handle create_file(SparseImage& image) {
  const Handle creation(H5Pcreate(H5P_FILE_CREATE));
  checked(H5Pset_obj_track_times(*creation, false));
  const Handle access(H5Pcreate(H5P_FILE_ACCESS));
  // The oldest format allows no attribute over 64 KiB, and globals can be larger.
  checked(H5Pset_libver_bounds(*access, H5F_LIBVER_V18, H5F_LIBVER_V18));
  checked(H5Pset_alignment(*access, kLarge, kPage));
  return image.create_file(*creation, *access);
}

}  // namespace

store::Skeleton lay_out(const wire::Manifest& manifest, const store::Cells& cells) {
  const grid::Selection selection(manifest.schema(), manifest.snapshot());
  std::map<int, Table> tables;
  for (const int nth : selection.lists()) tables[nth] = count_items(selection, nth, cells);
  SparseImage image;
  const LibraryLock lock;
  Handle file = create_file(image);
  write_attributes(*file, manifest, selection);
  store::Skeleton skeleton{.offsets = std::vector<std::uint64_t>(selection.field_count())};
  std::map<haddr_t, haddr_t> holes;
  for (int nth = 0; nth < selection.field_count(); ++nth) {
    const wire::FieldSchema& field = selection.field(nth);
    if (selection.frame(nth) > 0) {
      const Index cells = selection.members() * Box{.upper = selection.extent(nth)}.cells();
      skeleton.offsets[nth] = skeleton.offsets[nth - 1] + cells * field.element_bytes();
      continue;
    }
    Hole hole;
    if (field.per_tile()) {
      const std::string group = create_list_group(*file, field);
      hole = leave_hole(*file, group + "/values", field, {tables[nth].back()});
      skeleton.offsets.push_back(write_table(*file, group + "/offsets", tables[nth]));
      skeleton.list_bytes += hole.bytes;
    } else {
      Shape shape = reversed(selection.extent(nth), manifest.schema().extent_size());
      if (selection.has_member_axis()) shape.insert(shape.begin(), selection.members());
      hole = leave_hole(*file, field.name(), field, shape);
    }
    skeleton.offsets[nth] = hole.offset;
    if (hole.bytes > 0) holes[hole.offset] = hole.offset + hole.bytes;
  }
  if (grid::is_labelled(manifest.schema()))
    skeleton.coordinates = name_axes(*file, manifest.schema(), selection);
  file.close();
  skeleton.size = std::max(image.size(), holes.empty() ? 0 : holes.rbegin()->second);
  skeleton.pieces = read_around(image, std::move(holes));
  return skeleton;
}

}  // namespace bellows::hdf5
