#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "bellows/detail/bytes.hpp"
#include "bellows/detail/definition.hpp"
#include "bellows/handles.hpp"
#include "bellows/members.hpp"

namespace bellows {

/// What the body of a program's time loop works with. Local variables last for one iteration, and
/// only the globals from one iteration to the next.
template <class Globals>
class Loop : public Members<Globals> {
 public:
  explicit Loop(grid::LoopContext& context)
      : Members<Globals>(context, &globals_, std::nullopt),
        globals_(detail::from_bytes<Globals>(context.globals)) {}
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop() { show_globals(); }

  /// Runs one superstep on all tiles, whose kernels see the globals as they are now.
  Loop& run(Phase phase) {
    in_superstep([&] { context().run(phase); });
    return *this;
  }

  /// The same for a phase that stores or loads frames: that one of each set, counting from 0.
  Loop& run(Phase phase, Index frame) {
    in_superstep([&] { context().run(phase, frame); });
    return *this;
  }

  /// For result(), read(), gather(), scatter() and snapshot() of that member alone, counting from
  /// 0.
  Members<Globals> member(Index member) { return {context(), &globals_, member}; }

  Globals& globals() { return globals_; }

  /// How many supersteps are done, and how many iterations were done before this one.
  std::uint64_t step() const { return context().step; }
  std::uint64_t iteration() const { return context().iteration; }

  /// Adds a line to the job's output, once however often the iteration is run.
  void emit(std::string_view line) { context().emit(line); }

  /// Adds a value to the series of that name, likewise once. `bellows status` shows the latest, and
  /// `bellows report` plots them all.
  void record(std::string_view name, double value) { context().record(name, value); }

  /// Each gives the path of a new, private file, to be written in any way and closed before the
  /// iteration ends. Its bytes are then added to JOB/files/`name`, or take that file's place, once
  /// however often the iteration is run. Ask for a new path each time.
  [[nodiscard]] std::string append(std::string_view name) {
    return context().draft(grid::FileKind::kAppend, name);
  }
  [[nodiscard]] std::string replace(std::string_view name) {
    return context().draft(grid::FileKind::kReplace, name);
  }

  /// `bellows export` waits for the end of an iteration, since the fields may mean little before.
  /// In a long iteration, call this wherever they do mean something.
  void allow_export() {
    show_globals();
    context().allow_export();
  }

 private:
  using Members<Globals>::context;
  using Members<Globals>::in_superstep;
  using Members<Globals>::show_globals;

  alignas(grid::kCacheLine) alignas(Globals) Globals globals_;
};

}  // namespace bellows
