#include "inversion.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <utility>

#include "text.hpp"

namespace kestrel {
namespace {

/// So many cells each way, along the axes that the grid has.
bellows::Halo halo_of(const Scheme& scheme, int depth, bool corners) {
  bellows::Halo halo{.depth = depth, .corners = corners};
  if (scheme.is_flat()) halo.below[1] = halo.above[1] = 0;
  return halo;
}

/// Noise is to change every field in every superstep.
std::int16_t may_sum_in_threes(const Options& options) {
  return options.noise_seed ? 0 : 1;
}

}  // namespace

Inversion::Inversion(const Options& options, const Bands& bands, const Survey& survey,
                     const ModelFile* model)
    : options_(options),
      bands_(bands),
      scheme_(bands.front()),
      survey_(survey),
      model_(model),
      earth_(scheme_),
      premise_(options, bands, survey, model),
      program_(bellows::Grid{.extent = {scheme_.extent().begin(), scheme_.extent().end()}},
               {.premise = premise_.fingerprint(), .sums_in_threes = may_sum_in_threes(options)}),
      fields_(program_, std::ssize(survey.sources()), options.shots_at_once),
      phases_(options, scheme_.extent(), fields_),
      receivers_(program_, bands, fields_, survey),
      misfit_(program_, bands, fields_, survey, premise_, receivers_, phases_),
      update_(program_, options, bands, fields_, survey, premise_, phases_) {
  const double spacing = options.spacing_m;
  program_.coordinates({{spacing, spacing, spacing}, options.origin_m, "m", /*is_z_depth=*/true});
  for (const Scheme& band : bands) waves_.emplace_back(band, fields_, survey.sources());
  if (options.traces) geophones_.emplace(program_, bands, fields_, survey);
  if (scheme_.has_free_surface()) {
    program_.edge(fields_.pressure, bellows::kLowZ, [this](Tile& tile, const Box& ghosts) {
      reflect_at_surface(tile.write(fields_.pressure), ghosts);
    });
  }
  declare_passes();
  declare_pass_ends();
  if (model != nullptr) program_.preflight([this] { check_velocities(*model_, scheme_); });
  program_.premise(premise_.text());
  program_.start([this](Tile& tile) { start(tile); });
  program_.loop([this](Loop& loop) {
    if (!work_on_shots(loop)) return false;
    if (premise_.is_outdated(loop.globals())) renew_traces(loop);
    loop.globals().premise = premise_.fingerprint();
    loop.globals().sums_in_threes = may_sum_in_threes(options_);
    return true;
  });
  options.steps ? program_.stop_after(*options.steps) : program_.expect_steps(expected_steps());
}

void Inversion::declare_passes() {
  const std::vector<Field> spectrum(fields_.spectrum.begin(), fields_.spectrum.end());
  observe_ = declare_pass(program_.phase("observe"), spectrum,
                          [this](Tile& tile) { wave_of(tile).observe(tile, earth_); });

  auto forward = program_.phase("forward");
  if (geophones_) geophones_->with_samples([&](auto samples) { forward.appends(samples); });
  const auto step_forward = [this](Tile& tile) {
    if (geophones_) geophones_->listen(tile);
    wave_of(tile).forward(tile);
  };
  forward_ = declare_pass(forward, spectrum, step_forward, geophones_ && receivers_.heard());

  auto adjoint = program_.phase("adjoint");
  if (receivers_.heard()) adjoint.reads(*receivers_.heard());
  if (misfit_.fits()) adjoint.reads(*misfit_.fits());
  std::vector<Field> summed = scheme_.has_pml() ? spectrum : std::vector<Field>{};
  summed.push_back(fields_.gradient);
  adjoint_ = declare_pass(adjoint, summed, [this](Tile& tile) {
    wave_of(tile).adjoint(
        tile, [&] { return misfit_.has_residuals(tile); },
        [&] { misfit_.inject_residuals(tile, wave_of(tile)); });
  });
}

void Inversion::declare_pass_ends() {
  const std::vector<Field> waves{fields_.pressure, fields_.previous};
  const std::vector<Field> spectrum(fields_.spectrum.begin(), fields_.spectrum.end());
  std::vector<Field> waves_and_spectrum = spectrum;
  waves_and_spectrum.insert(waves_and_spectrum.end(), waves.begin(), waves.end());

  record_ =
      phases_.declare(program_.phase("record").updates(fields_.traces), {}, waves_and_spectrum,
                      on_shots([this](Tile& tile) { misfit_.record(tile); }));
  auto comparison = program_.phase("compare");
  if (geophones_) geophones_->with_samples([&](auto samples) { comparison.updates(samples); });
  if (const auto heard = receivers_.heard()) {
    comparison.updates(*heard);
    auto listen = program_.phase("listen").writes(*heard).sends(*heard, halo_of(scheme_, 1, true));
    listen_ = phases_.declare(listen, {}, {},
                              on_shots([this](Tile& tile) { receivers_.send_parts(tile); }));
  }
  compare_ = phases_.declare(comparison.reduces(misfit_.reduction()),
                             scheme_.has_pml() ? spectrum : std::vector<Field>{}, waves,
                             on_shots([this](Tile& tile) { compare(tile); }));
  clear_ = phases_.declare(program_.phase("clear"), {}, waves_and_spectrum, [](Tile&) {});
  if (survey_.is_synthetic()) return;
  reload_ = phases_.declare(program_.phase("reload").updates(fields_.traces), {}, {},
                            [this](Tile& tile) { load_traces(tile); });
}

/// A time step, which also adds to the fields in `summed`.
Phase Inversion::declare_pass(Builder builder, const std::vector<Field>& summed, Kernel step,
                              bool reads_corners) {
  step = on_shots(std::move(step));
  builder.any_box()
      .reads(fields_.pressure, halo_of(scheme_, Wave::kHaloDepth, reads_corners))
      .updates(fields_.previous)
      .swaps(fields_.pressure, fields_.previous);
  if (!phases_.noise()) return phases_.declare(builder, summed, {}, std::move(step));

  // Under noise, the fields that a time step would leave alone change as well.
  std::vector<Field> idle{fields_.gradient, fields_.change};
  idle.insert(idle.end(), fields_.spectrum.begin(), fields_.spectrum.end());
  for (const Field field : summed) std::erase_if(idle, [=](Field f) { return f.id == field.id; });
  return phases_.declare(builder.updates(fields_.velocity), summed, idle, [this, step](Tile& tile) {
    step(tile);
    phases_.noise()->jitter(tile, fields_.velocity);
  });
}

/// In the last turn, some members may have no shot.
Kernel Inversion::on_shots(Kernel kernel) const {
  if (fields_.shots % fields_.members == 0) return kernel;
  return [shots = fields_.shots, kernel = std::move(kernel)](Tile& tile) {
    if (shot_of(tile) < shots) kernel(tile);
  };
}

/// That it takes for all shots to have run.
std::uint64_t Inversion::turns() const {
  return (fields_.shots + fields_.members - 1) / fields_.members;
}

void Inversion::load_traces(Tile& tile) const {
  const auto traces = tile.write(fields_.traces);
  traces.clear();
  for (const Trace& trace : survey_.traces_in(tile.box(), {tile.member(), fields_.members}))
    traces.push_back(trace);
}

void Inversion::start(Tile& tile) const {
  load_traces(tile);
  const auto velocity = tile.write(fields_.velocity);
  if (const auto& noise = phases_.noise()) {
    noise->fill(tile, fields_.velocity, scheme_.min_velocity(), scheme_.max_velocity());
    for (const Field field : fields_.spectrum) noise->fill(tile, field);
    for (const Field field : {fields_.gradient, fields_.change, fields_.pressure, fields_.previous})
      noise->fill(tile, field);
  } else if (model_ != nullptr) {
    model_->read(tile.box(), velocity);
  } else {
    tile.for_each([&](Index i, Index j, Index k) { velocity(i, j, k) = earth_.background(k); });
  }
}

void Inversion::compare(Tile& tile) const {
  if (receivers_.heard()) receivers_.add_parts(tile);
  misfit_.compare(tile);
  if (geophones_) geophones_->with_samples([&](auto samples) { tile.write(samples).clear(); });
  if (const auto& layer = wave_of(tile).layer()) layer->forget(tile);
}

/// One iteration of the time loop.
bool Inversion::work_on_shots(Loop& loop) const {
  Globals& globals = loop.globals();
  premise_.check(globals);
  if (loop.iteration() == 0) introduce(loop);
  const bool is_observing = survey_.is_synthetic() && loop.iteration() < turns() * bands_.size();
  if (is_observing) {
    run_pass(loop, observe_);
    phases_.run(loop, record_);
  } else {
    add_to_gradient(loop);
  }
  globals.shot += static_cast<std::int32_t>(fields_.members);
  if (globals.shot < fields_.shots) return true;
  globals.shot = 0;
  if (!is_observing) return update_.run(loop);
  globals.band = static_cast<std::int16_t>((globals.band + 1) % bands_.size());
  return true;
}

void Inversion::add_to_gradient(Loop& loop) const {
  run_until(loop, forward_, bands_[loop.globals().band].shot_steps());
  if (geophones_)
    geophones_->with_samples([&](auto samples) { loop.snapshot({.series = "traces"}, samples); });
  run_pass(loop, forward_);
  if (receivers_.heard()) phases_.run(loop, listen_);
  phases_.run(loop, compare_);
  misfit_.total(loop);
  run_pass(loop, adjoint_);
  phases_.run(loop, clear_);
}

/// Or the rest of one.
void Inversion::run_pass(Loop& loop, Phase time_step) const {
  const Scheme& band = bands_[loop.globals().band];
  const bool is_outdated = premise_.is_outdated(loop.globals());
  run_until(loop, time_step, is_outdated ? band.shot_steps() : band.steps_per_pass());
  loop.globals().time = 0;
}

void Inversion::run_until(Loop& loop, Phase time_step, Index end) const {
  for (std::int32_t& time = loop.globals().time; time < end; ++time) {
    phases_.run(loop, time_step);
    loop.allow_export();
  }
}

void Inversion::introduce(Loop& loop) const {
  loop.emit(fmt::format("survey: grid={} spacing={:g} shots={} hz={:.6g} dt={:.6g} steps={}",
                        with_commas(scheme_.extent()), options_.spacing_m, survey_.sources().size(),
                        scheme_.frequency_hz(), scheme_.time_step_s(), scheme_.steps_per_pass()));
  if (survey_.is_synthetic()) loop.emit(earth_.description());
  if (const std::string line = survey_.omissions(); !line.empty()) loop.emit(line);
  if (bands_.size() > 1) loop.emit(describe_band(bands_, 0));
}

/// An outdated job has to end its iteration with the phases that it began. This follows.
void Inversion::renew_traces(Loop& loop) const {
  Globals& globals = loop.globals();
  loop.emit(
      "the job is from before format 6: it takes its traces anew, and goes on from the last "
      "model that it kept");
  if (const std::string line = survey_.omissions(); !line.empty()) loop.emit(line);
  globals.premise = premise_.fingerprint();
  if (survey_.is_synthetic()) {
    const Globals before = globals;
    for (std::size_t band = 0; band < bands_.size(); ++band) {
      globals.band = static_cast<std::int16_t>(band);
      for (globals.shot = 0; globals.shot < fields_.shots;
           globals.shot += static_cast<std::int32_t>(fields_.members)) {
        run_pass(loop, observe_);
        phases_.run(loop, record_);
      }
    }
    globals = before;
    if (loop.iteration() < turns() * bands_.size()) return;  // It has yet to invert.
  } else {
    phases_.run(loop, reload_);
  }
  update_.begin_afresh(loop);
}

/// A guess, as it cannot count rejected models. It leaves out the few supersteps of L-BFGS.
std::uint64_t Inversion::expected_steps() const {
  const std::uint64_t models = options_.iterations.value_or(0) + 1;
  const std::uint64_t listening = receivers_.heard() ? 2 * turns() : 0;
  const std::uint64_t sharing = fields_.members > 1 ? fields_.shots + 3 * fields_.members : 0;
  std::uint64_t steps = 0;
  for (const Scheme& band : bands_) {
    const std::uint64_t all_shots = turns() * (band.steps_per_pass() + 1);
    steps += (survey_.is_synthetic() ? all_shots : 0) +
             models * (2 * all_shots + listening + sharing + 2);
  }
  return steps - 1;
}

}  // namespace kestrel
