// Usage: lottery SEED STEPS [whole]. A random program whose phases declare any_box(). Each value is
// a hash of all that it was made from, so one wrong cell soon changes the digest. With `whole` it
// declares nothing, and puts its lines and samples in order itself: the digest must be the same.

#include <algorithm>
#include <bellows/bellows.hpp>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <string>
#include <vector>

#include "draw.hpp"

namespace lottery {
namespace {

struct Globals {
  std::uint64_t salt = 0;
};

struct Station {
  Triple cell;
  Index number;
};

struct Sample {
  Index order;
  std::uint64_t value;
};

using Tile = bellows::Tile<Globals>;

template <class Value>
std::uint64_t mix(std::uint64_t hash, Value value) {
  if constexpr (std::is_floating_point_v<Value>) {
    return mix(hash, std::bit_cast<std::uint64_t>(static_cast<double>(value)));
  } else {
    hash = (hash ^ static_cast<std::uint64_t>(value)) * 0x9e3779b97f4a7c15;
    return hash ^ hash >> 29;
  }
}

template <class Real>
class Lottery {
 public:
  Lottery(Design design, bool is_whole)
      : design_(std::move(design)), is_whole_(is_whole), program_(design_.grid) {
    program_.tiles({.least = {kDeepest, kDeepest, kDeepest}});
    for (const Field& field : design_.fields) declare(field);
    for (const Phase& phase : design_.phases) declare(phase);
    drain_ = program_.phase("drain").updates(samples_).reduces(total_).kernel([this](Tile& tile) {
      std::uint64_t hash = 0;
      for (const Sample& sample : tile.read(samples_)) hash = mix(hash, sample.value);
      tile.reduce(total_, static_cast<std::int64_t>(hash));
      tile.write(samples_).clear();
    });
    program_.start([this](Tile& tile) { start(tile); });
    program_.loop([this](bellows::Loop<Globals>& loop) { return iterate(loop); });
  }

  int run(std::uint64_t steps) {
    program_.stop_after(steps);
    return program_.run();
  }

 private:
  static Real real_of(std::uint64_t hash) { return static_cast<Real>(hash >> 40) / 4096; }

  /// A rule for any other edge would be refused.
  bool has_ghosts(std::size_t field, int side) const {
    for (const Phase& phase : design_.phases) {
      for (const Output& output : phase.outputs) {
        for (const Tap& tap : output.taps) {
          const int depth = halo_of(design_, output, tap).reach(side / 2, side % 2 == 0 ? -1 : 1);
          if (std::cmp_equal(tap.field, field) && depth > 0)
            return !design_.grid.periodic[side / 2];
        }
      }
    }
    return false;
  }

  void declare(const Field& field) {
    const auto handle = program_.template field<Real>(
        std::string("f").append(std::to_string(fields_.size())), field.width,
        {.outside = static_cast<Real>(design_.has_one_outside ? 1 : fields_.size()),
         .staggered = field.staggered,
         .margin = field.has_margin ? std::optional(bellows::Halo{kDeepest}) : std::nullopt,
         .width_last = field.width_last});
    fields_.push_back(handle);
    for (std::size_t side = 0; side < 2 * design_.grid.extent.size(); ++side) {
      const bellows::Edges edge = bellows::kLowX << side;
      const Rule rule = has_ghosts(fields_.size() - 1, static_cast<int>(side)) ? field.rules[side]
                                                                               : Rule::kOutside;
      if (rule == Rule::kMirror || rule == Rule::kNegated)
        program_.mirror(handle, edge, rule == Rule::kMirror ? 1 : -1);
      if (rule == Rule::kExtend) program_.extend(handle, edge);
      if (rule != Rule::kFunction) continue;
      program_.edge(handle, edge, [=](Tile& tile, const bellows::Box& ghosts) {
        const auto view = tile.write(handle);
        const std::size_t d = side / 2;
        ghosts.for_each([&](Index i, Index j, Index k) {
          Triple in{i, j, k};
          in[d] = side % 2 == 0 ? ghosts.upper[d] : ghosts.lower[d] - 1;
          const std::uint64_t hash = mix(mix(tile.globals().salt, tile.step()), i + 7 * j + 49 * k);
          view(i, j, k, 0) = real_of(mix(hash, view(in[0], in[1], in[2], 0)));
        });
      });
    }
  }

  void declare(const Phase& phase) {
    auto builder = program_.phase(std::string("p").append(std::to_string(phases_.size())));
    for (const Output& output : phase.outputs) {
      if (output.change == Change::kUpdates) builder.updates(fields_[output.field]);
      if (output.change == Change::kWrites) builder.writes(fields_[output.field]);
      if (output.change == Change::kOverwrites) builder.overwrites(fields_[output.field]);
      for (const Tap& tap : output.taps)
        builder.reads(fields_[tap.field], halo_of(design_, output, tap));
    }
    for (const auto& [first, second] : phase.swaps) builder.swaps(fields_[first], fields_[second]);
    if (in_boxes(phase)) builder.any_box();
    if (phase.listens) in_boxes(phase) ? builder.appends(samples_) : builder.updates(samples_);
    if (phase.reduces) builder.reduces(total_, peak_);
    phases_.push_back(builder.reads(stations_).kernel([this, &phase](Tile& tile) {
      for (const Output& output : phase.outputs) compute(tile, output);
      visit_stations(tile, phase);
      if (phase.reduces) reduce(tile, phase.outputs.front());
    }));
  }

  bool in_boxes(const Phase& phase) const { return phase.any_box && !is_whole_; }

  void start(Tile& tile) const {
    for (const auto field : fields_) {
      const auto out = tile.write(field);
      out.box().for_each([&](Index i, Index j, Index k) {
        for (Index m = 0; m < out.width(); ++m)
          out(i, j, k, m) = real_of(mix(mix(mix(mix(field.id + 1, i), j), k), m));
      });
    }
    for (Index number = 0; const Triple& cell : design_.stations) {
      if (tile.box().contains(cell[0], cell[1], cell[2]))
        tile.write(stations_).push_back({cell, number});
      ++number;
    }
  }

  void compute(Tile& tile, const Output& output) const {
    std::vector<bellows::ArrayView<const Real>> views;
    views.reserve(output.taps.size());
    for (const Tap& tap : output.taps) views.push_back(tile.read(fields_[tap.field]));
    const auto old = tile.read(fields_[output.field]);
    const auto out = tile.write(fields_[output.field]);
    const std::uint64_t salt = mix(tile.globals().salt, tile.step());
    out.box().for_each([&](Index i, Index j, Index k) {
      std::uint64_t hash = salt;
      for (std::size_t n = 0; n < views.size(); ++n) {
        const auto [di, dj, dk] = output.taps[n].offset;
        for (Index m = 0; m < views[n].width(); ++m)
          hash = mix(hash, views[n](i + di, j + dj, k + dk, m));
      }
      for (Index m = 0; m < out.width(); ++m) {
        const Real value = real_of(mix(hash, old(i, j, k, m)));
        if (output.change != Change::kWrites) out(i, j, k, m) = value;
        if (output.change == Change::kWrites && hash % 4 > 0) out(i, j, k, m) += value;
      }
    });
  }

  /// A staggered point may be in two tiles, so it takes no source.
  void visit_stations(Tile& tile, const Phase& phase) const {
    const std::size_t field = phase.outputs.front().field;
    const bool injects = phase.injects && design_.fields[field].staggered == std::array<bool, 3>{};
    const auto out = tile.write(fields_[field]);
    std::vector<Sample> samples;
    std::vector<std::string> lines;
    for (const auto& [cell, number] : tile.read(stations_)) {
      if (!tile.box().contains(cell[0], cell[1], cell[2])) continue;
      Real& value = out(cell[0], cell[1], cell[2], 0);
      if (injects) value = real_of(mix(number, value));
      if (phase.listens) samples.push_back({-number / 3, mix(number, value)});
      if (phase.emits && number < 4) lines.push_back(std::to_string(mix(number, value)));
    }
    if (!in_boxes(phase)) {
      std::ranges::sort(lines);
      std::ranges::sort(samples, [](const Sample& a, const Sample& b) {
        return a.order != b.order ? a.order < b.order : std::memcmp(&a, &b, sizeof a) < 0;
      });
    }
    for (const std::string& line : lines) tile.emit(line);
    for (const Sample& sample : samples) {
      in_boxes(phase) ? tile.append(samples_, sample, sample.order)
                      : tile.write(samples_).push_back(sample);
    }
  }

  void reduce(Tile& tile, const Output& output) const {
    const auto out = tile.write(fields_[output.field]);
    tile.for_each([&](Index i, Index j, Index k) {
      tile.reduce(total_, static_cast<std::int64_t>(mix(i, out(i, j, k, 0))));
      tile.reduce(peak_, out(i, j, k, 0));
    });
  }

  bool iterate(bellows::Loop<Globals>& loop) const {
    std::uint64_t& salt = loop.globals().salt;
    for (const std::size_t phase : design_.schedule) {
      salt = mix(salt, loop.step());
      loop.run(phases_[phase]);
      if (design_.phases[phase].reduces)
        salt = mix(mix(salt, loop.result(total_)), loop.result(peak_));
    }
    if (loop.iteration() % 64 == 63) {
      const std::int64_t heard = loop.run(drain_).result(total_);
      salt = mix(salt, heard);
    }
    return true;
  }

  const Design design_;
  const bool is_whole_;
  bellows::Program<Globals> program_;
  const bellows::TileList<Station> stations_ = program_.tile_list<Station>("stations");
  const bellows::TileList<Sample> samples_ = program_.tile_list<Sample>("samples");
  const bellows::Reduction<std::int64_t> total_ = program_.sum<std::int64_t>("total");
  const bellows::Reduction<double> peak_ = program_.max<double>("peak");
  std::vector<bellows::ArrayField<Real>> fields_;
  std::vector<bellows::Phase> phases_;
  bellows::Phase drain_;
};

}  // namespace
}  // namespace lottery

int main(int argc, char** argv) {
  if (argc < 3) return EXIT_FAILURE;
  const lottery::Design design = lottery::draw(std::strtoull(argv[1], nullptr, 10));
  const std::uint64_t steps = std::strtoull(argv[2], nullptr, 10);
  return design.is_single ? lottery::Lottery<float>(design, argc > 3).run(steps)
                          : lottery::Lottery<double>(design, argc > 3).run(steps);
}
