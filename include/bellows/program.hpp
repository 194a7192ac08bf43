#pragma once

#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "bellows/detail/bytes.hpp"
#include "bellows/detail/definition.hpp"
#include "bellows/geometry.hpp"
#include "bellows/handles.hpp"
#include "bellows/loop.hpp"
#include "bellows/phase.hpp"
#include "bellows/tile.hpp"

namespace bellows {

namespace node {
int run_program(std::shared_ptr<grid::Definition> definition,
                std::optional<std::string>& final_globals);
}

struct NoGlobals {};

namespace detail {
template <class AnyProgram>
grid::Definition& definition_of(AnyProgram& program) {
  return program.definition_;
}
}  // namespace detail

template <class T>
struct FieldOptions {
  T outside{};  ///< What a halo shows beyond a fixed edge.
  /// Along these dimensions the values lie between the cells: point i is the lower face of cell i.
  /// Each tile has the points at both its ends, so two neighbours both have the one between them.
  std::array<bool, 3> staggered{};
  /// The ghost cells that the array is to have, for kernels that count on its exact bounds. By
  /// default it has as many as the phases read.
  std::optional<Halo> margin{};
  bool width_last = false;  ///< For an ArrayField: laid out as u(i, j, k, m), not u(m, i, j, k).
  /// One of its cells covers so many of the grid's, which they must divide. It has indices and
  /// halos of its own: cell i covers those from i * factor on. Zero counts as one.
  Triple coarsen{};
  /// For exports and snapshots: its unit, and for an ArrayField a name for each of a cell's values.
  std::string units{};
  std::vector<std::string> components{};
};

/// A grid program. Every node runs the same main(), which must declare the same things in the same
/// order and end in run(). `Globals` is a small struct that all kernels see and the loop changes.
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

  /// Gives the program so many copies of the grid, with no halo between them: the shots of a
  /// survey, or the runs of an ensemble. Each has all the fields, and a superstep runs on all. Call
  /// it before load().
  void members(Index count) { definition_.set_members(count); }

  /// Exports and snapshots then tell where each cell lies.
  void coordinates(Coordinates coordinates) { definition_.coordinates = std::move(coordinates); }

  /// T is any trivially copyable type. Every cell begins as zero bytes.
  template <class T>
  Field<T> field(std::string name, const FieldOptions<T>& options = {}) {
    const std::uint32_t id = field<T>(std::move(name), 1, options).id;
    definition_.fields[id].has_width = false;
    return {id};
  }

  /// A field with `width` values in each cell.
  template <class T, std::integral Width>
  ArrayField<T> field(std::string name, Width width, const FieldOptions<T>& options = {}) {
    grid::FieldSpec spec = detail::field_spec<T>(std::move(name));
    spec.outside = detail::to_bytes(options.outside);
    spec.staggered = options.staggered;
    spec.set_coarsen(options.coarsen);
    spec.width = static_cast<std::size_t>(width);
    spec.has_width = true;
    spec.element_bytes *= spec.width;
    spec.width_last = options.width_last;
    spec.margin = options.margin;
    spec.has_fixed_layout = options.margin.has_value();
    spec.units = options.units;
    spec.components = options.components;
    return {append(definition_.fields, std::move(spec))};
  }

  /// Room for `count` frames of such a field. They are saved once, spill to the nodes' own disks,
  /// and play no part in the choice of tiles.
  template <class T>
  Frames<T> frames(std::string name, Index count, const FieldOptions<T>& options = {}) {
    const std::uint32_t id = field<T>(std::move(name), options).id;
    definition_.fields[id].frames = count;
    return {id};
  }

  template <class T, std::integral Width>
  ArrayFrames<T> frames(std::string name, Index count, Width width,
                        const FieldOptions<T>& options = {}) {
    const std::uint32_t id = field<T>(std::move(name), width, options).id;
    definition_.fields[id].frames = count;
    return {id};
  }

  /// Beyond these edges, halos show the field's mirror image, times `sign`, which is 1 or -1.
  void mirror(AnyField field, Edges edges, int sign = 1) { mirror(field, edges, {sign}); }

  /// The same, with a sign for each of a cell's values.
  void mirror(AnyField field, Edges edges, std::initializer_list<int> signs) {
    definition_.edges.push_back({field.id, edges, grid::EdgeSpec::Kind::kMirror, signs});
  }

  /// Beyond these edges, halos repeat the nearest cell.
  void extend(AnyField field, Edges edges) {
    definition_.edges.push_back({field.id, edges, grid::EdgeSpec::Kind::kExtend});
  }

  /// Beyond these edges, `function(tile, ghosts)` fills the cells of the Box `ghosts`, through
  /// tile.write(field). It may take the edge as a third argument. It runs before the kernel of each
  /// phase that reads those cells, and may read all that this phase does.
  template <class Function>
  void edge(AnyField field, Edges edges, Function function) {
    const auto fill = [function](grid::KernelContext& context, const Box& ghosts, Edges edge) {
      Tile<Globals> tile(context);
      if constexpr (std::is_invocable_v<Function, Tile<Globals>&, const Box&, Edges>) {
        function(tile, ghosts, edge);
      } else {
        function(tile, ghosts);
      }
    };
    definition_.edges.push_back({field.id, edges, grid::EdgeSpec::Kind::kFunction, {1}, fill});
  }

  void tiles(const TileLimits& limits) { definition_.tile_limits = limits; }

  /// Every tile's list begins empty.
  template <class T>
  TileList<T> tile_list(std::string name) {
    grid::FieldSpec spec = detail::field_spec<T>(std::move(name));
    spec.per_tile = true;
    return {append(definition_.fields, std::move(spec))};
  }

  /// T is double or std::int64_t. The tiles' partials are combined exactly, and rounded once.
  /// By its name, `bellows amend` knows a reduction again in a changed program.
  template <class T>
  Reduction<T> sum(std::string name = "") {
    return {reduction<T>(Combine::kSum, 1, std::move(name)), Combine::kSum};
  }
  template <class T>
  Reduction<T> min(std::string name = "") {
    return {reduction<T>(Combine::kMin, 1, std::move(name)), Combine::kMin};
  }
  template <class T>
  Reduction<T> max(std::string name = "") {
    return {reduction<T>(Combine::kMax, 1, std::move(name)), Combine::kMax};
  }

  template <class T>
  ArrayReduction<T> sum(std::size_t size, std::string name = "") {
    return {reduction<T>(Combine::kSum, size, std::move(name)), size};
  }
  template <class T>
  ArrayReduction<T> min(std::size_t size, std::string name = "") {
    return {reduction<T>(Combine::kMin, size, std::move(name)), size};
  }
  template <class T>
  ArrayReduction<T> max(std::size_t size, std::string name = "") {
    return {reduction<T>(Combine::kMax, size, std::move(name)), size};
  }

  /// Keeps each member's own result of that reduction too: see Loop::member().
  template <class T>
  Reduction<T> per_member(Reduction<T> reduction) {
    definition_.reduce_per_member(reduction.id);
    return reduction;
  }
  template <class T>
  ArrayReduction<T> per_member(ArrayReduction<T> reduction) {
    definition_.reduce_per_member(reduction.id);
    return reduction;
  }

  /// A phase that leaves the sum of all members' values of a field in each member. They are added
  /// from the first member to the last. It takes about three supersteps for each member.
  template <class T>
  Phase sum_over_members(ArrayField<T> field) {
    static_assert(!std::is_same_v<T, bool>, "a sum of bools is no bool: use a field of integers");
    return definition_.add_sum_over_members(field.id);
  }
  template <class T>
  Phase sum_over_members(Field<T> field) {
    return sum_over_members(ArrayField<T>{field.id});
  }

  /// Adds a kernel that sets up a tile before the first superstep. It may change every field and
  /// list in place, emit, and make any reduction for the first iteration. It sees no halos. Several
  /// run in the order given.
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

  /// Gives the body of the time loop: one iteration, which takes a Loop<Globals>& and returns
  /// whether to go on. It must be pure, since after a failure another node runs it again.
  template <class Function>
  void loop(Function body) {
    definition_.loop = [body = std::move(body)](grid::LoopContext& context) -> bool {
      Loop<Globals> iteration(context);
      return body(iteration);
    };
  }

  /// Ends the job after so many supersteps, wherever the loop is then.
  void stop_after(std::uint64_t steps) {
    definition_.most_steps = steps;
    expect_steps(steps);
  }

  /// One line that names what the state is made from for good, such as the options of a survey.
  /// `bellows amend` gives a checkpoint to no program that names anything else.
  void premise(std::string text) { definition_.premise = std::move(text); }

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
  /// here on one thread. Returns the exit status. In a job it returns only once, with zero, in a
  /// new process that is started when the job has finished.
  [[nodiscard]] int run() const {
    return node::run_program(std::make_shared<grid::Definition>(definition_), final_globals_);
  }

  /// As the loop has left them. Only for after run() has returned zero.
  Globals final_globals() const {
    if (!final_globals_)
      throw std::logic_error("there are no final globals until run() has succeeded");
    return detail::from_bytes<Globals>(*final_globals_);
  }

 private:
  friend grid::Definition& detail::definition_of<>(Program&);

  template <class Spec>
  static std::uint32_t append(std::vector<Spec>& specs, Spec spec) {
    specs.push_back(std::move(spec));
    return static_cast<std::uint32_t>(specs.size() - 1);
  }

  template <class T>
  std::uint32_t reduction(Combine combine, std::size_t size, std::string name) {
    static_assert(std::is_same_v<T, double> || std::is_same_v<T, std::int64_t>,
                  "a reduction is of double or of std::int64_t");
    return append(definition_.reductions,
                  grid::ReductionSpec{combine, std::is_integral_v<T>, size, std::move(name)});
  }

  grid::Definition definition_;
  mutable std::optional<std::string> final_globals_;
};

}  // namespace bellows
