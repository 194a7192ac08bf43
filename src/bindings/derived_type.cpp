#include "bindings/derived_type.hpp"

#include <dlfcn.h>
#include <dwarf.h>
#include <elfutils/libdw.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <link.h>
#include <unistd.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "node/computation/caller.hpp"

namespace bellows::bindings {
namespace {

using grid::CellType;

std::vector<Dwarf_Die> children_of(Dwarf_Die die) {
  std::vector<Dwarf_Die> children;
  for (int end = dwarf_child(&die, &die); end == 0; end = dwarf_siblingof(&die, &die))
    children.push_back(die);
  return children;
}

std::string_view name_of(Dwarf_Die die) {
  const char* const name = dwarf_diename(&die);
  return name == nullptr ? "" : name;
}

/// Nothing unless it is a constant.
std::optional<std::int64_t> number_of(Dwarf_Die die, unsigned name) {
  Dwarf_Attribute attribute;
  Dwarf_Word value = 0;
  if (dwarf_formudata(dwarf_attr_integrate(&die, name, &attribute), &value) != 0)
    return std::nullopt;
  return static_cast<std::int64_t>(value);
}

std::optional<Dwarf_Die> type_of(Dwarf_Die die) {
  Dwarf_Attribute attribute;
  Dwarf_Die type;
  if (dwarf_formref_die(dwarf_attr_integrate(&die, DW_AT_type, &attribute), &type) == nullptr ||
      dwarf_peel_type(&type, &type) != 0)
    return std::nullopt;
  return type;
}

/// One of kind 10 fills only ten of its bytes.
CellType real_of(std::size_t bytes, bool is_of_kind_10) {
  CellType real{.number = bytes <= 8 ? fmt::format("f{}", 8 * bytes) : "opaque", .bytes = bytes};
  if (is_of_kind_10) real.members.push_back({.name = "bytes", .number = "opaque", .bytes = 10});
  return real;
}

CellType scalar_of(Dwarf_Die die, std::size_t bytes) {
  const std::int64_t encoding = number_of(die, DW_AT_encoding).value_or(0);
  const bool is_of_kind_10 = name_of(die).ends_with("(kind=10)");
  if (encoding == DW_ATE_float) return real_of(bytes, is_of_kind_10);
  CellType scalar{.number = "opaque", .bytes = bytes};
  if (encoding == DW_ATE_complex_float) {
    for (const char* const name : {"r", "i"}) {  // As h5py has them.
      CellType part = real_of(bytes / 2, is_of_kind_10);
      part.name = name;
      part.offset = scalar.members.size() * part.bytes;
      scalar.members.push_back(part);
    }
  } else if ((encoding == DW_ATE_signed || encoding == DW_ATE_boolean) && bytes <= 8) {
    scalar.number = fmt::format("i{}", 8 * bytes);
  }
  return scalar;
}

/// Of a component, of an array's items, or of what a pointer leads to.
std::optional<CellType> describe_type_of(Dwarf_Die die);

std::optional<CellType> array_of(Dwarf_Die die) {
  std::optional<CellType> array = describe_type_of(die);
  for (Dwarf_Die range : children_of(die)) {
    const auto last = number_of(range, DW_AT_upper_bound);
    const auto first =
        dwarf_hasattr(&range, DW_AT_lower_bound) != 0 ? number_of(range, DW_AT_lower_bound) : 1;
    if (!array || !first || !last) return std::nullopt;
    if (*last < *first) return CellType{};
    array->dims.insert(array->dims.begin(), *last - *first + 1);
  }
  return array;
}

/// A gap that is wider than any alignment would be a component that has not been understood.
std::optional<CellType> record_of(Dwarf_Die die, std::size_t bytes) {
  CellType record{.number = "opaque", .bytes = bytes};
  std::size_t end = 0;
  const auto follows = [&](std::size_t at) {
    return at >= end && at - end < alignof(std::max_align_t);
  };
  for (const Dwarf_Die& child : children_of(die)) {
    std::optional<CellType> member = describe_type_of(child);
    const auto offset = number_of(child, DW_AT_data_member_location);
    if (member && member->bytes == 0) continue;
    if (!member || !offset || !follows(*offset)) return std::nullopt;
    member->name = name_of(child);
    member->offset = *offset;
    std::size_t size = member->bytes;
    for (const std::size_t length : member->dims) size *= length;
    end = member->offset + size;
    record.members.push_back(*member);
  }
  if (record.members.empty() || !follows(bytes)) return std::nullopt;
  return record;
}

std::optional<CellType> describe_type_of(Dwarf_Die die) {
  std::optional<Dwarf_Die> type = type_of(die);
  if (!type) return std::nullopt;
  const int tag = dwarf_tag(&*type);
  if (tag == DW_TAG_array_type) return array_of(*type);
  const int bytes = dwarf_bytesize(&*type);
  if (bytes < 0) return std::nullopt;
  if (bytes == 0) return CellType{};
  return tag == DW_TAG_structure_type ? record_of(*type, bytes) : scalar_of(*type, bytes);
}

bool is_variable_at(Dwarf_Die die, Dwarf_Addr address) {
  Dwarf_Attribute location;
  Dwarf_Op* steps = nullptr;
  std::size_t count = 0;
  return dwarf_tag(&die) == DW_TAG_variable &&
         dwarf_attr(&die, DW_AT_location, &location) != nullptr &&
         dwarf_getlocation(&location, &steps, &count) == 0 && count == 1 &&
         steps->atom == DW_OP_addr && steps->number == address;
}

std::optional<Dwarf_Die> variable_at(Dwarf_Die scope, Dwarf_Addr address) {
  if (is_variable_at(scope, address)) return scope;
  for (const Dwarf_Die& child : children_of(scope)) {
    if (const auto found = variable_at(child, address)) return found;
  }
  return std::nullopt;
}

/// A type's table points to its default value, and so the table's own type names it.
std::optional<CellType> type_with_table_at(Dwarf* file, Dwarf_Addr address) {
  Dwarf_Die top;
  for (Dwarf_CU* unit = nullptr;
       dwarf_get_units(file, unit, &unit, nullptr, nullptr, &top, nullptr) == 0;) {
    Dwarf_Attribute attribute;
    const char* const producer = dwarf_formstring(dwarf_attr(&top, DW_AT_producer, &attribute));
    if (producer == nullptr || std::string_view(producer).starts_with("GNU C")) continue;
    const auto table = variable_at(top, address);
    const auto entries = table ? type_of(*table) : std::nullopt;
    if (!entries) continue;
    for (const Dwarf_Die& entry : children_of(*entries)) {
      if (name_of(entry) == "_def_init") return describe_type_of(type_of(entry).value_or(top));
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<CellType> derived_type_of(const void* table, std::size_t bytes) {
  const node::Inside inside;
  Dl_info unused;
  void* found = nullptr;
  if (dladdr1(table, &unused, &found, RTLD_DL_LINKMAP) == 0) return std::nullopt;
  const link_map& object = *static_cast<link_map*>(found);
  const int descriptor =
      open(*object.l_name == '\0' ? "/proc/self/exe" : object.l_name, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  std::optional<CellType> type;
  if (const std::unique_ptr<Dwarf, decltype(&dwarf_end)> file(dwarf_begin(descriptor, DWARF_C_READ),
                                                              dwarf_end);
      file) {
    type = type_with_table_at(file.get(), reinterpret_cast<std::uintptr_t>(table) - object.l_addr);
  }
  close(descriptor);
  return type && type->bytes == bytes && type->dims.empty() && !type->members.empty()
             ? type
             : std::nullopt;
}

}  // namespace bellows::bindings
