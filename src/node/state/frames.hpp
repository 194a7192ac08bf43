#pragma once

#include <vector>

#include "node/state/variables.hpp"

namespace bellows::node {

/// The stack frames of main(), and of the functions through which it has called run().
class Frames {
 public:
  /// Those of this thread that lie between `lowest` and `top`.
  Frames(Address lowest, Address top);

  /// Those that the debugging information names, if there is any. Reading it may take a second.
  std::vector<Variable> variables() const;

 private:
  struct Frame {
    Address code = 0;
    Address stack_pointer = 0;
    Address base_pointer = 0;
    Address top = 0;
  };

  std::vector<Frame> frames_;
};

}  // namespace bellows::node
