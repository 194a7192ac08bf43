#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "bellows/detail/bytes.hpp"
#include "bellows/detail/definition.hpp"
#include "bellows/detail/scratch.hpp"
#include "bellows/geometry.hpp"
#include "bellows/handles.hpp"
#include "bellows/view.hpp"

namespace bellows {
namespace detail {

template <class T>
constexpr void combine(Combine how, T& partial, T value) {
  if (how == Combine::kSum) {
    // Integers wrap, which is defined only for unsigned ones.
    using Sum = std::conditional_t<std::is_integral_v<T>, std::uint64_t, T>;
    partial = static_cast<T>(static_cast<Sum>(partial) + static_cast<Sum>(value));
  } else if (how == Combine::kMin ? value < partial : value > partial) {
    partial = value;
  } else if (std::isnan(value)) {
    partial = value;  // A NaN must not go unnoticed.
  }
}

}  // namespace detail

/// All that a kernel may depend on, and all that it may change. A kernel runs on many threads at
/// once, and may run more than once for the same tile and superstep. Asking for anything that the
/// phase did not declare throws.
template <class Globals>
class Tile {
 public:
  explicit Tile(grid::KernelContext& context)
      : context_(context), globals_(detail::from_bytes<Globals>(context.globals)) {}

  /// The cells to compute: all the tile's, unless the phase declares any_box().
  const Box& box() const { return context_.box; }
  /// All the tile's in any case.
  const Box& whole() const { return context_.whole; }
  const Globals& globals() const { return globals_; }

  /// Which copy of the grid the tile belongs to, counting from 0: see Program::members().
  Index member() const { return context_.member; }

  /// The number of this superstep, counting from one. Zero in a start kernel.
  std::uint64_t step() const { return context_.step; }

  /// Calls `visit(i, j, k)` for each cell of box(), in memory order.
  template <class Visit>
  void for_each(Visit&& visit) const {
    box().for_each(visit);
  }

  /// The field as the last superstep left it, with the halo that the phase declared. If the phase
  /// `updates` the field, this is the same memory as write() gives.
  template <class T>
  View<const T> read(Field<T> field) const {
    return View<const T>(context_.read(field.id));
  }

  /// Where the field's new values go. Only the tile's own cells may be written.
  template <class T>
  View<T> write(Field<T> field) {
    return View<T>(context_.write(field.id));
  }

  template <class T>
  ArrayView<const T> read(ArrayField<T> field) const {
    return ArrayView<const T>(context_.read(field.id));
  }

  template <class T>
  ArrayView<T> write(ArrayField<T> field) {
    return ArrayView<T>(context_.write(field.id));
  }

  /// The frame that this superstep loads, or stores.
  template <class T>
  View<const T> read(Frames<T> frames) const {
    return read(Field<T>{frames.id});
  }
  template <class T>
  View<T> write(Frames<T> frames) {
    return write(Field<T>{frames.id});
  }
  template <class T>
  ArrayView<const T> read(ArrayFrames<T> frames) const {
    return read(ArrayField<T>{frames.id});
  }
  template <class T>
  ArrayView<T> write(ArrayFrames<T> frames) {
    return write(ArrayField<T>{frames.id});
  }

  template <class T>
  std::span<const T> read(TileList<T> list) const {
    const auto& bytes = context_.read_list(list.id);
    return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
  }

  template <class T>
  ListView<T> write(TileList<T> list) {
    return ListView<T>(context_.write_list(list.id));
  }

  /// For a phase that declares any_box() and appends(). When the superstep is over, its items go to
  /// the end of the tile's list: by `order`, and where that is equal, by their bytes.
  template <class T>
  void append(TileList<T> list, std::type_identity_t<T> item, std::int64_t order = 0) {
    detail::clear_padding<T>(reinterpret_cast<std::byte*>(&item), 1);
    context_.append(list.id, order, {reinterpret_cast<const char*>(&item), sizeof item});
  }

  /// For a phase that declares sends(): a copy of `item` goes to the end of the list of the tile
  /// that has `cell`, which may be this one. Across a periodic edge, the cell before 0 is -1 or the
  /// last. Items arrive by where their senders lie, x varying fastest, and then in the order of
  /// sending.
  template <class T>
  void send(TileList<T> list, const Triple& cell, std::type_identity_t<T> item) {
    detail::clear_padding<T>(reinterpret_cast<std::byte*>(&item), 1);
    context_.send(list.id, cell, {reinterpret_cast<const char*>(&item), sizeof item});
  }

  /// Calls `move(item)` on each item of a list that the phase updates and sends. It may change the
  /// item, and gives the cell that it is in now. Those that have left the tile are sent there, and
  /// the others keep their order.
  template <class T, class Move>
  void migrate(TileList<T> list, Move&& move) {
    const ListView<T> items = write(list);
    const Box own = whole();
    T* kept = items.begin();
    for (T& item : items) {
      const Triple cell = move(item);
      if (own.contains(cell[0], cell[1], cell[2])) {
        *kept++ = item;
      } else {
        send(list, cell, item);
      }
    }
    items.resize(kept - items.begin());
  }

  /// Combines `value` into this tile's partial. Keep a local total in a loop, and call this once.
  template <class T>
  void reduce(Reduction<T> reduction, std::type_identity_t<T> value) {
    detail::combine(reduction.combine, *reinterpret_cast<T*>(context_.partial(reduction.id)),
                    value);
  }

  /// This tile's partials, to combine values into. Each begins as the identity: zero for a sum.
  template <class T>
  std::span<T> partial(ArrayReduction<T> reduction) {
    return {reinterpret_cast<T*>(context_.partial(reduction.id)), reduction.size};
  }

  /// Room for so many values, all zero bytes, until the kernel returns. Each call gives new room.
  template <class T>
  std::span<T> scratch(Index count) {
    static_assert(std::is_trivially_copyable_v<T> && alignof(T) <= grid::kCacheLine);
    return {reinterpret_cast<T*>(scratch_.take(count, sizeof(T))), static_cast<std::size_t>(count)};
  }

  /// Adds a line to the job's output, once however often the kernel runs.
  void emit(std::string_view line) { context_.emit(line); }

  /// As Loop's, for a file that is closed before the kernel returns. Of one superstep's, the tiles'
  /// are taken in their order. A phase with any_box() cannot write files.
  [[nodiscard]] std::string append(std::string_view name) {
    return context_.draft(grid::FileKind::kAppend, name);
  }
  [[nodiscard]] std::string replace(std::string_view name) {
    return context_.draft(grid::FileKind::kReplace, name);
  }

 private:
  grid::KernelContext& context_;
  grid::Scratch scratch_;
  alignas(grid::kCacheLine) alignas(Globals) Globals globals_;
};

}  // namespace bellows
