#pragma once

#include <optional>
#include <vector>

#include "geophones.hpp"
#include "input/model_file.hpp"
#include "misfit.hpp"
#include "update.hpp"

namespace kestrel {

/// The whole Bellows program: its phases, and the order in which they run.
///
///     once, if synthetic:  for each band and shot: observe (a pass), record
///     for each band, for each model:
///         for each shot: forward (a pass), compare, adjoint (a pass), clear
///         the update
///
/// With several shots at once, each is a member of the program, and a pass serves them all. A
/// member sums the gradients of its own shots, and the update begins by adding the members' sums.
class Inversion {
 public:
  /// `model` may be null, to start from the synthetic earth's background. The arguments must
  /// outlive the inversion.
  Inversion(const Options& options, const Bands& bands, const Survey& survey,
            const ModelFile* model);
  Inversion(const Inversion&) = delete;
  Inversion& operator=(const Inversion&) = delete;

  const Program& program() const { return program_; }

 private:
  void declare_passes();
  void declare_pass_ends();
  Phase declare_pass(Builder builder, const std::vector<Field>& summed, Kernel step,
                     bool reads_corners = false);
  const Wave& wave_of(const Tile& tile) const { return waves_[tile.globals().band]; }
  Kernel on_shots(Kernel kernel) const;
  std::uint64_t turns() const;
  void start(Tile& tile) const;
  void load_traces(Tile& tile) const;
  void compare(Tile& tile) const;

  bool work_on_shots(Loop& loop) const;
  void add_to_gradient(Loop& loop) const;
  void run_pass(Loop& loop, Phase time_step) const;
  void run_until(Loop& loop, Phase time_step, Index end) const;
  void introduce(Loop& loop) const;
  void renew_traces(Loop& loop) const;
  std::uint64_t expected_steps() const;

  const Options& options_;
  const Bands& bands_;
  const Scheme& scheme_;  ///< For what all bands have in common.
  const Survey& survey_;
  const ModelFile* model_;
  SyntheticEarth earth_;
  Premise premise_;

  Program program_;
  Fields fields_;
  Phases phases_;
  std::vector<Wave> waves_;  ///< By band.
  Receivers receivers_;
  Misfit misfit_;
  std::optional<Geophones> geophones_;
  Update update_;

  Phase observe_, record_, forward_, listen_, compare_, adjoint_, clear_, reload_;
};

}  // namespace kestrel
