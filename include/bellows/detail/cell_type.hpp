#pragma once

#include <array>
#include <complex>
#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "bellows/detail/definition.hpp"
#include "bellows/detail/hidden_reals.hpp"

// Works out what a cell is made of, so that files can give it its real type. C++20 has no
// reflection, but a plain struct can be counted by initialising it, and taken apart by a structured
// binding. Its members' names are in what the compiler prints for pointers to them.

namespace bellows {

/// Specialise this as true for a type that is to be written as plain bytes. A struct with an
/// anonymous union in it needs that.
template <class T>
inline constexpr bool kIsOpaque = false;

namespace detail {

template <class T>
std::string type_name() {
  const std::string bits = std::to_string(8 * sizeof(T));
  if (std::is_floating_point_v<T> && sizeof(T) <= 8) return "f" + bits;
  if (std::is_integral_v<T> && sizeof(T) <= 8) return (std::is_signed_v<T> ? "i" : "u") + bits;
  return "opaque";
}

template <class Derived>
struct AnyBaseOf {
  template <class Base>
    requires(std::is_base_of_v<Base, Derived> && !std::is_same_v<Base, Derived>)
  operator Base() const;
};

// clang-format off
/// Zero if it has more than sixteen, or cannot be taken apart.
template <class T>
constexpr int member_count() {
  if (!std::is_class_v<T> || !std::is_aggregate_v<T> || kIsOpaque<T>) return 0;
  if (requires { T{AnyBaseOf<T>{}}; }) return 0;
  if (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 0;
  if (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 16;
  if (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 15;
  if (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 14;
  if (requires { T{{},{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 13;
  if (requires { T{{},{},{},{},{},{},{},{},{},{},{},{}}; }) return 12;
  if (requires { T{{},{},{},{},{},{},{},{},{},{},{}}; }) return 11;
  if (requires { T{{},{},{},{},{},{},{},{},{},{}}; }) return 10;
  if (requires { T{{},{},{},{},{},{},{},{},{}}; }) return 9;
  if (requires { T{{},{},{},{},{},{},{},{}}; }) return 8;
  if (requires { T{{},{},{},{},{},{},{}}; }) return 7;
  if (requires { T{{},{},{},{},{},{}}; }) return 6;
  if (requires { T{{},{},{},{},{}}; }) return 5;
  if (requires { T{{},{},{},{}}; }) return 4;
  if (requires { T{{},{},{}}; }) return 3;
  if (requires { T{{},{}}; }) return 2;
  if (requires { T{{}}; }) return 1;
  return 0;
}

template <class T, class Use>
constexpr auto with_members(const T& whole, const Use& use) {
  constexpr int kCount = member_count<T>();
  if constexpr (kCount == 1) { const auto& [a] = whole; return use(a); }
  if constexpr (kCount == 2) { const auto& [a,b] = whole; return use(a,b); }
  if constexpr (kCount == 3) { const auto& [a,b,c] = whole; return use(a,b,c); }
  if constexpr (kCount == 4) { const auto& [a,b,c,d] = whole; return use(a,b,c,d); }
  if constexpr (kCount == 5) { const auto& [a,b,c,d,e] = whole; return use(a,b,c,d,e); }
  if constexpr (kCount == 6) { const auto& [a,b,c,d,e,f] = whole; return use(a,b,c,d,e,f); }
  if constexpr (kCount == 7) { const auto& [a,b,c,d,e,f,g] = whole; return use(a,b,c,d,e,f,g); }
  if constexpr (kCount == 8) { const auto& [a,b,c,d,e,f,g,h] = whole; return use(a,b,c,d,e,f,g,h); }
  if constexpr (kCount == 9) { const auto& [a,b,c,d,e,f,g,h,i] = whole; return use(a,b,c,d,e,f,g,h,i); }
  if constexpr (kCount == 10) { const auto& [a,b,c,d,e,f,g,h,i,j] = whole; return use(a,b,c,d,e,f,g,h,i,j); }
  if constexpr (kCount == 11) { const auto& [a,b,c,d,e,f,g,h,i,j,k] = whole; return use(a,b,c,d,e,f,g,h,i,j,k); }
  if constexpr (kCount == 12) { const auto& [a,b,c,d,e,f,g,h,i,j,k,l] = whole; return use(a,b,c,d,e,f,g,h,i,j,k,l); }
  if constexpr (kCount == 13) { const auto& [a,b,c,d,e,f,g,h,i,j,k,l,m] = whole; return use(a,b,c,d,e,f,g,h,i,j,k,l,m); }
  if constexpr (kCount == 14) { const auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n] = whole; return use(a,b,c,d,e,f,g,h,i,j,k,l,m,n); }
  if constexpr (kCount == 15) { const auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n,o] = whole; return use(a,b,c,d,e,f,g,h,i,j,k,l,m,n,o); }
  if constexpr (kCount == 16) { const auto& [a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p] = whole; return use(a,b,c,d,e,f,g,h,i,j,k,l,m,n,o,p); }
}
// clang-format on

/// A tuple of pointers to the members. A bit-field gives one that points elsewhere.
template <class T>
constexpr auto members_of(const T& whole) {
  return with_members(whole,
                      [](const auto&... member) { return std::tuple(std::addressof(member)...); });
}

template <class T>
struct AuditSample {
  static inline const T kValue{};
};

/// Gives nothing if this compiler prints something unexpected.
template <auto kPointer>
std::string name_of_member() {
  std::string_view text = __PRETTY_FUNCTION__;
  text = text.substr(text.find("kPointer = "));
  text = text.substr(0, text.find(';'));
  text = text.substr(0, text.find_last_not_of(")]") + 1);
  const std::string_view name = text.substr(text.find_last_of(".:>") + 1);
  return name == "kValue" || name.find_first_of(" ()[]") != name.npos ? "" : std::string(name);
}

template <class T>
grid::CellType cell_type();

template <class T, std::size_t kIndex>
bool add_member(grid::CellType& type) {
  if constexpr (requires {
                  name_of_member<std::get<kIndex>(members_of(AuditSample<T>::kValue))>();
                }) {
    constexpr auto* kMember = std::get<kIndex>(members_of(AuditSample<T>::kValue));
    auto& member = type.members.emplace_back(
        cell_type<std::remove_cv_t<std::remove_pointer_t<decltype(kMember)>>>());
    member.name = name_of_member<kMember>();
    if (member.name.empty()) member.name.append("f").append(std::to_string(kIndex));
    member.offset =
        static_cast<std::size_t>(reinterpret_cast<const char*>(kMember) -
                                 reinterpret_cast<const char*>(&AuditSample<T>::kValue));
    return true;
  }
  return false;
}

template <class T>
void describe(grid::CellType& type, std::type_identity<T>) {
  type.bytes = sizeof(T);
  if constexpr (std::is_enum_v<T>) {
    type.number = type_name<std::underlying_type_t<T>>();
  } else {
    type.number = type_name<T>();
  }
  if constexpr (member_count<T>() > 0) {
    const auto add_all = [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
      return (add_member<T, kIndex>(type) && ...);
    };
    if (!add_all(std::make_index_sequence<member_count<T>()>())) type.members.clear();
  }
  if constexpr (!std::is_scalar_v<T> && !std::has_unique_object_representations_v<T>) {
    if (type.members.empty()) find_hidden_reals(type, printed_with_numbered_words<T>());
  }
}

template <class T, std::size_t kSize>
void describe(grid::CellType& type, std::type_identity<T[kSize]>) {
  type = cell_type<std::remove_cv_t<T>>();
  type.dims.insert(type.dims.begin(), kSize);
}

template <class T, std::size_t kSize>
  requires(kSize > 0)
void describe(grid::CellType& type, std::type_identity<std::array<T, kSize>>) {
  describe(type, std::type_identity<T[kSize]>());
}

/// With the names that h5py takes for a complex number.
template <class T>
void describe(grid::CellType& type, std::type_identity<std::complex<T>>) {
  type.number = "opaque";
  type.bytes = 2 * sizeof(T);
  type.members.assign(2, cell_type<T>());
  type.members[0].name.assign(1, 'r');
  type.members[1].name.assign(1, 'i');
  type.members[1].offset = sizeof(T);
}

template <class T>
grid::CellType cell_type() {
  grid::CellType type;
  describe(type, std::type_identity<T>());
  return type;
}

}  // namespace detail
}  // namespace bellows
