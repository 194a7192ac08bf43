#include <fmt/ranges.h>

#include <cmath>
#include <cstring>

#include "base/check.hpp"
#include "bellows/hdf5.hpp"
#include "hdf5/handle.hpp"
#include "hdf5/number_type.hpp"

namespace bellows {
namespace hdf5 {
namespace {

/// Calls `use` with the open dataset, and says in any error which that was.
template <class Use>
auto with_dataset(const Hdf5Dataset& dataset, Use use) {
  const auto lock = lock_library();
  try {
    const Handle access(H5Pcreate(H5P_FILE_ACCESS));
    // Parallel file systems often refuse locks, and readers need none.
    checked(H5Pset_file_locking(*access, false, true));
    const Handle file(H5Fopen(dataset.path.c_str(), H5F_ACC_RDONLY, *access));
    const Handle data(H5Dopen2(*file, dataset.name.c_str(), H5P_DEFAULT));
    return use(*data);
  } catch (const Error& error) {
    throw Error("cannot read '{}' from {}: {}", dataset.name, dataset.path, error.what());
  }
}

std::vector<Index> extent_of(hid_t data) {
  const Handle space(H5Dget_space(data));
  std::vector<hsize_t> shape(checked(H5Sget_simple_extent_ndims(*space)));
  checked(H5Sget_simple_extent_dims(*space, shape.data(), nullptr));
  return {shape.rbegin(), shape.rend()};
}

/// The first `rank` of `values`, slowest first as HDF5 has them.
std::vector<hsize_t> reversed(const Triple& values, int rank) {
  return {values.rend() - rank, values.rend()};
}

void select(const Handle& space, const Triple& first, const Triple& size, int rank) {
  checked(H5Sselect_hyperslab(*space, H5S_SELECT_SET, reversed(first, rank).data(), nullptr,
                              reversed(size, rank).data(), nullptr));
}

void check_dataset(const Hdf5Dataset& dataset, const std::vector<Index>& extent,
                   const std::string& type) {
  with_dataset(dataset, [&](hid_t data) {
    if (const std::vector<Index> found = extent_of(data); found != extent) {
      throw Error("its shape is ({}), but the grid needs ({}), with x last",
                  fmt::join(found.rbegin(), found.rend(), ", "),
                  fmt::join(extent.rbegin(), extent.rend(), ", "));
    }
    const H5T_class_t stored = H5Tget_class(*Handle(H5Dget_type(data)));
    if (stored != H5T_INTEGER && stored != H5Tget_class(number_type(type).value())) {
      throw Error("it does not hold numbers that fit a field of {}", type);
    }
    check_sources(data);
  });
}

/// HDF5 calls an infinity too large, when it narrows this machine's own reals.
bool is_infinite(hid_t type, const void* number) {
  const auto as = [&]<class Real>(Real real) {
    std::memcpy(&real, number, sizeof real);
    return std::isinf(real);
  };
  return (H5Tequal(type, H5T_NATIVE_DOUBLE) > 0 && as(0.0)) ||
         (H5Tequal(type, H5T_NATIVE_LDOUBLE) > 0 && as(0.0L));
}

/// HDF5 silently puts the field's largest number in place of any that is larger.
H5T_conv_ret_t note_overflow(H5T_conv_except_t trouble, hid_t from, hid_t /*to*/, void* given,
                             void* /*result*/, void* has_overflowed) {
  const bool is_out_of_range =
      trouble == H5T_CONV_EXCEPT_RANGE_HI || trouble == H5T_CONV_EXCEPT_RANGE_LOW;
  if (is_out_of_range && !is_infinite(from, given)) *static_cast<bool*>(has_overflowed) = true;
  return H5T_CONV_UNHANDLED;
}

/// Whether a byte of any own cell has one of these bits.
bool has_bits(const grid::RawView& cells, std::size_t cell_bytes, std::size_t byte, int bits) {
  bool has_any = false;
  cells.box.for_each([&](Index i, Index j, Index k) {
    has_any |= (std::to_integer<int>(cells.first[cells.offset({i, j, k}) * cell_bytes + byte]) &
                bits) != 0;
  });
  return has_any;
}

/// Between integers of one size and opposite byte order, HDF5 only swaps bytes, whatever their
/// signs.
bool has_wrapped(hid_t data, hid_t wanted, const grid::RawView& cells) {
  const Handle stored(H5Dget_type(data));
  const std::size_t bytes = H5Tget_size(wanted);
  if (H5Tget_class(wanted) != H5T_INTEGER || H5Tget_class(*stored) != H5T_INTEGER ||
      H5Tget_size(*stored) != bytes || H5Tget_sign(*stored) == H5Tget_sign(wanted))
    return false;
  return has_bits(cells, bytes, H5Tget_order(wanted) == H5T_ORDER_LE ? bytes - 1 : 0, 0x80);
}

/// Reads the cells of `box`, and no others.
void read_box(const Hdf5Dataset& dataset, const Box& box, const std::string& type, bool is_bool,
              const grid::RawView& cells) {
  with_dataset(dataset, [&](hid_t data) {
    const Handle in_file(H5Dget_space(data));
    const int rank = checked(H5Sget_simple_extent_ndims(*in_file));
    if (rank < 1 || rank > 3) throw Error("it has {} dimensions", rank);
    const Triple size{box.size(0), box.size(1), box.size(2)};
    const Triple with_margin{cells.stride_j, cells.stride_k / cells.stride_j, size[2]};
    const Handle in_memory(H5Screate_simple(rank, reversed(with_margin, rank).data(), nullptr));
    select(in_file, box.lower, size, rank);
    select(in_memory, {}, size, rank);
    bool has_overflowed = false;
    const Handle transfer(H5Pcreate(H5P_DATASET_XFER));
    checked(H5Pset_type_conv_cb(*transfer, note_overflow, &has_overflowed));
    const hid_t wanted = number_type(type).value();
    checked(H5Dread(data, wanted, *in_memory, *in_file, *transfer, cells.first));
    if (has_overflowed || has_wrapped(data, wanted, cells) ||
        (is_bool && has_bits(cells, 1, 0, 0xfe)))
      throw Error("it holds a number that does not fit a field of {}", is_bool ? "bool" : type);
    check_sources(data, *in_file);
  });
}

}  // namespace

void load(grid::Definition& definition, std::uint32_t field, const Hdf5Dataset& dataset,
          bool is_bool) {
  const grid::FieldSpec& spec = definition.fields.at(field);
  std::vector<Index> extent = definition.grid.extent;
  for (std::size_t d = 0; d < extent.size() && d < 3; ++d) extent[d] += spec.staggered[d] ? 1 : 0;
  definition.preflights.emplace_back(
      [=, type = spec.type] { check_dataset(dataset, extent, type); });
  definition.starts.emplace_back([=, type = spec.type](grid::KernelContext& tile) {
    const grid::RawView cells = tile.write(field);
    read_box(dataset, cells.box, type, is_bool, cells);
  });
}

}  // namespace hdf5

std::vector<Index> extent_of(const Hdf5Dataset& dataset) {
  return hdf5::with_dataset(dataset, [](hid_t data) { return hdf5::extent_of(data); });
}

}  // namespace bellows
