// What a kernel calls of the C interface.

#include <algorithm>

#include "base/check.hpp"
#include "bellows/tile.hpp"
#include "bindings/c_program.hpp"
#include "grid/tile/edges.hpp"
#include "node/draws.hpp"

namespace bellows::bindings {

bellows_box to_c(const Box& box) {
  bellows_box result{};
  std::ranges::copy(box.lower, result.lower);
  std::ranges::copy(box.upper, result.upper);
  return result;
}

KernelCall::KernelCall(const bellows_program& program, grid::KernelContext& lent)
    : definition(program.definition),
      context(lent),
      globals(lent.globals),
      tile{to_c(lent.box),   static_cast<std::int64_t>(lent.step),
           globals.data(),   this,
           to_c(lent.whole), lent.member},
      foreign(program.returns_on_failure) {}

void check_reduction(const grid::Definition& definition, bellows_reduction reduction,
                     std::int64_t element, bool is_integer) {
  if (reduction.id >= definition.reductions.size()) {
    throw Error("it used a reduction that this program did not declare");
  }
  const grid::ReductionSpec& spec = definition.reductions[reduction.id];
  if (spec.integer != is_integer) {
    throw Error("it took a reduction of {} for one of {}", spec.integer ? "integers" : "reals",
                is_integer ? "integers" : "reals");
  }
  if (element < 0 || static_cast<std::size_t>(element) >= spec.size) {
    throw Error("it went beyond the {} elements of a reduction", spec.size);
  }
}

namespace {

KernelCall& call_of(const bellows_tile* tile) {
  return *static_cast<KernelCall*>(tile->runtime);
}

/// An item is hashed while it is in transit too, where nothing else knows its type.
std::string bytes_of(const KernelCall& call, bellows_field list, const void* item) {
  const std::vector<grid::FieldSpec>& fields = call.definition.fields;
  if (list.id >= fields.size()) throw Error("it used a field that this program did not declare");
  const grid::FieldSpec& spec = fields[list.id];
  std::string bytes(static_cast<const char*>(item), spec.element_bytes);
  if (spec.clear_padding)
    spec.clear_padding(reinterpret_cast<std::byte*>(bytes.data()), spec.width);
  return bytes;
}

grid::RawView raw_view(const bellows_tile* tile, bellows_field field, bool is_for_writing) {
  grid::KernelContext& context = call_of(tile).context;
  return is_for_writing ? context.write(field.id) : context.read(field.id);
}

bellows_view view_of(const bellows_tile* tile, bellows_field field, bellows_type type,
                     bool is_for_writing) {
  const grid::RawView raw = raw_view(tile, field, is_for_writing);
  const grid::Definition& definition = call_of(tile).definition;
  const grid::FieldSpec& spec = definition.fields[field.id];
  if (spec.type != name_of(type)) {
    throw Error("it took '{}' for a field of {}, but it is of {}", spec.name, name_of(type),
                spec.type);
  }
  const Index cell = spec.width_last ? 1 : raw.width;
  return {
      .data = raw.first,
      .array = raw.first + raw.offset(raw.bounds.lower) * static_cast<Index>(spec.value_bytes()),
      .box = to_c(raw.box),
      .bounds = to_c(raw.bounds),
      .stride = {cell, cell * raw.stride_j, cell * raw.stride_k, std::max<Index>(raw.stride_m, 1)},
      .width = raw.width,
      .dimensions = static_cast<int>(definition.grid.extent.size()),
      .width_last = spec.width_last,
      .is_for_writing = is_for_writing,
      .field = field,
      .tile = tile};
}

template <class T>
void reduce(const bellows_tile* tile, bellows_reduction reduction, Index element, T value) {
  call_of(tile).foreign.serve([&] {
    const KernelCall& call = call_of(tile);
    check_reduction(call.definition, reduction, element, std::is_integral_v<T>);
    detail::combine(call.definition.reductions[reduction.id].combine,
                    reinterpret_cast<T*>(call.context.partial(reduction.id))[element], value);
  });
}

}  // namespace
}  // namespace bellows::bindings

using namespace bellows;
using namespace bellows::bindings;

bellows_view bellows_read(const bellows_tile* tile, bellows_field field, bellows_type type) {
  return call_of(tile).foreign.serve([&] { return view_of(tile, field, type, false); });
}

bellows_view bellows_write(const bellows_tile* tile, bellows_field field, bellows_type type) {
  return call_of(tile).foreign.serve([&] { return view_of(tile, field, type, true); });
}

bellows_box bellows_box_of(const bellows_tile* tile, bellows_field field) {
  return call_of(tile).foreign.serve([&] { return to_c(raw_view(tile, field, false).box); });
}

void bellows_check_bounds(const bellows_view* view, int64_t i, int64_t j, int64_t k, int64_t m) {
  call_of(view->tile).foreign.serve([&] {
    detail::check_bounds(raw_view(view->tile, view->field, view->is_for_writing), {i, j, k}, m);
  });
}

const void* bellows_read_list(const bellows_tile* tile, bellows_field list, int64_t* count) {
  *count = 0;
  return call_of(tile).foreign.serve([&] {
    const KernelCall& call = call_of(tile);
    const grid::AlignedBytes& bytes = call.context.read_list(list.id);
    *count = static_cast<int64_t>(bytes.size() / call.definition.fields[list.id].element_bytes);
    return bytes.data();
  });
}

void* bellows_write_list(const bellows_tile* tile, bellows_field list, int64_t count) {
  return call_of(tile).foreign.serve([&] {
    const KernelCall& call = call_of(tile);
    grid::AlignedBytes& bytes = call.context.write_list(list.id);
    if (count < 0 || count > INT32_MAX) throw Error("it gave a list {} items", count);
    bytes.resize(count * call.definition.fields[list.id].element_bytes);
    return bytes.data();
  });
}

void bellows_append(const bellows_tile* tile, bellows_field list, const void* item, int64_t order) {
  KernelCall& call = call_of(tile);
  call.foreign.serve([&] { call.context.append(list.id, order, bytes_of(call, list, item)); });
}

void bellows_send(const bellows_tile* tile, bellows_field list, int64_t i, int64_t j, int64_t k,
                  const void* item) {
  KernelCall& call = call_of(tile);
  call.foreign.serve([&] { call.context.send(list.id, {i, j, k}, bytes_of(call, list, item)); });
}

void bellows_reduce(const bellows_tile* tile, bellows_reduction reduction, int64_t element,
                    double value) {
  reduce(tile, reduction, element, value);
}

void bellows_reduce_integer(const bellows_tile* tile, bellows_reduction reduction, int64_t element,
                            int64_t value) {
  reduce(tile, reduction, element, value);
}

void* bellows_scratch(const bellows_tile* tile, int64_t count, size_t size) {
  return call_of(tile).foreign.serve([&] { return call_of(tile).scratch.take(count, size); });
}

void bellows_tile_emit(const bellows_tile* tile, const char* line) {
  call_of(tile).foreign.serve(
      [&] { call_of(tile).context.emit(not_null(line, "a line to emit")); });
}

const char* bellows_tile_append_file(const bellows_tile* tile, const char* name) {
  return draft(call_of(tile).foreign, call_of(tile).context, bellows::grid::FileKind::kAppend,
               name);
}

const char* bellows_tile_replace_file(const bellows_tile* tile, const char* name) {
  return draft(call_of(tile).foreign, call_of(tile).context, bellows::grid::FileKind::kReplace,
               name);
}

/// For the Python module alone, in an edge function that has read `field`.
extern "C" bellows_halo bellows_halo_at_edge(const bellows_tile* tile, bellows_field field) {
  const Halo& halo = grid::halo_at_edge(call_of(tile).context, field.id);
  bellows_halo result{.corners = halo.corners};
  for (int d = 0; d < 3; ++d) {
    result.below[d] = halo.reach(d, -1);
    result.above[d] = halo.reach(d, 1);
  }
  return result;
}

/// For the Fortran module alone.
extern "C" void bellows_note_draw() {
  bellows::node::note_draw();
}
