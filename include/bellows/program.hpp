#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <type_traits>
#include <utility>

#include "bellows/detail/bytes.hpp"
#include "bellows/detail/definition.hpp"
#include "bellows/geometry.hpp"
#include "bellows/handles.hpp"
#include "bellows/phase.hpp"
#include "bellows/superstep.hpp"
#include "bellows/tile.hpp"

namespace bellows {

namespace node {
int run_program(std::shared_ptr<const grid::Definition> definition);
}

struct NoGlobals {};

template <class T>
struct FieldOptions {
  T outside{};  ///< What a halo shows beyond a fixed edge.
};

/// A grid program. Every node runs the same main(), which must declare the same things in the same
/// order and end in run(). `Globals` is a small struct that all kernels see and between() changes.
template <class Globals = NoGlobals>
class Program {
  static_assert(std::is_trivially_copyable_v<Globals> && std::is_default_constructible_v<Globals>,
                "the runtime sends the globals by copying their bytes");

 public:
  explicit Program(Grid grid, const Globals& first_globals = {}) {
    definition_.grid = std::move(grid);
    definition_.first_globals = detail::to_bytes(first_globals);
  }

  const Grid& grid() const { return definition_.grid; }

  /// T is any trivially copyable type. Every cell begins as zero bytes.
  template <class T>
  Field<T> field(std::string name, const FieldOptions<T>& options = {}) {
    grid::FieldSpec spec = detail::field_spec<T>(std::move(name));
    spec.outside = detail::to_bytes(options.outside);
    return {append(definition_.fields, std::move(spec))};
  }

  /// Every tile's list begins empty.
  template <class T>
  TileList<T> tile_list(std::string name) {
    grid::FieldSpec spec = detail::field_spec<T>(std::move(name));
    spec.per_tile = true;
    return {append(definition_.fields, std::move(spec))};
  }

  /// T is double or std::int64_t. The tiles' partials are combined exactly, and rounded once.
  template <class T>
  Reduction<T> sum() {
    return {reduction<T>(Combine::kSum, 1), Combine::kSum};
  }
  template <class T>
  Reduction<T> min() {
    return {reduction<T>(Combine::kMin, 1), Combine::kMin};
  }
  template <class T>
  Reduction<T> max() {
    return {reduction<T>(Combine::kMax, 1), Combine::kMax};
  }

  template <class T>
  ArrayReduction<T> sum(std::size_t size) {
    return {reduction<T>(Combine::kSum, size), size};
  }
  template <class T>
  ArrayReduction<T> min(std::size_t size) {
    return {reduction<T>(Combine::kMin, size), size};
  }
  template <class T>
  ArrayReduction<T> max(std::size_t size) {
    return {reduction<T>(Combine::kMax, size), size};
  }

  /// Adds a kernel that sets up a tile before the first superstep. It may change every field and
  /// list in place, and sees no halos. Several run in the order given.
  template <class Function>
  void start(Function function) {
    definition_.starts.push_back([function = std::move(function)](grid::KernelContext& context) {
      Tile<Globals> tile(context);
      function(tile);
    });
  }

  PhaseBuilder<Globals> phase(std::string name) {
    grid::PhaseSpec spec;
    spec.name = std::move(name);
    return {definition_, append(definition_.phases, std::move(spec))};
  }

  /// What the first superstep runs, if not the first phase declared. It can be `stop`.
  void begin_with(Phase phase) { definition_.first_phase = phase; }

  /// `function` takes a Superstep<Globals>& after each superstep, and returns the next phase or
  /// `stop`. It must be pure: it runs on any node, and again after a rollback.
  template <class Function>
  void between(Function function) {
    definition_.between = [function = std::move(function)](grid::DecisionContext& context) {
      auto globals = detail::from_bytes<Globals>(context.globals);
      Superstep<Globals> superstep(context, globals);
      const Phase next = function(superstep);
      context.globals = detail::to_bytes(globals);
      return next;
    };
  }

  /// Adds a check, of an input file say, that runs once when the job is created. It refuses the job
  /// by throwing, with one line that says what is wrong.
  void preflight(std::function<void()> check) {
    definition_.preflights.push_back(std::move(check));
  }

  /// For the progress bar alone.
  void expect_steps(std::uint64_t steps) { definition_.expected_steps = steps; }

  /// All that has been declared so far, for tests and simulators that run it themselves.
  std::shared_ptr<const grid::Definition> definition() const {
    return std::make_shared<const grid::Definition>(definition_);
  }

  /// Runs as a node of a job if `bellows` started this process, and otherwise runs the whole job
  /// here on one thread. Returns the exit status.
  [[nodiscard]] int run() const { return node::run_program(definition()); }

 private:
  template <class Spec>
  static std::uint32_t append(std::vector<Spec>& specs, Spec spec) {
    specs.push_back(std::move(spec));
    return static_cast<std::uint32_t>(specs.size() - 1);
  }

  template <class T>
  std::uint32_t reduction(Combine combine, std::size_t size) {
    static_assert(std::is_same_v<T, double> || std::is_same_v<T, std::int64_t>,
                  "a reduction is of double or of std::int64_t");
    return append(definition_.reductions,
                  grid::ReductionSpec{combine, std::is_integral_v<T>, size});
  }

  grid::Definition definition_;
};

}  // namespace bellows
