#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>

#include "grid/coarse.hpp"
#include "hdf5/labelled_array.hpp"

namespace bellows::hdf5 {
namespace {

/// Puts a value into a cell of a field, unless it does not fit.
using Store = bool (*)(Number value, std::byte* cell);

template <class T>
bool store_as(Number value, std::byte* cell) {
  if constexpr (std::is_integral_v<T>) {
    if (!(value >= std::numeric_limits<T>::min() && value <= std::numeric_limits<T>::max()))
      return false;
  }
  const auto narrowed = static_cast<T>(value);
  std::memcpy(cell, &narrowed, sizeof narrowed);
  return std::is_integral_v<T> ? narrowed == value : std::isinf(narrowed) == std::isinf(value);
}

/// Fills one field from one dataset.
class Loader {
 public:
  Loader(Hdf5Dataset dataset, std::vector<Index> extent, std::optional<Index> members,
         std::string type)
      : dataset_(std::move(dataset)),
        extent_(std::move(extent)),
        members_(members),
        type_(std::move(type)) {
    const std::map<std::string, Store> stores{
        {"f32", store_as<float>},        {"f64", store_as<double>},
        {"i8", store_as<std::int8_t>},   {"u8", store_as<std::uint8_t>},
        {"i16", store_as<std::int16_t>}, {"u16", store_as<std::uint16_t>},
        {"i32", store_as<std::int32_t>}, {"u32", store_as<std::uint32_t>},
        {"i64", store_as<std::int64_t>}, {"u64", store_as<std::uint64_t>},
        {"bool", store_as<bool>}};
    if (stores.contains(type_)) store_ = stores.at(type_);
  }

  /// Throws whatever fill() would for any tile.
  void check() const {
    about(dataset_, [&] {
      const LabelledArray array = open(0);
      array.check_whole();
      array.verify();
      if (array.is_plainly(type_)) return;
      Box whole;
      std::ranges::copy(extent_, whole.upper.begin());
      std::array<std::byte, sizeof(Number)> unused{};
      const Index sources = dataset_.member ? 1 : array.members().value_or(1);
      for (Index member = 0; member < sources; ++member)
        read(open(member), whole, [&](const Triple&) { return unused.data(); });
    });
  }

  void fill(Index member, const grid::RawView& cells, std::size_t cell_bytes) const {
    about(dataset_, [&] {
      read(open(member), cells.box,
           [&](const Triple& cell) { return cells.first + cells.offset(cell) * cell_bytes; });
    });
  }

 private:
  /// What that member is to have.
  LabelledArray open(Index member) const {
    Hdf5Dataset dataset = dataset_;
    if (members_ && !dataset_.member) dataset.member = member;
    LabelledArray array(dataset, std::ssize(extent_), Form::kGrid,
                        dataset_.member ? MemberChoice::kByNumber : MemberChoice::kInOrder);
    if (!dataset_.member && array.members() && array.members() != members_) {
      throw Error(
          "it has {} members, but the program has {}; to load one into all, give load() that "
          "member",
          *array.members(), members_.value_or(0));
    }
    if (const std::vector<Index> found = array.extent(); found != extent_) {
      throw Error("its shape is ({}), but the grid needs ({}), with x last",
                  fmt::join(found.rbegin(), found.rend(), ", "),
                  fmt::join(extent_.rbegin(), extent_.rend(), ", "));
    }
    if (store_ == nullptr || !(type_.starts_with('f') || array.holds_integers()))
      throw Error("it does not hold numbers that fit a field of {}", type_);
    return array;
  }

  /// Puts each cell of `box` where `place` says. It reads whole rows, a bounded number at a time.
  void read(const LabelledArray& array, const Box& box, const auto& place) const {
    constexpr Index kBlockCells = 1 << 20;
    const Index rows = std::max<Index>(kBlockCells / box.size(0), 1);
    const Index planes = std::max<Index>(rows / box.size(1), 1);
    for (Index z = box.lower[2]; z < box.upper[2]; z += planes) {
      for (Index y = box.lower[1]; y < box.upper[1]; y += rows) {
        const Box block{
            {box.lower[0], y, z},
            {box.upper[0], std::min(y + rows, box.upper[1]), std::min(z + planes, box.upper[2])}};
        const std::vector<Number> values = array.read(block);
        auto next = values.begin();
        block.for_each([&](Index i, Index j, Index k) {
          const Number value = *next++;
          if (store_(value, place({i, j, k}))) return;
          throw Error("it holds {}, which does not fit a field of {}", static_cast<double>(value),
                      type_);
        });
      }
    }
  }

  Hdf5Dataset dataset_;
  std::vector<Index> extent_;
  std::optional<Index> members_;
  std::string type_;
  Store store_ = nullptr;
};

}  // namespace

void load(grid::Definition& definition, std::uint32_t field, const Hdf5Dataset& dataset,
          bool is_bool) {
  const grid::FieldSpec& spec = definition.fields.at(field);
  std::vector<Index> extent = definition.grid.extent;
  const Box points = grid::all_points_of(definition.grid, spec);
  for (std::size_t d = 0; d < extent.size() && d < 3; ++d) extent[d] = points.upper[d];
  const Loader loader(dataset, extent, definition.members, is_bool ? "bool" : spec.type);
  definition.preflights.emplace_back([=] { loader.check(); });
  definition.starts.emplace_back([=, cell_bytes = spec.element_bytes](grid::KernelContext& tile) {
    loader.fill(tile.member, tile.write(field), cell_bytes);
  });
}

}  // namespace bellows::hdf5
