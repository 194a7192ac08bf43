#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "state.hpp"
#include "testing/load.hpp"
#include "testing/noise.hpp"

namespace kestrel {

using Phase = bellows::Phase;
using Builder = bellows::PhaseBuilder<Globals>;
using Kernel = std::function<void(Tile&)>;

/// Declares and runs phases with what all of them share: snapshots, and the options for testing.
class Phases {
 public:
  Phases(const Options& options, const Triple& extent, const Fields& fields);

  /// Any kernel may read the model, the spectrum and the traces, without a halo. The fields in
  /// `cleared` are dead after it: zeros, or under `--noise`, noise.
  Phase declare(Builder builder, const std::vector<Field>& updated,
                const std::vector<Field>& cleared, Kernel kernel) const;

  /// One superstep, and its snapshot if one is due.
  Loop& run(Loop& loop, Phase phase, std::optional<Index> frame = {}) const;

  const std::optional<Noise>& noise() const { return noise_; }

 private:
  const Fields& fields_;
  std::uint64_t snapshot_every_;
  std::optional<Noise> noise_;
  Load load_;
};

}  // namespace kestrel
