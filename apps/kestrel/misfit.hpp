#pragma once

#include "receivers.hpp"
#include "wave.hpp"

namespace kestrel {

/// How far a shot's traces are from the observed ones: the share of the observed energy that is
/// left unexplained, averaged over the shots and frequencies. The source's true signature is not
/// known, so each shot is first scaled by the complex factor that fits best at each frequency.
class Misfit {
 public:
  Misfit(Program& program, const Bands& bands, const Fields& fields, const Survey& survey,
         const Receivers& receivers);

  bellows::ArrayReduction<double> reduction() const { return sums_; }

  /// Takes the forward wave at the tile's receivers as what was observed.
  void record(Tile& tile) const;

  /// Compares the forward wave with the observed traces at the tile's receivers.
  void compare(Tile& tile) const;

  /// After compare(): puts the shot's signature and misfit in the globals.
  void total(Loop& loop) const;

  /// Makes the box's receivers the sources of the adjoint wave.
  void inject_residuals(Tile& tile, const Wave& wave) const;

 private:
  double emphasis(const Tile& tile, const Place& receiver) const;

  const Bands& bands_;
  const Fields& fields_;
  const Survey& survey_;
  const Receivers& receivers_;
  bellows::ArrayReduction<double> sums_;
};

}  // namespace kestrel
