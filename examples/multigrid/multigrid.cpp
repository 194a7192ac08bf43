// NAS MG, with a pair of coarse fields for each level. The loop solves the coarsest levels itself.
// multigrid_mpi.cpp is the same on MPI. Usage: multigrid [--class S|W|A|B|C] [--cycles N]

#include <bellows/bellows.hpp>
#include <string>
#include <vector>

#include "nas.hpp"

using bellows::Field;
using bellows::Index;
using bellows::Phase;

struct Globals {
  nas::Extremes charges;
};
using Tile = bellows::Tile<Globals>;

template <class Value>
nas::Cells<Value> cells(const bellows::View<Value>& view) {
  return {view.data(), view.box(), view.stride(1), view.stride(2)};
}

std::string named(std::string stem, int level) {
  return stem.append(std::to_string(level));
}

constexpr bellows::Halo kAround{.depth = 1, .corners = true};

class Multigrid {
 public:
  explicit Multigrid(const nas::Problem& problem) : problem_(problem) {
    for (int level = 0; level <= problem.levels; ++level) {
      const Index factor = Index{1} << level;
      const bellows::FieldOptions<double> options{.coarsen = {factor, factor, factor}};
      u_.push_back(program_.field<double>(named("u", level), options));
      r_.push_back(program_.field<double>(named("r", level), options));
    }
    for (int level = 0; level < problem.levels; ++level) levels_.push_back(declare(level));
    program_.start([this](Tile& tile) {
      for (const auto& extreme : find_extremes(problem_, tile.box()))
        tile.write(extremes_).push_back(extreme);
    });
    charge_ = program_.phase("charge").updates(v_, r_[0]).kernel([this](Tile& tile) {
      for (const auto field : {v_, r_[0]})
        place_charges(tile.globals().charges, cells(tile.write(field)));
    });
    measure_ = program_.phase("norm").reads(r_[0]).reduces(squares_).kernel(
        [this](Tile& tile) { tile.reduce(squares_, sum_of_squares(cells(tile.read(r_[0])))); });
    program_.loop([this](auto& loop) { return cycle(loop); });
    program_.expect_steps(problem.cycles * (4 * problem.levels + 3) + 3);
  }

  int run() const { return program_.run(); }

 private:
  struct Level {
    Phase restrict, prolong, residual, smooth;
  };

  /// On the finest level u is the solution. On the others it is a correction, which begins as zero.
  Level declare(int level) {
    const auto phase = [&](const char* name) { return program_.phase(named(name, level)); };
    const Field<double> u = u_[level];
    const Field<double> r = r_[level];
    const Field<double> coarse_u = u_[level + 1];
    const Field<double> coarse_r = r_[level + 1];
    const Field<double> source = level == 0 ? v_ : r;
    auto prolong = phase("prolong ");
    level == 0 ? prolong.updates(u) : prolong.writes(u);
    return {phase("restrict ").reads(r, kAround).updates(coarse_r).kernel([=](Tile& tile) {
              restrict_to(cells(tile.read(r)), cells(tile.write(coarse_r)));
            }),
            prolong.reads(coarse_u, kAround).kernel([=](Tile& tile) {
              nas::prolong(cells(tile.read(coarse_u)), cells(tile.write(u)));
            }),
            phase("residual ").reads(u, kAround).reads(source).updates(r).kernel([=](Tile& tile) {
              residual(cells(tile.read(u)), cells(tile.read(source)), cells(tile.write(r)));
            }),
            phase("smooth ").reads(r, kAround).updates(u).kernel([=, this](Tile& tile) {
              smooth(problem_, cells(tile.read(r)), cells(tile.write(u)));
            })};
  }

  bool cycle(bellows::Loop<Globals>& loop) const {
    if (loop.iteration() == 0) {
      loop.globals().charges = nas::most_extreme(loop.gather(extremes_));
      loop.run(charge_);
    }
    for (const Level& level : levels_) loop.run(level.restrict);
    std::vector<double> bottom = loop.gather(r_.back());
    solve_whole(problem_, problem_.size >> problem_.levels, bottom);
    loop.scatter(u_.back(), bottom);
    for (auto level = levels_.rbegin(); level != levels_.rend(); ++level)
      loop.run(level->prolong).run(level->residual).run(level->smooth);
    loop.run(levels_[0].residual);
    if (static_cast<Index>(loop.iteration()) + 1 < problem_.cycles) return true;
    loop.emit(problem_.report(loop.run(measure_).result(squares_)));
    return false;
  }

  const nas::Problem problem_;
  bellows::Program<Globals> program_{
      {.extent = {problem_.size, problem_.size, problem_.size}, .periodic = {true, true, true}}};
  const Field<double> v_ = program_.field<double>("v");
  const bellows::TileList<nas::Extreme> extremes_ = program_.tile_list<nas::Extreme>("extremes");
  const bellows::Reduction<double> squares_ = program_.sum<double>("squares");
  std::vector<Field<double>> u_, r_;
  std::vector<Level> levels_;
  Phase charge_, measure_;
};

int main(int argc, char** argv) {
  return Multigrid({argc, argv}).run();
}
