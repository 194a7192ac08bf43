#include "node/computation/probe.hpp"

#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <clocale>
#include <cmath>
#include <cstring>
#include <functional>
#include <future>
#include <limits>
#include <memory>
#include <numeric>
#include <set>

#ifdef __x86_64__
#include <cpuid.h>
#endif

#include "base/clock.hpp"
#include "base/hash.hpp"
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
    if (spec.per_tile || !spec.type.starts_with('f')) continue;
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

/// The start kernels may make them all.
std::vector<std::uint32_t> reductions_of(const grid::Definition& definition,
                                         std::optional<std::uint32_t> phase) {
  if (phase) return definition.phases[*phase].reductions;
  std::vector<std::uint32_t> all(definition.reductions.size());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

double weighted_sum(const grid::Column& column, const grid::ReductionSpec& spec) {
  const grid::ReductionValues values = column.result(spec);
  double sum = 0;
  for (std::size_t at = 0; at < spec.size; ++at) {
    std::int64_t bits = 0;
    std::memcpy(&bits, &values[at * sizeof bits], sizeof bits);
    const double value = spec.integer ? static_cast<double>(bits) : std::bit_cast<double>(bits);
    if (std::isfinite(value)) sum += value / static_cast<double>(at + 1);
  }
  return sum;
}

/// `words` are what try_kernel() gave.
void add_reduced(const grid::Definition& definition, std::optional<std::uint32_t> phase,
                 const std::string& kernel, const Words& words, wire::Probe& probe) {
  if (words.size() < 3) return;
  const std::vector<std::uint32_t> reductions = reductions_of(definition, phase);
  wire::Probe::Reduced& reduced = *probe.add_reduced();
  reduced.set_kernel(kernel);
  for (std::size_t place = 0; place + 1 < words.size(); ++place) {
    const auto& [combine, integer, size] = definition.reductions[reductions[place]];
    reduced.add_reductions(reductions[place]);
    reduced.add_kinds(fmt::format("{} {} {}", static_cast<int>(combine), integer, size));
    reduced.add_values(std::bit_cast<double>(words[place + 1]));
  }
}

/// Whether the reduction at `place` now gives nearly what the one at `other` gave, and another what
/// it gave itself. Half of that could be a coincidence. "Nearly" lets a kernel change a little too.
bool has_taken_over(const wire::Probe::Reduced& then, const wire::Probe::Reduced& now, int place,
                    int other) {
  const auto gives_for = [&](int one, int earlier) {
    constexpr double kFarNearer = 0.03;
    return then.kinds(one) == then.kinds(earlier) &&
           std::abs(now.values(one) - then.values(earlier)) <
               kFarNearer * std::abs(then.values(one) - then.values(earlier));
  };
  // Where there are many, some are near by chance.
  const auto gives_just = [&](int one, int earlier) {
    return gives_for(one, earlier) && now.values(one) == then.values(earlier);
  };
  if (gives_for(place, other) && gives_for(other, place)) return true;
  for (int third = 0; gives_just(place, other) && third < then.values_size(); ++third) {
    if (gives_just(third, place)) return true;
  }
  return false;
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
    mallopt(M_PERTURB, 0xff);  // Cells that are left unwritten are then zero on any thread.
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
      Bytes cells = tile_->pack(field);
      if (definition_.fields[field].type == "f32") make_nans_alike<float>(cells);
      if (definition_.fields[field].type == "f64") make_nans_alike<double>(cells);
      hash = hash_bytes(cells, hash);
    }
    return hash;
  }

 private:
  const grid::Definition& definition_;
  const TileId id_;
  std::shared_ptr<const grid::Engine> engine_;
  std::unique_ptr<grid::Tile> tile_;
};

/// Gives a hash of the tile, after the program's start if there is no `phase`, and then the
/// value of each reduction.
Words try_kernel(const grid::Definition& definition, const TileCounts& tiles,
                 std::optional<std::uint32_t> phase) {
  LoneTile tile(definition, tiles, phase ? LoneTile::Cells::kMadeUp : LoneTile::Cells::kOfTheStart,
                middle_of(tiles));
  const grid::Partial partial =
      phase ? tile.compute(*phase, definition.first_globals) : tile.take_start();
  Words words{tile.hash_cells(tile.results_of(partial).hash())};
  const std::vector<std::uint32_t> reductions = reductions_of(definition, phase);
  for (std::size_t place = 0; place < partial.columns().size(); ++place) {
    words.push_back(std::bit_cast<std::uint64_t>(
        weighted_sum(partial.columns()[place], definition.reductions[reductions[place]])));
  }
  return words;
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
    next = tile.engine().decide(step, *next.phase, next.globals, next.trail, total);
  }
  return {tile.hash_cells(hash_bytes(course))};
}

Words try_kernel_at(grid::Definition definition, const TileCounts& tiles, TileId id,
                    std::uint32_t phase, Step step, std::string_view globals) {
  grid::Kernel& kernel = definition.phases[phase].kernel;
  kernel = [step, plain = kernel](grid::KernelContext& tile) {
    tile.step = step;
    plain(tile);
  };
  LoneTile tile(definition, tiles, LoneTile::Cells::kMadeUp, id);
  return {tile.hash_cells(tile.results_of(tile.compute(phase, globals)).hash())};
}

/// All of a small grid. Of a large one the first, the last, the middle, and some that are
/// scattered.
std::set<TileId> sample_of(const grid::Definition& definition, const TileCounts& tiles) {
  constexpr std::uint64_t kCellsInAll = std::uint64_t{1} << 24;
  constexpr std::uint64_t kMostTiles = 64;
  const Triple counts = counts_of(tiles);
  const auto count = static_cast<TileId>(counts[0] * counts[1] * counts[2]);
  std::uint64_t cells = 1;
  for (const Index extent : definition.grid.extent) cells *= extent;
  const auto wanted = std::min<std::uint64_t>({count, kMostTiles, kCellsInAll * count / cells});
  std::set<TileId> sample{0, middle_of(tiles), count - 1};
  for (std::uint64_t nth = 0; sample.size() < wanted; ++nth)
    sample.insert(hash_bytes(std::to_string(nth)) % count);
  return sample;
}

struct Trial {
  std::string code;  ///< Whose it is.
  std::optional<std::uint32_t> phase;
  std::function<Words()> run;

  std::string name() const { return fmt::format("what {} gives on a probe tile", code); }
};

std::vector<Trial> trials_of(const grid::Definition& definition, const TileCounts& tiles) {
  std::vector<Trial> trials;
  for (std::uint32_t phase = 0; phase < definition.phases.size(); ++phase) {
    trials.push_back({fmt::format("phase '{}'", definition.phases[phase].name), phase,
                      [&, phase] { return try_kernel(definition, tiles, phase); }});
  }
  trials.push_back({"the start", {}, [&] { return try_kernel(definition, tiles, {}); }});
  trials.push_back({"the loop", {}, [&] { return try_loop(definition, tiles, middle_of(tiles)); }});
  trials.push_back({"the loop, in a corner,", {}, [&] { return try_loop(definition, tiles, 0); }});
  return trials;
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
    add_reduced(definition, trial.phase, trial.code, *words, probe);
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

wire::Probe probe_at(const grid::Definition& definition, const TileCounts& tiles,
                     const wire::Cursor& cursor) {
  wire::Trail trail;
  if (!trail.ParseFromString(cursor.trail())) throw Error("the record of its iteration is damaged");
  // Either may hold a time step of zero: one that is yet to be set, or that the end has cut short.
  std::set<std::string> all_globals{cursor.globals().substr(0, definition.first_globals.size())};
  if (trail.has_globals()) all_globals.insert(trail.globals());
  wire::Probe probe;
  for (std::uint32_t phase = 0; phase < definition.phases.size(); ++phase) {
    if (!definition.phases[phase].kernel) continue;
    Ingredient& result = *probe.add_results();
    result.set_name(definition.phases[phase].name);
    for (const std::string& globals : all_globals) {
      for (const TileId id : sample_of(definition, tiles)) {
        const auto run = [&] {
          return try_kernel_at(definition, tiles, id, phase, cursor.step(), globals);
        };
        const std::optional<Words> words = run_in_sandbox(run, kAtTheDoor.each, Words{0});
        if (!words) throw Error("phase '{}' cannot be probed", result.name());
        result.set_hash(31 * result.hash() + words->front());
      }
    }
  }
  return probe;
}

std::optional<std::string> find_traded_reductions(const wire::Probe& before,
                                                  const wire::Probe& after,
                                                  const wire::Trail& trail) {
  const auto is_whole = [](const wire::Probe::Reduced& one) {
    return one.kinds_size() == one.reductions_size() && one.values_size() == one.reductions_size();
  };
  for (const wire::Probe::Reduced& then : before.reduced()) {
    const auto now =
        std::ranges::find(after.reduced(), then.kernel(), &wire::Probe::Reduced::kernel);
    if (now == after.reduced().end() || !is_whole(then) || !is_whole(*now)) continue;
    // Any other change of the declarations shows when the iteration is replayed.
    if (!std::ranges::equal(then.reductions(), now->reductions()) ||
        !std::ranges::equal(then.kinds(), now->kinds()))
      continue;
    for (int place = 0; place < then.reductions_size(); ++place) {
      if (std::ranges::count(trail.results(), then.reductions(place),
                             &wire::Trail::Result::reduction) == 0)
        continue;
      for (int other = 0; other < then.reductions_size(); ++other) {
        if (has_taken_over(then, *now, place, other)) return then.kernel();
      }
    }
  }
  return std::nullopt;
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
