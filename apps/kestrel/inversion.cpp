#include "inversion.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <utility>

#include "text.hpp"

namespace kestrel {
namespace {

constexpr double kLargestChange = 0.05;  // In one update, as a share of the lowest velocity.

}  // namespace

Inversion::Inversion(const Options& options, const Scheme& scheme, const Survey& survey,
                     const ModelFile* model)
    : options_(options),
      scheme_(scheme),
      survey_(survey),
      model_(model),
      earth_(scheme),
      noise_(options.noise_seed),
      load_(options, scheme.extent()),
      program_(bellows::Grid{.extent = {scheme.extent().begin(), scheme.extent().end()}},
               {.survey = survey.fingerprint()}),
      fields_(program_),
      wave_(scheme, fields_),
      misfit_(program_, scheme, fields_, survey),
      slope_(program_.sum<double>("slope")),
      steepest_(program_.max<double>("steepest")) {
  if (options.traces) geophones_.emplace(program_, scheme, fields_);
  declare_passes();
  declare_pass_ends();
  declare_updates();
  if (model != nullptr) program_.preflight([this] { check_velocities(*model_, scheme_); });
  program_.premise(survey.is_synthetic() ? synthetic_premise() : "a recorded survey");
  program_.start([this](Tile& tile) { start(tile); });
  program_.loop([this](Loop& loop) { return work_on_shot(loop); });
  options.steps ? program_.stop_after(*options.steps) : program_.expect_steps(expected_steps());
}

void Inversion::declare_passes() {
  const std::vector<Field> spectrum(fields_.spectrum.begin(), fields_.spectrum.end());
  observe_ = declare_pass(program_.phase("observe"), spectrum, [this](Tile& tile) {
    wave_.observe(tile, survey_.sources()[tile.globals().shot], earth_);
  });
  auto forward = program_.phase("forward");
  if (geophones_) forward.appends(geophones_->samples());
  forward_ = declare_pass(std::move(forward), spectrum, [this](Tile& tile) {
    if (geophones_) geophones_->listen(tile);
    wave_.forward(tile, survey_.sources()[tile.globals().shot]);
  });
  adjoint_ = declare_pass(program_.phase("adjoint"), {fields_.gradient}, [this](Tile& tile) {
    wave_.adjoint(tile);
    misfit_.inject_residuals(tile, wave_);
  });
}

void Inversion::declare_pass_ends() {
  const std::vector<Field> waves{fields_.pressure, fields_.previous};
  std::vector<Field> waves_and_spectrum(fields_.spectrum.begin(), fields_.spectrum.end());
  waves_and_spectrum.insert(waves_and_spectrum.end(), waves.begin(), waves.end());

  record_ = declare(program_.phase("record").updates(fields_.traces), {}, waves_and_spectrum,
                    [this](Tile& tile) { misfit_.record(tile); });
  auto compare = program_.phase("compare");
  if (geophones_) compare.updates(geophones_->samples());
  compare_ = declare(compare.reduces(misfit_.reduction()), {}, waves, [this](Tile& tile) {
    misfit_.compare(tile);
    if (geophones_) geophones_->forget(tile);
  });
  auto clear = program_.phase("clear");
  clear_ = declare(clear, {}, waves_and_spectrum, [](Tile&) {});
}

void Inversion::declare_updates() {
  const std::vector<Field> model{fields_.velocity, fields_.change};
  measure_ = declare(program_.phase("measure").reduces(slope_, steepest_), {}, {},
                     [this](Tile& tile) { measure(tile); });
  descend_ = declare(program_.phase("descend").reduces(slope_), model, {fields_.gradient},
                     [this](Tile& tile) { descend(tile); });
  auto back = program_.phase("retreat");
  retreat_ = declare(back, model, {fields_.gradient}, [this](Tile& tile) { retreat(tile); });
}

/// A time step, which also adds to the fields in `summed`.
Inversion::Phase Inversion::declare_pass(Builder builder, const std::vector<Field>& summed,
                                         Kernel step) {
  builder.any_box()
      .reads(fields_.pressure, bellows::Halo{.depth = Wave::kHaloDepth})
      .updates(fields_.previous)
      .swaps(fields_.pressure, fields_.previous);
  if (!noise_) return declare(builder, summed, {}, std::move(step));

  // Under noise, the fields that a time step would leave alone change as well.
  std::vector<Field> idle{fields_.gradient, fields_.change};
  idle.insert(idle.end(), fields_.spectrum.begin(), fields_.spectrum.end());
  for (const Field field : summed) std::erase_if(idle, [=](Field f) { return f.id == field.id; });
  return declare(builder.updates(fields_.velocity), summed, idle, [this, step](Tile& tile) {
    step(tile);
    noise_->jitter(tile, fields_.velocity);
  });
}

/// Any kernel may read any field without its halo. The fields in `cleared` are reset after it.
Inversion::Phase Inversion::declare(Builder& builder, const std::vector<Field>& updated,
                                    const std::vector<Field>& cleared, Kernel kernel) {
  builder.reads(fields_.velocity, fields_.gradient, fields_.change, fields_.traces);
  for (const Field field : fields_.spectrum) builder.reads(field);
  for (const Field field : updated) builder.updates(field);
  for (const Field field : cleared) builder.updates(field);
  return builder.kernel([this, cleared, kernel = std::move(kernel)](Tile& tile) {
    const Load::Charge charge(load_, tile.box());
    kernel(tile);
    for (const Field field : cleared) clear(tile, field);
  });
}

void Inversion::start(Tile& tile) const {
  const auto traces = tile.write(fields_.traces);
  for (const Trace& trace : survey_.traces_in(tile.box())) traces.push_back(trace);

  const auto velocity = tile.write(fields_.velocity);
  if (noise_) {
    noise_->fill(tile, fields_.velocity, scheme_.min_velocity(), scheme_.max_velocity());
    for (const Field field : fields_.spectrum) clear(tile, field);
    for (const Field field :
         {fields_.gradient, fields_.change, fields_.pressure, fields_.previous}) {
      clear(tile, field);
    }
  } else if (model_ != nullptr) {
    model_->read(tile.box(), velocity);
  } else {
    tile.for_each([&](Index i, Index j, Index k) { velocity(i, j, k) = earth_.background(k); });
  }
}

void Inversion::clear(Tile& tile, Field field) const {
  if (noise_) return noise_->fill(tile, field);
  const auto values = tile.write(field);
  tile.for_each([&](Index i, Index j, Index k) { values(i, j, k) = 0; });
}

void Inversion::measure(Tile& tile) const {
  const auto gradient = tile.read(fields_.gradient);
  const auto change = tile.read(fields_.change);
  double slope = 0;
  float steepest = 0;
  tile.for_each([&](Index i, Index j, Index k) {
    slope += double{gradient(i, j, k)} * change(i, j, k);
    steepest = std::max(steepest, std::abs(scheme_.freedom(i, j, k) * gradient(i, j, k)));
  });
  tile.reduce(slope_, slope);
  tile.reduce(steepest_, steepest);
}

void Inversion::descend(Tile& tile) const {
  const auto gradient = tile.read(fields_.gradient);
  const auto velocity = tile.write(fields_.velocity);
  const auto change = tile.write(fields_.change);
  const double length = tile.globals().descent.length();
  double slope = 0;
  tile.for_each([&](Index i, Index j, Index k) {
    const float old = velocity(i, j, k);
    const auto step = static_cast<float>(length * scheme_.freedom(i, j, k) * gradient(i, j, k));
    velocity(i, j, k) = std::clamp(old - step, scheme_.min_velocity(), scheme_.max_velocity());
    change(i, j, k) = velocity(i, j, k) - old;
    slope += double{gradient(i, j, k)} * change(i, j, k);
  });
  tile.reduce(slope_, slope);
}

void Inversion::retreat(Tile& tile) const {
  const auto velocity = tile.write(fields_.velocity);
  const auto change = tile.write(fields_.change);
  const auto kept = static_cast<float>(tile.globals().descent.kept_fraction());
  tile.for_each([&](Index i, Index j, Index k) {
    velocity(i, j, k) = std::clamp(velocity(i, j, k) - (1 - kept) * change(i, j, k),
                                   scheme_.min_velocity(), scheme_.max_velocity());
    change(i, j, k) *= kept;
  });
}

/// One iteration of the time loop.
bool Inversion::work_on_shot(Loop& loop) const {
  // Only the start reads the traces, and an amended job does not start again.
  if (loop.globals().survey != 0 && !survey_.matches(loop.globals().survey)) {
    throw std::runtime_error(
        "the job holds traces that were made from other shots, or with another frequency or "
        "duration; export it, and start a new job with that as its --model");
  }
  if (loop.iteration() == 0) introduce(loop);
  const bool is_observing = survey_.is_synthetic() && loop.iteration() < survey_.sources().size();
  if (is_observing) {
    run_pass(loop, observe_);
    run(loop, record_);
  } else {
    run_pass(loop, forward_);
    if (geophones_) loop.snapshot({.series = "traces"}, geophones_->samples());
    run(loop, compare_);
    misfit_.total(loop);
    run_pass(loop, adjoint_);
    run(loop, clear_);
  }
  std::int32_t& shot = loop.globals().shot;
  shot = static_cast<std::int32_t>((shot + 1) % std::ssize(survey_.sources()));
  return is_observing || shot > 0 || update_model(loop);
}

/// One superstep, and its snapshot if one is due.
Loop& Inversion::run(Loop& loop, Phase phase) const {
  loop.run(phase);
  const std::uint64_t every = options_.snapshot_every;
  if (every > 0 && loop.step() % every == 0) loop.snapshot(fields_.pressure);
  return loop;
}

void Inversion::run_pass(Loop& loop, Phase time_step) const {
  Index& time = loop.globals().time;
  for (time = 0; time < scheme_.steps_per_pass(); ++time) {
    run(loop, time_step);
    loop.allow_export();
  }
  time = 0;
}

/// Returns whether the inversion is to go on.
bool Inversion::update_model(Loop& loop) const {
  Globals& globals = loop.globals();
  run(loop, measure_);
  const std::int64_t iteration = globals.descent.models_kept();
  const Descent::Evaluation evaluation{.misfit = std::exchange(globals.misfit, 0),
                                       .slope = loop.result(slope_),
                                       .steepest = loop.result(steepest_)};
  const bool keep = globals.descent.judge(evaluation, kLargestChange * scheme_.min_velocity());
  loop.emit(fmt::format("iteration {} misfit {:.9g}{}", iteration, evaluation.misfit,
                        keep ? "" : " (rejected)"));
  if (!keep) {
    run(loop, retreat_);
  } else if (options_.iterations && iteration >= *options_.iterations) {
    return false;
  } else {
    globals.descent.stepped(run(loop, descend_).result(slope_));
  }
  return true;
}

void Inversion::introduce(Loop& loop) const {
  loop.emit(fmt::format("survey: grid={} spacing={:g} shots={} hz={:.6g} dt={:.6g} steps={}",
                        with_commas(scheme_.extent()), options_.spacing_m, survey_.sources().size(),
                        scheme_.frequency_hz(), scheme_.time_step_s(), scheme_.steps_per_pass()));
  if (survey_.is_synthetic()) loop.emit(earth_.description());
}

/// All that the observed spectra depend on. Only the first iterations make those.
std::string Inversion::synthetic_premise() const {
  return fmt::format(
      "a synthetic survey with shots={} hz={} steps={} spacing={} velocities={},{} sponge={}",
      survey_.sources().size(), scheme_.frequency_hz(), scheme_.steps_per_pass(),
      options_.spacing_m, scheme_.min_velocity(), scheme_.max_velocity(), scheme_.sponge());
}

/// A guess, as it cannot count rejected models.
std::uint64_t Inversion::expected_steps() const {
  const std::uint64_t all_shots = survey_.sources().size() * (scheme_.steps_per_pass() + 1);
  const std::uint64_t models = options_.iterations.value_or(0) + 1;
  return (survey_.is_synthetic() ? all_shots : 0) + models * (2 * all_shots + 2) - 1;
}

}  // namespace kestrel
