#pragma once

#include <cstdint>
#include <vector>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/check/input_lock.hpp"
#include "grid/tiling.hpp"

namespace bellows::grid {

/// Catches a kernel that computes with an undeclared corner, in every run and not in a sample.
///
/// The corners of a real tile that no phase declares hold a signalling NaN. The processor raises
/// its flag for an invalid operation when a kernel computes with one, and hands the NaN's payload
/// on to the result. It works for fields of float or double, and costs nothing in the kernel's
/// loops.
class Tripwire {
 public:
  /// Both must outlive it.
  Tripwire(const Definition& definition, const PhaseSpec& phase);

  /// Runs the phase's kernel on the real tile. Gives whether it may have touched a corner. A
  /// correct kernel can raise the flag too. A tile's first slab lays the wires for the rest. A box
  /// of a sweep has none.
  bool run(KernelContext& real) const;

  /// After run(): throws a slip if the payload has reached any of the results.
  void inspect(KernelContext& real) const;

 private:
  struct Wire {
    std::uint32_t field = 0;
    Halo halo;
    /// By a swap. A sweep fills those corners ahead of their time, so there they are live cells.
    bool may_gain_corners = false;
    std::vector<Offset> corners;
    Bytes value;
  };

  void lay(const Wire& wire, KernelContext& real) const;

  const Definition& definition_;
  const PhaseSpec& phase_;
  const InputLock inputs_{definition_, phase_};  ///< Within, since laying the wires writes.
  std::vector<Wire> wires_;
};

/// Where no wire can be laid, a stray read of a corner would pass. So those corners are delivered,
/// which makes the read a right one: in fields of anything but reals, and in all fields of a
/// program that traps invalid operations. To be called after set_traps_aside().
void declare_corners_without_wires(Definition& definition);

}  // namespace bellows::grid
