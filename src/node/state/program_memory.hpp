#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "bellows/detail/definition.hpp"
#include "node/state/frames.hpp"
#include "node/state/frozen_memory.hpp"
#include "node/state/variables.hpp"

namespace bellows::node {

/// Which bytes are the program's memory, and what to call them. They are its variables, and the
/// blocks of the heap that those lead to. Left out are the variables that the user has vouched for,
/// with all that they lead to. Thread-safe.
class ProgramMemory {
 public:
  /// Call it on the thread that has called run(), whose callers' frames lie between `frame` and
  /// `top`. Throws Error, also if main() has set a thread-local variable.
  ProgramMemory(const grid::Definition& definition, Address frame, Address top,
                std::span<const std::string> unchecked);

  /// With the thread-local variables of that thread. It reads all of them once.
  std::vector<Range> find_ranges() const;
  /// The pages at the ends of variables that may be write-protected, whatever else lies there.
  std::set<Address> find_edges() const;

  /// Those of the calling thread.
  std::vector<Range> find_thread_locals() const;
  /// The counterpart, on the thread of main(), of an address in one of those.
  Address on_main_thread(Address address) const;

  /// The variable that has `address`, which lies in `range`, or that leads to it.
  Variable owner_of(Address address, const Range& range) const;
  /// See vouching.hpp.
  std::string word_for(const Variable& variable) const;

 private:
  void refuse_values_of_main() const;

  const grid::Definition& definition_;
  std::vector<Variable> frozen_;
  std::vector<Variable> vouched_;
  std::vector<Variable> thread_locals_;
  const Frames frames_;
  const bool trusts_blocks_;
};

/// What an interpreter has said of its objects, before run(). The bytes of those that have any are
/// part of the program's memory.
std::vector<Variable>& lent_objects();

}  // namespace bellows::node
