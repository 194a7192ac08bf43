#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "bellows/detail/bytes.hpp"
#include "bellows/detail/definition.hpp"
#include "bellows/handles.hpp"

namespace bellows {

/// How the time loop reads and sets the grid. A Loop does so for all members, and what
/// Loop::member() gives for one.
template <class Globals>
class Members {
 public:
  Members(grid::LoopContext& context, Globals* globals, grid::WhichMember member)
      : context_(context), loops_globals_(globals), member_(member) {}

  /// The total over their tiles, from the last phase in this iteration that made the reduction.
  /// Throws if none did.
  template <class T>
  T result(Reduction<T> reduction) const {
    return *reinterpret_cast<const T*>(context_.result(reduction.id, member_));
  }

  /// It holds until a phase makes the reduction again, or the iteration ends.
  template <class T>
  std::span<const T> result(ArrayReduction<T> reduction) const {
    return {reinterpret_cast<const T*>(context_.result(reduction.id, member_)), reduction.size};
  }

  /// One cell, of one member. Fetching it takes a superstep, which step() counts like any other.
  template <class T>
  T read(Field<T> field, Index i, Index j = 0, Index k = 0) {
    return read(ArrayField<T>{field.id}, i, j, k, 0);
  }

  template <class T>
  T read(ArrayField<T> field, Index i, Index j, Index k, Index component) {
    const std::byte* value = nullptr;
    in_superstep([&] { value = context_.cell(field.id, {i, j, k}, component, member_); });
    return detail::from_bytes<T>({reinterpret_cast<const char*>(value), sizeof(T)});
  }

  /// A whole field, with x varying fastest and the member slowest. It is meant for a coarse one,
  /// and takes a superstep.
  template <class T>
  std::vector<T> gather(Field<T> field) {
    return gather<T>(field.id);
  }
  /// A cell's values lie together, unless the field has `width_last`.
  template <class T>
  std::vector<T> gather(ArrayField<T> field) {
    return gather<T>(field.id);
  }
  /// All tiles' lists, end to end.
  template <class T>
  std::vector<T> gather(TileList<T> list) {
    return gather<T>(list.id);
  }

  /// Sets a whole field in each of them, from one member's values in the order of gather(). It
  /// takes a superstep for each 512 KiB.
  template <class T>
  void scatter(Field<T> field, std::span<const std::type_identity_t<T>> values) {
    scatter(ArrayField<T>{field.id}, values);
  }
  template <class T>
  void scatter(ArrayField<T> field, std::span<const std::type_identity_t<T>> values) {
    in_superstep([&] { context_.scatter(field.id, std::as_bytes(values), member_); });
  }

  /// Has these fields, frames and lists written as they are now, in the background, as an HDF5 file
  /// in JOB/snapshots that is named after step(). It is written once however often this is run.
  template <class... Handles>
  void snapshot(const Snapshot& options, Handles... fields) {
    static_assert(sizeof...(fields) > 0, "name the fields that the snapshot is to have");
    show_globals();
    context_.snapshot(options, std::array<std::uint32_t, sizeof...(fields)>{fields.id...}, member_);
  }
  template <class First, class... Handles>
    requires requires(First first) { first.id; }
  void snapshot(First first, Handles... more) {
    snapshot(Snapshot{}, first, more...);
  }

 protected:
  void show_globals() { context_.globals = detail::to_bytes(*loops_globals_); }

  template <class Action>
  void in_superstep(const Action& action) {
    show_globals();
    action();
    *loops_globals_ = detail::from_bytes<Globals>(context_.globals);
  }

  grid::LoopContext& context() const { return context_; }

 private:
  template <class T>
  std::vector<T> gather(std::uint32_t field) {
    std::span<const std::byte> bytes;
    in_superstep([&] { bytes = context_.gather(field, member_); });
    const T* const first = reinterpret_cast<const T*>(bytes.data());
    const std::span<const T> values(first, bytes.size() / sizeof(T));
    return std::vector<T>(values.begin(), values.end());
  }

  grid::LoopContext& context_;
  Globals* loops_globals_;
  grid::WhichMember member_;
};

}  // namespace bellows
