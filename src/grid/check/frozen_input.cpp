#include "grid/check/frozen_input.hpp"

#include <cstring>
#include <span>
#include <utility>

#include "base/check.hpp"
#include "grid/check/rehearsal.hpp"
#include "grid/tile/array_shape.hpp"
#include "grid/tile/blueprint.hpp"

namespace bellows::grid {
namespace {

/// The globals follow it, and then the fields.
struct Head {
  Box box;
  Box whole;
  std::uint32_t tile = 0;
  Index member = 0;
  std::uint64_t step = 0;
  std::size_t bytes = 0;
};

/// The field's array or list follows it.
struct FieldHead {
  std::uint32_t field = 0;
  bool is_list = false;
  RawView view;
  std::ptrdiff_t first = 0;  ///< Where the view's first cell lies in the array.
  std::size_t bytes = 0;
};

template <class Visit>
void for_each_field(const Definition& definition, const PhaseSpec& phase, KernelContext& real,
                    Visit visit) {
  const std::vector<Access> access = access_of(definition, phase);
  for (std::uint32_t field = 0; field < access.size(); ++field) {
    const FieldSpec& spec = definition.fields[field];
    if (access[field] == Access::kNone) continue;
    if (spec.per_tile) {
      const AlignedBytes& list = real.read_list(field);
      visit(FieldHead{.field = field, .is_list = true, .bytes = list.size()}, list.data());
      continue;
    }
    const RawView view = real.read(field);
    const ArrayShape shape(spec, view.box, view.bounds);
    const std::byte* const array = shape.array_of(view);
    visit(FieldHead{field, false, view, view.first - array, shape.bytes()}, array);
  }
}

/// Takes a head, and what follows it, off the front of `rest`.
template <class AnyHead>
std::pair<AnyHead, std::span<std::byte>> take(std::span<std::byte>& rest) {
  AnyHead head;
  BELLOWS_CHECK(rest.size() >= sizeof head);
  std::memcpy(&head, rest.data(), sizeof head);
  BELLOWS_CHECK(rest.size() - sizeof head >= head.bytes);
  const std::span<std::byte> body = rest.subspan(sizeof head, head.bytes);
  rest = rest.subspan(sizeof head + head.bytes);
  return {head, body};
}

}  // namespace

Bytes freeze(const Definition& definition, const PhaseSpec& phase, KernelContext& real) {
  Bytes bytes;
  bytes.reserve(FrozenInput::size_of(definition, phase, real));
  const auto append = [&](const auto& head, const void* rest) {
    bytes.append(reinterpret_cast<const char*>(&head), sizeof head);
    rest != nullptr ? bytes.append(static_cast<const char*>(rest), head.bytes)
                    : bytes.append(head.bytes, '\0');
  };
  append(Head{real.box, real.whole, real.tile, real.member, real.step, real.globals.size()},
         real.globals.data());
  for_each_field(definition, phase, real, [&](const FieldHead& head, const std::byte* contents) {
    if (head.is_list || real.box == real.whole) return append(head, contents);
    // Other threads may be writing the rest of the tile.
    append(head, nullptr);
    auto* const copy = reinterpret_cast<std::byte*>(bytes.data() + bytes.size() - head.bytes);
    const ArrayShape shape(definition.fields[head.field], head.view.box, head.view.bounds);
    for (const Box& part :
         readable(definition, head.field, access_of(definition, phase)[head.field],
                  halos_of(definition, {&phase, 1})[head.field], real))
      shape.copy(contents, part, shape, copy, part);
  });
  return bytes;
}

FrozenInput::FrozenInput(const Definition& definition, const PhaseSpec& phase, KernelContext& real)
    : FrozenInput(freeze(definition, phase, real)) {}

FrozenInput::FrozenInput(Bytes bytes) : bytes_(std::move(bytes)) {
  std::span<std::byte> rest = std::as_writable_bytes(std::span(bytes_));
  const auto [head, its_globals] = take<Head>(rest);
  box = head.box;
  whole = head.whole;
  tile = head.tile;
  member = head.member;
  step = head.step;
  globals = {reinterpret_cast<const char*>(its_globals.data()), its_globals.size()};
  while (!rest.empty()) {
    auto [field, contents] = take<FieldHead>(rest);
    if (field.is_list) {
      lists_[field.field].assign(contents.begin(), contents.end());
    } else {
      field.view.first = contents.data() + field.first;
      views_[field.field] = field.view;
    }
  }
}

std::size_t FrozenInput::size_of(const Definition& definition, const PhaseSpec& phase,
                                 KernelContext& real) {
  std::size_t bytes = sizeof(Head) + real.globals.size();
  for_each_field(definition, phase, real,
                 [&](const FieldHead& head, const void*) { bytes += sizeof head + head.bytes; });
  return bytes;
}

}  // namespace bellows::grid
