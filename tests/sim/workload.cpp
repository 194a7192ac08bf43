#include "sim/workload.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/hash.hpp"
#include "bellows/bellows.hpp"
#include "grid/program.hpp"
#include "sim/world/forwarding_engine.hpp"
#include "sim/world/volume.hpp"
#include "store/disk/files.hpp"
#include "store/snapshot/snapshots.hpp"

namespace bellows::sim {
namespace {

using Cell = std::uint32_t;

struct Globals {
  std::uint64_t salt = 1;
};

/// Cells along each side of a whole tile.
constexpr Index kTileSide = 2;
/// Where boxes are to be cut out of it.
constexpr Index kSkewedTileSide = 4;
constexpr Index kFrames = 5;

Cell mix(std::uint64_t a, std::uint64_t b) {
  return static_cast<Cell>(((std::rotl(a, 17) ^ b) + 1) * 0x9e3779b97f4a7c15 >> 32);
}

/// Of a cell and every one around it that the halo gives.
Cell mix_around(View<const Cell> cells, const Triple& at, int dimensions, bool corners) {
  const Box around{{-1, dimensions > 1 ? -1 : 0, dimensions > 2 ? -1 : 0},
                   {2, dimensions > 1 ? 2 : 1, dimensions > 2 ? 2 : 1}};
  Cell mixed = 0;
  around.for_each([&](Index i, Index j, Index k) {
    if (corners || i * i + j * j + k * k <= 1) {
      mixed = mix(mixed, cells(at[0] + i, at[1] + j, at[2] + k));
    }
  });
  return mixed;
}

struct Shape {
  Grid grid;
  bool corners = false;
  bool phased = false;  ///< Whether a second phase sometimes changes what is otherwise static.
  bool seldom_reduces = false;  ///< Its main phase reduces nothing, and sometimes emits a line.
  bool has_frames = false;
  bool has_long_iterations = false;
  bool seldom_emits = false;
  bool can_be_skewed = false;
  Index members = 0;
  int dimensions() const { return static_cast<int>(grid.extent.size()); }
};

Shape draw_shape(Random& random, double nodes, Index side, int fewest_dimensions) {
  const int dimensions = std::max(fewest_dimensions, random.one_of({1, 1, 2, 2, 3}));
  const double tiles =
      nodes * (random.chance(0.15) ? random.uniform(0.4, 1) : random.uniform(1.5, 3));
  Shape shape{.corners = dimensions == 2 ? random.chance(0.4) : random.chance(0.1),
              .phased = random.chance(0.6)};
  double left = tiles;
  for (int d = 0; d < dimensions; ++d) {
    const auto count = std::max<Index>(1, std::llround(std::pow(left, 1.0 / (dimensions - d))));
    left /= static_cast<double>(count);
    shape.grid.extent.push_back(count * side - (random.chance(0.2) ? 1 : 0));
    shape.grid.periodic.at(d) = random.chance(0.4);
  }
  return shape;
}

/// `wave` changes in most supersteps. `rock` is read through a halo but changes rarely or never, so
/// that seeds must bring rims and saves can leave it out. `notes` changes its length.
struct State {
  Field<Cell> wave, rock;
  TileList<Cell> notes;
  Reduction<std::int64_t> total;
};

Phase declare_flow(Program<Globals>& program, const Shape& shape, const State& state) {
  const Halo halo{1, shape.corners};
  auto phase = program.phase("flow");
  phase.reads(state.wave, halo).reads(state.rock, halo).overwrites(state.wave);
  if (!shape.seldom_reduces) phase.reduces(state.total);
  return phase.kernel(
      [=, dimensions = shape.dimensions(), reduces = !shape.seldom_reduces](Tile<Globals>& tile) {
        const auto wave = tile.read(state.wave);
        const auto rock = tile.read(state.rock);
        const auto next = tile.write(state.wave);
        tile.for_each([&](Index i, Index j, Index k) {
          const Cell around = mix(mix_around(wave, {i, j, k}, dimensions, halo.corners),
                                  mix_around(rock, {i, j, k}, dimensions, halo.corners));
          next(i, j, k) = mix(around, tile.globals().salt + tile.step());
          if (reduces) tile.reduce(state.total, next(i, j, k));
          if (!reduces && next(i, j, k) % 1024 == 0)
            tile.emit(fmt::format("wave {}", next(i, j, k)));
        });
      });
}

Phase declare_skewable_flow(Program<Globals>& program, const Shape& shape, const State& state) {
  const Halo halo{1, shape.corners};
  const auto spare = program.field<Cell>("spare");
  auto phase = program.phase("flow");
  phase.any_box().reads(state.wave, halo).reads(state.rock, halo).updates(spare);
  return phase.swaps(state.wave, spare)
      .kernel([=, dimensions = shape.dimensions()](Tile<Globals>& tile) {
        const auto wave = tile.read(state.wave);
        const auto rock = tile.read(state.rock);
        const auto next = tile.write(spare);
        tile.for_each([&](Index i, Index j, Index k) {
          const Cell around = mix(mix_around(wave, {i, j, k}, dimensions, halo.corners),
                                  mix_around(rock, {i, j, k}, dimensions, halo.corners));
          next(i, j, k) = mix(mix(around, next(i, j, k)), tile.globals().salt + tile.step());
        });
      });
}

Phase declare_erosion(Program<Globals>& program, const State& state) {
  return program.phase("erode")
      .reads(state.wave)
      .updates(state.rock, state.notes)
      .reduces(state.total)
      .kernel([=](Tile<Globals>& tile) {
        const auto wave = tile.read(state.wave);
        const auto rock = tile.write(state.rock);
        const auto notes = tile.write(state.notes);
        Cell note = 0;
        for (const Cell old : notes) note = mix(note, old);
        tile.for_each([&](Index i, Index j, Index k) {
          note = rock(i, j, k) = mix(mix(rock(i, j, k), wave(i, j, k)), note);
        });
        notes.resize(note % 3);
        if (note % 2 == 0) notes.push_back(note);
        if (note % 16 == 0) tile.emit(fmt::format("note {}", note));
        tile.reduce(state.total, note);
      });
}

/// It mixes one frame into the wave, and if it stores, leaves the wave in its place.
Phase declare_recall(Program<Globals>& program, const State& state, Frames<Cell> past,
                     bool stores) {
  auto phase = program.phase(stores ? "exchange" : "recall");
  phase.updates(state.wave).loads(past).reduces(state.total);
  if (stores) phase.stores(past);
  return phase.kernel([=](Tile<Globals>& tile) {
    tile.for_each([&](Index i, Index j, Index k) {
      Cell& wave = tile.write(state.wave)(i, j, k);
      wave = mix(wave, tile.read(past)(i, j, k));
      if (stores) tile.write(past)(i, j, k) = wave;
      tile.reduce(state.total, wave);
    });
  });
}

/// Some dozen supersteps, whose course depends on a local variable that has seen every result.
template <class Superstep>
auto long_iteration(Program<Globals>& program, const State& state, Index members,
                    const std::shared_ptr<Workload::Plot>& plot, Superstep superstep) {
  const auto bins = program.sum<std::int64_t>(40);
  const Phase count =
      program.phase("count").reads(state.wave).reduces(bins).kernel([=](Tile<Globals>& tile) {
        tile.for_each([&](Index i, Index j, Index k) {
          ++tile.partial(bins)[tile.read(state.wave)(i, j, k) % bins.size];
        });
      });
  return [=](Loop<Globals>& loop) {
    Cell seen = 0;
    for (auto rounds = 1 + loop.globals().salt % 8; rounds > 0; --rounds) {
      for (const std::int64_t bin : loop.run(count).result(bins)) seen = mix(seen, bin);
      if (plot->ends_with(loop.step())) return false;
      std::vector<Cell> cells = loop.gather(state.wave);
      cells.resize(cells.size() / members);  // The first member's, which all then get.
      if (plot->ends_with(loop.step())) return false;
      for (Cell& cell : cells) seen = cell = mix(seen, cell);
      loop.scatter(state.wave, cells);
      if (plot->ends_with(loop.step()) || !superstep(loop)) return false;
    }
    return true;
  };
}

/// The members' waves are summed in a copy, which each then mixes into its own.
auto meeting_of_members(Program<Globals>& program, const State& state, Index members,
                        const std::shared_ptr<Workload::Plot>& plot) {
  const auto pool = program.field<Cell>("pool");
  const auto own = program.per_member(program.sum<std::int64_t>());
  const Phase pour =
      program.phase("pour").reads(state.wave).overwrites(pool).kernel([=](Tile<Globals>& tile) {
        tile.for_each([&](Index i, Index j, Index k) {
          tile.write(pool)(i, j, k) = tile.read(state.wave)(i, j, k);
        });
      });
  const Phase sum = program.sum_over_members(pool);
  const Phase draw = program.phase("draw")
                         .reads(pool)
                         .updates(state.wave)
                         .reduces(own)
                         .kernel([=](Tile<Globals>& tile) {
                           tile.for_each([&](Index i, Index j, Index k) {
                             Cell& wave = tile.write(state.wave)(i, j, k);
                             tile.reduce(own, wave = mix(wave, tile.read(pool)(i, j, k)));
                           });
                         });
  return [=](Loop<Globals>& loop) {
    for (const Phase phase : {pour, sum, draw}) {
      const Step from = loop.step();
      if (plot->ends_within(from, loop.run(phase).step())) return false;
    }
    std::uint64_t& salt = loop.globals().salt;
    salt = mix(salt, loop.member(static_cast<Index>(salt % members)).result(own));
    return true;
  };
}

std::shared_ptr<const grid::Definition> define(const Shape& shape,
                                               const std::shared_ptr<Workload::Plot>& plot) {
  Program<Globals> program(shape.grid);
  if (shape.members > 0) program.members(shape.members);
  const State state{program.field<Cell>("wave"), program.field<Cell>("rock", {.outside = 7}),
                    program.tile_list<Cell>("notes"), program.sum<std::int64_t>()};
  program.start([=](Tile<Globals>& tile) {
    tile.for_each([&](Index i, Index j, Index k) {
      tile.write(state.rock)(i, j, k) = mix(mix(i, j), k) + static_cast<Cell>(tile.member());
    });
  });
  const Phase flow =
      (shape.can_be_skewed ? declare_skewable_flow : declare_flow)(program, shape, state);
  const Phase erode = shape.phased ? declare_erosion(program, state) : flow;
  Frames<Cell> past;
  std::vector<Phase> with_frames;
  if (shape.has_frames) {
    past = program.frames<Cell>("past", kFrames);
    for (const bool stores : {false, true})
      with_frames.push_back(declare_recall(program, state, past, stores));
  }
  std::function<bool(Loop<Globals>&)> meet;
  if (shape.members > 0) meet = meeting_of_members(program, state, shape.members, plot);
  const auto superstep = [=](Loop<Globals>& loop) {
    if (meet && loop.globals().salt / 256 % (shape.seldom_reduces ? 64 : 8) == 1 && !meet(loop))
      return false;
    const Cell rarity = shape.seldom_reduces ? 8 : 1;
    const Cell one_in = shape.seldom_emits ? 33 : 3 * rarity;
    const Phase phase = loop.step() > 0 && loop.globals().salt % one_in == 0 ? erode : flow;
    const std::uint64_t choice = loop.globals().salt / 64;
    choice % 4 < with_frames.size()
        ? loop.run(with_frames[choice % 4], static_cast<Index>(choice / 4 % kFrames))
        : loop.run(phase);
    const bool has_total = !shape.seldom_reduces || phase != flow;
    const Cell salt = mix(loop.globals().salt, has_total ? loop.result(state.total) : loop.step());
    loop.globals().salt = salt;
    if (plot->wants_snapshot(loop.step())) {
      loop.snapshot(state.wave, state.notes);
      if (salt % 4 == 0) loop.snapshot({.series = "coarse", .every = {3, 2, 3}}, state.rock);
      if (shape.has_frames && salt % 4 == 1) loop.snapshot({.series = "past"}, past);
    }
    if (salt % (shape.seldom_emits ? 64 : 2 * rarity) == 0)
      loop.emit(fmt::format("{} at {}", salt, loop.step()));
    return !plot->ends_with(loop.step());
  };
  shape.has_long_iterations
      ? program.loop(
            long_iteration(program, state, std::max<Index>(1, shape.members), plot, superstep))
      : program.loop(superstep);
  return program.definition();
}

std::shared_ptr<const grid::Definition> define_dense(TileId tiles,
                                                     const std::shared_ptr<Workload::Plot>& plot,
                                                     Index side = kTileSide) {
  const Index x = std::llround(std::cbrt(tiles));
  const Index y = std::llround(std::sqrt(static_cast<double>(tiles) / static_cast<double>(x)));
  const Index z = (tiles + x * y - 1) / (x * y);
  Program<Globals> program(
      {.extent = {x * side, y * side, z * side}, .periodic = {true, true, true}});
  const auto wave = program.field<Cell>("wave");
  const auto total = program.sum<std::int64_t>();
  const auto kernel = [=](Tile<Globals>& tile) {
    const auto last = tile.read(wave);
    const auto next = tile.write(wave);
    tile.for_each([&](Index i, Index j, Index k) {
      next(i, j, k) =
          mix(mix_around(last, {i, j, k}, 3, false), tile.globals().salt + mix(mix(i, j), k));
      tile.reduce(total, next(i, j, k));
    });
  };
  const auto declare = [&](const char* name) -> Phase {
    return program.phase(name).reads(wave, Halo{1}).overwrites(wave).reduces(total).kernel(kernel);
  };
  const Phase flow = declare("flow");
  const Phase light = plot->heavy_every > 0 ? declare("light") : flow;
  program.loop([=](Loop<Globals>& loop) {
    loop.run(plot->is_light(loop.step()) ? light : flow);
    loop.globals().salt = mix(loop.globals().salt, loop.result(total));
    if (plot->wants_snapshot(loop.step())) loop.snapshot(wave);
    if (plot->wants_snapshot(loop.step()) && plot->has_two_series)
      loop.snapshot({.series = "coarse", .every = {3, 2, 3}}, wave);
    if (plot->line_bytes > 0) {
      loop.emit(fmt::format("{:<{}}", loop.globals().salt, plot->line_bytes));
    }
    return !plot->ends_with(loop.step());
  });
  return program.definition();
}

std::shared_ptr<const grid::Definition> define_probed(TileId tiles, int probes,
                                                      const std::shared_ptr<Workload::Plot>& plot) {
  Program<Globals> program({.extent = {tiles * kTileSide}, .periodic = {true}});
  const auto wave = program.field<Cell>("wave");
  const auto kernel = [=](Tile<Globals>& tile) {
    const auto last = tile.read(wave);
    const auto next = tile.write(wave);
    tile.for_each([&](Index i, Index j, Index k) {
      next(i, j, k) = mix(mix_around(last, {i, j, k}, 1, false), tile.globals().salt + i);
    });
  };
  const Phase flow = program.phase("flow").reads(wave, Halo{1}).overwrites(wave).kernel(kernel);
  program.loop([=](auto& loop) {
    loop.run(flow);
    Cell seen = 0;
    for (int probe = 0; probe < probes; ++probe) seen = mix(seen, loop.read(wave, probe % tiles));
    loop.globals().salt = seen;
    const Step step = (loop.iteration() + 1) * (probes + 1);
    plot->furthest = std::max(plot->furthest, step);
    return !plot->end || step < *plot->end;
  });
  return program.definition();
}

std::shared_ptr<const grid::Definition> define_gathering(
    Index cells, int gathers, const std::shared_ptr<Workload::Plot>& plot) {
  Program<Globals> program({.extent = {cells}, .periodic = {true}});
  const auto wave = program.field<Cell>("wave");
  const auto kernel = [=](Tile<Globals>& tile) {
    const auto last = tile.read(wave);
    const auto next = tile.write(wave);
    tile.for_each([&](Index i, Index j, Index k) {
      next(i, j, k) = mix(mix_around(last, {i, j, k}, 1, false), tile.globals().salt + i);
    });
  };
  const Phase flow = program.phase("flow").reads(wave, Halo{1}).overwrites(wave).kernel(kernel);
  program.loop([=](Loop<Globals>& loop) {
    for (int round = 0; !plot->ends_with(loop.run(flow).step()); ++round) {
      if (round >= gathers) continue;
      for (const Cell cell : loop.gather(wave))
        loop.globals().salt = mix(loop.globals().salt, cell);
      if (plot->ends_with(loop.step())) break;
    }
    return false;
  });
  return program.definition();
}

/// Between the rounds of a sum over members the program decides nothing, so it cannot tell of them.
class RoundWatcher : public ForwardingEngine {
 public:
  RoundWatcher(std::shared_ptr<const Engine> engine, std::uint32_t sum,
               std::shared_ptr<Workload::Plot> plot)
      : ForwardingEngine(std::move(engine)), sum_(sum), plot_(std::move(plot)) {}

  const grid::Skewing* skewing() const override { return engine_->skewing(); }
  grid::Decision decide(Step step, std::uint32_t phase, std::string_view globals,
                        std::string_view trail, const grid::Partial& total,
                        const grid::Chapters& chapters) const override {
    grid::Decision decision = engine_->decide(step, phase, globals, trail, total, chapters);
    if (phase == sum_ && decision.phase == sum_ && plot_->on_superstep) plot_->on_superstep(step);
    return decision;
  }

 private:
  std::uint32_t sum_;
  std::shared_ptr<Workload::Plot> plot_;
};

std::string digest_of(const grid::Engine& engine,
                      const std::vector<std::unique_ptr<grid::Tile>>& tiles,
                      std::string_view globals) {
  std::uint64_t sum = 0;
  for (TileId tile = 0; tile < tiles.size(); ++tile) {
    for (std::uint32_t field = 0; field < engine.field_count(); ++field) {
      sum += grid::digest_term(tile, field, hash_bytes(tiles[tile]->pack(field)));
    }
  }
  return grid::digest_text(sum, globals);
}

void add_snapshot(const wire::Schema& schema, const wire::Snapshot& snapshot,
                  const std::vector<std::unique_ptr<grid::Tile>>& tiles, Answer& answer) {
  wire::Manifest manifest;
  manifest.set_name("serial");
  *manifest.mutable_schema() = schema;
  manifest.mutable_cursor()->set_step(answer.steps);
  *manifest.mutable_snapshot() = snapshot;
  const grid::Selection selection(schema, snapshot);
  const auto disk = std::make_shared<Volume::Mount>(std::make_shared<Volume>(), 0);
  const store::Snapshots folder(disk);
  folder.write(manifest, raw_format, [&](int nth, TileId tile) {
    return selection.cut(nth, tile, share(tiles[tile]->pack(snapshot.fields(nth))));
  });
  const std::string path = folder.path(snapshot, answer.steps);
  answer.snapshots[path] = store::read_file(*disk, path).value();
}

}  // namespace

store::Skeleton raw_format(const wire::Manifest& manifest, const store::Cells& cells) {
  const grid::Selection selection(manifest.schema(), manifest.snapshot());
  Bytes head = std::to_string(manifest.cursor().step());
  store::Skeleton skeleton{.offsets = std::vector<std::uint64_t>(selection.field_count())};
  std::map<int, std::uint64_t> list_bytes;
  for (const int nth : selection.lists()) {
    skeleton.offsets.push_back(head.size());
    for (TileId tile = 0; tile <= selection.tile_count(); ++tile) {
      if (tile > 0) list_bytes[nth] += cells(nth, tile - 1)->size();
      const std::uint64_t items = list_bytes[nth] / selection.field(nth).element_bytes();
      head.append(reinterpret_cast<const char*>(&items), sizeof items);
    }
    skeleton.list_bytes += list_bytes[nth];
  }
  skeleton.pieces = {{0, head}};
  skeleton.size = head.size();
  for (int nth = 0; nth < selection.field_count(); ++nth) {
    skeleton.offsets[nth] = skeleton.size;
    skeleton.size +=
        selection.field(nth).per_tile()
            ? list_bytes[nth]
            : selection.members() * Box{.upper = selection.extent(nth)}.cells() * sizeof(Cell);
  }
  return skeleton;
}

Workload::Workload(Random& random, int nodes, const Traits& traits) {
  const Index side = traits.can_be_skewed ? kSkewedTileSide : kTileSide;
  const Index members = traits.has_members ? random.between(2, std::clamp(2 * nodes, 3, 12)) : 0;
  const double nodes_each = 1.0 * nodes / static_cast<double>(std::max<Index>(1, members));
  Shape shape = draw_shape(random, members > 0 ? std::max(1.0, nodes_each) : nodes, side,
                           traits.can_be_skewed ? 2 : 1);
  shape.members = members;
  shape.seldom_emits = traits.seldom_emits;
  shape.can_be_skewed = traits.can_be_skewed;
  shape.seldom_reduces = traits.seldom_reduces;
  shape.has_frames = traits.has_frames;
  shape.has_long_iterations = traits.has_long_iterations;
  bind(*define(shape, plot_), side);
  name_ = fmt::format("{} tiles{}{}", fmt::join(schema_.tiles(), "x"),
                      shape.corners ? ", corners" : "", shape.phased ? ", two phases" : "");
  if (members > 0) name_ += fmt::format(", {} members", members);
}

Workload::Workload(TileId tiles, Step heavy_every) : name_("dense") {
  plot_->heavy_every = heavy_every;
  bind(*define_dense(tiles, plot_), kTileSide);
}

Workload Workload::with_large_tiles(TileId tiles, Index side) {
  Workload made(tiles);
  made.bind(*define_dense(tiles, made.plot_, side), side);
  return made;
}

Workload Workload::without_reductions(TileId tiles) {
  Workload made(tiles);
  const Shape ring{.grid = {.extent = {tiles * kTileSide}, .periodic = {true}},
                   .seldom_reduces = true};
  made.bind(*define(ring, made.plot_), kTileSide);
  return made;
}

Workload Workload::with_probes(TileId tiles, int probes) {
  Workload made(tiles);
  made.bind(*define_probed(tiles, probes, made.plot_), kTileSide);
  return made;
}

Workload Workload::with_gathers(TileId tiles, Index side, int gathers) {
  Workload made(tiles);
  made.bind(*define_gathering(tiles * side, gathers, made.plot_), side);
  return made;
}

void Workload::bind(const grid::Definition& definition, Index side) {
  auto counting = std::make_shared<grid::Definition>(definition);
  counting->loop = [plot = plot_, body = definition.loop](grid::LoopContext& loop) {
    ++plot->unfinished_bodies;
    const bool goes_on = body(loop);
    --plot->unfinished_bodies;
    return goes_on;
  };
  definition_ = std::move(counting);
  schema_ = grid::describe(*definition_, Triple{side, side, side});
  engine_ = new_engine();
}

std::shared_ptr<const grid::Engine> Workload::new_engine() const {
  auto engine = grid::make_engine(definition_, schema_);
  const auto& phases = definition_->phases;
  const auto sum =
      std::ranges::find_if(phases, [](const auto& phase) { return phase.summed != kNoId; });
  if (sum == phases.end()) return engine;
  return std::make_shared<RoundWatcher>(std::move(engine), sum - phases.begin(), plot_);
}

bool Workload::Plot::ends_with(Step decided) {
  furthest = std::max(furthest, decided);
  if (on_superstep) on_superstep(decided);
  return decided == end;
}

bool Workload::Plot::ends_within(Step from, Step decided) {
  return ends_with(decided) || (end > from && end < decided);
}

Answer Workload::run_serially() const {
  plot_->on_superstep = nullptr;
  std::vector<std::unique_ptr<grid::Tile>> tiles;
  for (TileId tile = 0; tile < engine_->tiling().tile_count(); ++tile) {
    tiles.push_back(engine_->start(tile));
  }
  Answer answer;
  grid::Decision decision = engine_->first_decision();
  while (decision.phase) {
    for (const auto& tile : tiles) {
      for (const grid::Face& face : tile->faces()) tiles[face.tile]->absorb(face);
    }
    grid::Partial total;
    for (const auto& tile : tiles) total.merge(tile->compute(*decision.phase, decision.globals));
    decision = engine_->decide(++answer.steps, *decision.phase, decision.globals, decision.trail,
                               total, decision.chapters);
    for (const auto& snapshot : decision.snapshots) add_snapshot(schema_, snapshot, tiles, answer);
    answer.output.insert(answer.output.end(), decision.output.begin(), decision.output.end());
  }
  answer.digest = digest_of(*engine_, tiles, decision.globals);
  return answer;
}

}  // namespace bellows::sim
