#include "premise.hpp"

#include <fmt/ranges.h>

#include <stdexcept>
#include <vector>

#include "fingerprint.hpp"

namespace kestrel {

Premise::Premise(const Options& options, const Bands& bands, const Survey& survey,
                 const ModelFile* model)
    : options_(options),
      bands_(bands),
      survey_(survey),
      has_new_traces_(bands.front().has_pml() ||
                      std::ranges::any_of(bands, &Scheme::is_outlasted)) {
  if (model == nullptr && !has_new_traces_) return;
  const Scheme& scheme = bands.front();
  Fingerprint all;
  all.add(std::array{survey.fingerprint(), model != nullptr ? fingerprint_of(*model) : 0});
  all.add(std::array{scheme.min_velocity(), scheme.max_velocity()});
  all.add(std::array{scheme.edge_cells()});
  fingerprint_ = std::max(2U, all.value() << 1);
}

// Only the first iterations make a synthetic survey's spectra.
std::string Premise::text() const {
  const Scheme& scheme = bands_.front();
  std::string text = "a recorded survey";
  if (survey_.is_synthetic()) {
    std::vector<double> hz;
    std::vector<Index> steps;
    for (const Scheme& band : bands_) {
      hz.push_back(band.frequency_hz());
      steps.push_back(band.shot_steps());
    }
    text = fmt::format(
        "a synthetic survey with shots={} hz={} steps={} spacing={} velocities={},{} sponge={}",
        survey_.sources().size(), fmt::join(hz, ","), fmt::join(steps, ","), options_.spacing_m,
        scheme.min_velocity(), scheme.max_velocity(), scheme.has_pml() ? 0 : scheme.edge_cells());
  }
  if (scheme.has_pml()) text += fmt::format(", within a PML of {} cells", scheme.edge_cells());
  if (scheme.has_free_surface()) text += ", under a free surface";
  return text;
}

// Only the start reads the model and the traces, and an amended job does not start again.
void Premise::check(const Globals& globals) const {
  if (globals.premise == fingerprint_) return;
  if (globals.premise % 2 == 1 && survey_.had_fingerprint(globals.premise)) return;
  // A synthetic job had none, even with a model. Its age shows in how it takes its sums.
  if (globals.premise == 0 && (is_outdated(globals) || globals.sums_in_threes == 0)) return;
  throw std::runtime_error(fmt::format(
      "the job was made from other shots or another --model, or with another --frequency, "
      "--duration, --min-offset, --velocity-range or --sponge; export it, and start a new job with "
      "that as its --model{}",
      survey_.has_places_between_cells()
          ? "; or give --nearest-cells if the job was made with it, or before format 5"
          : ""));
}

}  // namespace kestrel
