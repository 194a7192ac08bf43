#pragma once

#include <memory>
#include <string>
#include <vector>

#include "fingerprint.hpp"
#include "input/gathers.hpp"
#include "input/shot_file.hpp"
#include "survey.hpp"

namespace kestrel {

/// A survey from a file. Every node reads all of it, to weigh it and for the fingerprint. Traces
/// with the same source make a shot.
class RecordedSurvey : public Survey {
 public:
  /// Throws if a source or receiver cannot be placed, or the samples are too far apart.
  RecordedSurvey(const ShotFile& file, const Options& options, const Bands& bands);

  const std::vector<Place>& sources() const override { return sources_; }
  std::vector<Trace> traces_in(const Box& box, ShotShare share) const override;
  bool has_receivers_between_cells() const override { return has_receivers_between_cells_; }
  std::span<const Receiver> receivers_between_cells(int shot) const override {
    return receivers_[shot];
  }
  std::uint32_t fingerprint() const override { return fingerprint_; }
  bool had_fingerprint(std::uint32_t stored) const override;
  double say(int band, int shot) const override { return gathers_.say(band, shot); }
  double misfit_of_taper(int band) const override { return gathers_.misfit_of_taper(band); }
  std::string omissions() const override { return gathers_.omissions(); }
  bool is_synthetic() const override { return false; }

  const Gathers& gathers() const { return gathers_; }

  /// Throws if no shot can tell one model from another, or if the sponge would falsify one.
  void check_fit_to_invert() const;

 private:
  std::vector<float> samples_of(Index trace) const;
  std::vector<Record::Reading> read_shot(std::size_t shot) const;
  Fingerprint fingerprint_places() const;

  const ShotFile& file_;
  const Bands& bands_;
  std::string path_;
  Record record_;
  Gathers gathers_;
  std::vector<Place> sources_;
  std::vector<std::vector<Receiver>> receivers_;  ///< By shot.
  std::vector<bool> is_of_use_;                   ///< By trace.
  bool has_receivers_between_cells_ = false;
  std::uint32_t fingerprint_ = 0;
};

/// Also fits the bands' fading, and the length of their passes, to the records. Throws if the job
/// is to compute a misfit, and the survey is not fit for that.
std::unique_ptr<Survey> read_survey(const ShotFile& file, const Options& options, Bands& bands);

}  // namespace kestrel
