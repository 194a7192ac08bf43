// What the body of the time loop calls of the C interface.

#include <algorithm>
#include <array>
#include <vector>

#include "bellows/detail/bytes.hpp"
#include "bindings/c_program.hpp"
#include "grid/slip.hpp"

namespace bellows::bindings {
namespace {

/// Kernels see the globals as the body has left them, and an amendment may change them.
template <class Action>
void in_superstep(bellows_loop* loop, const Action& action) {
  loop->hand_in_globals();
  ForeignCall::set_current(nullptr);
  const Swapped while_waiting(loop->kept);
  action();
  ForeignCall::set_current(&loop->foreign);
  loop->globals.assign(loop->context.globals);
}

template <class T>
T element_of(const std::byte* values, Index element) {
  return detail::from_bytes<T>(
      {reinterpret_cast<const char*>(values) + element * sizeof(T), sizeof(T)});
}

template <class T>
T result(bellows_loop* loop, bellows_reduction reduction, Index element) {
  return loop->foreign.serve([&] {
    check_reduction(loop->definition, reduction, element, std::is_integral_v<T>);
    return element_of<T>(loop->context.result(reduction.id, loop->member), element);
  });
}

template <class Result>
Result cell_as(bellows_loop* loop, bellows_field field, const Triple& index, Index m) {
  return loop->foreign.serve([&] {
    const std::byte* cell = nullptr;
    in_superstep(loop, [&] { cell = loop->context.cell(field.id, index, m, loop->member); });
    const grid::FieldSpec& spec = loop->definition.fields[field.id];
    return with_type(spec.type,
                     [&]<class T>(T) { return static_cast<Result>(element_of<T>(cell, 0)); });
  });
}

}  // namespace
}  // namespace bellows::bindings

using namespace bellows;
using namespace bellows::bindings;

void bellows_run_phase(bellows_loop* loop, bellows_phase phase) {
  loop->foreign.serve([&] { in_superstep(loop, [&] { loop->context.run(Phase{phase.id}); }); });
}

void bellows_run_phase_on_frame(bellows_loop* loop, bellows_phase phase, int64_t frame) {
  loop->foreign.serve(
      [&] { in_superstep(loop, [&] { loop->context.run(Phase{phase.id}, frame); }); });
}

void bellows_choose_member(bellows_loop* loop, int64_t member) {
  loop->member = member == BELLOWS_ALL_MEMBERS ? std::nullopt : grid::WhichMember(member);
}

double bellows_result(bellows_loop* loop, bellows_reduction reduction, int64_t element) {
  return result<double>(loop, reduction, element);
}

int64_t bellows_result_integer(bellows_loop* loop, bellows_reduction reduction, int64_t element) {
  return result<std::int64_t>(loop, reduction, element);
}

double bellows_cell(bellows_loop* loop, bellows_field field, int64_t i, int64_t j, int64_t k,
                    int64_t m) {
  return cell_as<double>(loop, field, {i, j, k}, m);
}

/// For the Python module alone.
extern "C" int64_t bellows_cell_integer(bellows_loop* loop, bellows_field field, int64_t i,
                                        int64_t j, int64_t k, int64_t m) {
  return cell_as<std::int64_t>(loop, field, {i, j, k}, m);
}

void* bellows_gather(bellows_loop* loop, bellows_field field, int64_t* count) {
  if (count != nullptr) *count = 0;
  return loop->foreign.serve([&] {
    not_null(count, "the count of a gather");
    std::span<const std::byte> bytes;
    in_superstep(loop, [&] { bytes = loop->context.gather(field.id, loop->member); });
    const grid::FieldSpec& spec = loop->definition.fields[field.id];
    *count = std::ssize(bytes) /
             static_cast<int64_t>(spec.per_tile ? spec.element_bytes : spec.value_bytes());
    loop->gathered.assign(bytes.begin(), bytes.end());
    return loop->gathered.data();
  });
}

void bellows_scatter(bellows_loop* loop, bellows_field field, bellows_type type, const void* values,
                     int64_t count) {
  loop->foreign.serve([&] {
    const std::vector<grid::FieldSpec>& fields = loop->definition.fields;
    if (field.id >= fields.size() || fields[field.id].type != name_of(type) || count < 0)
      throw grid::breach("it scattered values of another type than the field's, or to no field");
    if (count > 0) not_null(values, "the values to scatter");
    const std::span bytes(static_cast<const std::byte*>(values),
                          count * fields[field.id].value_bytes());
    in_superstep(loop, [&] { loop->context.scatter(field.id, bytes, loop->member); });
  });
}

void bellows_snapshot(bellows_loop* loop, int count, const bellows_field* fields,
                      const bellows_snapshot_options* options) {
  loop->foreign.serve([&] {
    const bellows_snapshot_options chosen =
        options != nullptr ? *options : bellows_snapshot_options{};
    Snapshot snapshot;
    if (chosen.series != nullptr) snapshot.series = chosen.series;
    if (chosen.box != nullptr)
      snapshot.box = {std::to_array(chosen.box->lower), std::to_array(chosen.box->upper)};
    if (chosen.time != nullptr) snapshot.time = *chosen.time;
    for (int d = 0; d < 3; ++d) snapshot.every[d] = chosen.every[d] == 0 ? 1 : chosen.every[d];
    if (count > 0) not_null(fields, "the fields of a snapshot");
    std::vector<std::uint32_t> ids(std::max(count, 0));
    std::transform(fields, fields + ids.size(), ids.begin(),
                   [](bellows_field field) { return field.id; });
    loop->hand_in_globals();
    loop->context.snapshot(snapshot, ids, loop->member);
  });
}

void* bellows_globals(bellows_loop* loop) {
  return loop->globals.data();
}

int64_t bellows_step(const bellows_loop* loop) {
  return static_cast<int64_t>(loop->context.step);
}

int64_t bellows_iteration(const bellows_loop* loop) {
  return static_cast<int64_t>(loop->context.iteration);
}

void bellows_emit(bellows_loop* loop, const char* line) {
  loop->foreign.serve([&] { loop->context.emit(not_null(line, "a line to emit")); });
}

void bellows_record(bellows_loop* loop, const char* name, double value) {
  loop->foreign.serve([&] { loop->context.record(not_null(name, "the name of a series"), value); });
}

const char* bellows_append_file(bellows_loop* loop, const char* name) {
  return draft(loop->foreign, loop->context, bellows::grid::FileKind::kAppend, name);
}

const char* bellows_replace_file(bellows_loop* loop, const char* name) {
  return draft(loop->foreign, loop->context, bellows::grid::FileKind::kReplace, name);
}

void bellows_allow_export(bellows_loop* loop) {
  loop->foreign.serve([&] {
    loop->hand_in_globals();
    loop->context.allow_export();
  });
}
