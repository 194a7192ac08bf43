#pragma once

#include <cstddef>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

#include "bellows/detail/cell_type.hpp"
#include "bellows/detail/definition.hpp"
#include "bellows/detail/padding.hpp"

namespace bellows::detail {

template <class T>
std::string to_bytes(T value) {
  clear_padding<T>(reinterpret_cast<std::byte*>(&value), 1);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

/// The runtime has checked the size of `bytes`.
template <class T>
T from_bytes(std::string_view bytes) {
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof value);
  return value;
}

template <class T>
grid::FieldSpec field_spec(std::string name) {
  static_assert(std::is_trivially_copyable_v<T>, "the runtime moves a field by copying its bytes");
  static_assert(alignof(T) <= alignof(std::max_align_t), "over-aligned types are not supported");
  constexpr bool kMayHavePadding = !std::is_arithmetic_v<T> || sizeof(T) > 8;
  return {.name = std::move(name),
          .type = type_name<T>(),
          .cell = cell_type<T>(),
          .element_bytes = sizeof(T),
          .per_tile = false,
          .outside = {},
          .clear_padding = kMayHavePadding ? &clear_padding<T> : nullptr};
}

}  // namespace bellows::detail
