#pragma once

namespace bellows::node {

/// What the program and its own libraries can call, as far as the freeze must know.
struct Imports {
  bool closes_hdf5 = false;
  /// Of OpenMP, or others that have no stand-in. One for those would keep their library from being
  /// linked.
  bool has_other_locks = false;
};

Imports find_imports();

}  // namespace bellows::node
