#include "lbfgs.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

namespace kestrel {

Lbfgs::Lbfgs(Program& program, const Bands& bands, const Fields& fields, const Phases& phases,
             int memory)
    : bands_(bands),
      fields_(fields),
      phases_(phases),
      memory_(memory),
      steps_(program.frames<float>("steps", memory)),
      turns_(program.frames<float>("turns", memory)),
      products_(program.sum<double>(kProducts, "products")),
      longest_(program.max<double>("longest")) {
  declare_memory(program);
  declare_recursion(program);
}

void Lbfgs::declare_memory(Program& program) {
  remember_ = phases_.declare(
      program.phase("remember").loads(turns_).stores(steps_, turns_), {}, {}, [this](Tile& tile) {
        const auto gradient = tile.read(fields_.gradient), change = tile.read(fields_.change);
        const auto step = tile.write(steps_), turn = tile.write(turns_);
        tile.for_each([&](Index i, Index j, Index k) {
          step(i, j, k) = change(i, j, k);
          turn(i, j, k) = gradient(i, j, k) - turn(i, j, k);
        });
      });
  auto finish = program.phase("finish aiming").stores(turns_).reduces(longest_);
  finish_ = phases_.declare(finish, {fields_.change}, {}, [this](Tile& tile) {
    hold_at_bounds(tile, fields_.change);
    const auto gradient = tile.read(fields_.gradient), direction = tile.read(fields_.change);
    const auto turn = tile.write(turns_);
    float longest = 0;
    tile.for_each([&](Index i, Index j, Index k) {
      turn(i, j, k) = gradient(i, j, k);
      longest = std::max(longest, std::abs(direction(i, j, k)));
    });
    tile.reduce(longest_, longest);
  });
}

void Lbfgs::declare_recursion(Program& program) {
  const std::vector<Field> change{fields_.change};
  begin_ = phases_.declare(program.phase("begin aiming"), change, {},
                           [this](Tile& tile) { hold_at_bounds(tile, fields_.gradient); });
  multiply_ = phases_.declare(program.phase("multiply").loads(steps_, turns_).reduces(products_),
                              {}, {}, [this](Tile& tile) { multiply(tile); });
  add_turn_ = phases_.declare(program.phase("add turn").loads(turns_), change, {},
                              [this](Tile& tile) { add(tile, turns_); });
  add_step_ = phases_.declare(program.phase("add step").loads(steps_), change, {},
                              [this](Tile& tile) { add(tile, steps_); });
  scale_ = phases_.declare(program.phase("scale"), change, {}, [this](Tile& tile) {
    const Scheme& scheme = bands_[tile.globals().band];
    const auto direction = tile.write(fields_.change);
    const double factor = tile.globals().descent.factor;
    tile.for_each([&](Index i, Index j, Index k) {
      direction(i, j, k) =
          static_cast<float>(factor * scheme.freedom(i, j, k) * direction(i, j, k));
    });
  });
}

void Lbfgs::multiply(Tile& tile) const {
  if (!speaks_for_the_model(tile)) return;
  const Scheme& scheme = bands_[tile.globals().band];
  const auto direction = tile.read(fields_.change);
  const auto step = tile.read(steps_), turn = tile.read(turns_);
  const auto sums = tile.partial(products_);
  tile.for_each([&](Index i, Index j, Index k) {
    const double d = direction(i, j, k), s = step(i, j, k), y = turn(i, j, k);
    sums[kSD] += s * d;
    sums[kYD] += y * d;
    sums[kSY] += s * y;
    sums[kYFY] += y * scheme.freedom(i, j, k) * y;
  });
}

void Lbfgs::add(Tile& tile, bellows::Frames<float> frames) const {
  const auto values = tile.read(frames);
  const auto direction = tile.write(fields_.change);
  const double factor = tile.globals().descent.factor;
  tile.for_each([&](Index i, Index j, Index k) {
    direction(i, j, k) += static_cast<float>(factor * values(i, j, k));
  });
}

/// Copies `source` to the direction, but for the cells that cannot go down the gradient. The
/// remembered steps may have moved cells that an amendment has fixed since.
void Lbfgs::hold_at_bounds(Tile& tile, Field source) const {
  const Scheme& scheme = bands_[tile.globals().band];
  const float lowest = scheme.min_velocity(), highest = scheme.max_velocity();
  const auto velocity = tile.read(fields_.velocity), gradient = tile.read(fields_.gradient);
  const auto values = tile.read(source);
  const auto direction = tile.write(fields_.change);
  tile.for_each([&](Index i, Index j, Index k) {
    const bool is_held = scheme.freedom(i, j, k) == 0 ||
                         velocity(i, j, k) == (gradient(i, j, k) > 0 ? lowest : highest);
    direction(i, j, k) = is_held ? 0 : values(i, j, k);
  });
}

void Lbfgs::remember(Loop& loop) const {
  std::int32_t& steps = loop.globals().descent.steps_remembered;
  phases_.run(loop, remember_, steps % memory_);
  const auto products = phases_.run(loop, multiply_, steps % memory_).result(products_);
  // Where the misfit curves downwards, what was learnt elsewhere does not hold.
  steps = products[kSY] > 0 && products[kYFY] > 0 ? steps + 1 : 0;
}

double Lbfgs::aim(Loop& loop) const {
  const int steps = loop.globals().descent.steps_remembered, count = std::min(steps, memory_);
  const auto frame = [&](int age) { return (steps - 1 - age) % memory_; };
  double& factor = loop.globals().descent.factor;
  std::vector<double> shares(count);
  double scale = 1;

  phases_.run(loop, begin_);
  for (int age = 0; age < count; ++age) {
    const auto products = phases_.run(loop, multiply_, frame(age)).result(products_);
    if (age == 0) scale = products[kSY] / products[kYFY];
    shares[age] = products[kSD] / products[kSY];
    factor = -shares[age];
    phases_.run(loop, add_turn_, frame(age));
  }
  factor = scale;
  phases_.run(loop, scale_);
  for (int age = count - 1; age >= 0; --age) {
    const auto products = phases_.run(loop, multiply_, frame(age)).result(products_);
    factor = shares[age] - products[kYD] / products[kSY];
    phases_.run(loop, add_step_, frame(age));
  }
  return phases_.run(loop, finish_, steps % memory_).result(longest_);
}

}  // namespace kestrel
