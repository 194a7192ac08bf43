#include "update.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <stdexcept>
#include <utility>

namespace kestrel {
namespace {

// In one update, as shares of the lowest velocity.
constexpr double kLargestChange = 0.05;
constexpr double kLargestChangeByLbfgs = 0.25;

// A model that fits better than so many times what the taper explains has only been bent to that.
// See journal/bugs/the-shortest-records-move-the-true-model.md.
constexpr double kLeastMisfitOverTapers = 2;

// In place of the steepest slope, if part of the gradient was made with outdated traces.
constexpr double kSpoilt = -1;

}  // namespace

Update::Update(Program& program, const Options& options, const Bands& bands, const Fields& fields,
               const Survey& survey, const Premise& premise, const Phases& phases)
    : bands_(bands),
      fields_(fields),
      premise_(premise),
      phases_(phases),
      iterations_(options.iterations),
      misfits_name_(options.misfits_name),
      slope_(program.sum<double>("slope")),
      steepest_(program.max<double>("steepest")) {
  for (int band = 0; band < std::ssize(bands); ++band)
    least_misfits_.push_back(kLeastMisfitOverTapers * survey.misfit_of_taper(band));
  const std::vector<Field> model{fields.velocity, fields.change};
  measure_ = phases.declare(program.phase("measure").reduces(slope_, steepest_), {}, {},
                            [this](Tile& tile) { measure(tile); });
  descend_ = phases.declare(program.phase("descend").reduces(slope_), model, {fields.gradient},
                            [this](Tile& tile) { descend(tile); });
  retreat_ = phases.declare(program.phase("retreat"), model, {fields.gradient},
                            [this](Tile& tile) { retreat(tile); });
  if (bands.size() > 1) {
    next_band_ = phases.declare(program.phase("next band"), {}, {fields.gradient, fields.change},
                                [](Tile&) {});
  }
  if (fields.members > 1) add_gradients_ = program.sum_over_members(fields.gradient);
  if (options.lbfgs > 0) lbfgs_.emplace(program, bands, fields, phases, options.lbfgs);
}

bool Update::run(Loop& loop) const {
  Descent& descent = loop.globals().descent;
  loop.globals().sums_in_threes = 0;  // The job may end here, with a digest of its globals too.
  if (add_gradients_) phases_.run(loop, *add_gradients_);
  phases_.run(loop, measure_);
  const Descent::Evaluation evaluation{.misfit = std::exchange(loop.globals().misfit, 0),
                                       .slope = loop.result(slope_),
                                       .steepest = loop.result(steepest_)};
  if (evaluation.steepest == kSpoilt) return true;
  // Such a job kept a fourth try whatever it gave, and its last iteration must come out as it did.
  if (premise_.is_outdated(loop.globals()) && descent.retreats == Descent::kMostRetreats)
    descent.misfit = evaluation.misfit;
  const bool is_first = descent.models_kept == 0, went_by_gradient = descent.steps_remembered == 0;
  const bool keep = descent.judge(evaluation, kLargestChange * bands_.front().min_velocity());
  report(loop, is_first, evaluation.misfit, keep);
  if (keep) {
    if (iterations_ && descent.models_kept > *iterations_) return begin_next_band(loop);
    if (iterations_ && fits_well_enough(loop.globals())) {
      loop.emit(
          fmt::format("records this short can tell no more, so the model of iteration {} stays",
                      descent.models_kept - 1));
      return begin_next_band(loop);
    }
    step_on(loop);
    return true;
  }
  phases_.run(loop, retreat_);
  if (!descent.has_gone_back() || !went_by_gradient || !iterations_) return true;
  loop.emit(fmt::format("no step does better, so the model of iteration {} stays",
                        descent.models_kept - 1));
  return begin_next_band(loop);
}

void Update::begin_afresh(Loop& loop) const {
  Globals& globals = loop.globals();
  globals.shot = 0;
  globals.misfit = 0;
  globals.descent.go_back();
  phases_.run(loop, retreat_);
}

void Update::report(Loop& loop, bool is_first, double misfit, bool is_kept) const {
  const std::int64_t iteration = loop.globals().descent.models_kept - (is_kept ? 1 : 0);
  loop.emit(
      fmt::format("iteration {} misfit {:.9g}{}", iteration, misfit, is_kept ? "" : " (rejected)"));
  const int band = loop.globals().band;
  if (is_kept)
    loop.record(bands_.size() == 1
                    ? "misfit"
                    : fmt::format("misfit at {:.6g} Hz", bands_[band].frequency_hz()),
                misfit);
  if (misfits_name_.empty()) return;
  std::ofstream table(loop.append(misfits_name_));
  if (band == 0 && is_first) table << "hz,iteration,misfit,kept\n";
  table << fmt::format("{:.6g},{},{:.9g},{:d}\n", bands_[band].frequency_hz(), iteration, misfit,
                       is_kept);
  if (!table.flush())
    throw std::runtime_error("the misfits cannot be written; is the scratch disk full?");
}

bool Update::fits_well_enough(const Globals& globals) const {
  return globals.descent.misfit < least_misfits_[globals.band];
}

void Update::step_on(Loop& loop) const {
  Descent& descent = loop.globals().descent;
  if (lbfgs_) {
    if (descent.models_kept > 1) lbfgs_->remember(loop);
    const double longest = lbfgs_->aim(loop) / bands_.front().min_velocity();
    // With nothing remembered, the direction's size means nothing.
    descent.length = longest == 0 ? 0
                     : descent.steps_remembered == 0
                         ? kLargestChange / 2 / longest
                         : std::min(1.0, kLargestChangeByLbfgs / longest);
  }
  if (fits_well_enough(loop.globals())) descent.length = 0;  // Only --steps ends such a job.
  descent.slope = phases_.run(loop, descend_).result(slope_);
}

/// Returns whether there is one. Its misfit is another function, so nothing learnt carries over.
bool Update::begin_next_band(Loop& loop) const {
  Globals& globals = loop.globals();
  if (globals.band + 1 == std::ssize(bands_)) return false;
  phases_.run(loop, next_band_);
  globals.descent = {};
  ++globals.band;
  loop.emit(describe_band(bands_, globals.band));
  return true;
}

void Update::measure(Tile& tile) const {
  const Scheme& scheme = bands_[tile.globals().band];
  const auto gradient = tile.read(fields_.gradient);
  const auto change = tile.read(fields_.change);
  double slope = 0;
  float steepest = 0;
  tile.for_each([&](Index i, Index j, Index k) {
    slope += double{gradient(i, j, k)} * change(i, j, k);
    steepest = std::max(steepest, std::abs(scheme.freedom(i, j, k) * gradient(i, j, k)));
  });
  if (speaks_for_the_model(tile)) tile.reduce(slope_, slope);
  tile.reduce(steepest_, premise_.is_outdated(tile.globals()) ? kSpoilt : steepest);
}

void Update::descend(Tile& tile) const {
  const Scheme& scheme = bands_[tile.globals().band];
  const auto gradient = tile.read(fields_.gradient);
  const auto velocity = tile.write(fields_.velocity);
  const auto change = tile.write(fields_.change);
  const double length = tile.globals().descent.length;
  double slope = 0;
  tile.for_each([&](Index i, Index j, Index k) {
    const float old = velocity(i, j, k);
    const auto step = static_cast<float>(
        lbfgs_ ? length * change(i, j, k) : length * scheme.freedom(i, j, k) * gradient(i, j, k));
    velocity(i, j, k) = std::clamp(old - step, scheme.min_velocity(), scheme.max_velocity());
    change(i, j, k) = velocity(i, j, k) - old;
    slope += double{gradient(i, j, k)} * change(i, j, k);
  });
  if (speaks_for_the_model(tile)) tile.reduce(slope_, slope);
}

// `change` is the exact difference of two velocities, so the model that was kept can be had again.
void Update::retreat(Tile& tile) const {
  const Scheme& scheme = bands_[tile.globals().band];
  const auto velocity = tile.write(fields_.velocity);
  const auto change = tile.write(fields_.change);
  const auto kept = static_cast<float>(tile.globals().descent.factor);
  tile.for_each([&](Index i, Index j, Index k) {
    // An amendment may have fixed the cell since.
    if (scheme.freedom(i, j, k) == 0) change(i, j, k) = 0;
    const float old = velocity(i, j, k) - change(i, j, k);
    velocity(i, j, k) =
        std::clamp(old + kept * change(i, j, k), scheme.min_velocity(), scheme.max_velocity());
    change(i, j, k) = velocity(i, j, k) - old;
  });
}

}  // namespace kestrel
