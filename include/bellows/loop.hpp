#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "bellows/detail/bytes.hpp"
#include "bellows/detail/definition.hpp"
#include "bellows/handles.hpp"

namespace bellows {

/// What the body of a program's time loop works with. Local variables last for one iteration, and
/// only the globals from one iteration to the next.
template <class Globals>
class Loop {
 public:
  explicit Loop(grid::LoopContext& context)
      : context_(context), globals_(detail::from_bytes<Globals>(context.globals)) {}
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop() { show_globals(); }

  /// Runs one superstep on all tiles, whose kernels see the globals as they are now.
  Loop& run(Phase phase) {
    in_superstep([&] { context_.run(phase); });
    return *this;
  }

  /// The same for a phase that stores or loads frames: that one of each set, counting from 0.
  Loop& run(Phase phase, Index frame) {
    in_superstep([&] { context_.run(phase, frame); });
    return *this;
  }

  /// The total over all tiles, from the last phase in this iteration that made the reduction.
  /// Throws if none did.
  template <class T>
  T result(Reduction<T> reduction) const {
    return *reinterpret_cast<const T*>(context_.result(reduction.id));
  }

  /// It holds until a phase makes the reduction again, or the iteration ends.
  template <class T>
  std::span<const T> result(ArrayReduction<T> reduction) const {
    return {reinterpret_cast<const T*>(context_.result(reduction.id)), reduction.size};
  }

  /// One cell of the grid. Fetching it takes a superstep, which step() counts like any other.
  template <class T>
  T read(Field<T> field, Index i, Index j = 0, Index k = 0) {
    return read(ArrayField<T>{field.id}, i, j, k, 0);
  }

  template <class T>
  T read(ArrayField<T> field, Index i, Index j, Index k, Index component) {
    const std::byte* value = nullptr;
    in_superstep([&] { value = context_.cell(field.id, {i, j, k}, component); });
    return detail::from_bytes<T>({reinterpret_cast<const char*>(value), sizeof(T)});
  }

  /// A whole field, with x varying fastest. It is meant for a coarse one, and takes a superstep.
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

  /// Sets a whole field, from values in the order of gather(). It takes a superstep for each 512
  /// KiB.
  template <class T>
  void scatter(Field<T> field, std::span<const std::type_identity_t<T>> values) {
    scatter(ArrayField<T>{field.id}, values);
  }
  template <class T>
  void scatter(ArrayField<T> field, std::span<const std::type_identity_t<T>> values) {
    in_superstep([&] { context_.scatter(field.id, std::as_bytes(values)); });
  }

  Globals& globals() { return globals_; }

  /// How many supersteps are done, and how many iterations were done before this one.
  std::uint64_t step() const { return context_.step; }
  std::uint64_t iteration() const { return context_.iteration; }

  /// Adds a line to the job's output, once however often the iteration is run.
  void emit(std::string_view line) { context_.emit(line); }

  /// Each gives the path of a new, private file, to be written in any way and closed before the
  /// iteration ends. Its bytes are then added to JOB/files/`name`, or take that file's place, once
  /// however often the iteration is run. Ask for a new path each time.
  [[nodiscard]] std::string append(std::string_view name) {
    return context_.draft(grid::FileKind::kAppend, name);
  }
  [[nodiscard]] std::string replace(std::string_view name) {
    return context_.draft(grid::FileKind::kReplace, name);
  }

  /// Has these fields, frames and lists written as they are now, in the background, as an HDF5 file
  /// in JOB/snapshots that is named after step(). It is written once however often this is run.
  template <class... Handles>
  void snapshot(const Snapshot& options, Handles... fields) {
    static_assert(sizeof...(fields) > 0, "name the fields that the snapshot is to have");
    show_globals();
    context_.snapshot(options, std::array<std::uint32_t, sizeof...(fields)>{fields.id...});
  }
  template <class First, class... Handles>
    requires requires(First first) { first.id; }
  void snapshot(First first, Handles... more) {
    snapshot(Snapshot{}, first, more...);
  }

  /// `bellows export` waits for the end of an iteration, since the fields may mean little before.
  /// In a long iteration, call this wherever they do mean something.
  void allow_export() {
    show_globals();
    context_.allow_export();
  }

 private:
  void show_globals() { context_.globals = detail::to_bytes(globals_); }

  template <class T>
  std::vector<T> gather(std::uint32_t field) {
    std::span<const std::byte> bytes;
    in_superstep([&] { bytes = context_.gather(field); });
    const T* const first = reinterpret_cast<const T*>(bytes.data());
    const std::span<const T> values(first, bytes.size() / sizeof(T));
    return std::vector<T>(values.begin(), values.end());
  }

  template <class Action>
  void in_superstep(const Action& action) {
    show_globals();
    action();
    globals_ = detail::from_bytes<Globals>(context_.globals);
  }

  grid::LoopContext& context_;
  alignas(grid::kCacheLine) alignas(Globals) Globals globals_;
};

}  // namespace bellows
