#pragma once

#include <cstdint>
#include <string>

#include "input/model_file.hpp"
#include "state.hpp"

namespace kestrel {

/// All that a job's state is made from for good, and that an amendment therefore may not change.
/// Bellows compares a line of text, which stored jobs have word for word. The rest has a
/// fingerprint in the globals.
class Premise {
 public:
  /// Reads all of `model`, which may be null. The arguments must outlive it.
  Premise(const Options& options, const Bands& bands, const Survey& survey, const ModelFile* model);

  std::string text() const;

  /// Even, and zero if the text says all. Jobs from before format 6 have an odd one, or zero.
  std::uint32_t fingerprint() const { return fingerprint_; }

  /// Throws unless the job was made from this premise. For the globals that an iteration begins
  /// with.
  void check(const Globals& globals) const;

  /// Whether the job is from before format 6, and holds traces that would now be made otherwise.
  bool is_outdated(const Globals& globals) const {
    return has_new_traces_ && (globals.premise == 0 || globals.premise % 2 == 1);
  }

 private:
  const Options& options_;
  const Bands& bands_;
  const Survey& survey_;
  bool has_new_traces_;
  std::uint32_t fingerprint_ = 0;
};

}  // namespace kestrel
