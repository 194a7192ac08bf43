#pragma once

#include <pthread.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "bellows/bellows.h"
#include "bellows/detail/definition.hpp"
#include "bellows/detail/scratch.hpp"
#include "bindings/foreign_call.hpp"
#include "bindings/padding.hpp"

namespace bellows::bindings {

/// A copy of the globals that is aligned for any struct.
class Globals {
 public:
  explicit Globals(std::string_view bytes = {}) { assign(bytes); }

  /// Keeps its address, if the size is the same.
  void assign(std::string_view bytes) {
    size_ = bytes.size();
    room_.resize(size_ + 1);  // So that even none have an address.
    bytes.copy(static_cast<char*>(data()), size_);
  }

  void* data() { return room_.data(); }
  std::string bytes(const Padding& padding) {
    padding(room_.data(), 1);
    return {reinterpret_cast<const char*>(room_.data()), size_};
  }

 private:
  grid::AlignedBytes room_;
  std::size_t size_ = 0;
};

/// Calls `visit(T{})` with the C++ type of that name.
template <class Visit>
auto with_type(std::string_view name, Visit visit) {
  if (name == "f64") return visit(double{});
  if (name == "f32") return visit(float{});
  if (name == "i64") return visit(std::int64_t{});
  if (name == "i32") return visit(std::int32_t{});
  return visit(std::uint8_t{});
}

/// As in FieldSpec::type. Empty if it is none of the enumeration's.
std::string_view name_of(bellows_type type);

/// What bellows_tile::runtime points to.
struct KernelCall {
  KernelCall(const bellows_program& program, grid::KernelContext& lent);
  KernelCall(const KernelCall&) = delete;
  KernelCall& operator=(const KernelCall&) = delete;

  const grid::Definition& definition;
  grid::KernelContext& context;
  Globals globals;
  grid::Scratch scratch;
  bellows_tile tile;
  ForeignCall foreign;
};

/// What one body of the loop has under a thread's key, or while it runs, what the thread had.
struct KeptValue {
  std::optional<pthread_key_t> key;
  void* value = nullptr;
};

/// Swaps that with the thread's value, and swaps back at its end, in whichever thread that is.
class Swapped {
 public:
  explicit Swapped(KeptValue& kept) : kept_(kept) { swap(); }
  Swapped(const Swapped&) = delete;
  Swapped& operator=(const Swapped&) = delete;
  ~Swapped() { swap(); }

 private:
  void swap() {
    if (kept_.key)
      pthread_setspecific(*kept_.key, std::exchange(kept_.value, pthread_getspecific(*kept_.key)));
  }

  KeptValue& kept_;
};

bellows_box to_c(const Box& box);

/// Throws Error unless the program has that element, and of that type.
void check_reduction(const grid::Definition& definition, bellows_reduction reduction,
                     std::int64_t element, bool is_integer);

template <class T>
T* not_null(T* pointer, const char* meaning) {
  if (pointer == nullptr) throw Error("it gave a null pointer for {}", meaning);
  return pointer;
}

/// For a kernel or the loop. After a failure that returns, the path is empty.
const char* draft(ForeignCall& call, auto& context, grid::FileKind kind, const char* name) {
  const char* const path =
      call.serve([&] { return context.draft(kind, not_null(name, "a file's name")).c_str(); });
  return path != nullptr ? path : "";
}

}  // namespace bellows::bindings

struct bellows_program {
  bellows::grid::Definition definition;
  bellows::bindings::Globals globals;
  bellows::bindings::Padding padding_of_globals{};
  std::string mistake;  ///< The first that could not be put into the definition.
  bool returns_on_failure = false;
  std::optional<pthread_key_t> key_of_loop;
};

struct bellows_loop {
  const bellows::grid::Definition& definition;
  bellows::grid::LoopContext& context;
  bellows::bindings::Globals globals;
  const bellows::bindings::Padding& padding_of_globals;
  bellows::bindings::ForeignCall foreign;
  bellows::bindings::KeptValue kept;
  bellows::grid::AlignedBytes gathered{};
  bellows::grid::WhichMember member{};

  void hand_in_globals() { context.globals = globals.bytes(padding_of_globals); }
};
