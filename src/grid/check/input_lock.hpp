#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/protection_keys.hpp"
#include "bellows/detail/definition.hpp"

namespace bellows::grid {

/// Catches a kernel that changes a field which its phase only reads, in every run and not in a
/// sample. Such a write reaches no neighbour's halo until a restore fills those anew, so the result
/// would depend on the faults. It works for the fields that keys_of() gives a protection key.
///
/// A write need not be a change: Fortran copies a section of an array back after a call. So the
/// first write only has the cells hashed, and they are hashed again when the kernel returns.
class InputLock {
 public:
  /// Both must outlive it.
  InputLock(const Definition& definition, const PhaseSpec& phase);

  /// Runs the phase's kernel on the real tile, or on a box of it. Throws a slip.
  void run(KernelContext& real) const;

 private:
  class Hashes;

  const Definition& definition_;
  const PhaseSpec& phase_;
  KeySet keys_ = 0;
  std::vector<std::pair<std::uint32_t, ProtectionKey>> fields_;
};

}  // namespace bellows::grid
