#pragma once

#include <optional>

#include "phases.hpp"
#include "premise.hpp"
#include "receivers.hpp"
#include "wave.hpp"

namespace kestrel {

/// How far a shot's traces are from the observed ones: the share of the observed energy that is
/// left unexplained, averaged over the shots and frequencies by their weights. The source's true
/// signature is not known, so each shot is first scaled by the complex factor that fits best at
/// each frequency.
class Misfit {
 public:
  Misfit(Program& program, const Bands& bands, const Fields& fields, const Survey& survey,
         const Premise& premise, const Receivers& receivers, const Phases& phases);

  bellows::ArrayReduction<double> reduction() const { return sums_; }

  /// Only if several shots run at once. A phase that calls inject_residuals() must read it.
  const std::optional<bellows::TileList<Fit>>& fits() const { return fits_; }

  /// Takes the forward wave at the tile's receivers as what was observed.
  void record(Tile& tile) const;

  /// Compares the forward wave with the observed traces at the tile's receivers.
  void compare(Tile& tile) const;

  /// After compare(): adds the shots' misfits to the globals, and tells each tile its shot's fit.
  void total(Loop& loop) const;

  /// Makes the box's receivers the sources of the adjoint wave.
  void inject_residuals(Tile& tile, const Wave& wave) const;
  /// Whether there are any, in this time step.
  bool has_residuals(const Tile& tile) const;

 private:
  void fit(Globals& globals, std::span<const double> all) const;
  double emphasis(const Tile& tile, const Receivers::Heard& heard) const;

  const Bands& bands_;
  const Fields& fields_;
  const Survey& survey_;
  const Premise& premise_;
  const Receivers& receivers_;
  const Phases& phases_;
  bellows::ArrayReduction<double> sums_;
  /// The globals have room for one fit. So several are handed to the tiles in turn, which keep
  /// them.
  std::optional<bellows::TileList<Fit>> fits_;
  Phase hand_out_;
};

}  // namespace kestrel
