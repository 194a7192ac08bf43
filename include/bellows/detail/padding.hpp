#pragma once

#include <algorithm>
#include <array>
#include <complex>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <functional>
#include <limits>
#include <memory>
#include <new>
#include <optional>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "bellows/detail/cell_type.hpp"

// Padding holds whatever the stack did, which would make equal states hash differently. g++ can be
// asked to clear it. For clang++ a mask is worked out, member by member, whose bits are set where a
// type holds values.

namespace bellows::detail {

#if !__has_builtin(__builtin_clear_padding)
template <class T>
void mark_values(std::byte* mask, std::type_identity<T>);
template <class T>
void mark_values(std::byte* mask, std::type_identity<std::complex<T>>);
template <class T, std::size_t kSize>
void mark_values(std::byte* mask, std::type_identity<std::array<T, kSize>>);
template <class T>
void mark_values(std::byte* mask, std::type_identity<std::optional<T>>);

template <class T, std::size_t kSize>
void mark_values(std::byte* mask, std::type_identity<T[kSize]>) {
  mark_values(mask, std::type_identity<std::remove_cv_t<T>>());
  for (std::size_t i = 1; i < kSize; ++i) std::memcpy(mask + i * sizeof(T), mask, sizeof(T));
}

template <class T>
void mark_values(std::byte* mask, std::type_identity<std::complex<T>>) {
  mark_values(mask, std::type_identity<T[2]>());
}

/// A structured binding would take it apart into its elements, and not its one member.
template <class T, std::size_t kSize>
void mark_values(std::byte* mask, std::type_identity<std::array<T, kSize>>) {
  if constexpr (kSize > 0) mark_values(mask, std::type_identity<std::remove_cv_t<T>[kSize]>());
}

/// Its flag follows its value.
template <class T>
void mark_values(std::byte* mask, std::type_identity<std::optional<T>>) {
  mark_values(mask, std::type_identity<std::remove_cv_t<T>>());
  const std::size_t flag = std::is_empty_v<T> ? 0 : sizeof(T);
  std::memset(mask + flag, 0xff, std::is_empty_v<T> ? sizeof(std::optional<T>) : 1);
}

#if __clang_major__ >= 15
template <class T>
constexpr bool kCanVisitMembers = std::is_class_v<T> || std::is_union_v<T>;

/// The compiler prints any struct through a function of ours. It hands over a member last, or that
/// member's address if it has no format for it.
template <class T, class Visit>
void visit_members(const T& whole, const Visit& visit) {
  const auto print = [&](std::string_view format, const auto&... arguments) {
    if constexpr (sizeof...(arguments) > 0) {
      if (format.find('=') == format.npos || !format.ends_with('\n')) return;
      const auto& last = std::get<sizeof...(arguments) - 1>(std::tie(arguments...));
      using Last = std::remove_cvref_t<decltype(last)>;
      if constexpr (std::is_pointer_v<Last>) {
        if (format.ends_with("*%p\n")) {
          if constexpr (requires { sizeof(*last); }) visit(*last);
          return;
        }
      }
      visit(last);
    }
  };
  __builtin_dump_struct(std::addressof(whole), print);
}
#else
template <class T>
constexpr bool kCanVisitMembers = member_count<T>() > 0;

template <class T, class Visit>
void visit_members(const T& whole, const Visit& visit) {
  with_members(whole, [&](const auto&... members) { (visit(members), ...); });
}
#endif

/// A bit-field has no address, and so is visited as a copy. Its bits are those that show in it.
template <class T>
void mark_members(std::byte* mask) {
  constexpr std::size_t kUnit = sizeof(std::max_align_t);
  std::vector<std::max_align_t> storage(sizeof(T) / kUnit + 1);
  auto* const bytes = reinterpret_cast<std::byte*>(storage.data());
  std::memset(bytes, 0, sizeof(T));
  const T& whole = *std::launder(reinterpret_cast<const T*>(bytes));
  const auto offset_of = [&](const auto& member) {
    return reinterpret_cast<std::uintptr_t>(std::addressof(member)) -
           reinterpret_cast<std::uintptr_t>(bytes);
  };
  visit_members(whole, [&]<class Member>(const Member& member) {
    if (offset_of(member) >= sizeof(T)) return;
    // NOLINTNEXTLINE(bugprone-sizeof-expression): a member may well be a pointer.
    std::vector<std::byte> own(sizeof(Member));
    mark_values(own.data(), std::type_identity<std::remove_cv_t<Member>>());
    std::byte* const place = mask + offset_of(member);
    std::transform(own.begin(), own.end(), place, place, std::bit_or<>());
  });
  for (std::size_t at = 0; at < sizeof(T); ++at) {
    for (auto bit = std::byte{1}; bit != std::byte{} && mask[at] != std::byte{0xff}; bit <<= 1) {
      bytes[at] = bit;
      visit_members(whole, [&]<class Member>(const Member& member) {
        if constexpr (std::is_integral_v<Member> || std::is_enum_v<Member>) {
          if (offset_of(member) >= sizeof(T) && member != Member{}) mask[at] |= bit;
        }
      });
    }
    bytes[at] = {};
  }
}

/// A constant's padding is no constant. This is not one itself if T is huge, or has a union, a
/// bit-field, a pointer or a complex number in it.
template <class T>
constexpr std::array<std::byte, sizeof(T)> constant_mask() {
  using Raw = std::array<unsigned char, sizeof(T)>;
  const Raw raw = __builtin_bit_cast(Raw, __builtin_bit_cast(T, Raw{}));
  std::array<std::byte, sizeof(T)> mask{};
  for (std::size_t i = 0; i < sizeof(T); ++i) {
    if (__builtin_constant_p(raw[i] + 0)) mask[i] = std::byte{0xff};
  }
  return mask;
}

/// Initialises a member or a base of any type with ones where that type holds values, and `padding`
/// elsewhere. A value that is returned in registers would get other padding.
template <std::size_t>
struct Filler {
  template <class Member>
  operator const Member&() && {
    return fill<Member>();
  }
  /// For a constructor that takes any number, and has given this a name.
  operator double() const& { return fill<double>(); }

  template <class Member>
  const Member& fill() const {
    // NOLINTNEXTLINE(bugprone-sizeof-expression)
    mask.resize(sizeof(Member) / sizeof(std::max_align_t) + 1);
    auto* const bytes = reinterpret_cast<std::byte*>(mask.data());
    std::memset(bytes, padding, mask.size() * sizeof(std::max_align_t));
    if (padding == 0) mark_values(bytes, std::type_identity<std::remove_cv_t<Member>>());
    if constexpr (std::is_same_v<std::remove_cv_t<Member>, bool>) *bytes = std::byte{1};
    return *std::launder(reinterpret_cast<const Member*>(bytes));
  }

  int padding = 0;
  mutable std::vector<std::max_align_t> mask = {};
};

template <class T, std::size_t... kEach>
constexpr bool takes(std::index_sequence<kEach...>) {
  return requires { T{Filler<0 * kEach>()...}; };
}

/// How many an aggregate takes, with one for each element of an array.
template <class T, std::size_t kLeast = 0, std::size_t kTooMany = 1025>
constexpr std::size_t filler_count() {
  constexpr std::size_t kMiddle = (kLeast + kTooMany) / 2;
  if constexpr (kMiddle == kLeast) {
    return kLeast;
  } else if constexpr (takes<T>(std::make_index_sequence<kMiddle>())) {
    return filler_count<T, kMiddle, kTooMany>();
  } else {
    return filler_count<T, kLeast, kMiddle>();
  }
}

/// A member that was left without would be taken for padding.
template <class T, std::size_t... kEach>
constexpr bool is_filled_by(std::index_sequence<kEach...> each) {
  return takes<T>(each) && !requires { T{Filler<0 * kEach>()..., {}}; };
}

template <class T>
concept Fillable = std::is_class_v<T> && std::is_aggregate_v<T> &&
                   is_filled_by<T>(std::make_index_sequence<filler_count<T>()>());

template <class T, std::size_t... kEach>
std::vector<std::byte> filled(int padding, std::index_sequence<kEach...>) {
  std::vector<std::max_align_t> storage(sizeof(T) / sizeof(std::max_align_t) + 1);
  auto* const bytes = reinterpret_cast<std::byte*>(storage.data());
  std::memset(bytes, padding, sizeof(T));
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wmissing-braces"
  ::new (bytes) T{Filler<0 * kEach>{padding}...};
#pragma clang diagnostic pop
  return {bytes, bytes + sizeof(T)};
}

/// Only padding follows what is put there. A member's own constructor may write zeros too.
template <class T, class Each>
void mark_by_filling(std::byte* mask, Each each) {
  const std::vector<std::byte> amid_zeros = filled<T>(0, each);
  const std::vector<std::byte> amid_ones = filled<T>(0xff, each);
  for (std::size_t at = 0; at < sizeof(T); ++at) mask[at] = amid_zeros[at] | ~amid_ones[at];
}

template <class T>
[[deprecated(
    "this compiler cannot find this type's padding, so give it none, or use g++, or "
    "clang++ 15 or later")]] void
mark_all_unseen(std::byte* mask) {
  std::memset(mask, 0xff, sizeof(T));  // NOLINT(bugprone-sizeof-expression)
}

template <class T>
void mark_values(std::byte* mask, std::type_identity<T>) {
  if constexpr (std::is_same_v<T, long double> && std::numeric_limits<long double>::digits == 64) {
    std::memset(mask, 0xff, 10);
  } else if constexpr (std::is_empty_v<T>) {
    return;
  } else if constexpr (__clang_major__ < 15 && Fillable<T>) {
    // First, since a structured binding does not compile if it meets an anonymous union.
    mark_by_filling<T>(mask, std::make_index_sequence<filler_count<T>()>());
  } else if constexpr (kCanVisitMembers<T>) {
    mark_members<T>(mask);
  } else if constexpr (!std::is_class_v<T>) {
    std::memset(mask, 0xff, sizeof(T));  // NOLINT(bugprone-sizeof-expression)
  } else if constexpr (requires { typename std::bool_constant<!constant_mask<T>().empty()>; }) {
    static constexpr auto kMask = constant_mask<T>();
    std::memcpy(mask, kMask.data(), sizeof(T));
  } else if constexpr (std::has_unique_object_representations_v<T>) {
    std::memset(mask, 0xff, sizeof(T));  // NOLINT(bugprone-sizeof-expression)
  } else {
    mark_all_unseen<T>(mask);
  }
}

/// Empty if the type has no padding.
template <class T>
std::vector<std::byte> value_mask() {
  std::vector<std::byte> mask(sizeof(T));
  mark_values(mask.data(), std::type_identity<T>());
  if (std::count(mask.begin(), mask.end(), std::byte{0xff}) == sizeof(T)) mask.clear();
  return mask;
}
#else
/// g++ 12 clears a long array's padding in a loop, and then loses its place: it zeroes real values
/// for the padding of later members. Inside a union it makes no loops.
template <class T>
union Unrolled {
  T value;
};

/// The optimiser would take minutes over so many stores.
template <class T>
[[gnu::optimize("O0"), gnu::noinline]] void clear_large(Unrolled<T>* element) {
  __builtin_clear_padding(element);
}
#endif

/// An empty type, such as NoGlobals, is nothing but padding.
template <class T>
void clear_padding([[maybe_unused]] std::byte* elements, [[maybe_unused]] std::size_t count) {
  if constexpr (std::is_empty_v<T>) std::memset(elements, 0, count * sizeof(T));
#if __has_builtin(__builtin_clear_padding)
  for (std::size_t i = 0; i < count; ++i) {
    auto* const element = reinterpret_cast<Unrolled<T>*>(elements) + i;
    if constexpr (sizeof(T) > 1024) {  // NOLINT(bugprone-sizeof-expression)
      clear_large(element);
    } else {
      __builtin_clear_padding(element);
    }
  }
#else
  // Never destroyed, since kernels may still run as the process exits.
  static const auto& mask = *new std::vector<std::byte>(value_mask<T>());
  if (mask.empty()) return;
  for (std::size_t i = 0; i < count; ++i, elements += sizeof(T)) {
    for (std::size_t at = 0; at < sizeof(T); ++at) elements[at] &= mask[at];
  }
#endif
}

}  // namespace bellows::detail
