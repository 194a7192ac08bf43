#include "node/computation/probe.hpp"

#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <clocale>
#include <cmath>
#include <cstring>
#include <functional>
#include <future>
#include <limits>
#include <memory>

#ifdef __x86_64__
#include <cpuid.h>
#endif

#include "base/buffer_pool.hpp"
#include "base/clock.hpp"
#include "base/hash.hpp"
#include "grid/frames.hpp"
#include "grid/program.hpp"
#include "grid/tile/array_shape.hpp"
#include "node/computation/arithmetic.hpp"
#include "node/computation/sandbox.hpp"

namespace bellows::node {
namespace {

using wire::Ingredient;

/// Of processor time for one kernel, and of waiting after which no more are begun.
struct Limits {
  Seconds each;
  Seconds all;
};
constexpr Limits kAtCreation{0.25, 2};
constexpr Limits kAtTheDoor{1, 8};  // The node may be slower.

std::uint64_t describe_machine() {
  unsigned model = 0;
#ifdef __x86_64__
  unsigned unused = 0;
  __get_cpuid(1, &model, &unused, &unused, &unused);
#endif
  return hash_bytes(fmt::format("{} {} {} {} {} {} {}", probe_processor("").hash(), model,
                                sysconf(_SC_NPROCESSORS_ONLN), sysconf(_SC_LEVEL1_DCACHE_SIZE),
                                sysconf(_SC_LEVEL2_CACHE_SIZE), sysconf(_SC_LEVEL3_CACHE_SIZE),
                                std::setlocale(LC_ALL, nullptr)));
}

template <class Real>
void make_up(std::byte* values, std::size_t bytes, std::uint64_t& state) {
  for (std::size_t at = 0; at + sizeof(Real) <= bytes; at += sizeof(Real)) {
    state = state * 6364136223846793005U + 1442695040888963407U;
    const auto value = static_cast<Real>(1 + static_cast<double>(state >> 11) * 0x1p-55);
    std::memcpy(values + at, &value, sizeof value);
  }
}

/// Reals lie between 1 and 1.25, with all their digits in use. The margin serves as the halo.
void make_up_cells(const grid::Definition& definition, grid::KernelContext& tile) {
  std::uint64_t state = 1;
  for (std::uint32_t field = 0; field < definition.fields.size(); ++field) {
    const grid::FieldSpec& spec = definition.fields[field];
    if (spec.per_tile || spec.frames || !spec.type.starts_with('f')) continue;
    const grid::RawView view = tile.write(field);
    const grid::ArrayShape shape(spec, view.box, view.bounds);
    const auto fill = spec.type == "f32" ? make_up<float> : make_up<double>;
    const Box whole = shape.relative(view.bounds);
    shape.for_each_row(whole, [&](Index row) {
      fill(const_cast<std::byte*>(shape.array_of(view)) + row, shape.row_bytes(whole), state);
    });
  }
}

/// Made-up cells may give NaNs where real ones never do, and a NaN's sign depends on the build.
template <class Real>
void make_nans_alike(Bytes& cells) {
  constexpr Real kNan = std::numeric_limits<Real>::quiet_NaN();
  for (std::size_t at = 0; at + sizeof(Real) <= cells.size(); at += sizeof(Real)) {
    Real value{};
    std::memcpy(&value, &cells[at], sizeof value);
    if (std::isnan(value)) std::memcpy(&cells[at], &kNan, sizeof kNan);
  }
}

Triple counts_of(const TileCounts& tiles) {
  Triple counts{1, 1, 1};
  std::copy_n(tiles.begin(), std::min(tiles.size(), 3), counts.begin());
  return counts;
}

TileId middle_of(const TileCounts& tiles) {
  const Triple counts = counts_of(tiles);
  return (counts[2] / 2 * counts[1] + counts[1] / 2) * counts[0] + counts[0] / 2;
}

/// One tile, with no neighbours to tell it anything. Only for a sandbox.
class LoneTile {
 public:
  enum class Cells : std::uint8_t { kMadeUp, kOfTheStart };

  LoneTile(const grid::Definition& definition, const TileCounts& tiles, Cells cells, TileId id)
      : definition_(definition), id_(id) {
    // Cells that are left unwritten are then zero on any thread. Malloc misses some of its blocks.
    mallopt(M_PERTURB, 0xff);
    buffer_pool().clear_small_blocks();
    auto tried = std::make_shared<grid::Definition>(definition);
    if (cells == Cells::kMadeUp)
      tried->starts = {[&](grid::KernelContext& tile) { make_up_cells(definition, tile); }};
    engine_ = grid::make_engine(tried, grid::schema_of(definition, counts_of(tiles)));
    tile_ = engine_->start(id_);
  }

  const grid::Engine& engine() const { return *engine_; }
  std::uint64_t bytes() const { return engine_->packed_bytes(id_); }
  grid::Partial take_start() { return tile_->take_start(); }

  grid::Partial compute(std::uint32_t phase, std::string_view globals) {
    for (grid::Side side = 0; side < engine_->side_count(); ++side) {
      if (engine_->neighbour(id_, side)) tile_->absorb_in_place(grid::SideSet{1} << side);
    }
    return tile_->compute(phase, globals);
  }

  /// Without its lines, which may name the machine or the time.
  grid::Partial results_of(const grid::Partial& partial) const {
    return {id_, partial.columns(), {}};
  }

  std::uint64_t hash_cells(std::uint64_t hash) const {
    for (std::uint32_t field = 0; field < definition_.fields.size(); ++field) {
      for (const std::uint32_t piece : grid::pieces_of(definition_, field)) {
        Bytes cells = tile_->pack(piece);
        if (definition_.fields[field].type == "f32") make_nans_alike<float>(cells);
        if (definition_.fields[field].type == "f64") make_nans_alike<double>(cells);
        hash = hash_bytes(cells, hash);
      }
    }
    return hash;
  }

 private:
  const grid::Definition& definition_;
  const TileId id_;
  std::shared_ptr<const grid::Engine> engine_;
  std::unique_ptr<grid::Tile> tile_;
};

/// Gives a hash of the tile, after the program's start if there is no `phase`.
Words try_kernel(const grid::Definition& definition, const TileCounts& tiles,
                 std::optional<std::uint32_t> phase) {
  LoneTile tile(definition, tiles, phase ? LoneTile::Cells::kMadeUp : LoneTile::Cells::kOfTheStart,
                middle_of(tiles));
  const grid::Partial partial =
      phase ? tile.compute(*phase, definition.first_globals) : tile.take_start();
  return {tile.hash_cells(tile.results_of(partial).hash())};
}

/// The first supersteps, as if the tile were the whole grid. With the first globals alone a kernel
/// often does nothing, since the time step is still zero.
Words try_loop(const grid::Definition& definition, const TileCounts& tiles, TileId id) {
  constexpr std::uint64_t kBytesInAll = std::uint64_t{16} << 20;
  LoneTile tile(definition, tiles, LoneTile::Cells::kMadeUp, id);
  const Step last = std::clamp<Step>(kBytesInAll / (tile.bytes() + 1), 4, 32);
  grid::Decision next = tile.engine().first_decision(tile.results_of(tile.take_start()));
  std::string course;
  for (Step step = 1; step <= last && next.phase; ++step) {
    const grid::Partial total = tile.results_of(tile.compute(*next.phase, next.globals));
    course += fmt::format("{} {} ", *next.phase, total.hash());
    next = tile.engine().decide(step, *next.phase, next.globals, next.trail, total, next.chapters);
  }
  return {tile.hash_cells(hash_bytes(course))};
}

const Ingredient* find(const wire::Probe& probe, const std::string& name) {
  const auto found = std::ranges::find(probe.results(), name, &Ingredient::name);
  return found == probe.results().end() ? nullptr : &*found;
}

/// Runs only the trials that have a result in `earlier`, if there is that.
wire::Probe try_kernels(const grid::Definition& definition, const TileCounts& tiles,
                        const Limits& limits, const wire::Probe* earlier) {
  wire::Probe probe;
  *probe.mutable_tiles() = tiles;
  probe.set_machine(describe_machine());
  probe.set_phases(definition.phases.size());
  const Seconds until = steady_seconds() + limits.all;
  for (const Trial& trial : trials_of(definition, tiles)) {
    if (steady_seconds() > until) break;
    if (earlier != nullptr && find(*earlier, trial.name()) == nullptr) continue;
    const auto words = run_in_sandbox(trial.run, limits.each);
    if (!words) continue;
    Ingredient& result = *probe.add_results();
    result.set_name(trial.name());
    result.set_path("probe");
    result.set_hash(words->front());
  }
  return probe;
}

/// As a thread of a node would run it. Gives no words if it crashes or throws.
std::optional<Words> run_on_new_thread(const std::function<Words()>& code) {
  return std::async(std::launch::async,
                    [&] { return run_in_sandbox(code, kAtTheDoor.each, Words()); })
      .get();
}

/// Each is tried twice, since an impure kernel differs on any thread.
bool is_bound_to_main(const Trial& trial, std::uint64_t on_main) {
  const auto is_as_on_main = [&](const Words& words) {
    return !words.empty() && words[0] == on_main;
  };
  const std::optional<Words> elsewhere = run_on_new_thread(trial.run);
  return elsewhere && !is_as_on_main(*elsewhere) && run_on_new_thread(trial.run) == elsewhere &&
         is_as_on_main(run_in_sandbox(trial.run, kAtTheDoor.each).value_or(Words()));
}

}  // namespace

std::string Trial::name() const {
  return fmt::format("what {} gives on a probe tile", code);
}

std::vector<Trial> trials_of(const grid::Definition& definition, const TileCounts& tiles) {
  std::vector<Trial> trials;
  for (std::uint32_t phase = 0; phase < definition.phases.size(); ++phase) {
    trials.push_back({fmt::format("phase '{}'", definition.phases[phase].name),
                      [&, phase] { return try_kernel(definition, tiles, phase); }});
  }
  trials.push_back({"the start", [&] { return try_kernel(definition, tiles, {}); }});
  trials.push_back({"the loop", [&] { return try_loop(definition, tiles, middle_of(tiles)); }});
  trials.push_back({"the loop, in a corner,", [&] { return try_loop(definition, tiles, 0); }});
  return trials;
}

wire::Probe run_probe(const grid::Definition& definition, const TileCounts& tiles) {
  wire::Probe probe = try_kernels(definition, tiles, kAtCreation, nullptr);
  for (const Trial& trial : trials_of(definition, tiles)) {
    const Ingredient* const result = find(probe, trial.name());
    if (result != nullptr && is_bound_to_main(trial, result->hash())) *probe.add_unlike() = *result;
  }
  return probe;
}

Error bound_to_main(const Ingredient& result) {
  return Error(
      "{} differs between the thread of main() and those of a node; if main() or a preflight sets "
      "a thread-local or threadprivate variable, make that an ordinary one, or let each kernel set "
      "it",
      result.name());
}

wire::Probe repeat_probe(const grid::Definition& definition, const wire::Probe& first) {
  wire::Probe second = try_kernels(definition, first.tiles(), kAtTheDoor, &first);
  auto& results = *second.mutable_results();
  const auto differs = [&](const Ingredient& result) {
    return find(first, result.name())->hash() != result.hash();
  };
  std::ranges::copy_if(
      results, google::protobuf::RepeatedFieldBackInserter(second.mutable_unlike()), differs);
  results.erase(std::remove_if(results.begin(), results.end(), differs), results.end());
  return second;
}

bool are_phases_alike(const wire::Probe& before, const wire::Probe& after) {
  const auto is_as_before = [&](const Ingredient& result) {
    const Ingredient* const earlier = find(before, result.name());
    return result.name().starts_with("what phase ") && earlier != nullptr &&
           earlier->hash() == result.hash();
  };
  return std::ranges::count_if(after.results(), is_as_before) == after.phases();
}

bool is_machine_alike(const wire::Probe& job) {
  return job.machine() == describe_machine();
}

std::optional<Ingredient> find_other_result(const grid::Definition& definition,
                                            const wire::Probe& job) {
  const wire::Probe ours = try_kernels(definition, job.tiles(), kAtTheDoor, &job);
  for (const Ingredient& result : ours.results()) {
    if (find(job, result.name())->hash() != result.hash()) return result;
  }
  return std::nullopt;
}

}  // namespace bellows::node
