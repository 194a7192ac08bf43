#pragma once

#include <string>
#include <vector>

#include "input/shot_file.hpp"
#include "survey.hpp"

namespace kestrel {

/// A survey from a file. Every node reads it once, for the fingerprint. Traces with the same source
/// make a shot.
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
  bool matches(std::uint32_t stored) const override {
    return stored == fingerprint_ || stored == sampled_fingerprint_;
  }
  bool is_synthetic() const override { return false; }

 private:
  void check_offsets(const Scheme& scheme) const;

  /// One for each band.
  std::vector<Spectrum> spectra_of(Index trace) const;
  std::uint32_t take_fingerprint(std::size_t most_traces) const;

  const ShotFile& file_;
  std::string path_;
  std::vector<Place> sources_;
  std::vector<std::vector<Receiver>> receivers_;  ///< By shot.
  bool has_receivers_between_cells_ = false;
  std::vector<std::vector<Spectrum>> phasors_;  ///< By band, for each sample within a pass.
  std::uint32_t fingerprint_ = 0;
  std::uint32_t sampled_fingerprint_ = 0;
};

}  // namespace kestrel
