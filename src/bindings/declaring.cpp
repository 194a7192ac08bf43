// The C interface, up to bellows_run().

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <memory>
#include <type_traits>
#include <utility>

#include "base/own_data.hpp"
#include "bellows/hdf5.hpp"
#include "bindings/c_program.hpp"
#include "bindings/derived_type.hpp"

namespace bellows::bindings {

std::string_view name_of(bellows_type type) {
  constexpr std::array<std::string_view, 5> kNames{"f64", "f32", "i64", "i32", "u8"};
  return static_cast<std::size_t>(type) < kNames.size() ? kNames[type] : "";
}

namespace {

bool require(bellows_program* program, bool holds, const char* mistake) {
  if (!holds && program->mistake.empty()) program->mistake = mistake;
  return holds;
}

Halo from_c(const bellows_halo& halo) {
  return {.corners = halo.corners,
          .below = std::to_array(halo.below),
          .above = std::to_array(halo.above)};
}

Triple triple(const std::int64_t* values) {
  return values == nullptr ? Triple{} : Triple{values[0], values[1], values[2]};
}

template <class Spec>
std::uint32_t append(std::vector<Spec>& specs, Spec spec) {
  specs.push_back(std::move(spec));
  return static_cast<std::uint32_t>(specs.size() - 1);
}

template <class T>
T outside_of(bellows_program* program, const bellows_field_options& options) {
  const std::int64_t integer = options.integer_outside;
  if constexpr (std::is_floating_point_v<T>) {
    return integer != 0 ? static_cast<T>(integer) : static_cast<T>(options.outside);
  } else {
    if (!require(program, std::abs(options.outside) < 0x1p53,
                 "`outside` is a double, with too few digits for this integer: use "
                 "`integer_outside`"))
      return 0;
    const auto value = integer != 0 ? integer : static_cast<std::int64_t>(options.outside);
    require(program, std::in_range<T>(value), "a field's outside value does not fit its type");
    return static_cast<T>(value);
  }
}

grid::FieldSpec field_of(bellows_program* program, const char* name, bellows_type type,
                         std::int64_t width, const bellows_field_options& options = {}) {
  require(program, !name_of(type).empty(), "a field's type is not a bellows_type");
  return with_type(name_of(type), [&]<class T>(T) {
    grid::FieldSpec spec = detail::field_spec<T>(name == nullptr ? "" : name);
    spec.outside = detail::to_bytes(outside_of<T>(program, options));
    spec.width = static_cast<std::size_t>(width);
    spec.element_bytes *= spec.width;
    return spec;
  });
}

grid::Kernel kernel_of(bellows_program* program, bellows_kernel* kernel, void* data) {
  require(program, kernel != nullptr, "a kernel is null");
  return [program, kernel, data](grid::KernelContext& context) {
    KernelCall call(*program, context);
    call.foreign.run([&] { kernel(&call.tile, data); });
  };
}

/// Null if there is no such phase.
grid::PhaseSpec* find(bellows_program* program, bellows_phase phase) {
  std::vector<grid::PhaseSpec>& phases = program->definition.phases;
  return require(program, phase.id < phases.size(), "a phase is used before it is declared")
             ? &phases[phase.id]
             : nullptr;
}

grid::FieldSpec* find(bellows_program* program, bellows_field field) {
  std::vector<grid::FieldSpec>& fields = program->definition.fields;
  return require(program, field.id < fields.size(), "a field is labelled before it is declared")
             ? &fields[field.id]
             : nullptr;
}

void add_handover(bellows_program* program, bellows_phase phase, bellows_field field,
                  bool is_of_items, const bellows_halo& reach) {
  grid::PhaseSpec* const spec = find(program, phase);
  if (spec != nullptr &&
      require(program, field.id < program->definition.fields.size(),
              "a phase sends or accumulates a field that this program did not declare"))
    program->definition.add_handover(*spec, field.id, is_of_items, from_c(reach));
}

void add_edge(bellows_program* program, bellows_field field, int edges, grid::EdgeSpec rule) {
  rule.field = field.id;
  rule.edges = static_cast<Edges>(edges);
  program->definition.edges.push_back(std::move(rule));
}

}  // namespace
}  // namespace bellows::bindings

using namespace bellows;
using namespace bellows::bindings;

bellows_program* bellows_create(int dimensions, const int64_t* extent, const bool* periodic) {
  auto* program = new bellows_program{.globals = Globals(detail::to_bytes(NoGlobals{}))};
  Grid& grid = program->definition.grid;
  if (extent != nullptr) grid.extent.assign(extent, extent + std::max(dimensions, 0));
  if (periodic != nullptr)
    std::copy_n(periodic, std::clamp(dimensions, 0, 3), grid.periodic.begin());
  return program;
}

void bellows_members(bellows_program* program, int64_t count) {
  program->definition.set_members(count);
}

void bellows_coordinates(bellows_program* program, const double* spacing, const double* origin,
                         const char* units) {
  Coordinates coordinates{.units = units != nullptr ? units : ""};
  if (spacing != nullptr) std::copy_n(spacing, 3, coordinates.spacing.begin());
  if (origin != nullptr) std::copy_n(origin, 3, coordinates.origin.begin());
  program->definition.coordinates = std::move(coordinates);
}

void* bellows_add_globals(bellows_program* program, size_t bytes) {
  program->globals.assign(std::string(bytes, '\0'));
  program->padding_of_globals = {};
  return program->globals.data();
}

bellows_field bellows_add_field(bellows_program* program, const char* name, bellows_type type,
                                const bellows_field_options* options) {
  const bellows_field_options chosen = options != nullptr ? *options : bellows_field_options{};
  grid::FieldSpec spec =
      field_of(program, name, type, chosen.width == 0 ? 1 : chosen.width, chosen);
  spec.staggered = std::to_array(chosen.staggered);
  spec.has_width = chosen.width != 0;
  spec.width_last = chosen.width_last;
  spec.set_coarsen(triple(chosen.coarsen));
  if (chosen.margin != nullptr) spec.margin = from_c(*chosen.margin);
  spec.has_fixed_layout = spec.margin.has_value();
  return {append(program->definition.fields, std::move(spec))};
}

bellows_field bellows_add_frames(bellows_program* program, const char* name, bellows_type type,
                                 int64_t count, const bellows_field_options* options) {
  const bellows_field frames = bellows_add_field(program, name, type, options);
  program->definition.fields[frames.id].frames = count;
  return frames;
}

void bellows_set_units(bellows_program* program, bellows_field field, const char* units) {
  if (auto* spec = find(program, field)) spec->units = units != nullptr ? units : "";
}

void bellows_name_component(bellows_program* program, bellows_field field, const char* name) {
  if (auto* spec = find(program, field)) spec->components.emplace_back(name != nullptr ? name : "");
}

bellows_field bellows_add_list(bellows_program* program, const char* name, bellows_type type,
                               int64_t width) {
  grid::FieldSpec spec = field_of(program, name, type, width);
  spec.per_tile = true;
  return {append(program->definition.fields, std::move(spec))};
}

/// For the Python module alone, as is the next. Each result holds until the next call of its kind
/// with the same first argument.
extern "C" grid::CellType* bellows_make_record(bellows_program* program, bellows_field list) {
  grid::FieldSpec& spec = program->definition.fields[list.id];
  spec.type = "opaque";
  spec.width = 1;
  spec.outside.assign(spec.element_bytes, '\0');
  spec.cell = {.number = spec.type, .bytes = spec.element_bytes};
  return &spec.cell;
}

extern "C" grid::CellType* bellows_add_member(grid::CellType* record, const char* name,
                                              const char* number, size_t offset, size_t bytes,
                                              size_t rank, const size_t* dims) {
  record->members.push_back({.name = name,
                             .offset = offset,
                             .dims = {dims, dims + rank},
                             .number = number,
                             .bytes = bytes});
  return &record->members.back();
}

/// For the Fortran module alone. Without a list, `mold` is of the type of the globals. gfortran
/// passes it as the address of its value, and then that of its type's table.
extern "C" void bellows_note_type(bellows_program* program, const void* const* mold, size_t bytes,
                                  const bellows_field* list) {
  const auto type = derived_type_of(mold[1], bytes);
  if (!type) return;
  if (list == nullptr) {
    program->padding_of_globals = Padding(*type);
    return;
  }
  *bellows_make_record(program, *list) = *type;
  program->definition.fields[list->id].clear_padding = Padding(*type);
}

void bellows_note_padding(bellows_program* program, const bellows_field* list, const void* mask,
                          size_t bytes) {
  const Padding padding(std::span(static_cast<const std::byte*>(mask), bytes));
  if (list == nullptr) {
    program->padding_of_globals = padding;
  } else if (auto* spec = find(program, *list);
             spec && spec->value_bytes() == 1 && padding.exists()) {
    spec->clear_padding = [=](std::byte* items, std::size_t count) {
      padding(items, count / bytes);
    };
  }
}

bellows_reduction bellows_add_reduction(bellows_program* program, bellows_combine combine,
                                        bellows_type type, int64_t size) {
  return bellows_add_named_reduction(program, nullptr, combine, type, size);
}

bellows_reduction bellows_add_named_reduction(bellows_program* program, const char* name,
                                              bellows_combine combine, bellows_type type,
                                              int64_t size) {
  static_assert(BELLOWS_MAX == static_cast<int>(Combine::kMax));
  require(program,
          (type == BELLOWS_DOUBLE || type == BELLOWS_INT64) && size >= 1 &&
              static_cast<unsigned>(combine) <= BELLOWS_MAX,
          "a reduction is a sum, minimum or maximum of at least one double or 64-bit integer");
  return {append(program->definition.reductions,
                 grid::ReductionSpec{static_cast<Combine>(combine), type == BELLOWS_INT64,
                                     static_cast<std::size_t>(size), name == nullptr ? "" : name})};
}

void bellows_per_member(bellows_program* program, bellows_reduction reduction) {
  if (require(program, reduction.id < program->definition.reductions.size(),
              "a reduction is used before it is declared"))
    program->definition.reduce_per_member(reduction.id);
}

bellows_phase bellows_sum_over_members(bellows_program* program, bellows_field field) {
  return {program->definition.add_sum_over_members(field.id).id};
}

void bellows_mirror(bellows_program* program, bellows_field field, int edges, int sign_count,
                    const int* signs) {
  grid::EdgeSpec rule{.kind = grid::EdgeSpec::Kind::kMirror};
  if (signs != nullptr && sign_count > 0) rule.signs.assign(signs, signs + sign_count);
  add_edge(program, field, edges, std::move(rule));
}

void bellows_extend(bellows_program* program, bellows_field field, int edges) {
  add_edge(program, field, edges, {.kind = grid::EdgeSpec::Kind::kExtend});
}

void bellows_edge(bellows_program* program, bellows_field field, int edges,
                  bellows_edge_function* function, void* data) {
  require(program, function != nullptr, "an edge function is null");
  const auto fill = [=](grid::KernelContext& context, const Box& ghosts, Edges edge) {
    KernelCall call(*program, context);
    const bellows_box box = to_c(ghosts);
    call.foreign.run([&] { function(&call.tile, &box, static_cast<int>(edge), data); });
  };
  add_edge(program, field, edges, {.kind = grid::EdgeSpec::Kind::kFunction, .function = fill});
}

void bellows_limit_tiles(bellows_program* program, const int64_t* least, const int64_t* most,
                         const int64_t* multiple_of) {
  program->definition.tile_limits = {triple(least), triple(most), triple(multiple_of)};
}

void bellows_add_start(bellows_program* program, bellows_kernel* kernel, void* data) {
  program->definition.starts.push_back(kernel_of(program, kernel, data));
}

void bellows_load(bellows_program* program, bellows_field field, const char* hdf5_file,
                  const char* dataset) {
  bellows_load_as(program, field, hdf5_file, dataset, nullptr, nullptr);
}

void bellows_load_as(bellows_program* program, bellows_field field, const char* hdf5_file,
                     const char* dataset, const char* units, const double* missing) {
  bellows_load_member(program, field, hdf5_file, dataset, units, missing, nullptr);
}

void bellows_load_member(bellows_program* program, bellows_field field, const char* hdf5_file,
                         const char* dataset, const char* units, const double* missing,
                         const int64_t* member) {
  const std::vector<grid::FieldSpec>& fields = program->definition.fields;
  const bool is_plain = field.id < fields.size() && !fields[field.id].per_tile &&
                        !fields[field.id].frames && fields[field.id].width == 1;
  if (!require(program, is_plain, "only a field with one number in each cell can be loaded") ||
      !require(program, hdf5_file != nullptr && dataset != nullptr,
               "the name of a file or dataset to load is null"))
    return;
  hdf5::load(program->definition, field.id,
             {hdf5_file, dataset, units != nullptr ? units : "",
              missing != nullptr ? std::optional(*missing) : std::nullopt,
              member != nullptr ? std::optional(*member) : std::nullopt});
}

bellows_phase bellows_add_phase(bellows_program* program, const char* name, bellows_kernel* kernel,
                                void* data) {
  return {append(program->definition.phases,
                 grid::PhaseSpec{.name = name == nullptr ? "" : name,
                                 .kernel = kernel_of(program, kernel, data)})};
}

void bellows_uses(bellows_program* program, bellows_phase phase, bellows_access access,
                  bellows_field field) {
  static_assert(BELLOWS_READS == static_cast<int>(grid::Access::kRead) &&
                BELLOWS_OVERWRITES == static_cast<int>(grid::Access::kOverwrite));
  require(program, access >= BELLOWS_READS && access <= BELLOWS_OVERWRITES,
          "a phase's use of a field is not a bellows_access");
  if (auto* spec = find(program, phase))
    spec->uses.push_back({field.id, static_cast<grid::Access>(access)});
}

void bellows_reads(bellows_program* program, bellows_phase phase, bellows_field field,
                   bellows_halo halo) {
  if (auto* spec = find(program, phase))
    spec->uses.push_back({field.id, grid::Access::kRead, from_c(halo)});
}

void bellows_swaps(bellows_program* program, bellows_phase phase, bellows_field first,
                   bellows_field second) {
  for (const bellows_field field : {first, second})
    bellows_uses(program, phase, BELLOWS_READS, field);
  if (auto* spec = find(program, phase)) spec->swaps.emplace_back(first.id, second.id);
}

void bellows_discards(bellows_program* program, bellows_phase phase, bellows_field field) {
  bellows_uses(program, phase, BELLOWS_READS, field);
  if (auto* spec = find(program, phase)) spec->discards.push_back(field.id);
}

void bellows_reduces(bellows_program* program, bellows_phase phase, bellows_reduction reduction) {
  if (auto* spec = find(program, phase)) spec->reductions.push_back(reduction.id);
}

void bellows_any_box(bellows_program* program, bellows_phase phase) {
  if (auto* spec = find(program, phase)) spec->any_box = true;
}

void bellows_appends(bellows_program* program, bellows_phase phase, bellows_field list) {
  if (auto* spec = find(program, phase)) spec->appends.push_back(list.id);
}

void bellows_sends(bellows_program* program, bellows_phase phase, bellows_field list,
                   bellows_halo reach) {
  add_handover(program, phase, list, /*is_of_items=*/true, reach);
}

void bellows_accumulates(bellows_program* program, bellows_phase phase, bellows_field field,
                         bellows_halo reach) {
  add_handover(program, phase, field, /*is_of_items=*/false, reach);
}

void bellows_expect_steps(bellows_program* program, int64_t steps) {
  program->definition.expected_steps = static_cast<std::uint64_t>(steps);
}

void bellows_stop_after(bellows_program* program, int64_t steps) {
  program->definition.most_steps = static_cast<std::uint64_t>(steps);
  bellows_expect_steps(program, steps);
}

void bellows_return_on_failure(bellows_program* program) {
  program->returns_on_failure = true;
}

void bellows_keep_with_loop(bellows_program* program, unsigned key) {
  program->key_of_loop = key;
}

/// They outlive their program.
[[BELLOWS_OWN_DATA]] static std::unique_ptr<Globals> final_globals;

int bellows_run(bellows_program* program, bellows_body* body, void* data) {
  const std::shared_ptr<bellows_program> owner(program);
  require(program, body != nullptr, "the loop's body is null");
  if (!program->mistake.empty()) {
    fmt::print(stderr, "bellows: {}\n", program->mistake);
    return EXIT_FAILURE;
  }
  program->definition.first_globals = program->globals.bytes(program->padding_of_globals);
  program->definition.loop = [=](grid::LoopContext& context) {
    bellows_loop loop{program->definition,
                      context,
                      Globals(context.globals),
                      program->padding_of_globals,
                      ForeignCall(program->returns_on_failure),
                      {program->key_of_loop}};
    const Swapped while_running(loop.kept);
    bool goes_on = false;
    loop.foreign.run([&] { goes_on = body(&loop, data); });
    loop.hand_in_globals();
    return goes_on;
  };
  std::optional<std::string> last;
  const int status = node::run_program({owner, &program->definition}, last);
  final_globals = last ? std::make_unique<Globals>(*last) : nullptr;
  return status;
}

const void* bellows_final_globals(void) {
  return final_globals ? final_globals->data() : nullptr;
}
