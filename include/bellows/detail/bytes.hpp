#pragma once

#include <array>
#include <cstddef>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

#include "bellows/detail/cell_type.hpp"
#include "bellows/detail/definition.hpp"

namespace bellows::detail {

#if !__has_builtin(__builtin_clear_padding)
/// All ones for each byte that is not padding: a constant's padding is no constant. This is not one
/// itself if T is huge, or has a union, a bit-field, a pointer or a complex number in it.
template <class T>
constexpr std::array<std::byte, sizeof(T)> value_mask() {
  using Raw = std::array<unsigned char, sizeof(T)>;
  const Raw raw = __builtin_bit_cast(Raw, __builtin_bit_cast(T, Raw{}));
  std::array<std::byte, sizeof(T)> mask{};
  for (std::size_t i = 0; i < sizeof(T); ++i) {
    if (__builtin_constant_p(raw[i] + 0)) mask[i] = std::byte{0xff};
  }
  return mask;
}
#endif

/// Padding holds whatever the stack did, which would make equal states hash differently. An empty
/// type, such as NoGlobals, is nothing else.
template <class T>
void clear_padding([[maybe_unused]] std::byte* elements, [[maybe_unused]] std::size_t count) {
  if constexpr (std::is_empty_v<T>) std::memset(elements, 0, count * sizeof(T));
#if __has_builtin(__builtin_clear_padding)
  for (std::size_t i = 0; i < count; ++i) {
    __builtin_clear_padding(reinterpret_cast<T*>(elements) + i);
  }
#else
  if constexpr (requires { typename std::bool_constant<!value_mask<T>().empty()>; }) {
    static constexpr auto kMask = value_mask<T>();
    for (std::size_t i = 0; i < count; ++i, elements += sizeof(T)) {
      for (std::size_t at = 0; at < sizeof(T); ++at) elements[at] &= kMask[at];
    }
  }
#endif
}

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
