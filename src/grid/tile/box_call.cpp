#include "grid/tile/box_call.hpp"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "bellows/tile.hpp"
#include "grid/slip.hpp"
#include "grid/tile/normal_form.hpp"
#include "grid/user_code.hpp"

namespace bellows::grid {
namespace {

/// Well over what a tile's lists and output may hold, which is checked once they are delivered.
constexpr std::size_t kMaxResultBytes = std::size_t{256} << 20;

/// In all the fields of a phase, at least. A call costs about a fiftieth of computing so much, and
/// twice as much fits the second cache of any server.
constexpr Index kSlabBytes = 192 << 10;

/// Which zero wins a minimum or a maximum depends on their order, so none keeps its sign.
template <class T>
void combine_as(Combine how, std::byte* into, const ReductionValues& values) {
  const std::span from(reinterpret_cast<const T*>(values.data()), values.size() / sizeof(T));
  for (std::size_t i = 0; i < from.size(); ++i) {
    T& partial = reinterpret_cast<T*>(into)[i];
    detail::combine(how, partial, from[i]);
    if (partial == 0) partial = 0;
  }
}

void combine(const ReductionSpec& spec, std::byte* into, const ReductionValues& values) {
  spec.integer ? combine_as<std::int64_t>(spec.combine, into, values)
               : combine_as<double>(spec.combine, into, values);
}

}  // namespace

Box points_of(const FieldSpec& field, Box box, const Box& whole) {
  for (int d = 0; d < 3; ++d)
    box.upper[d] += field.staggered[d] && box.upper[d] == whole.upper[d] ? 1 : 0;
  return box;
}

std::vector<Box> slabs_of(const BoxPlan& plan, const Box& tile) {
  const Grid& grid = plan.definition.grid;
  const int d = static_cast<int>(grid.extent.size()) - 1;
  std::size_t cell_bytes = 0;
  for (std::size_t field = 0; field < plan.access.size(); ++field) {
    const FieldSpec& spec = plan.definition.fields[field];
    if (plan.access[field] != Access::kNone && !spec.per_tile) cell_bytes += spec.element_bytes;
  }
  const Index bytes = tile.cells() * static_cast<Index>(cell_bytes);
  const Index count = std::min(tile.size(d), bytes / kSlabBytes);
  if (count < 2 || !plan.phase.reductions.empty() || !may_cut_tiles(plan.definition, plan.phase))
    return {tile};
  const Index margin = grid.periodic[d] ? 0 : std::ranges::max(plan.halos, {}, &Halo::depth).depth;
  std::vector<Box> slabs{tile};
  for (Index nth = 1; nth < count; ++nth) {
    const Index cut = tile.lower[d] + nth * tile.size(d) / count;
    if (cut < margin || cut > grid.extent[d] - margin) continue;
    slabs.back().upper[d] = cut;
    slabs.emplace_back(tile).lower[d] = cut;
  }
  return slabs;
}

void BoxResults::add(std::uint32_t list, std::int64_t order, std::string_view bytes) {
  items_.push_back({list, order, bytes_.size(), bytes.size()});
  bytes_ += bytes;
  if (bytes_.size() + items_.size() * sizeof(Item) > kMaxResultBytes) {
    throw beyond_limit(fmt::format(
        "it appended or emitted over {} MiB on one tile: keep that much data in a field",
        kMaxResultBytes >> 20));
  }
}

std::string_view BoxResults::bytes_of(const Item& item) const {
  return std::string_view(bytes_).substr(item.begin, item.size);
}

void BoxResults::fold() {
  while (folded_ < partials_.size()) {
    const auto next = partials_.begin() + static_cast<std::ptrdiff_t>(folded_);
    const auto same =
        std::ranges::find(partials_.begin(), next, next->reduction, &Reduced::reduction);
    if (same == next) {
      ++folded_;
    } else {
      combine(*same->spec, same->values.data(), next->values);
      partials_.erase(next);
    }
  }
}

void BoxResults::merge(BoxResults other) {
  for (const Item& item : other.items_) add(item.list, item.order, other.bytes_of(item));
  std::ranges::move(other.partials_, std::back_inserter(partials_));
  fold();
}

void BoxResults::deliver(KernelContext& tile) {
  std::ranges::sort(items_, {}, [this](const Item& item) {
    return std::tuple(item.list, item.order, bytes_of(item));
  });
  for (const Item& item : items_) {
    item.list == kNoId ? tile.emit(bytes_of(item))
                       : tile.append(item.list, item.order, bytes_of(item));
  }
  for (const Reduced& partial : partials_)
    combine(*partial.spec, tile.partial(partial.reduction), partial.values);
  *this = {};
}

BoxCall::BoxCall(const BoxPlan& plan, KernelContext& tile, const Box& part, BoxResults& results)
    : KernelContext(tile), plan_(plan), tile_(tile), results_(results) {
  box = part;
  results.fold();
}

// In place and with no division, since this is a good part of what a small call costs.
void BoxCall::narrow(RawView& view, std::uint32_t field, bool is_destination) const {
  const FieldSpec& spec = plan_.definition.fields[field];
  const std::size_t bytes = spec.width == 1 ? spec.element_bytes : spec.value_bytes();
  view.first += view.offset(box.lower) * static_cast<Index>(bytes);
  const Halo& halo = plan_.halos[field];
  for (int d = 0; d < 3; ++d) {
    const Index last_point = box.upper[d] + (spec.staggered[d] ? 1 : 0);
    const Index upper = box.upper[d] == whole.upper[d] ? last_point : box.upper[d];
    view.box.lower[d] = box.lower[d];
    view.box.upper[d] = upper;
    view.has_face_above[d] = upper < last_point;
    view.allowed.lower[d] = box.lower[d] - (is_destination ? 0 : halo.below[d]);
    view.allowed.upper[d] = is_destination ? upper : last_point + halo.above[d];
  }
  view.allows_corners = halo.corners || halo.depth == 0;
}

RawView BoxCall::read(std::uint32_t field) {
  RawView view = tile_.read(field);
  narrow(view, field, plan_.access[field] == Access::kUpdate);
  return view;
}

RawView BoxCall::write(std::uint32_t field) {
  RawView view = tile_.write(field);
  narrow(view, field, true);
  return view;
}

bool BoxCall::appends_to(std::uint32_t field) const {
  return std::ranges::count(plan_.phase.appends, field) > 0;
}

const AlignedBytes& BoxCall::read_list(std::uint32_t field) {
  if (appends_to(field)) {
    throw Error("it read '{}', to which it may only append", plan_.definition.fields[field].name);
  }
  return tile_.read_list(field);
}

AlignedBytes& BoxCall::write_list(std::uint32_t) {
  throw Error("it changed a list, but with any_box() it may only append: declare appends()");
}

void BoxCall::append(std::uint32_t field, std::int64_t order, std::string_view item) {
  if (!appends_to(field))
    throw Error("it appended to a list without declaring so: add appends() to the phase");
  Bytes normal(item);  // Its bytes decide its place among those of the same order.
  normalise(plan_.definition.fields[field], std::as_writable_bytes(std::span(normal)));
  results_.add(field, order, normal);
}

std::byte* BoxCall::partial(std::uint32_t reduction) {
  for (BoxResults::Reduced& own : std::span(results_.partials_).subspan(results_.folded_)) {
    if (own.reduction == reduction) return own.values.data();
  }
  if (std::ranges::count(plan_.phase.reductions, reduction) == 0)
    throw Error("it used a reduction without declaring so: add reduces() to the phase");
  const ReductionSpec& spec = plan_.definition.reductions[reduction];
  results_.partials_.push_back({reduction, &spec, identity_of(spec)});
  return results_.partials_.back().values.data();
}

const std::string& BoxCall::draft(FileKind, std::string_view name) {
  throw breach(fmt::format(
      "it asked for the file '{}', but with any_box() its calls are on boxes of any shape: write "
      "files in a phase without that",
      one_line(name.substr(0, 200))));
}

void BoxCall::emit(std::string_view line) {
  results_.add(kNoId, 0, line);
}

}  // namespace bellows::grid
