#include "node/state/frames.hpp"

#include <dwarf.h>
#include <elfutils/libdwfl.h>
#include <unistd.h>
#include <unwind.h>

#include <memory>
#include <optional>

#include "node/computation/caller.hpp"
#include "node/computation/own_program.hpp"

namespace bellows::node {
namespace {

constexpr int kBasePointer = 6;
constexpr int kStackPointer = 7;

int find_elf(Dwfl_Module* module, void** data, const char* path, Dwarf_Addr base, char** name,
             Elf** elf) {
  return is_own_program(path) ? open_own_program()
                              : dwfl_linux_proc_find_elf(module, data, path, base, name, elf);
}

/// The operation that an attribute of `entry` has for that place in the code, if it has just one.
std::optional<Dwarf_Op> operation_of(Dwarf_Die& entry, unsigned name, Dwarf_Addr code) {
  Dwarf_Attribute attribute;
  Dwarf_Op* operations = nullptr;
  std::size_t count = 0;
  const int found =
      dwarf_getlocation_addr(dwarf_attr(&entry, name, &attribute), code, &operations, &count, 1);
  return found == 1 && count == 1 ? std::optional(*operations) : std::nullopt;
}

/// Finds the variables of one frame, in all the scopes and inlined calls around its place.
struct Search {
  Dwarf_Addr code = 0;
  Address top = 0;
  Address stack_pointer = 0;
  Address base_pointer = 0;
  std::vector<Variable>& found;
  Address base = 0;

  std::optional<Address> evaluate(const std::optional<Dwarf_Op>& operation) const {
    switch (operation ? operation->atom : 0) {
      case DW_OP_call_frame_cfa:
        return top;
      case DW_OP_fbreg:
        return base + operation->number;
      case DW_OP_breg0 + kStackPointer:
        return stack_pointer + operation->number;
      case DW_OP_breg0 + kBasePointer:
        return base_pointer + operation->number;
      default:
        return std::nullopt;
    }
  }

  void enter_function(Dwarf_Die& function) {
    std::optional<Dwarf_Op> operation = operation_of(function, DW_AT_frame_base, code);
    if (operation && operation->atom >= DW_OP_reg0 && operation->atom <= DW_OP_reg31)
      operation = Dwarf_Op{static_cast<std::uint8_t>(operation->atom - DW_OP_reg0 + DW_OP_breg0)};
    base = evaluate(operation).value_or(0);
  }

  void add(Dwarf_Die& variable) const {
    Dwarf_Attribute attribute;
    Dwarf_Die type;
    Dwarf_Word bytes = 0;
    const char* const name = dwarf_diename(&variable);
    const auto begin = evaluate(operation_of(variable, DW_AT_location, code));
    if (name != nullptr && begin && *begin >= stack_pointer && *begin < top &&
        dwarf_formref_die(dwarf_attr_integrate(&variable, DW_AT_type, &attribute), &type) &&
        dwarf_aggregate_size(&type, &bytes) == 0)
      found.push_back({.kind = Variable::Kind::kOfMain,
                       .name = name,
                       .begin = *begin,
                       .end = *begin + bytes,
                       .full_name = std::string("main::") + name});
  }

  void look_in(Dwarf_Die& scope) {
    Dwarf_Die entry;
    for (int end = dwarf_child(&scope, &entry); end == 0; end = dwarf_siblingof(&entry, &entry)) {
      const int tag = dwarf_tag(&entry);
      if (tag == DW_TAG_variable || tag == DW_TAG_formal_parameter) {
        if (base != 0) add(entry);
      } else if (dwarf_haspc(&entry, code) == 1) {
        if (tag == DW_TAG_subprogram) enter_function(entry);
        look_in(entry);
      } else if (tag == DW_TAG_namespace || tag == DW_TAG_module) {
        look_in(entry);
      }
    }
  }
};

}  // namespace

// The unwinder gives each frame's stack pointer, which is the top of the one before.
Frames::Frames(Address lowest, Address top) {
  const auto add = [](_Unwind_Context* frame, void* all) {
    auto& frames = *static_cast<std::vector<Frame>*>(all);
    if (!frames.empty()) frames.back().top = _Unwind_GetCFA(frame);
    frames.push_back(
        {_Unwind_GetIP(frame) - 1, _Unwind_GetCFA(frame), _Unwind_GetGR(frame, kBasePointer)});
    return _URC_NO_REASON;
  };
  if (lowest < top) _Unwind_Backtrace(add, &frames_);
  std::erase_if(frames_,
                [&](const Frame& one) { return one.stack_pointer < lowest || one.top > top; });
}

std::vector<Variable> Frames::variables() const {
  if (frames_.empty()) return {};
  const Inside inside;
  // Only what is in the file itself. The usual search for more would ask servers.
  static constexpr Dwfl_Callbacks kCallbacks{.find_elf = find_elf,
                                             .find_debuginfo = [](auto...) { return -1; }};
  const std::unique_ptr<Dwfl, decltype(&dwfl_end)> process(dwfl_begin(&kCallbacks), dwfl_end);
  std::vector<Variable> found;
  if (!process || dwfl_linux_proc_report(process.get(), getpid()) != 0) return found;
  dwfl_report_end(process.get(), nullptr, nullptr);
  for (const Frame& frame : frames_) {
    Dwfl_Module* const module = dwfl_addrmodule(process.get(), frame.code);
    Dwarf_Addr bias = 0;
    for (Dwarf_Die* unit = nullptr; (unit = dwfl_module_nextcu(module, unit, &bias)) != nullptr;) {
      if (dwarf_haspc(unit, frame.code - bias) != 1) continue;
      Search{frame.code - bias, frame.top, frame.stack_pointer, frame.base_pointer, found}.look_in(
          *unit);
    }
  }
  return found;
}

}  // namespace bellows::node
