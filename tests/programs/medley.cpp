// A different program for each seed: any grid, fields, halos, edges, phases and time loop. It can
// also compute its output on whole arrays, without the runtime, as a reference.
// Seeds from 1000000 on also have stored frames, and from 2000000 on, coarse fields, which the loop
// gathers and scatters. Usage: medley SEED ITERATIONS [plain]

#include <bellows/bellows.hpp>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <random>
#include <string>

namespace {

using bellows::Box;
using bellows::Halo;
using bellows::Index;
using bellows::Triple;
using Word = std::uint32_t;

constexpr int kDeepest = 3;
constexpr std::uint64_t kFirstSeedWithFrames = 1'000'000;
constexpr std::uint64_t kFirstCoarseSeed = 2'000'000;

Word mix(std::uint64_t a, std::uint64_t b) {
  return ((a * 0x9e3779b97f4a7c15 + b + 1) * 0xd6e8feb86659fd93) >> 32;
}

Word mix(std::uint64_t a, const Triple& at, Index m) {
  return mix(a, at[0] + (at[1] << 20) + (at[2] << 40) + (m << 60));
}

enum class Rule { kOutside, kMirror, kExtend };
enum class Change { kWrites, kOverwrites, kUpdates };

struct Field {
  Index width = 1;
  bellows::FieldOptions<Word> options;
  std::array<Rule, 6> rules{};
  Index factor(int d) const { return std::max<Index>(1, options.coarsen[d]); }
  Index frames = 0;  ///< Only the last field may be a set of frames.
};

struct Phase {
  struct Tap {
    int field = 0;
    Triple offset{};
  };
  struct Target {
    int field = 0;
    Change change = Change::kWrites;
    std::vector<Tap> taps;
  };
  std::vector<Halo> halos;  ///< By field.
  std::vector<Target> targets;
  bool swaps = false;  ///< The first two fields, which are alike.
  bool lists = false;
  bool loads = false;
  bool stores = false;

  bool has_frame() const { return loads || stores; }
};

struct Globals {
  std::uint64_t salt = 0;
};

// ---- Drawing a program.

class Recipe {
 public:
  explicit Recipe(std::uint64_t seed)
      : is_coarse(seed >= kFirstCoarseSeed), dice_(seed), dimensions_(1 + below(3)) {
    constexpr std::array<std::array<int, 3>, 3> kEdges{
        {{200, 9000, 300'000}, {20, 100, 560}, {9, 24, 68}}};
    const int edge = kEdges[dimensions_ - 1][below(3)];
    for (int d = 0; d < dimensions_; ++d) {
      extent[d] = edge + below(edge / 2);
      if (is_coarse) extent[d] = std::max<Index>(extent[d] / 8, 3) * 8;
      grid.extent.push_back(extent[d]);
      grid.periodic[d] = below(3) == 0;
    }
    fields.assign(2, draw_field());
    for (int more = below(3); more > 0; --more) fields.push_back(draw_field());
    if (seed >= kFirstSeedWithFrames) fields.push_back(draw_frames());
    for (int more = 1 + below(4); more > 0; --more) phases.push_back(draw_phase());
    if (frames() > 0) {
      for (int more = 3; more > 0; --more) phases.push_back(draw_phase());
      for (Phase& phase : phases) choose_use_of_frames(phase);
    }
    checks_every = 1 << below(5);
  }

  Box points_of(int field) const {
    Box box{.upper = extent};
    for (int d = 0; d < 3; ++d)
      box.upper[d] = extent[d] / fields[field].factor(d) + fields[field].options.staggered[d];
    return box;
  }

  Index frames() const { return fields.back().frames; }
  int last() const { return static_cast<int>(fields.size()) - 1; }
  /// Those that are no frames.
  int plain_fields() const { return last() + (frames() > 0 ? 0 : 1); }

  const bool is_coarse;
  bellows::Grid grid;
  Triple extent{1, 1, 1};
  std::vector<Field> fields;
  std::vector<Phase> phases;
  int checks_every = 1;

 private:
  int below(std::size_t count) { return static_cast<int>(dice_() % count); }

  Field draw_field() {
    Field field{1 + below(2) * below(3), {.outside = static_cast<Word>(dice_())}};
    for (int d = 0; d < dimensions_; ++d) field.options.staggered[d] = below(4) == 0;
    for (Rule& rule : field.rules) rule = static_cast<Rule>(below(3));
    if (below(3) == 0) field.options.margin = Halo{.depth = kDeepest};
    field.options.width_last = below(2) == 0;
    for (int d = 0; is_coarse && d < dimensions_; ++d) field.options.coarsen[d] = 1 << below(3);
    return field;
  }

  Field draw_frames() {
    Field set = draw_field();
    set.options.margin.reset();
    set.rules = {};
    set.frames = 1 + below(9);
    return set;
  }

  void choose_use_of_frames(Phase& phase) {
    phase.loads = below(3) > 0;
    phase.stores = !phase.targets.empty() && phase.targets.back().field == last();
    if (phase.has_frame()) return;
    for (auto& target : phase.targets)
      std::erase_if(target.taps, [&](const Phase::Tap& tap) { return tap.field == last(); });
  }

  /// The last field of three or more has no halo, so that it is saved by reference.
  Halo draw_halo(std::size_t field) {
    Halo halo{.depth = 0, .corners = below(2) == 0};
    if (below(3) == 0 || (field > 1 && field + 1 == fields.size())) return halo;
    for (int d = 0; d < dimensions_; ++d) {
      halo.below[d] = below(kDeepest + 1);
      halo.above[d] = below(kDeepest + 1);
    }
    return halo;
  }

  /// Nothing, if every choice would reach beyond the halo for some point of the target.
  std::optional<Phase::Tap> draw_tap(const Phase& phase, int target) {
    Phase::Tap tap{below(fields.size())};
    const Halo& halo = phase.halos[tap.field];
    const int axis = below(dimensions_);
    for (int d = 0; d < dimensions_; ++d) {
      const bool may_leave = halo.corners || d == axis;
      const int least = may_leave ? -halo.reach(d, -1) : 0;
      const int most = (may_leave ? halo.reach(d, 1) : 0) + fields[tap.field].options.staggered[d] -
                       fields[target].options.staggered[d];
      if (most < least) return std::nullopt;
      tap.offset[d] = least + below(most - least + 1);
    }
    return tap;
  }

  Phase draw_phase() {
    Phase phase{.swaps = below(3) == 0, .lists = below(4) == 0};
    for (std::size_t field = 0; field < fields.size(); ++field)
      phase.halos.push_back(draw_halo(field));
    for (int field = 0; field < std::ssize(fields); ++field) {
      if (below(2) == 0) continue;
      auto& target = phase.targets.emplace_back(field, static_cast<Change>(below(3)));
      for (int tries = 0; tries < 4; ++tries) {
        if (const auto tap = draw_tap(phase, field)) target.taps.push_back(*tap);
      }
    }
    return phase;
  }

  std::mt19937_64 dice_;
  int dimensions_;
};

// ---- What it computes, on tiles or on whole arrays.

/// `old(field, point, component)` gives a value as the last superstep left it.
template <class Old>
std::vector<Word> next_values(const Recipe& recipe, const Phase::Target& target, const Box& box,
                              std::uint64_t salt, Old old) {
  std::vector<Word> values;
  box.for_each([&](Index i, Index j, Index k) {
    for (Index m = 0; m < recipe.fields[target.field].width; ++m) {
      Word value = mix(salt, old(target.field, {i, j, k}, m));
      for (const auto& [field, by] : target.taps) {
        Triple from{i, j, k};
        for (int d = 0; d < 3; ++d)
          from[d] =
              from[d] * recipe.fields[target.field].factor(d) / recipe.fields[field].factor(d) +
              by[d];
        value = mix(value, old(field, from, std::min(m, recipe.fields[field].width - 1)));
      }
      values.push_back(value);
    }
  });
  return values;
}

/// `each(point, component)`, in the order of next_values().
template <class Each>
void for_each_value(const Box& box, Index width, Each each) {
  box.for_each([&](Index i, Index j, Index k) {
    for (Index m = 0; m < width; ++m) each(Triple{i, j, k}, m);
  });
}

/// `run(phase, frame)` does a superstep, and `check()` another, which sums up all fields.
/// `stir(field, salt)` mixes that into a whole field.
template <class Run, class Check, class Stir, class Emit>
void iterate(const Recipe& recipe, std::uint64_t iteration, Globals& globals, Run run, Check check,
             Stir stir, Emit emit) {
  Word course = mix(globals.salt, iteration);
  for (Word left = 1 + course % 7; left > 0; --left) {
    course = mix(course, left);
    globals.salt += course;
    run(course % recipe.phases.size(), course / 64 % std::max<Index>(1, recipe.frames()));
    if (recipe.is_coarse && course % 5 == 0) stir(course / 8 % recipe.plain_fields(), course);
    if (left > 1 + course % 2 || iteration % recipe.checks_every != 0) continue;
    globals.salt = check();
    emit(std::to_string(iteration) + " " + std::to_string(globals.salt));
  }
}

/// Each value takes in the same component of the cell before it.
void stir_all(std::vector<Word>& values, Word salt, Index width, bool is_width_last) {
  const Index cells = std::ssize(values) / width;
  for (Index m = 0; m < width; ++m) {
    for (Index cell = 0, before = salt; cell < cells; ++cell) {
      Word& value = values[is_width_last ? m * cells + cell : cell * width + m];
      before = value = mix(before, value);
    }
  }
}

// ---- On whole arrays.

class Plain {
 public:
  explicit Plain(const Recipe& recipe) : recipe_(recipe), values_(recipe.fields.size()) {
    for_all(
        [&](int field, const Triple& at, Index m) { values_[field].push_back(mix(field, at, m)); });
    const Word count = recipe.points_of(recipe.last()).cells() * recipe.fields.back().width;
    frames_.assign(recipe.frames(), std::vector<Word>(count));
  }

  void run(const Phase& phase, Index frame, std::uint64_t salt) {
    if (phase.has_frame())
      values_.back() = phase.loads ? frames_[frame] : std::vector<Word>(frames_[frame].size());
    auto next = values_;
    for (const auto& target : phase.targets) {
      next[target.field] =
          next_values(recipe_, target, recipe_.points_of(target.field), salt,
                      [this](int field, const Triple& at, Index m) { return value(field, at, m); });
    }
    values_ = std::move(next);
    if (phase.swaps) values_[0].swap(values_[1]);
    if (phase.stores) frames_[frame] = values_.back();
  }

  void stir(int field, Word salt) {
    const Field& spec = recipe_.fields[field];
    stir_all(values_[field], salt, spec.width, false);
  }

  std::uint64_t check() const {
    std::uint64_t sum = 0;
    for_all([&](int field, const Triple& at, Index m) { sum += mix(value(field, at, m), at, m); });
    return sum;
  }

 private:
  template <class Each>
  void for_all(Each each) const {
    for (int field = 0; field < recipe_.plain_fields(); ++field) {
      for_each_value(recipe_.points_of(field), recipe_.fields[field].width,
                     [&](const Triple& at, Index m) { each(field, at, m); });
    }
  }

  Word value(int field, Triple at, Index m) const {
    const Field& spec = recipe_.fields[field];
    const Triple size = recipe_.points_of(field).upper;
    for (int d = 0; d < 3; ++d) {
      if (at[d] >= 0 && at[d] < size[d]) continue;
      const Index outwards = at[d] < 0 ? -1 : 1;
      const Index nearest = at[d] < 0 ? 0 : size[d] - 1;
      const Rule rule = spec.rules[2 * d + (outwards > 0)];
      if (recipe_.grid.periodic[d]) {
        at[d] -= outwards * recipe_.extent[d] / spec.factor(d);
      } else if (rule == Rule::kOutside) {
        return spec.options.outside;
      } else {
        const Index image = 2 * nearest - at[d] + (spec.options.staggered[d] ? 0 : outwards);
        at[d] = rule == Rule::kMirror ? image : nearest;
      }
    }
    return values_[field][((at[2] * size[1] + at[1]) * size[0] + at[0]) * spec.width + m];
  }

  const Recipe& recipe_;
  std::vector<std::vector<Word>> values_;
  std::vector<std::vector<Word>> frames_;
};

void run_plainly(const Recipe& recipe, std::uint64_t iterations) {
  Plain plain(recipe);
  Globals globals;
  for (std::uint64_t iteration = 0; iteration < iterations; ++iteration) {
    iterate(
        recipe, iteration, globals,
        [&](std::size_t phase, Index frame) {
          plain.run(recipe.phases[phase], frame, globals.salt);
        },
        [&] { return plain.check(); }, [&](int field, Word salt) { plain.stir(field, salt); },
        [](const std::string& line) { std::puts(line.c_str()); });
  }
}

// ---- On tiles.

class Tiled {
 public:
  explicit Tiled(const Recipe& recipe) : recipe_(recipe), program_(recipe.grid) {
    const auto half = [&](int d) { return recipe.extent[d] / 2 + 1; };
    program_.tiles({.least = {kDeepest, kDeepest, kDeepest}, .most = {half(0), half(1), 0}});
    for (const Field& field : recipe.fields) declare(field);
    list_ = program_.tile_list<Word>("list");
    program_.start([this](Tile& tile) { start(tile); });
    for (const Phase& phase : recipe.phases) declare(phase);
  }

  int run(std::uint64_t iterations) {
    const auto sum = program_.sum<std::int64_t>();
    auto builder = program_.phase("check").reduces(sum);
    for (const auto field : fields_) builder.reads(field);
    const auto check = builder.kernel([=, this](Tile& tile) { tile.reduce(sum, sum_of(tile)); });
    program_.loop([=, this](auto& loop) {
      iterate(
          recipe_, loop.iteration(), loop.globals(),
          [&](std::size_t phase, Index frame) {
            recipe_.phases[phase].has_frame() ? loop.run(phases_[phase], frame)
                                              : loop.run(phases_[phase]);
          },
          [&] { return loop.run(check).result(sum); },
          [&](int field, Word salt) { stir(loop, field, salt); },
          [&](const std::string& line) { loop.emit(line); });
      return loop.iteration() + 1 < iterations;
    });
    return program_.run();
  }

 private:
  using Tile = bellows::Tile<Globals>;

  void declare(const Field& field) {
    if (field.frames > 0) {
      frames_ = program_.frames<Word>("frames", field.frames, field.width, field.options);
      return;
    }
    const auto handle = fields_.emplace_back(
        program_.field<Word>(std::to_string(fields_.size()), field.width, field.options));
    for (int side = 0; side < 2 * std::ssize(recipe_.grid.extent); ++side) {
      const auto reads = [&](const Phase& phase) {
        return phase.halos[fields_.size() - 1].reach(side / 2, side % 2 == 0 ? -1 : 1) > 0;
      };
      if (recipe_.grid.periodic[side / 2] || std::ranges::none_of(recipe_.phases, reads)) continue;
      if (field.rules[side] == Rule::kMirror) program_.mirror(handle, 1U << side);
      if (field.rules[side] == Rule::kExtend) program_.extend(handle, 1U << side);
    }
  }

  void declare(const Phase& phase) {
    auto builder = program_.phase(std::to_string(phases_.size()));
    for (std::size_t field = 0; field < fields_.size(); ++field)
      builder.reads(fields_[field], phase.halos[field]);
    if (phase.loads) builder.loads(frames_);
    if (phase.stores) builder.stores(frames_);
    for (const auto& target : phase.targets) {
      if (target.field == recipe_.plain_fields()) continue;
      if (target.change == Change::kWrites) builder.writes(fields_[target.field]);
      if (target.change == Change::kOverwrites) builder.overwrites(fields_[target.field]);
      if (target.change == Change::kUpdates) builder.updates(fields_[target.field]);
    }
    if (phase.swaps) builder.swaps(fields_[0], fields_[1]);
    if (phase.lists) builder.updates(list_);
    phases_.push_back(builder.kernel([this, &phase](Tile& tile) { compute(phase, tile); }));
  }

  void stir(bellows::Loop<Globals>& loop, int field, Word salt) const {
    const Field& spec = recipe_.fields[field];
    std::vector<Word> values = loop.gather(fields_[field]);
    stir_all(values, salt, spec.width, spec.options.width_last);
    loop.scatter(fields_[field], values);
  }

  void start(Tile& tile) const {
    for (std::size_t field = 0; field < fields_.size(); ++field) {
      const auto out = tile.write(fields_[field]);
      for_each_value(out.box(), recipe_.fields[field].width, [&](const Triple& at, Index m) {
        out(at[0], at[1], at[2], m) = mix(field, at, m);
      });
    }
  }

  void compute(const Phase& phase, Tile& tile) const {
    std::vector<bellows::ArrayView<const Word>> in;
    for (const auto field : fields_) in.push_back(tile.read(field));
    if (phase.has_frame()) in.push_back(tile.read(frames_));
    const auto old = [&](int field, const Triple& at, Index m) {
      return in[field](at[0], at[1], at[2], m);
    };
    std::vector<std::vector<Word>> results;
    for (const auto& target : phase.targets) {
      results.push_back(
          next_values(recipe_, target, in[target.field].box(), tile.globals().salt, old));
    }
    if (phase.lists) {
      auto list = tile.write(list_);
      list.resize(std::min<std::size_t>(list.size(), tile.globals().salt % 50));
      list.push_back(old(0, in[0].box().lower, 0));
    }
    for (std::size_t nth = 0; nth < results.size(); ++nth) {
      const int field = phase.targets[nth].field;
      const Field& spec = recipe_.fields[field];
      const auto out = spec.frames > 0 ? tile.write(frames_) : tile.write(fields_[field]);
      // A kernel may use the margin of a field that it changes as scratch.
      if (spec.options.margin) std::fill_n(out.array(), out.bounds().cells() * spec.width, 0xbad);
      for_each_value(out.box(), spec.width,
                     [&, next = results[nth].begin()](const Triple& at, Index m) mutable {
                       out(at[0], at[1], at[2], m) = *next++;
                     });
    }
  }

  std::int64_t sum_of(Tile& tile) const {
    std::int64_t sum = 0;
    for (std::size_t field = 0; field < fields_.size(); ++field) {
      const auto in = tile.read(fields_[field]);
      Box box = in.box();
      for (int d = 0; d < 3; ++d) {
        if (tile.box().upper[d] < recipe_.extent[d])
          box.upper[d] = tile.box().upper[d] / recipe_.fields[field].factor(d);
      }
      for_each_value(box, recipe_.fields[field].width, [&](const Triple& at, Index m) {
        sum += mix(in(at[0], at[1], at[2], m), at, m);
      });
    }
    return sum;
  }

  const Recipe& recipe_;
  bellows::Program<Globals> program_;
  std::vector<bellows::ArrayField<Word>> fields_;
  bellows::ArrayFrames<Word> frames_;
  bellows::TileList<Word> list_;
  std::vector<bellows::Phase> phases_;
};

}  // namespace

int main(int argc, char** argv) {
  const Recipe recipe(std::atoll(argv[1]));
  if (argc == 3) return Tiled(recipe).run(std::atoll(argv[2]));
  run_plainly(recipe, std::atoll(argv[2]));
}
